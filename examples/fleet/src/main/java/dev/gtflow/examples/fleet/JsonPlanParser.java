package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.StageContext;

/** Like {@link PlanParser}, for JSON lines. */
final class JsonPlanParser implements OneInputOperator<Text> {
  static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);

  private static final long MAX_RATE_CENTS_PER_KM = 99_999;

  record Line(
      Text truckId,
      long planId,
      Text customerId,
      long rateCentsPerKm,
      @Decimal(scale = 6, truncate = true) int minLat,
      @Decimal(scale = 6, truncate = true) int minLon,
      @Decimal(scale = 6, truncate = true) int maxLat,
      @Decimal(scale = 6, truncate = true) int maxLon) {

    boolean isValid() {
      return JsonFields.isIdentifier(truckId)
          && planId != 0
          && JsonFields.isUnsigned(planId, JsonFields.MAX_18_DIGITS)
          && JsonFields.isIdentifier(customerId)
          && JsonFields.isUnsigned(rateCentsPerKm, MAX_RATE_CENTS_PER_KM)
          && Coordinates.isValidPosition(minLat, minLon)
          && Coordinates.isValidPosition(maxLat, maxLon);
    }

    Plan toPlan() {
      Tariff tariff = new Tariff(customerId.toString(), rateCentsPerKm);
      return new Plan(truckId, planId, tariff, minLat, minLon, maxLat, maxLon);
    }
  }

  private final RecordDecoder<Line> decoder = FORMAT.createDecoder();
  private final Emitter<Plan> plans;
  private final Emitter<Reject> rejects;

  JsonPlanParser(StageContext context) {
    plans = context.getEmitter(Plan.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text text) {
    Line line;
    try {
      line = decoder.decodeLine(text);
    } catch (InvalidRecordException e) {
      line = null;
    }
    if (line == null || !line.isValid()) {
      rejects.emit(Reject.of("plans", text));
    } else {
      plans.emit(line.toPlan());
    }
  }
}
