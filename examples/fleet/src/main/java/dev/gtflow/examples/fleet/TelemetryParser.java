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

/** Turns each telemetry line into an event and its alerts, or into a reject. */
final class TelemetryParser implements OneInputOperator<Text> {
  private static final int MAX_COUNTER_DIGITS = 12;
  private static final int TENTHS_SCALE = 1;
  private static final long MAX_SPEED_TENTHS = 1200;
  private static final long MAX_TEMPERATURE_TENTHS = 80;

  private final Emitter<Event> events;
  private final Emitter<Alert> alerts;
  private final Emitter<Reject> rejects;

  TelemetryParser(StageContext context) {
    events = context.getEmitter(Event.OUTPUT);
    alerts = context.getEmitter(Alert.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text line) {
    FieldReader fields = new FieldReader(line, ',');
    Text truckId = fields.readIdentifier(MAX_IDENTIFIER_LENGTH);
    long seq = fields.readUnsigned(MAX_NUMBER_DIGITS);
    long timeMs = fields.readUnsigned(MAX_NUMBER_DIGITS);
    long lat = fields.readDecimal(MAX_INTEGER_DIGITS, MICRODEGREE_SCALE);
    long lon = fields.readDecimal(MAX_INTEGER_DIGITS, MICRODEGREE_SCALE);
    long odometerM = fields.readUnsigned(MAX_COUNTER_DIGITS);
    long fuelMl = fields.readUnsigned(MAX_COUNTER_DIGITS);
    long speed = fields.readDecimal(MAX_INTEGER_DIGITS, TENTHS_SCALE);
    long ignition = fields.readUnsigned(1);
    long temperature =
        fields.skipIfEmpty()
            ? Long.MIN_VALUE
            : fields.readDecimal(MAX_INTEGER_DIGITS, TENTHS_SCALE);
    long planId = fields.readUnsigned(MAX_NUMBER_DIGITS);
    if (!fields.isLineValid() || ignition > 1 || !isValidPosition(lat, lon)) {
      rejects.emit(Reject.of("telemetry", line));
      return;
    }
    if (speed > MAX_SPEED_TENTHS) {
      alerts.emit(new Alert(truckId, seq, "speed"));
    }
    if (temperature > MAX_TEMPERATURE_TENTHS) {
      alerts.emit(new Alert(truckId, seq, "temperature"));
    }
    events.emit(
        new Event(
            truckId, seq, timeMs, (int) lat, (int) lon, odometerM, fuelMl, ignition == 1, planId));
  }
}
