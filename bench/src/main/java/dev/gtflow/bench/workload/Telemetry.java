package dev.gtflow.bench.workload;

/** The values of a telemetry line, except the truck. Coordinates are in microdegrees. */
public record Telemetry(
    long seq,
    long timeMs,
    int latitude,
    int longitude,
    long odometerM,
    long fuelMl,
    int speedTenths,
    int ignition,
    int temperatureTenths,
    int planId) {
  /** Stands for an empty {@code cargoTempC}. */
  public static final int NO_TEMPERATURE = Integer.MIN_VALUE;

  /** The fields that can differ between two events with the same {@code seq} and time. */
  enum Field {
    LATITUDE,
    LONGITUDE,
    ODOMETER,
    FUEL,
    SPEED,
    IGNITION,
    TEMPERATURE,
    PLAN
  }

  /** Changes a field as little as possible. A plan becomes 0, so that the event never waits. */
  Telemetry changeField(Field field) {
    int otherTemperatureTenths = temperatureTenths == NO_TEMPERATURE ? 0 : temperatureTenths + 1;
    return new Telemetry(
        seq,
        timeMs,
        latitude + (field == Field.LATITUDE ? 1 : 0),
        longitude + (field == Field.LONGITUDE ? 1 : 0),
        odometerM + (field == Field.ODOMETER ? 1 : 0),
        fuelMl + (field == Field.FUEL ? 1 : 0),
        speedTenths + (field == Field.SPEED ? 1 : 0),
        field == Field.IGNITION ? 1 - ignition : ignition,
        field == Field.TEMPERATURE ? otherTemperatureTenths : temperatureTenths,
        field == Field.PLAN ? 0 : planId);
  }

  /** Appends the fields. {@code speedSuffix} adds digits that the job must truncate. */
  void appendFields(LineBuilder line, String speedSuffix) {
    line.appendIntegerField(seq)
        .appendIntegerField(timeMs)
        .appendDegreesField(latitude)
        .appendDegreesField(longitude)
        .appendIntegerField(odometerM)
        .appendIntegerField(fuelMl)
        .appendTenthsField(speedTenths)
        .appendText(speedSuffix)
        .appendIntegerField(ignition);
    if (temperatureTenths == NO_TEMPERATURE) {
      line.appendChar(',');
    } else {
      line.appendTenthsField(temperatureTenths);
    }
    line.appendIntegerField(planId);
  }
}
