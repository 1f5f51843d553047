package dev.gtflow.runtime.checkpoint;

import dev.gtflow.runtime.run.compaction.RunSettings;

/**
 * The sizes that shape a checkpoint log.
 *
 * @param maxEntryBytes a larger checkpoint is split into several log entries
 * @param minDeltaBytes no snapshot pass starts until the log has grown by this much
 * @param runs the sizes of the runs that hold keyed state
 */
public record CheckpointLimits(int maxEntryBytes, long minDeltaBytes, RunSettings runs) {
  public static final CheckpointLimits DEFAULT = new CheckpointLimits(2 << 20, 1 << 20);

  public CheckpointLimits(int maxEntryBytes, long minDeltaBytes) {
    this(maxEntryBytes, minDeltaBytes, RunSettings.DEFAULT);
  }
}
