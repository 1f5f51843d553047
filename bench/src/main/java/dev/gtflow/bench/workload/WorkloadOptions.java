package dev.gtflow.bench.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Defines a load: generated from a seed, or read from files. The defaults are the peak load. */
public final class WorkloadOptions {
  /** Far above the delay between two consecutive lines, within which no truck may retire. */
  private static final int MIN_RETIRE_MILLIS = 1000;

  @Option(names = "--rate", description = "Telemetry events per second, of all gateways.")
  public long eventsPerSecond = 1_500_000;

  @Option(names = "--gateways", description = "Generated streams, each with its own threads.")
  public int gatewayCount = 4;

  @Option(names = "--trucks", description = "Number of trucks.")
  public int truckCount = 60_000;

  @Option(names = "--customers", description = "Number of customers.")
  public int customerCount = 2000;

  @Option(names = "--seed", description = "Seed of the generator and of random faults.")
  public long seed = 1;

  @Option(names = "--window-ms", description = "The job's windowMs; truck clocks spread over it.")
  public int windowMillis = 10_000;

  @Option(names = "--dedup-ms", description = "The job's dedupMs. Adds a fill and retransmissions.")
  public int dedupMillis;

  @Option(names = "--retire-ms", description = "The job's retireMs.")
  public int retireMillis;

  @Option(
      names = "--retirements",
      description = "With --retire-ms, retirements per million events.")
  public int retirementsPerMillion = 1;

  @Option(names = "--fill-rate", description = "Events per second during the fill; 0 is --rate.")
  public long fillEventsPerSecond;

  @Mixin public OutageOptions outages = new OutageOptions();

  @Option(names = "--hot-trucks", description = "Fraction of trucks that are hot.")
  public double hotTruckFraction = 0.01;

  @Option(names = "--hot-events", description = "Fraction of events reserved for hot trucks.")
  public double hotEventFraction = 0.2;

  @Option(
      names = "--hot-period-ms",
      description = "Time after which other trucks are hot; 0 is never.")
  public long hotPeriodMillis;

  @Option(names = "--swing-factor", description = "Divides --rate in every second --swing-ms.")
  public int swingFactor = 1;

  @Option(names = "--swing-ms", description = "Time for which the rate stays high, and then low.")
  public int swingMillis = 20_000;

  @Option(names = "--customer-skew", description = "Zipf exponent of customers' plan counts.")
  public double customerSkew = 1;

  @Option(
      names = "--plan-changes",
      description = "Plan changes per million events; 1 in 8 is late.")
  public int planChangesPerMillion = 50;

  @Option(names = "--bad-lines", description = "Invalid lines per million events.")
  public int badLinesPerMillion = 10;

  @Option(names = "--withhold-plans-ms", description = "Send no plan before this time.")
  public long withholdPlansMillis;

  @Option(names = "--padding", description = "Spaces appended to each event, for large records.")
  public int paddingBytes;

  @Option(names = "--key-style", description = "Truck identifiers: ${COMPLETION-CANDIDATES}.")
  public KeyStyle keyStyle = KeyStyle.PLAIN;

  @Option(
      names = "--input",
      paramLabel = "DIRECTORY",
      description = "Replay gateway-N.load files, or telemetry-N.txt and plans-N.txt at --rate.")
  public @Nullable Path inputDirectory;

  @Option(names = "--speed", description = "Factor by which a recording is replayed faster.")
  public double speed = 1;

  /** Returns the number of streams: of files in the input directory, if there is one. */
  public int countGateways() throws IOException {
    checkRange("--rate", eventsPerSecond, 1, 1_000_000_000);
    checkRange("--fill-rate", fillEventsPerSecond, 0, 1_000_000_000);
    if (dedupMillis != 0) {
      checkRange("--dedup-ms", dedupMillis, EventFunction.INTERVAL_MILLIS, Integer.MAX_VALUE);
    }
    if (retireMillis != 0) {
      checkRange("--retire-ms", retireMillis, MIN_RETIRE_MILLIS, Integer.MAX_VALUE);
    }
    if (outages.gatewayFraction > 0 && (dedupMillis == 0 || inputDirectory != null)) {
      throw new IllegalArgumentException("--outage-gateways needs --dedup-ms and generated input");
    }
    if (swingFactor != 1 && (dedupMillis != 0 || retireMillis != 0 || inputDirectory != null)) {
      throw new IllegalArgumentException(
          "--swing-factor excludes --dedup-ms, --retire-ms and --input");
    }
    if (inputDirectory == null) {
      checkRange("--trucks", truckCount, 1, 40_000_000);
      checkRange("--gateways", gatewayCount, 1, truckCount);
      checkRange("--hot-period-ms", hotPeriodMillis, 0, Integer.MAX_VALUE);
      checkRange("--swing-factor", swingFactor, 1, 1000);
      checkRange("--swing-ms", swingMillis, 1, Integer.MAX_VALUE);
      checkRange("--customers", customerCount, 1, 10_000_000);
      checkRange("--window-ms", windowMillis, 1, Integer.MAX_VALUE);
      checkRange("--padding", paddingBytes, 0, 1_048_000);
      return gatewayCount;
    }
    if (!(speed > 0)) {
      throw new IllegalArgumentException("--speed must be positive, got " + speed);
    }
    return new InputDirectory(inputDirectory).countGateways();
  }

  /** Opens one gateway's stream, in which no retired truck returns. */
  public LineStream openStream(int gatewayIndex, Duration duration) throws IOException {
    return openStream(gatewayIndex, duration, truckId -> false);
  }

  /**
   * Opens one gateway's stream. A generated stream ends after {@code duration}, fill included.
   *
   * @param isRetired tells whether a parked truck's retirement has been read
   */
  public LineStream openStream(int gatewayIndex, Duration duration, Predicate<String> isRetired)
      throws IOException {
    double nanosPerEvent = 1e9 * countGateways() / (double) eventsPerSecond;
    if (inputDirectory != null) {
      return new InputDirectory(inputDirectory).openStream(gatewayIndex, nanosPerEvent, speed);
    }
    return dedupMillis == 0 && retireMillis == 0
        ? new FleetGenerator(this, gatewayIndex, nanosPerEvent, duration.toNanos())
        : new LargeStateGenerator(this, gatewayIndex, nanosPerEvent, duration.toNanos(), isRetired);
  }

  /** Returns the time, in whole seconds, until every truck has sent a full deduplication window. */
  public long computeFillNanos() {
    long rate = fillEventsPerSecond == 0 ? eventsPerSecond : fillEventsPerSecond;
    long eventCount = inputDirectory == null ? (long) truckCount * countWindowEvents() : 0;
    return TimeUnit.SECONDS.toNanos((eventCount + rate - 1) / rate);
  }

  /**
   * Returns the time of the event that a steady {@code --rate} would send at {@code steadyNanos}.
   */
  long applySwing(long steadyNanos) {
    if (swingFactor == 1) {
      return steadyNanos;
    }
    long phaseNanos = TimeUnit.MILLISECONDS.toNanos(swingMillis);
    long cycleNanos = phaseNanos + phaseNanos / swingFactor;
    long offsetNanos = steadyNanos % cycleNanos;
    return steadyNanos / cycleNanos * 2 * phaseNanos
        + Math.min(offsetNanos, phaseNanos)
        + Math.max(0, offsetNanos - phaseNanos) * swingFactor;
  }

  public long countFillEvents(int gatewayIndex) {
    return inputDirectory == null ? (long) countTrucks(gatewayIndex) * countWindowEvents() : 0;
  }

  /** Returns whether a generated truck's gateway takes part in the long outage. */
  public boolean hasLongOutage(String truckId) {
    return outages.hasLongOutage(keyStyle.parseTruckNumber(truckId) % gatewayCount, gatewayCount);
  }

  /** Returns the events that span one deduplication window, or 0 without deduplication. */
  int countWindowEvents() {
    return dedupMillis == 0 ? 0 : dedupMillis / EventFunction.INTERVAL_MILLIS + 1;
  }

  /** Gateway {@code g} of {@code n} owns the trucks whose number is {@code g} modulo {@code n}. */
  int countTrucks(int gatewayIndex) {
    return (truckCount - gatewayIndex - 1) / gatewayCount + 1;
  }

  SplittableRandom createRandom(int gatewayIndex) {
    return new SplittableRandom(seed * 1_000_000 + gatewayIndex).split();
  }

  private static void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          option + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
  }
}
