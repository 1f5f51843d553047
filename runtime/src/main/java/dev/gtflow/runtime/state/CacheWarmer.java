package dev.gtflow.runtime.state;

import dev.gtflow.runtime.run.RunStore;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.memory.StateMemory;
import org.jspecify.annotations.Nullable;

/**
 * Loads all keys of a store that fits in memory, with sequential reads. Afterward no key costs a
 * lookup, not even a new one.
 */
final class CacheWarmer {
  /** A key takes several times its stored size in memory, and other tasks restore too. */
  private static final int FREE_BYTES_PER_STORED_BYTE = 8;

  private static final int ENTRIES_PER_STEP = 1024;

  private final KeyCache cache;
  private final StateMemory memory;

  /** Null unless keys are being loaded. */
  private @Nullable EntryCursor cursor;

  private long startEvictionCount;

  CacheWarmer(KeyCache cache, StateMemory memory) {
    this.cache = cache;
    this.memory = memory;
  }

  /** Starts if the keys probably fit, and loads them at once if that needs no read. */
  void startIfUseful() {
    RunStore runs = cache.getStoredKeys().runs();
    boolean fits =
        runs.getStatistics().runBytes() < -memory.getExcessBytes() / FREE_BYTES_PER_STORED_BYTE;
    cursor = fits && !cache.isComplete() ? runs.openScan(runs.getRange()) : null;
    startEvictionCount = cache.getEvictionCount();
    while (cursor != null && !runs.hasStoredRuns()) {
      tryLoadKeys();
    }
  }

  /** Loads some keys, and returns false if it has ended. No key may be active. */
  boolean tryLoadKeys() {
    EntryCursor entries = cursor;
    if (entries == null || memory.isScarce()) {
      cursor = null;
      return false;
    }
    for (int remaining = ENTRIES_PER_STEP; remaining > 0; remaining--) {
      if (!entries.next()) {
        if (cache.getEvictionCount() == startEvictionCount) {
          cache.markComplete();
        }
        cursor = null;
        break;
      } else if (entries.getColumn() == ColumnIds.HEAD) {
        cache.loadScannedKey(entries);
      }
      entries.skipKey();
    }
    return true;
  }
}
