package dev.gtflow.bench.check;

import org.jspecify.annotations.Nullable;

/** A valid plan line. Coordinates are in microdegrees. */
record InputPlan(
    String truckId,
    long planId,
    String customerId,
    long rateCentsPerKm,
    long minLatitude,
    long minLongitude,
    long maxLatitude,
    long maxLongitude) {

  static @Nullable InputPlan parse(FieldScanner fields) {
    InputPlan plan =
        new InputPlan(
            fields.readIdentifier(),
            fields.readInteger(18),
            fields.readIdentifier(),
            fields.readInteger(5),
            fields.readMicrodegrees(90),
            fields.readMicrodegrees(180),
            fields.readMicrodegrees(90),
            fields.readMicrodegrees(180));
    return fields.isValidLine() && plan.planId() != 0 ? plan : null;
  }

  boolean containsEvent(InputEvent event) {
    return minLatitude <= event.latitude()
        && event.latitude() <= maxLatitude
        && minLongitude <= event.longitude()
        && event.longitude() <= maxLongitude;
  }
}
