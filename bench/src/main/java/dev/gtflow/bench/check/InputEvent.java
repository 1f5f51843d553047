package dev.gtflow.bench.check;

import dev.gtflow.bench.workload.Telemetry;
import org.jspecify.annotations.Nullable;

/** A valid telemetry line. Coordinates are in microdegrees. */
record InputEvent(
    String truckId,
    long seq,
    long timeMs,
    long latitude,
    long longitude,
    long odometerM,
    long fuelMl,
    long speedTenths,
    boolean isIgnitionOn,
    long temperatureTenths,
    long planId) {

  static @Nullable InputEvent parse(FieldScanner fields) {
    InputEvent event =
        new InputEvent(
            fields.readIdentifier(),
            fields.readInteger(18),
            fields.readInteger(18),
            fields.readMicrodegrees(90),
            fields.readMicrodegrees(180),
            fields.readInteger(12),
            fields.readInteger(12),
            fields.readTenths(),
            fields.readFlag(),
            fields.readOptionalTenths(Telemetry.NO_TEMPERATURE),
            fields.readInteger(18));
    return fields.isValidLine() ? event : null;
  }

  boolean hasValues(Telemetry values) {
    return seq == values.seq()
        && timeMs == values.timeMs()
        && latitude == values.latitude()
        && longitude == values.longitude()
        && odometerM == values.odometerM()
        && fuelMl == values.fuelMl()
        && speedTenths == values.speedTenths()
        && isIgnitionOn == (values.ignition() == 1)
        && temperatureTenths == values.temperatureTenths()
        && planId == values.planId();
  }

  long computeJurisdiction() {
    long row = Math.floorDiv(latitude - 25_000_000, 4_000_000);
    long column = Math.floorDiv(longitude + 125_000_000, 7_000_000);
    return row >= 0 && row < 6 && column >= 0 && column < 8 ? 1 + 8 * row + column : 0;
  }
}
