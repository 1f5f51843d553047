package dev.gtflow.server.upstream;

import dev.gtflow.protocol.cluster.TaskId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the tasks of a node that share a sink partition decompress each chunk once. A task that hits
 * the cache gains on the one that fills it, so they stay together. Thread-safe.
 */
final class DecodedChunks {
  /** Identifies a chunk as one version of one source reads it. */
  record Key(
      long jobId,
      long jobVersion,
      String sourceName,
      TaskId task,
      long firstOffset,
      int recordCount) {}

  private static final class Entry {
    final int byteCount;
    private @Nullable IndexedRecords records;

    Entry(int byteCount) {
      this.byteCount = byteCount;
    }

    synchronized IndexedRecords getOrDecode(Supplier<IndexedRecords> decoder) {
      if (records == null) {
        records = decoder.get();
      }
      return records;
    }
  }

  private final long limitBytes;
  private final Map<Key, Entry> entries = new LinkedHashMap<>();
  private long usedBytes;

  DecodedChunks(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Returns the cached records, or those of {@code decoder}, which take about {@code byteCount}. It
   * waits for another task that is decoding them, so {@code decoder} must run no job code.
   */
  IndexedRecords getOrDecode(Key key, int byteCount, Supplier<IndexedRecords> decoder) {
    return findOrAdd(key, new Entry(byteCount)).getOrDecode(decoder);
  }

  synchronized void clear() {
    entries.clear();
    usedBytes = 0;
  }

  private synchronized Entry findOrAdd(Key key, Entry added) {
    Entry existing = entries.putIfAbsent(key, added);
    if (existing != null) {
      return existing;
    }
    usedBytes += added.byteCount;
    for (Iterator<Entry> oldest = entries.values().iterator(); usedBytes > limitBytes; ) {
      usedBytes -= oldest.next().byteCount;
      oldest.remove();
    }
    return added;
  }
}
