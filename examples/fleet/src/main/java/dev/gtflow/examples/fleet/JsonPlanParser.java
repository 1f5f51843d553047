package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.Identifier;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.Range;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.StageContext;

/** Like {@link PlanParser}, for JSON lines. */
final class JsonPlanParser implements OneInputOperator<Text> {
  static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);

  static final long MAX_RATE_CENTS_PER_KM = 99_999;

  record Line(
      @Identifier(maxLength = 32) Text truckId,
      @Range(min = 1, max = JsonTelemetryParser.MAX_18_DIGITS) long planId,
      @Identifier(maxLength = 32) Text customerId,
      @Range(min = 0, max = MAX_RATE_CENTS_PER_KM) long rateCentsPerKm,
      @Range(min = -Coordinates.MAX_LAT, max = Coordinates.MAX_LAT)
          @Decimal(scale = 6, truncate = true)
          int minLat,
      @Range(min = -Coordinates.MAX_LON, max = Coordinates.MAX_LON)
          @Decimal(scale = 6, truncate = true)
          int minLon,
      @Range(min = -Coordinates.MAX_LAT, max = Coordinates.MAX_LAT)
          @Decimal(scale = 6, truncate = true)
          int maxLat,
      @Range(min = -Coordinates.MAX_LON, max = Coordinates.MAX_LON)
          @Decimal(scale = 6, truncate = true)
          int maxLon) {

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
      rejects.emit(Reject.of("plans", text));
      return;
    }
    plans.emit(line.toPlan());
  }
}
