package dev.gtflow.bench.workload;

import java.util.SplittableRandom;

/** A truck on a random walk, and the text of its lines. */
final class SimulatedTruck {
  static final long FIRST_TIME_MILLIS = 1_799_366_400_000L;
  private static final int ALERT_MASK = 0xFFF;

  private final KeyStyle keyStyle;
  private final int number;
  private final int clockOffsetMillis;
  private final boolean isRefrigerated;
  private long sequence;
  private long odometerMeters;
  private long fuelMilliliters;
  private int latitude;
  private int longitude;
  private int planId;

  SimulatedTruck(int number, WorkloadOptions options, SplittableRandom random) {
    this.keyStyle = options.keyStyle;
    this.number = number;
    clockOffsetMillis = random.nextInt(options.windowMillis);
    isRefrigerated = random.nextInt(10) < 7;
    sequence = random.nextInt(5_000_000);
    odometerMeters = random.nextInt(900_000_000);
    fuelMilliliters = odometerMeters / 3;
    // Some trucks start outside the jurisdiction grid, and 1 in 1,000 starts near a border.
    latitude =
        random.nextInt(1000) == 0
            ? 37_000_000 + random.nextInt(200)
            : random.nextInt(24_500_000, 49_500_000);
    longitude = random.nextInt(-125_500_000, -68_500_000);
  }

  int getPlanId() {
    return planId;
  }

  void scheduleNextPlan(LineBuilder line, PlanQueue plans, long scheduledNanos) {
    plans.schedulePlan(startLine(line), ++planId, latitude, longitude, scheduledNanos);
  }

  /** Moves the truck by amounts taken from {@code randomBits}, and formats the event. */
  void formatNextEvent(
      LineBuilder line, long elapsedMillis, long randomBits, int ignition, int reportedPlanId) {
    latitude += (int) (randomBits & 31) * 2 - 31;
    longitude += (int) ((randomBits >>> 5) & 31) * 2 - 31;
    odometerMeters += (randomBits >>> 10) & 3;
    fuelMilliliters += (randomBits >>> 12) & 1;
    int noise = (int) ((randomBits >>> 13) & 511);
    boolean isNearSpeedLimit = ((randomBits >>> 22) & ALERT_MASK) == 0;
    boolean isNearTemperatureLimit = ((randomBits >>> 34) & ALERT_MASK) == 0;
    int temperatureTenths = isNearTemperatureLimit ? 80 + noise % 32 : noise / 2 - 220;
    new Telemetry(
            sequence++,
            FIRST_TIME_MILLIS + clockOffsetMillis + elapsedMillis,
            latitude,
            longitude,
            odometerMeters,
            fuelMilliliters,
            isNearSpeedLimit ? 1200 + noise % 32 : 550 + noise,
            ignition,
            isRefrigerated ? temperatureTenths : Telemetry.NO_TEMPERATURE,
            reportedPlanId)
        .appendFields(startLine(line), "");
  }

  /** Lowers the counters, as after a replacement of the on-board unit. */
  void rewindCounters() {
    sequence -= sequence / 8;
    odometerMeters -= odometerMeters / 8;
    fuelMilliliters -= fuelMilliliters / 8;
  }

  LineBuilder startLine(LineBuilder line) {
    line.truncateTo(0);
    keyStyle.appendTruckId(line, number);
    return line;
  }
}
