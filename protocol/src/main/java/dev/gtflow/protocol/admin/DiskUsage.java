package dev.gtflow.protocol.admin;

import java.util.Locale;
import java.util.Map;

/**
 * A server's disk. The component names are those of the JSON form.
 *
 * @param totalBytes the capacity of the file system; 0 for a worker or a node that does not answer
 * @param checkpointBytes the shards of checkpoints and jars
 * @param historyBytes the shards of all sinks and of all runs of state
 * @param historyBytesByJob the same, by job name
 * @param corruptSegmentCount the segments with unreadable shards that await repair
 * @param corruptionCount the findings of corruption since the process started, repaired or not
 */
public record DiskUsage(
    long totalBytes,
    long freeBytes,
    long checkpointBytes,
    long historyBytes,
    Map<String, Long> historyBytesByJob,
    int corruptSegmentCount,
    long corruptionCount) {
  public static final DiskUsage UNKNOWN = new DiskUsage(0, 0, 0, 0, Map.of(), 0, 0);

  /** Returns a size such as "1.5 GiB". */
  public static String formatBytes(long byteCount) {
    return byteCount < 1 << 30
        ? (byteCount >> 20) + " MiB"
        : String.format(Locale.ROOT, "%.1f GiB", byteCount / (double) (1 << 30));
  }
}
