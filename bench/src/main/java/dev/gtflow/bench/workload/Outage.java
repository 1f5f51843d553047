package dev.gtflow.bench.workload;

/** A period in which a gateway is disconnected. Times are relative to the start of the load. */
public record Outage(long startNanos, long endNanos) {
  static final Outage NEVER = new Outage(Long.MAX_VALUE, Long.MAX_VALUE);
}
