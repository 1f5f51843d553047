package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.FieldName;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.StageContext;
import java.util.Optional;

/** Like {@link TelemetryParser}, for JSON lines. */
final class JsonTelemetryParser implements OneInputOperator<Text> {
  static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);

  private static final long MAX_COUNTER = 999_999_999_999L;
  private static final long MAX_TENTHS = 99_999;

  record Line(
      Text truckId,
      long seq,
      long timeMs,
      @Decimal(scale = 6, truncate = true) int lat,
      @Decimal(scale = 6, truncate = true) int lon,
      long odometerM,
      long fuelMl,
      @FieldName("speedKph") @Decimal(scale = 1, truncate = true) int speedTenths,
      long ignition,
      @FieldName("cargoTempC") @Decimal(scale = 1, truncate = true)
          Optional<Integer> temperatureTenths,
      long planId) {

    boolean isValid() {
      return JsonFields.isIdentifier(truckId)
          && JsonFields.isUnsigned(seq, JsonFields.MAX_18_DIGITS)
          && JsonFields.isUnsigned(timeMs, JsonFields.MAX_18_DIGITS)
          && Coordinates.isValidPosition(lat, lon)
          && JsonFields.isUnsigned(odometerM, MAX_COUNTER)
          && JsonFields.isUnsigned(fuelMl, MAX_COUNTER)
          && Math.abs((long) speedTenths) <= MAX_TENTHS
          && JsonFields.isUnsigned(ignition, 1)
          && Math.abs((long) temperatureTenths.orElse(0)) <= MAX_TENTHS
          && JsonFields.isUnsigned(planId, JsonFields.MAX_18_DIGITS);
    }

    Event toEvent() {
      return new Event(truckId, seq, timeMs, lat, lon, odometerM, fuelMl, ignition == 1, planId);
    }
  }

  private final RecordDecoder<Line> decoder = FORMAT.createDecoder();
  private final Emitter<Event> events;
  private final Emitter<Alert> alerts;
  private final Emitter<Reject> rejects;

  JsonTelemetryParser(StageContext context) {
    events = context.getEmitter(Event.OUTPUT);
    alerts = context.getEmitter(Alert.OUTPUT);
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
      rejects.emit(Reject.of("telemetry", text));
      return;
    }
    if (line.speedTenths() > TelemetryParser.MAX_SPEED_TENTHS) {
      alerts.emit(new Alert(line.truckId(), line.seq(), "speed"));
    }
    if (line.temperatureTenths().orElse(0) > TelemetryParser.MAX_TEMPERATURE_TENTHS) {
      alerts.emit(new Alert(line.truckId(), line.seq(), "temperature"));
    }
    events.emit(line.toEvent());
  }
}
