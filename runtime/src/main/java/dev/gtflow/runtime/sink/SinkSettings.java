package dev.gtflow.runtime.sink;

/**
 * The bounds of one sink of one task.
 *
 * @param blockBytes the uncompressed size at which records become a block of the output log
 * @param bufferBytes records that are in no durable block yet; beyond it the sink's inputs pause
 * @param cacheBytes committed records kept in memory for readers that follow the end
 */
public record SinkSettings(int blockBytes, int bufferBytes, int cacheBytes) {
  public static final SinkSettings DEFAULT = new SinkSettings(1 << 20, 8 << 20, 512 << 10);

  private static final int MIN_BUFFER_BYTES = 32 << 10;

  /**
   * Returns these settings with a buffer of at most {@code maxBytes}, and blocks and a cache that
   * fit it.
   */
  SinkSettings limitBuffer(long maxBytes) {
    int limitBytes = (int) Math.min(bufferBytes, Math.max(MIN_BUFFER_BYTES, maxBytes));
    return limitBytes == bufferBytes
        ? this
        : new SinkSettings(
            Math.min(blockBytes, limitBytes / 2), limitBytes, Math.min(cacheBytes, limitBytes / 2));
  }

  /** Returns the size from which a checkpoint turns records into a block. */
  int getMinBlockBytes() {
    return blockBytes / 4;
  }
}
