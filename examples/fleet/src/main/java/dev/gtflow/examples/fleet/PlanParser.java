package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import dev.gtflow.api.text.LineFormat.NumberField;
import dev.gtflow.api.text.LineFormat.TextField;

/** Turns each plan line into a plan or a reject. */
final class PlanParser implements OneInputOperator<Text> {
  private static final LineFormat FORMAT = new LineFormat(',');
  private static final TextField TRUCK_ID = FORMAT.addIdentifier(32);
  private static final NumberField PLAN_ID = FORMAT.addUnsigned(18);
  private static final TextField CUSTOMER_ID = FORMAT.addIdentifier(32);
  private static final NumberField RATE_CENTS_PER_KM = FORMAT.addUnsigned(5);
  private static final NumberField MIN_LAT = Coordinates.addField(FORMAT);
  private static final NumberField MIN_LON = Coordinates.addField(FORMAT);
  private static final NumberField MAX_LAT = Coordinates.addField(FORMAT);
  private static final NumberField MAX_LON = Coordinates.addField(FORMAT);

  private final FieldReader fields = FORMAT.createReader();
  private final Emitter<Plan> plans;
  private final Emitter<Reject> rejects;

  PlanParser(StageContext context) {
    plans = context.getEmitter(Plan.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text line) {
    if (!fields.parseLine(line)
        || fields.get(PLAN_ID) == 0
        || !Coordinates.isValidPosition(fields.get(MIN_LAT), fields.get(MIN_LON))
        || !Coordinates.isValidPosition(fields.get(MAX_LAT), fields.get(MAX_LON))) {
      rejects.emit(Reject.of("plans", line));
      return;
    }
    plans.emit(
        new Plan(
            fields.get(TRUCK_ID),
            fields.get(PLAN_ID),
            new Tariff(fields.get(CUSTOMER_ID).toString(), fields.get(RATE_CENTS_PER_KM)),
            (int) fields.get(MIN_LAT),
            (int) fields.get(MIN_LON),
            (int) fields.get(MAX_LAT),
            (int) fields.get(MAX_LON)));
  }
}
