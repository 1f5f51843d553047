package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Merges a collection's entries in memory with its stored ones. Each step searches again, so the
 * collection may change between steps, but it must not be flushed.
 */
public final class EntryScan {
  private static final int MIN_BATCH_BYTES = 1 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  /** An entry whose texts are copies. */
  public record Entry(Text subkey, Text value) {
    public long getPosition() {
      return Subkeys.getPosition(subkey);
    }
  }

  private final LargeCollection collection;
  private final StoredEntries stored;
  private final long lastPosition;
  private final ArrayDeque<Entry> batch = new ArrayDeque<>();
  private Text nextSubkey;

  /** The subkey at which the next batch starts, or null after the last one. */
  private @Nullable Text nextStoredSubkey;

  private int maxBatchBytes = MIN_BATCH_BYTES;
  private long batchBytes;

  /** Scans the positions from {@code firstPosition} to {@code lastPosition}. */
  public EntryScan(
      LargeCollection collection, StoredEntries stored, long firstPosition, long lastPosition) {
    this.collection = collection;
    this.stored = stored;
    this.lastPosition = lastPosition;
    nextSubkey = Subkeys.createLowest(firstPosition);
    nextStoredSubkey = collection.isComplete() ? null : nextSubkey;
  }

  /** Returns null at the end. */
  public @Nullable Entry readNext() {
    while (true) {
      Entry storedEntry = peekStoredEntry();
      EntryPages.View cached = collection.findCeiling(nextSubkey);
      if (cached == null
          || Subkeys.getPosition(cached.subkey()) > lastPosition
          || (storedEntry != null && storedEntry.subkey.compareTo(cached.subkey()) < 0)) {
        if (storedEntry != null) {
          nextSubkey = Subkeys.createSuccessor(storedEntry.subkey);
        }
        return storedEntry;
      }
      nextSubkey = Subkeys.createSuccessor(cached.subkey());
      if (!cached.isRemoved()) {
        return new Entry(nextSubkey.slice(0, nextSubkey.getLength() - 1), cached.value().copy());
      }
    }
  }

  private @Nullable Entry peekStoredEntry() {
    while (!batch.isEmpty() || nextStoredSubkey != null) {
      Entry entry = batch.peek();
      if (entry == null) {
        readBatch();
      } else if (entry.subkey.compareTo(nextSubkey) >= 0
          && collection.mayBeStored(Subkeys.getPosition(entry.subkey))) {
        return entry;
      } else {
        batch.remove();
      }
    }
    return null;
  }

  /** Reads within the next interval of positions that no range deletion covers. */
  private void readBatch() {
    Text fromSubkey = nextStoredSubkey;
    nextStoredSubkey = null;
    long[] interval =
        fromSubkey == null ? null : collection.findStoredInterval(Subkeys.getPosition(fromSubkey));
    if (fromSubkey == null || interval == null || interval[0] > lastPosition) {
      return;
    }
    if (interval[1] < lastPosition) {
      nextStoredSubkey = Subkeys.createLowest(interval[1] + 1);
    }
    batchBytes = 0;
    stored.scanEntries(
        interval[0] > Subkeys.getPosition(fromSubkey)
            ? Subkeys.createLowest(interval[0])
            : fromSubkey,
        Math.min(interval[1], lastPosition),
        this::addToBatch);
    maxBatchBytes = Math.min(MAX_BATCH_BYTES, 4 * maxBatchBytes);
  }

  /** Unlike {@link Text#copy}, it also copies a text that fills a reused buffer. */
  static Text copyText(Text text) {
    return Text.wrap(text.toByteArray(), 0, text.getLength());
  }

  private boolean addToBatch(Text subkey, Text value) {
    batch.add(new Entry(copyText(subkey), copyText(value)));
    batchBytes += ENTRY_OVERHEAD_BYTES + subkey.getLength() + value.getLength();
    if (batchBytes >= maxBatchBytes) {
      nextStoredSubkey = Subkeys.createSuccessor(subkey);
    }
    return batchBytes < maxBatchBytes;
  }
}
