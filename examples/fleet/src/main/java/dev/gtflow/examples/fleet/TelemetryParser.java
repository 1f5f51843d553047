package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import dev.gtflow.api.text.LineFormat.NumberField;
import dev.gtflow.api.text.LineFormat.OptionalField;
import dev.gtflow.api.text.LineFormat.TextField;

/** Turns each telemetry line into an event and its alerts, or into a reject. */
final class TelemetryParser<T> implements OneInputOperator<Text> {
  private static final LineFormat FORMAT = new LineFormat(',');
  private static final TextField TRUCK_ID = FORMAT.addIdentifier(32);
  private static final NumberField SEQ = FORMAT.addUnsigned(18);
  private static final NumberField TIME_MS = FORMAT.addUnsigned(18);
  private static final NumberField LAT = Coordinates.addField(FORMAT);
  private static final NumberField LON = Coordinates.addField(FORMAT);
  private static final NumberField ODOMETER_M = FORMAT.addUnsigned(12);
  private static final NumberField FUEL_ML = FORMAT.addUnsigned(12);
  private static final NumberField SPEED_TENTHS = FORMAT.addDecimal(4, 1);
  private static final NumberField IGNITION = FORMAT.addUnsigned(1);
  private static final OptionalField TEMPERATURE_TENTHS = FORMAT.addOptionalDecimal(4, 1);
  private static final NumberField PLAN_ID = FORMAT.addUnsigned(18);

  static final long MAX_SPEED_TENTHS = 1200;
  static final long MAX_TEMPERATURE_TENTHS = 80;

  private final FieldReader fields = FORMAT.createReader();
  private final EventFactory<T> factory;
  private final Emitter<T> events;
  private final Emitter<Alert> alerts;
  private final Emitter<Reject> rejects;

  TelemetryParser(StageContext context, Output<T> output, EventFactory<T> factory) {
    this.factory = factory;
    events = context.getEmitter(output);
    alerts = context.getEmitter(Alert.OUTPUT);
    rejects = context.getEmitter(Reject.OUTPUT);
  }

  @Override
  public void process(Text line) {
    if (!fields.parseLine(line)
        || fields.get(IGNITION) > 1
        || !Coordinates.isValidPosition(fields.get(LAT), fields.get(LON))) {
      rejects.emit(Reject.of("telemetry", line));
      return;
    }
    if (fields.get(SPEED_TENTHS) > MAX_SPEED_TENTHS) {
      emitAlert("speed");
    }
    int temperatureTenths = (int) fields.getOrDefault(TEMPERATURE_TENTHS, Reading.NO_TEMPERATURE);
    if (temperatureTenths > MAX_TEMPERATURE_TENTHS) {
      emitAlert("temperature");
    }
    Event event =
        new Event(
            fields.get(TRUCK_ID),
            fields.get(SEQ),
            fields.get(TIME_MS),
            (int) fields.get(LAT),
            (int) fields.get(LON),
            fields.get(ODOMETER_M),
            fields.get(FUEL_ML),
            fields.get(IGNITION) == 1,
            fields.get(PLAN_ID));
    events.emit(factory.createRecord(event, (int) fields.get(SPEED_TENTHS), temperatureTenths));
  }

  private void emitAlert(String kind) {
    alerts.emit(new Alert(fields.get(TRUCK_ID), fields.get(SEQ), kind));
  }
}
