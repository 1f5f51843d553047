package dev.gtflow.runtime.run.compaction;

/**
 * The sizes of a store. Tests use tiny ones, so that little data reaches every path.
 *
 * @param pageBytes the size at which a page ends
 * @param chunkBytes the size of a shard, and of a sequential read
 * @param inlineBytes the size up to which all runs together are merged into the manifest
 * @param sweepBytes the least size at which a sweep ends its run
 * @param mergeFanIn the number of runs at which a level is merged
 * @param maxUnstoredBytes the size of the flushes in memory at which a store is backlogged
 */
public record RunSettings(
    int pageBytes,
    int chunkBytes,
    long inlineBytes,
    long sweepBytes,
    int mergeFanIn,
    long maxUnstoredBytes) {
  public static final RunSettings DEFAULT =
      new RunSettings(4 << 10, 128 << 10, 4 << 20, 32 << 20, 10, 16 << 20);

  public static final RunSettings TINY = new RunSettings(64, 512, 1 << 10, 8 << 10, 3, 16 << 10);

  public RunSettings withInlineBytes(long byteCount) {
    return new RunSettings(
        pageBytes, chunkBytes, byteCount, sweepBytes, mergeFanIn, maxUnstoredBytes);
  }
}
