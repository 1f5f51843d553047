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

  /** Returns the size from which a checkpoint turns records into a block. */
  int getMinBlockBytes() {
    return blockBytes / 4;
  }
}
