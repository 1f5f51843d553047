package dev.gtflow.storage.shard;

import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.journal.Journal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Reports how a server's disk is used, and warns well before it is full. Main loop only. */
final class DiskMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int WARNING_PERCENT = 75;
  private static final int WARNING_RESERVE_COUNT = 4;

  private final EventLoop loop;
  private final ClusterView view;
  private final StorageSettings settings;
  private final Journal checkpoints;
  private final Journal outputs;
  private Journal.DiskSpace space = new Journal.DiskSpace(0, 0);

  DiskMonitor(
      EventLoop loop,
      Metrics metrics,
      ClusterView view,
      StorageSettings settings,
      List<Journal> journals) {
    this.loop = loop;
    this.view = view;
    this.settings = settings;
    checkpoints = journals.get(LogId.Kind.CHECKPOINT.ordinal());
    outputs = journals.get(LogId.Kind.OUTPUT.ordinal());
    metrics.gauge(
        "gtflow_disk_free_bytes",
        "Free space in the data directory.",
        () -> (double) space.freeBytes());
    metrics.gauge(
        "gtflow_disk_capacity_bytes",
        "Capacity of the data directory's file system.",
        () -> (double) space.totalBytes());
    sampleSpace();
  }

  DiskUsage getUsage() {
    Map<String, Long> historyBytesByJob = new TreeMap<>();
    outputs.visitLiveBytes(
        (log, byteCount) ->
            view.findJob(log.task().jobId())
                .ifPresent(job -> historyBytesByJob.merge(job.name(), byteCount, Long::sum)));
    return new DiskUsage(
        space.totalBytes(),
        space.freeBytes(),
        checkpoints.sumLiveBytes(),
        outputs.sumLiveBytes(),
        historyBytesByJob,
        checkpoints.listCorruptSegments().size() + outputs.listCorruptSegments().size(),
        checkpoints.getCorruptionCount() + outputs.getCorruptionCount());
  }

  /** Other programs' files are left out of the percentage, because trimming cannot free them. */
  Optional<String> findShortage() {
    long storedBytes = checkpoints.sumLiveBytes() + outputs.sumLiveBytes();
    boolean isShort =
        100 * storedBytes > WARNING_PERCENT * (storedBytes + (double) space.freeBytes())
            || space.freeBytes() < WARNING_RESERVE_COUNT * settings.reservedDiskBytes();
    return isShort && space.totalBytes() > 0
        ? Optional.of(
            "disk is filling up: %s are free, and sinks and state hold %s; add space, shorten the retention or trim sinks"
                .formatted(
                    DiskUsage.formatBytes(space.freeBytes()),
                    DiskUsage.formatBytes(outputs.sumLiveBytes())))
        : Optional.empty();
  }

  private void sampleSpace() {
    checkpoints.measureSpace(
        sample -> {
          space = sample;
          loop.schedule(SAMPLE_INTERVAL_NANOS, this::sampleSpace);
        });
  }
}
