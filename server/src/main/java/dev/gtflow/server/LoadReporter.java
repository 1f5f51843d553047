package dev.gtflow.server;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.task.TaskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tells the controller how busy this machine and its tasks are. Linux only. */
final class LoadReporter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final EventLoop loop;
  private final Node node;
  private Map<TaskId, Long> recordCounts = Map.of();
  private long idleTicks;
  private long totalTicks;

  LoadReporter(EventLoop loop, Node node) {
    this.loop = loop;
    this.node = node;
  }

  void scheduleReport() {
    loop.schedule(INTERVAL_NANOS, this::sendReport);
  }

  private void sendReport() {
    int cpuPercent;
    try {
      cpuPercent = measureCpuPercent();
    } catch (IOException e) {
      return;
    }
    Map<TaskId, Long> totals = new HashMap<>();
    Map<TaskId, Long> increases = new HashMap<>();
    for (TaskStatus status : node.getTaskStatuses()) {
      totals.put(status.task(), status.processedRecordCount());
      increases.put(
          status.task(),
          status.processedRecordCount() - recordCounts.getOrDefault(status.task(), 0L));
    }
    recordCounts = totals;
    long recordCount = increases.values().stream().mapToLong(Long::longValue).sum();
    String nodeId = node.getControl().getClusterView().getLocalNodeId();
    increases.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(busiest -> busiest.getValue() > 0)
        .ifPresent(
            busiest ->
                node.getControl()
                    .reportLoad(
                        new LeaderInput.Load(
                            nodeId,
                            cpuPercent,
                            recordCount,
                            busiest.getKey(),
                            busiest.getValue())));
    scheduleReport();
  }

  /** The JDK's figure would count stolen time as idle. */
  private int measureCpuPercent() throws IOException {
    long[] ticks =
        Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +"))
            .skip(1)
            .limit(8)
            .mapToLong(Long::parseLong)
            .toArray();
    long idleIncrease = ticks[3] + ticks[4] - idleTicks;
    long totalIncrease = Arrays.stream(ticks).sum() - totalTicks;
    idleTicks += idleIncrease;
    totalTicks += totalIncrease;
    return (int) (100 - 100 * idleIncrease / Math.max(1, totalIncrease));
  }
}
