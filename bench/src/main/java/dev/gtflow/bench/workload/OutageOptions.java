package dev.gtflow.bench.workload;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** When gateways disconnect. Each then repeats its last lines under a new producer id. */
public final class OutageOptions {
  private static final long SHORT_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Option(
      names = "--reconnect-interval",
      description = "With --dedup-ms, seconds between outages of 1 s, of each gateway in turn.")
  public int reconnectIntervalSeconds = 60;

  @Option(names = "--outage-gateways", description = "Fraction of gateways in one long outage.")
  public double gatewayFraction;

  @Option(names = "--outage-start", description = "Seconds from the fill's end to that outage.")
  public int startSeconds = 90;

  @Option(names = "--outage-duration", description = "Its length in seconds.")
  public int durationSeconds = 300;

  /** Returns the long outage, if any gateway has one. */
  public Optional<Outage> findLongOutage(long fillNanos) {
    long startNanos = fillNanos + TimeUnit.SECONDS.toNanos(startSeconds);
    return gatewayFraction > 0
        ? Optional.of(
            new Outage(startNanos, startNanos + TimeUnit.SECONDS.toNanos(durationSeconds)))
        : Optional.empty();
  }

  public boolean hasLongOutage(int gatewayIndex, int gatewayCount) {
    return gatewayIndex < Math.round(gatewayFraction * gatewayCount);
  }

  /** Returns a gateway's first outage that starts after {@code afterNanos}. */
  Outage findNextOutage(int gatewayIndex, int gatewayCount, long fillNanos, long afterNanos) {
    Outage next = Outage.NEVER;
    if (reconnectIntervalSeconds > 0) {
      long intervalNanos = TimeUnit.SECONDS.toNanos(reconnectIntervalSeconds);
      long firstNanos = fillNanos + intervalNanos / 2 + gatewayIndex * intervalNanos;
      long periodNanos = gatewayCount * intervalNanos;
      long periodCount = Math.max(0, Math.floorDiv(afterNanos - firstNanos, periodNanos) + 1);
      long startNanos = firstNanos + periodCount * periodNanos;
      next = new Outage(startNanos, startNanos + SHORT_OUTAGE_NANOS);
    }
    Outage longOutage = findLongOutage(fillNanos).orElse(Outage.NEVER);
    return hasLongOutage(gatewayIndex, gatewayCount)
            && longOutage.startNanos() > afterNanos
            && longOutage.startNanos() <= next.endNanos()
        ? longOutage
        : next;
  }
}
