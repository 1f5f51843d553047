package dev.gtflow.simulation;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks that retries and repair use bounded disk and memory while the lasting faults stay. */
final class IdleCheck {
  private static final Logger LOG = LoggerFactory.getLogger(IdleCheck.class);

  /** Exceeds the repair delay, so that the repair of failed servers is over. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(20);

  private static final Duration WINDOW = Duration.ofSeconds(10);

  private static final int MAX_WINDOW_COUNT = 6;

  /** For files only: with a slow disk, repair and the move of shards to extents take minutes. */
  private static final int MAX_SLOW_DISK_WINDOW_COUNT = 60;

  private static final String DISK_GAUGE_PREFIX = "the disk of ";

  private static final long MAX_GROWTH_BYTES = 16 << 10;

  private IdleCheck() {}

  /** Requires of each node a window without input in which neither its files nor its heap grow. */
  static void checkResourceUse(FaultSchedule schedule) {
    Workload workload = schedule.getWorkload();
    schedule.endTemporaryFaults();
    workload.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    workload.runFor(SETTLING_DURATION);
    Map<String, LongSupplier> gauges = new TreeMap<>();
    for (SimulatedNode node : workload.getCluster().getNodes()) {
      gauges.put(DISK_GAUGE_PREFIX + node, () -> node.getDisk().getUsedBytes());
      gauges.put("the heap of " + node, () -> HeapMeter.measureBytes(node));
    }
    Map<String, Long> growthBytes = new TreeMap<>();
    for (int index = 0;
        !gauges.isEmpty() && index < getWindowLimit(schedule, gauges.keySet());
        index++) {
      growthBytes.clear();
      gauges.forEach((name, gauge) -> growthBytes.put(name, -gauge.getAsLong()));
      workload.runFor(WINDOW);
      gauges.forEach((name, gauge) -> growthBytes.merge(name, gauge.getAsLong(), Long::sum));
      LOG.info("growth in bytes without input: {}", growthBytes);
      growthBytes.values().removeIf(bytes -> bytes <= MAX_GROWTH_BYTES);
      gauges.keySet().retainAll(growthBytes.keySet());
    }
    if (!gauges.isEmpty()) {
      throw new Violation(
          "use keeps growing without input, in bytes per "
              + WINDOW.toSeconds()
              + " s: "
              + growthBytes);
    }
    workload.resumeInput();
  }

  private static int getWindowLimit(FaultSchedule schedule, Set<String> growingGauges) {
    return schedule.hasLastingSlowDisk()
            && growingGauges.stream().allMatch(name -> name.startsWith(DISK_GAUGE_PREFIX))
        ? MAX_SLOW_DISK_WINDOW_COUNT
        : MAX_WINDOW_COUNT;
  }
}
