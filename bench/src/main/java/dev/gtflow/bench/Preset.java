package dev.gtflow.bench;

import java.util.Map;

/** The cases of the large-state benchmark, as values for the options that are not given. */
enum Preset {
  /** 300 million remembered events. */
  ROUTINE(300_000, 1_500_000, 20),
  /** 1 billion. */
  BILLION(1_000_000, 1_500_000, 20),
  /** 20 billion, for 64 servers. */
  CLUSTER(20_000_000, 3_000_000, 40);

  private final int truckCount;
  private final long eventsPerSecond;
  private final int gatewayCount;

  Preset(int truckCount, long eventsPerSecond, int gatewayCount) {
    this.truckCount = truckCount;
    this.eventsPerSecond = eventsPerSecond;
    this.gatewayCount = gatewayCount;
  }

  /** Returns values by option name, each of its option's type. */
  Map<String, Object> getOptionValues() {
    return Map.ofEntries(
        Map.entry("--trucks", truckCount),
        Map.entry("--customers", truckCount / 100),
        Map.entry("--rate", eventsPerSecond),
        Map.entry("--gateways", gatewayCount),
        Map.entry("--window-ms", 60_000),
        Map.entry("--dedup-ms", 1_000_000),
        Map.entry("--retire-ms", 30_000),
        Map.entry("--retention", 120),
        Map.entry("--memory-limit", 1024),
        Map.entry("--warmup", 60),
        Map.entry("--duration", 600));
  }
}
