package dev.gtflow.bench.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Defines a load: generated from a seed, or read from files. The defaults are the peak load. */
public final class WorkloadOptions {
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

  @Option(names = "--hot-trucks", description = "Fraction of trucks that are hot.")
  public double hotTruckFraction = 0.01;

  @Option(names = "--hot-events", description = "Fraction of events reserved for hot trucks.")
  public double hotEventFraction = 0.2;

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
    if (inputDirectory == null) {
      checkRange("--trucks", truckCount, 1, 40_000_000);
      checkRange("--gateways", gatewayCount, 1, truckCount);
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

  /** Opens one gateway's stream. A generated stream ends after {@code duration}. */
  public LineStream openStream(int gatewayIndex, Duration duration) throws IOException {
    double nanosPerEvent = 1e9 * countGateways() / (double) eventsPerSecond;
    return inputDirectory == null
        ? new FleetGenerator(this, gatewayIndex, nanosPerEvent, duration.toNanos())
        : new InputDirectory(inputDirectory).openStream(gatewayIndex, nanosPerEvent, speed);
  }

  private static void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          option + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
  }
}
