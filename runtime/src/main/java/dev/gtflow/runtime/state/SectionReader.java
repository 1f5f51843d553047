package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.runtime.guard.JobThread;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Applies the sections that a {@link SectionWriter} wrote, in order. */
final class SectionReader {
  private static final int DIFFERENCE_BATCH_SIZE = 512;

  /** Bounds the estimate for a writer that has deleted most of its keys. */
  private static final int MAX_KEYS_PER_DELTA = 32;

  private static final int SPILL_STEP_DIVISOR = 32;

  private final KeyedStore store;
  private final KeyTable table;
  private final ColumnSet columns;

  private final Map<String, Column> skippedColumnsByName = new HashMap<>();
  private SlotBindings bindings = new SlotBindings();
  private long writerId;
  private int detachedCount;

  SectionReader(KeyedStore store, KeyTable table, ColumnSet columns) {
    this.store = store;
    this.table = table;
    this.columns = columns;
  }

  /** Makes {@code column}, which the store does not have, consume the updates of {@code name}. */
  void skipColumn(String name, Column column) {
    skippedColumnsByName.put(name, column);
  }

  /** Returns an estimate of the writer's key count, from the slots that changed. */
  int readSection(Bytes section, boolean isImport, Predicate<Text> isLocalKey) {
    Decoder decoder = new Decoder().reset(section.array(), section.offset(), section.length());
    long version = decoder.readUnsigned();
    FormatVersions.requireVersion(
        "keyed state", version, SectionWriter.MIN_FORMAT_VERSION, SectionWriter.FORMAT_VERSION);
    long sectionWriterId = decoder.readUnsigned();
    if (sectionWriterId != writerId) {
      writerId = sectionWriterId;
      finishReplay();
    }
    List<String> names = SectionWriter.NAMES_CODEC.read(decoder);
    names.forEach(store.getInternalColumns()::activateColumn);
    List<Column> sectionColumns =
        names.stream().map(isImport ? this::getImportedColumn : this::getRestoredColumn).toList();
    int keyCount = readRowDeltas(decoder, sectionColumns);
    Predicate<Text> isKeptKey =
        key -> !(isImport && InternalColumns.isTaskLocalKey(key)) && isLocalKey.test(key);
    // A section of a larger node may alone exceed this node's state limit.
    long stepBytes =
        Math.max(
            MemoryAccount.REPORT_STEP_BYTES,
            store.getNodeMemory().getLimitBytes() / SPILL_STEP_DIVISOR);
    long startBytes = store.getUsedBytes();
    while (decoder.getRemaining() > 0) {
      readKeyUpdate(decoder, sectionColumns, isKeptKey);
      if (store.getUsedBytes() - startBytes > stepBytes) {
        store.getSpillPolicy().spillState();
        JobThread.awaitFreeHeap();
        startBytes = store.getUsedBytes();
      }
    }
    return keyCount;
  }

  /** Ends one writer's sections. Until then a bound key stays in the table even if it is empty. */
  void finishReplay() {
    SlotBindings finished = bindings;
    bindings = new SlotBindings();
    finished.forEachLocalSlot(this::removeIfUnused);
  }

  boolean isReplayFinished() {
    return bindings.isUnused();
  }

  /** Keeps the binding of a key that is being spilled, and returns a tag to store with it. */
  long detachSlot(int slot, int hash) {
    int writerSlot = bindings.findWriterSlot(slot);
    if (writerSlot == SlotBindings.NO_SLOT) {
      return 0;
    }
    detachedCount = Math.max(1, detachedCount + 1);
    bindings.bindSpilledKey(writerSlot, packInts(hash, detachedCount));
    return packInts(writerSlot, detachedCount);
  }

  /** Restores the binding of a loaded key, unless it has been replaced. */
  void attachSlot(int slot, int hash, long tag) {
    int writerSlot = (int) (tag >> Integer.SIZE);
    if (tag != 0 && bindings.findSpilledKey(writerSlot) == packInts(hash, (int) tag)) {
      bindings.bindSlots(writerSlot, slot);
    }
  }

  private int findOrLoadSlot(int writerSlot) {
    long key = bindings.findSpilledKey(writerSlot);
    return key == 0
        ? bindings.findLocalSlot(writerSlot)
        : store.keySpiller.loadBoundKey(
            (int) (key >> Integer.SIZE), packInts(writerSlot, (int) key));
  }

  private static long packInts(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  /** An upgrade in place may have removed an internal column, but no declared one. */
  private Column getRestoredColumn(String name) {
    return store.getInternalColumns().createSkippingColumn(name) == null
        ? columns.getColumn(name)
        : getImportedColumn(name);
  }

  private Column getImportedColumn(String name) {
    Column skipped =
        skippedColumnsByName.computeIfAbsent(
            name, store.getInternalColumns()::createSkippingColumn);
    return skipped == null ? columns.getColumn(name) : skipped;
  }

  private boolean isSkipped(Column column) {
    return skippedColumnsByName.containsValue(column);
  }

  /** Decodes a batch of differences before applying any, so that the rows' cache misses overlap. */
  private int readRowDeltas(Decoder decoder, List<Column> sectionColumns) {
    int[] wordIndexes =
        sectionColumns.stream()
            .flatMapToInt(
                column ->
                    column instanceof RowColumn<?> row
                        ? row.getWordIndexes()
                            .map(index -> isSkipped(row) ? RowDeltas.NO_WORD : index)
                        : IntStream.empty())
            .toArray();
    int[] positions = new int[DIFFERENCE_BATCH_SIZE + wordIndexes.length];
    long[] differences = new long[positions.length];
    int count = 0;
    int writerSlot = -1;
    long deltaCount = 0;
    for (long distance = decoder.readUnsigned(); distance != 0; distance = decoder.readUnsigned()) {
      writerSlot += (int) distance;
      deltaCount++;
      int slot = findOrLoadSlot(writerSlot);
      int endCount =
          RowDeltas.readDelta(
              decoder, table.getRowOffset(slot), wordIndexes, positions, differences, count);
      count = slot == SlotBindings.NO_SLOT ? count : endCount;
      if (count >= DIFFERENCE_BATCH_SIZE) {
        addDifferences(positions, differences, count);
        count = 0;
      }
    }
    addDifferences(positions, differences, count);
    return (int) Math.min(writerSlot + 1, MAX_KEYS_PER_DELTA * deltaCount);
  }

  private void addDifferences(int[] positions, long[] differences, int count) {
    long[] rows = table.rows;
    for (int index = 0; index < count; index++) {
      rows[positions[index]] += differences[index];
    }
  }

  private void readKeyUpdate(
      Decoder decoder, List<Column> sectionColumns, Predicate<Text> isLocalKey) {
    Text key = Codecs.TEXT.read(decoder);
    int result = store.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    int slot = result < 0 ? ~result : result;
    boolean isForeign = result < 0 && !isLocalKey.test(key);
    int writerSlot = (int) decoder.readUnsigned() - 1;
    if (writerSlot >= 0) {
      int previousSlot = bindings.findLocalSlot(writerSlot);
      bindings.bindSlots(writerSlot, isForeign ? SlotBindings.NO_SLOT : slot);
      if (previousSlot != SlotBindings.NO_SLOT) {
        removeIfUnused(previousSlot);
      }
    }
    for (long number = decoder.readUnsigned(); number != 0; number = decoder.readUnsigned()) {
      boolean isClear = number > sectionColumns.size();
      Column column = sectionColumns.get((int) number - 1 - (isClear ? sectionColumns.size() : 0));
      if (isClear) {
        column.discard(slot);
      } else if (isForeign || isSkipped(column)) {
        column.skipUpdate(slot, decoder);
      } else {
        column.readUpdate(slot, decoder);
      }
    }
    removeIfUnused(slot);
  }

  private void removeIfUnused(int slot) {
    if (!bindings.isBound(slot) && columns.isEmpty(slot)) {

      table.remove(slot);
    }
  }
}
