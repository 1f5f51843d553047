package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.runtime.state.format.StateSection;
import dev.gtflow.runtime.state.table.DeltaBatch;
import dev.gtflow.runtime.state.table.KeyTable;
import dev.gtflow.runtime.state.table.SlotBindings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the changes that a {@link SectionWriter} wrote, in order. */
final class SectionReader {

  private final KeyedStore store;
  private final KeyTable table;
  private final ColumnSet columns;

  private final Map<String, Column> skippedColumnsByName = new HashMap<>();
  private SlotBindings bindings = new SlotBindings();
  private long writerId;

  /** The columns that the writer's sections have last named. */
  private List<Column> sectionColumns = List.of();

  private DeltaBatch deltas;

  private final Map<String, Column> restoredColumnsByName = new HashMap<>();
  private final KeyCache cache;

  private boolean isReading;

  SectionReader(KeyedStore store, KeyTable table, ColumnSet columns) {
    cache = store.cache;
    this.store = store;
    this.table = table;
    this.columns = columns;
    deltas = new DeltaBatch(table, new int[0]);
  }

  /** Makes {@code skipped}, which the store does not have, consume the updates of their names. */
  void skipColumns(Map<String, Column> skipped) {
    skippedColumnsByName.putAll(skipped);
  }

  /** Returns whether a column is being changed by a replay, and not by a stage. */
  boolean isReading() {
    return isReading;
  }

  /** Returns the column that a head names, which may be one that {@link #isSkipped}. */
  Column resolveColumn(String name, boolean isImport) {
    if (isImport) {
      columns.activateColumn(name);
      return getImportedColumn(name);
    }
    return resolveStoredColumn(name);
  }

  void finishKeyUpdate(int slot) {
    cache.markDirty(slot);
    removeIfUnused(slot);
  }

  /** Keeps the binding of a key whose slot is about to be freed. */
  void detachSlot(int slot) {
    int writerSlot = bindings.findWriterSlot(slot);
    if (writerSlot != SlotBindings.NO_SLOT) {
      bindings.bindSlots(writerSlot, SlotBindings.NO_SLOT);
      bindings.evictedKeys.set(writerSlot, table.getKey(slot).copy());
    }
  }

  /** Returns the column that the task's own runs name, and throws if the job lacks it. */
  Column resolveStoredColumn(String name) {
    Column column = restoredColumnsByName.get(name);
    if (column == null) {
      columns.activateColumn(name);
      column = getRestoredColumn(name);
      restoredColumnsByName.put(name, column);
    }
    return column;
  }

  /** Returns {@code column} unless it is skipped. */
  @Nullable Column applyUpdate(Column column, int slot, Decoder decoder) {
    if (isSkipped(column)) {
      column.skipUpdate(slot, decoder);
      return null;
    }
    column.readUpdate(slot, decoder);
    return column;
  }

  /**
   * Applies the changes of one section.
   *
   * @param isEarlierFormat whether they need {@link EarlierUpdates}
   * @param afterKey may flush and evict keys
   */
  void readChanges(
      Bytes section,
      boolean isEarlierFormat,
      boolean isImport,
      Predicate<Text> isLocalKey,
      Runnable afterKey) {

    Decoder decoder = new Decoder().reset(section.array(), section.offset(), section.length());
    long version = decoder.readUnsigned();
    FormatVersions.requireVersion(
        "keyed state", version, StateSection.MIN_VERSION, SectionWriter.FORMAT_VERSION);
    long sectionWriterId = decoder.readUnsigned();
    if (sectionWriterId != writerId) {
      writerId = sectionWriterId;
      finishReplay();
    }
    List<String> names = StateSection.NAMES_CODEC.read(decoder);
    names.forEach(columns::activateColumn);
    if (!names.isEmpty()) {
      sectionColumns =
          names.stream().map(isImport ? this::getImportedColumn : this::getRestoredColumn).toList();
      deltas = new DeltaBatch(table, mapRowFields());
    }
    if (version >= SectionWriter.BATCH_DELTA_VERSION) {
      readRowDeltas(decoder, /* hasDistances= */ false);
    }
    readRowDeltas(decoder, /* hasDistances= */ true);
    // A node with a larger heap may have written one section that exceeds this node's state limit.
    while (decoder.getRemaining() > 0) {
      readKeyUpdate(decoder, isEarlierFormat, isLocalKey);
      afterKey.run();
    }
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

  private int findOrLoadSlot(int writerSlot) {
    Text evictedKey = bindings.evictedKeys.get(writerSlot);
    if (evictedKey != null) {
      int result = store.findOrInsert(evictedKey.getArray(), 0, evictedKey.getLength());
      bindings.bindSlots(writerSlot, result < 0 ? ~result : result);
    }
    int slot = bindings.findLocalSlot(writerSlot);
    if (slot != SlotBindings.NO_SLOT) {
      cache.markDirty(slot);
    }
    return slot;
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

  boolean isSkipped(Column column) {
    return skippedColumnsByName.containsValue(column);
  }

  /** Returns, for each row field of the section's writer, its word in the table's rows. */
  private int[] mapRowFields() {
    return sectionColumns.stream()
        .flatMapToInt(
            column ->
                column instanceof RowColumn<?> row
                    ? row.getWordIndexes().map(index -> isSkipped(row) ? DeltaBatch.NO_WORD : index)
                    : IntStream.empty())
        .toArray();
  }

  private void readRowDeltas(Decoder decoder, boolean hasDistances) {
    int writerSlot = -1;
    for (long distance = decoder.readUnsigned(); distance != 0; distance = decoder.readUnsigned()) {
      writerSlot = (hasDistances ? writerSlot : -1) + (int) distance;
      deltas.readDelta(writerSlot, decoder);
      if (deltas.isFull()) {
        deltas.applyDeltas(bindings, this::findOrLoadSlot);
      }
    }
    deltas.applyDeltas(bindings, this::findOrLoadSlot);
  }

  private void readKeyUpdate(Decoder decoder, boolean isEarlierFormat, Predicate<Text> isLocalKey) {
    Text key = Codecs.TEXT.read(decoder);
    // A foreign key needs no lookup in the runs, and gets a slot only while its update is skipped.
    boolean isForeign = !isLocalKey.test(key);
    int result =
        isForeign
            ? store.insertKey(key)
            : store.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    int slot = result < 0 ? ~result : result;
    int writerSlot = (int) decoder.readUnsigned() - 1;
    if (writerSlot >= 0) {
      int previousSlot = bindings.findLocalSlot(writerSlot);
      bindings.bindSlots(writerSlot, isForeign ? SlotBindings.NO_SLOT : slot);
      if (previousSlot != SlotBindings.NO_SLOT && previousSlot != slot) {
        removeIfUnused(previousSlot);
      }
    }
    if (isEarlierFormat) {
      store.trySelectForReading(slot);
    }
    isReading = true;
    for (long number = decoder.readUnsigned(); number != 0; number = decoder.readUnsigned()) {
      boolean isClear = number > sectionColumns.size();
      Column column = sectionColumns.get((int) number - 1 - (isClear ? sectionColumns.size() : 0));
      if (isClear) {
        column.discard(slot);
        if (isEarlierFormat && !isSkipped(column)) {
          EarlierUpdates.clearLargeMap(column);
        }
      } else if (isForeign || isSkipped(column)) {
        column.skipUpdate(slot, decoder);
      } else if (!isEarlierFormat || !EarlierUpdates.tryReadUpdate(column, decoder)) {
        column.readUpdate(slot, decoder);
      }
    }
    isReading = false;
    finishKeyUpdate(slot);
  }

  private void removeIfUnused(int slot) {
    if (!bindings.isBound(slot) && columns.isEmpty(slot)) {

      cache.releaseEmptySlot(slot);
    }
  }
}
