package dev.gtflow.server;

import java.lang.ref.Reference;

/**
 * Takes the page faults of the initial heap before the node starts. Otherwise the first replay
 * takes them inside collections, which pause every task. {@code -XX:+AlwaysPreTouch} would also
 * touch each later expansion inside a pause. See journal/takeover-time.md.
 */
final class HeapPretoucher {
  /** A smaller initial heap is chosen to save memory. */
  private static final long MIN_HEAP_BYTES = 128 << 20;

  /** Bounds the delay of the start. */
  private static final long MAX_HEAP_BYTES = 512 << 20;

  private static final int CHUNK_BYTES = 256 << 10;

  private HeapPretoucher() {}

  /**
   * Allocates enough for two young collections, with more live data than a survivor space holds, so
   * that both survivor spaces and the old generation are written.
   */
  static void touchHeap() {
    long heapBytes = Math.min(Runtime.getRuntime().totalMemory(), MAX_HEAP_BYTES);
    if (heapBytes >= MIN_HEAP_BYTES) {
      int heapChunkCount = (int) (heapBytes / CHUNK_BYTES);
      allocateChunks(heapChunkCount * 9 / 8, heapChunkCount * 2 / 7);
      System.gc();
    }
  }

  private static void allocateChunks(int totalCount, int liveCount) {
    byte[][] liveChunks = new byte[liveCount][];
    try {
      for (int index = 0; index < totalCount; index++) {
        liveChunks[index % liveCount] = new byte[CHUNK_BYTES];
      }
    } finally {
      Reference.reachabilityFence(liveChunks);
    }
  }
}
