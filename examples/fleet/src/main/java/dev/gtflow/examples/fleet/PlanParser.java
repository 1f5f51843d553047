package dev.gtflow.examples.fleet;

import static dev.gtflow.examples.fleet.FieldLimits.MAX_IDENTIFIER_LENGTH;
import static dev.gtflow.examples.fleet.FieldLimits.MAX_INTEGER_DIGITS;
import static dev.gtflow.examples.fleet.FieldLimits.MAX_NUMBER_DIGITS;
import static dev.gtflow.examples.fleet.FieldLimits.MICRODEGREE_SCALE;
import static dev.gtflow.examples.fleet.FieldLimits.isValidPosition;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.text.FieldReader;

/** Turns each plan line into a plan or a reject. */
final class PlanParser implements OneInputOperator<Text> {
  private static final int MAX_RATE_DIGITS = 5;

  private final Emitter<Plan> plans;
  private final Emitter<Reject> rejects;

  PlanParser(StageContext context) {
    plans = context.getEmitter(Plan.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text line) {
    FieldReader fields = new FieldReader(line, ',');
    Text truckId = fields.readIdentifier(MAX_IDENTIFIER_LENGTH);
    long planId = fields.readUnsigned(MAX_NUMBER_DIGITS);
    Text customerId = fields.readIdentifier(MAX_IDENTIFIER_LENGTH);
    long rateCentsPerKm = fields.readUnsigned(MAX_RATE_DIGITS);
    long minLat = readMicrodegrees(fields);
    long minLon = readMicrodegrees(fields);
    long maxLat = readMicrodegrees(fields);
    long maxLon = readMicrodegrees(fields);
    if (!fields.isLineValid()
        || planId == 0
        || !isValidPosition(minLat, minLon)
        || !isValidPosition(maxLat, maxLon)) {
      rejects.emit(Reject.of("plans", line));
      return;
    }
    Tariff tariff = new Tariff(customerId.toString(), rateCentsPerKm);
    plans.emit(
        new Plan(truckId, planId, tariff, (int) minLat, (int) minLon, (int) maxLat, (int) maxLon));
  }

  private static long readMicrodegrees(FieldReader fields) {
    return fields.readDecimal(MAX_INTEGER_DIGITS, MICRODEGREE_SCALE);
  }
}
