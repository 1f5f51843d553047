package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toBytes;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.PrefixSort;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.format.TimerChanges;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes the dirty keys of a store as one run; see {@link StoredKeys}. It is used once. */
final class KeyFlusher {
  private static final Text NO_SUBKEY = Text.of("");

  /** Stands for {@link ReservedKeys#TIMER_INDEX}, which has no slot. */
  private static final int INDEX_SLOT = Integer.MAX_VALUE;

  private static final int PREFETCH_KEY_COUNT = 64;

  private final KeyCache cache;
  private final KeyTable table;
  private final ColumnSet columns;
  private final StoredKeys stored;
  private final RunWriter writer;
  private final int maxInlineBytes;

  private final Encoder head = new Encoder();

  private final int[] prefetchedSlots = new int[PREFETCH_KEY_COUNT];
  private long rewrittenHeadBytes;

  @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from removal.
  private long loadedBits;

  /** By the index of a column. */
  private final int[] columnIds;

  /** The indexes of the {@link CollectionColumn}s, in the order of their ids. */
  private final int[] collectionIndexes;

  /**
   * Prepares a flush. All changes must have been written as a section.
   *
   * @param maxInlineBytes the size up to which a large collection stays in its key's head
   */
  KeyFlusher(KeyCache cache, KeyTable table, ColumnSet columns, int maxInlineBytes) {
    this.cache = cache;
    this.table = table;
    this.columns = columns;
    this.maxInlineBytes = maxInlineBytes;

    stored = cache.getStoredKeys();
    writer = stored.runs().startFlush();
    columnIds = columns.getNames().stream().mapToInt(stored.ids()::getId).toArray();
    collectionIndexes =
        IntStream.range(0, columnIds.length)
            .filter(index -> columns.getColumn(index) instanceof CollectionColumn)
            .boxed()
            .sorted(Comparator.comparingInt(index -> columnIds[index]))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /** Returns the run, after which no key is dirty. */
  RunWriter writeRun() {
    stored.runs().runTransfer(this::writeDirtyKeys);
    return writer;
  }

  private void writeDirtyKeys() {
    BitSet dirtySlots = cache.getDirtySlots();
    Map<Integer, TimerChanges> timerChanges = new TreeMap<>();
    for (TimerIndex index : cache.timerIndexes) {
      timerChanges.put(stored.ids().getId(index.columnName), index.takeChanges(dirtySlots, table));
    }
    long[] order = sortSlots(dirtySlots);
    dirtySlots.clear();
    for (int index = 0; index < order.length; index++) {
      if (index % PREFETCH_KEY_COUNT == 0) {
        prefetchKeys(order, index);
      }
      long entry = order[index];
      int hash = unpackHash(entry);
      if ((int) entry == INDEX_SLOT) {
        writer.startKey(hash, toBytes(ReservedKeys.TIMER_INDEX));
        timerChanges.forEach((columnId, changes) -> changes.writeEntries(writer, columnId));
      } else {
        writeKey((int) entry, hash);
        cache.markFlushed((int) entry);
      }
    }
  }

  /** Returns the size of the written heads whose keys the runs already had. */
  long getRewrittenHeadBytes() {
    return rewrittenHeadBytes;
  }

  /** Returns (hash, slot) pairs in the order of runs. */
  private long[] sortSlots(BitSet slots) {
    long[] order = new long[slots.cardinality() + 1];
    order[0] = packEntry(stored.computeHash(ReservedKeys.TIMER_INDEX), INDEX_SLOT);
    int count = 1;
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      Text key = table.getKey(slot);
      order[count++] = packEntry(stored.computeHash(key), slot);
    }
    Arrays.sort(order);
    for (int start = 0, end; start < order.length; start = end) {
      end = PrefixSort.findGroupEnd(order, start, order.length);
      if (end - start > 1) {
        int hash = unpackHash(order[start]);
        PrefixSort.sortEntries(
            order,
            start,
            end,
            slot -> slot == INDEX_SLOT ? ReservedKeys.TIMER_INDEX : table.getKey(slot));
        for (int index = start; index < end; index++) {
          order[index] = packEntry(hash, (int) order[index]);
        }
      }
    }
    return order;
  }

  /** Hash order visits the slots at random, so their cache misses must overlap. */
  private void prefetchKeys(long[] order, int startIndex) {
    int count = 0;
    for (int index = startIndex;
        index < Math.min(order.length, startIndex + PREFETCH_KEY_COUNT);
        index++) {
      if ((int) order[index] != INDEX_SLOT) {
        prefetchedSlots[count++] = (int) order[index];
      }
    }
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits +=
          KeyTable.loadWords(
              table.rows, table.getRowOffset(prefetchedSlots[index]), table.getRowOffset(1));
    }
    for (int index = 0; index < count; index++) {
      bits +=
          table.loadLongKey(
              prefetchedSlots[index], table.rows[table.getRowOffset(prefetchedSlots[index]) + 1]);
    }
    loadedBits = bits + columns.prefetchChanges(prefetchedSlots, count);
  }

  private static long packEntry(int hash, int slot) {
    return ((long) (hash ^ Integer.MIN_VALUE) << Integer.SIZE) | slot;
  }

  private static int unpackHash(long entry) {
    return (int) (entry >> Integer.SIZE) ^ Integer.MIN_VALUE;
  }

  private void writeKey(int slot, int hash) {
    writer.startKey(hash, toBytes(table.getKey(slot)));
    if (cache.isUnchanged(slot)) {
      // Rewriting it might move entries out of its head, which no replay could repeat.
      return;
    }
    if (columns.isEmpty(slot)) {
      if (cache.isStored(slot)) {
        deleteKey(slot);
      }
      return;
    }
    head.reset();
    for (int index = 0; index < columnIds.length; index++) {
      Column column = columns.getColumn(index);
      if (!column.isEmpty(slot)) {
        head.writeUnsigned(columnIds[index]);
        int startLength = head.getLength();
        if (column instanceof CollectionColumn collection) {
          collection.writeHead(slot, maxInlineBytes, head);
        } else {
          column.writeUpdate(slot, /* isFull= */ true, head);
        }
        cache.getMeter().sampleHead(columnIds[index], head.getLength() - startLength);
      }
    }
    rewrittenHeadBytes += cache.isStored(slot) ? head.getLength() : 0;
    StoredKeys.writeEntry(
        writer,
        ColumnIds.HEAD,
        stored.conversions().getSchemaNumber(),
        NO_SUBKEY,
        Text.wrap(head.getArray(), 0, head.getLength()));
    writeCollections(slot);
  }

  private void deleteKey(int slot) {
    StoredKeys.writeEntry(writer, ColumnIds.HEAD, StoredKeys.NO_SCHEMA, NO_SUBKEY, null);
    writeCollections(slot);
  }

  private void writeCollections(int slot) {
    for (int index : collectionIndexes) {
      CollectionColumn column = (CollectionColumn) columns.getColumn(index);
      if (column.needsOwnEntries(slot, maxInlineBytes)) {
        column.flushEntries(slot, stored.createWriter(writer, columnIds[index]));
      }
    }
  }
}
