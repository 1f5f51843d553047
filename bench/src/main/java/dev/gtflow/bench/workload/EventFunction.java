package dev.gtflow.bench.workload;

/**
 * Computes any event of any truck from a counter-based random function, so that neither the
 * generator nor the checker has to store events. A truck's events are a second apart, and event
 * {@code index} has the {@code seq} {@code getFirstSeq + index}.
 */
public final class EventFunction {
  static final int INTERVAL_MILLIS = 1000;

  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final int ROUTE_LEG_EVENT_COUNT = 2048;

  private final long seed;
  private final int windowMillis;
  private final long jitterPeriod;
  private final long eventsPerPlan;

  public EventFunction(WorkloadOptions options) {
    seed = options.seed;
    windowMillis = options.windowMillis;
    jitterPeriod = Math.max(1, options.dedupMillis / INTERVAL_MILLIS);
    eventsPerPlan =
        options.planChangesPerMillion <= 0
            ? Integer.MAX_VALUE
            : Math.max(1, 1_000_000 / options.planChangesPerMillion);
  }

  /** Returns the value that selects a truck in the other methods. */
  public long computeTruckSeed(String truckId) {
    long hash = mixBits(seed);
    for (int index = 0; index < truckId.length(); index++) {
      hash = mixBits(hash + truckId.charAt(index));
    }
    return hash;
  }

  public long getFirstSeq(long truckSeed) {
    return truckSeed >>> 42;
  }

  /**
   * Returns a time that increases with {@code index}. All but one bit of its jitter repeats after
   * {@code dedupMs}, so the oldest event is at the window's edge or 1 ms to either side.
   */
  public long computeTimeMillis(long truckSeed, long index) {
    return SimulatedTruck.FIRST_TIME_MILLIS
        + (truckSeed & Integer.MAX_VALUE) % windowMillis
        + index * INTERVAL_MILLIS
        + (drawBits(~truckSeed, index % jitterPeriod) & 255)
        + (drawBits(truckSeed, index) >>> 63);
  }

  public Telemetry computeEvent(long truckSeed, long index) {
    long traits = drawBits(truckSeed, -1);
    long origin = drawBits(truckSeed, -2);
    long noise = drawBits(truckSeed, index);
    long routeIndex = (index + (traits & 0xFFF)) % (2 * ROUTE_LEG_EVENT_COUNT);
    int stepCount = (int) Math.abs(routeIndex - ROUTE_LEG_EVENT_COUNT);
    long firstOdometerM = (traits >>> 12) & 0x1FFF_FFFF;
    boolean isNearSpeedLimit = ((noise >>> 39) & 0xFFF) == 0;
    boolean isNearTemperatureLimit = ((noise >>> 51) & 0xFFF) == 0;
    int speedNoise = (int) (noise >>> 22) & 511;
    int temperatureNoise = (int) (noise >>> 31) & 255;
    int temperatureTenths =
        isNearTemperatureLimit ? 80 + temperatureNoise % 32 : temperatureNoise - 220;
    boolean isRefrigerated = (traits >>> 41) % 10 < 7;
    boolean hasPlans = (traits >>> 52) % 20 > 0;
    return new Telemetry(
        getFirstSeq(truckSeed) + index,
        computeTimeMillis(truckSeed, index),
        24_500_000 + (int) ((origin >>> 32) % 25_000_000) + 150 * stepCount + (int) (noise & 127),
        -125_500_000
            + (int) ((origin & 0xFFFF_FFFFL) % 57_000_000)
            + 200 * stepCount
            + (int) ((noise >>> 7) & 127),
        firstOdometerM + 24 * index + ((noise >>> 14) & 15),
        firstOdometerM / 3 + 16 * index + ((noise >>> 18) & 15),
        isNearSpeedLimit ? 1200 + speedNoise % 32 : 550 + speedNoise,
        1,
        isRefrigerated ? temperatureTenths : Telemetry.NO_TEMPERATURE,
        hasPlans ? (int) (1 + (index + (origin >>> 1) % eventsPerPlan) / eventsPerPlan) : 0);
  }

  private static long drawBits(long truckSeed, long counter) {
    return mixBits(truckSeed + counter * GOLDEN_GAMMA);
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
