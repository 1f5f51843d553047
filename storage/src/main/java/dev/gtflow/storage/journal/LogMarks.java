package dev.gtflow.storage.journal;

/**
 * What a server records about a log besides its shards. Every component only rises.
 *
 * @param epoch the seal: appends of lower epochs are refused
 * @param durableIndex entries below it are known to be durable, so recovery need not rewrite them
 * @param trimIndex entries below it are no longer needed
 * @param deleteIndex a trim index that a write quorum has recorded, so that every later owner
 *     learns it; only entries below this one are deleted
 */
public record LogMarks(long epoch, long durableIndex, long trimIndex, long deleteIndex) {
  public static final LogMarks NONE = new LogMarks(0, 0, 0, 0);

  /** Returns the maximum of each component. */
  public LogMarks mergeWith(LogMarks other) {
    return new LogMarks(
        Math.max(epoch, other.epoch),
        Math.max(durableIndex, other.durableIndex),
        Math.max(trimIndex, other.trimIndex),
        Math.max(deleteIndex, other.deleteIndex));
  }

  /** Returns whether no component of {@code other} is higher. */
  public boolean includesMarks(LogMarks other) {
    return epoch >= other.epoch
        && durableIndex >= other.durableIndex
        && trimIndex >= other.trimIndex
        && deleteIndex >= other.deleteIndex;
  }
}
