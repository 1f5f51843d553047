package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.FieldName;
import dev.gtflow.api.format.Identifier;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.Range;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import java.util.Optional;

/** Like {@link TelemetryParser}, for JSON lines. */
final class JsonTelemetryParser<T> implements OneInputOperator<Text> {
  static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);
  static final long MAX_18_DIGITS = 999_999_999_999_999_999L;

  static final long MAX_COUNTER = 999_999_999_999L;
  static final long MAX_TENTHS = 99_999;

  record Line(
      @Identifier(maxLength = 32) Text truckId,
      @Range(min = 0, max = MAX_18_DIGITS) long seq,
      @Range(min = 0, max = MAX_18_DIGITS) long timeMs,
      @Range(min = -Coordinates.MAX_LAT, max = Coordinates.MAX_LAT)
          @Decimal(scale = 6, truncate = true)
          int lat,
      @Range(min = -Coordinates.MAX_LON, max = Coordinates.MAX_LON)
          @Decimal(scale = 6, truncate = true)
          int lon,
      @Range(min = 0, max = MAX_COUNTER) long odometerM,
      @Range(min = 0, max = MAX_COUNTER) long fuelMl,
      @Range(min = -MAX_TENTHS, max = MAX_TENTHS)
          @FieldName("speedKph")
          @Decimal(scale = 1, truncate = true)
          int speedTenths,
      @Range(min = 0, max = 1) long ignition,
      @Range(min = -MAX_TENTHS, max = MAX_TENTHS)
          @FieldName("cargoTempC")
          @Decimal(scale = 1, truncate = true)
          Optional<Integer> temperatureTenths,
      @Range(min = 0, max = MAX_18_DIGITS) long planId) {

    Event toEvent() {
      return new Event(truckId, seq, timeMs, lat, lon, odometerM, fuelMl, ignition == 1, planId);
    }
  }

  private final RecordDecoder<Line> decoder;
  private final EventFactory<T> factory;
  private final Emitter<T> events;
  private final Emitter<Alert> alerts;
  private final Emitter<Reject> rejects;

  JsonTelemetryParser(
      StageContext context, RecordFormat<Line> format, Output<T> output, EventFactory<T> factory) {
    this.factory = factory;
    decoder = format.createDecoder();
    events = context.getEmitter(output);
    alerts = context.getEmitter(Alert.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text text) {
    Line line;
    try {
      line = decoder.decodeLine(text);
    } catch (InvalidRecordException e) {
      rejects.emit(Reject.of("telemetry", decoder.getOriginalLine(text)));
      return;
    }
    if (line.speedTenths() > TelemetryParser.MAX_SPEED_TENTHS) {
      alerts.emit(new Alert(line.truckId(), line.seq(), "speed"));
    }
    int temperatureTenths = line.temperatureTenths().orElse(Reading.NO_TEMPERATURE);
    if (temperatureTenths > TelemetryParser.MAX_TEMPERATURE_TENTHS) {
      alerts.emit(new Alert(line.truckId(), line.seq(), "temperature"));
    }
    events.emit(factory.createRecord(line.toEvent(), line.speedTenths(), temperatureTenths));
  }
}
