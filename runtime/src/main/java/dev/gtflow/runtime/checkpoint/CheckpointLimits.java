package dev.gtflow.runtime.checkpoint;

/**
 * The sizes that shape a checkpoint log.
 *
 * @param maxEntryBytes a larger checkpoint is split into several log entries
 * @param minDeltaBytes no snapshot pass starts until the log has grown by this much
 */
public record CheckpointLimits(int maxEntryBytes, long minDeltaBytes) {
  public static final CheckpointLimits DEFAULT = new CheckpointLimits(2 << 20, 1 << 20);
}
