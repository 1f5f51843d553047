package dev.gtflow.protocol.identity;

/** How many writes a server has synced to its checkpoint journal, output journal and Raft store. */
public record WriteCounts(long checkpoint, long output, long raft) {
  public static final WriteCounts ZERO = new WriteCounts(0, 0, 0);

  /** Returns the higher count of each store. */
  public WriteCounts mergeWith(WriteCounts other) {
    return new WriteCounts(
        Math.max(checkpoint, other.checkpoint),
        Math.max(output, other.output),
        Math.max(raft, other.raft));
  }
}
