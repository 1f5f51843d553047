package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Text;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys as of the last durable section, without changing the store. While it is attached, it
 * keeps a {@link SectionUndo} for each section that is not durable. No key may be active.
 */
public final class DurableReader {
  /**
   * The result of a read.
   *
   * @param value empty if the key has no state
   * @param sectionNumber the count of durable sections from which on {@code value} is committed
   */
  public record Version<T>(Optional<T> value, long sectionNumber) {}

  /** The columns that a read uses. */
  public static final class Selection {
    private final Predicate<String> isSelected;
    private final BitSet cellIndexes = new BitSet();
    private int testedCellCount;

    private Selection(Predicate<String> isSelected) {
      this.isSelected = isSelected;
    }
  }

  private final KeyedStore store;
  private final ColumnSet columns;
  private final BitSet savedWords = new BitSet();
  private final List<UndoableColumn> savedColumns = new ArrayList<>();

  /** The written sections, oldest first, and then the open one. */
  private final Deque<SectionUndo> sections = new ArrayDeque<>();

  private SectionUndo openSection;
  private @Nullable SectionUndo spareSection;

  /** The sections up to this number may have changes that no undo describes. */
  private long lastUntrackedNumber;

  private long accountedBytes;

  /** Attaches a reader to a store whose restore has ended. */
  public DurableReader(KeyedStore store) {
    this.store = store;
    columns = store.getColumns();
    openSection = createSection();
    restartTracking();
    store.getWriter().setDurableReader(this);
  }

  public void close() {
    store.getWriter().setDurableReader(null);
    store.account.addBytes(-accountedBytes);
  }

  /** Returns the names of the columns that may hold the declared state {@code stateName}. */
  public static List<String> listColumnNames(String stateName) {
    return List.of(
        stateName,
        stateName + KeyedStore.VALUE_ROW_SUFFIX,
        stateName + CollectionColumn.NAME_SUFFIX);
  }

  /** Starts to save the columns whose names satisfy {@code isSelected}. */
  public Selection selectColumns(Predicate<String> isSelected) {
    int previousCount = savedWords.cardinality() + savedColumns.size();
    for (int index = 0; index < columns.getNames().size(); index++) {
      Column column = columns.getColumn(index);
      if (!isSelected.test(columns.getNames().get(index))) {
        continue;
      }
      if (column instanceof RowColumn<?> row) {
        savedWords.set(row.getFirstWord(), row.getEndWord());
      } else if (column instanceof UndoableColumn cells && !savedColumns.contains(cells)) {
        savedColumns.add(cells);
      }
    }
    if (savedWords.cardinality() + savedColumns.size() > previousCount) {
      restartTracking();
    }
    return new Selection(isSelected);
  }

  /**
   * Runs {@code reader} on the durable version of {@code key}. If that is not in memory, it runs it
   * on the present version if {@code mayWait}, and otherwise returns empty.
   */
  public <T> Optional<Version<T>> readKey(
      Text key, Selection selection, boolean mayWait, Supplier<T> reader) {
    dropDurableSections();
    long durableCount = store.getLog().getDurableSectionCount();
    int slot = store.getTable().findSlot(key.getArray(), key.getOffset(), key.getLength());
    int keyHash = store.hashBytes(key);
    long lastNumber = lastUntrackedNumber;
    boolean canUndo = lastUntrackedNumber <= durableCount;
    long changeMask = 0;
    SectionUndo oldest = null;
    for (SectionUndo section : sections) {
      int entry = section.findEntry(slot);
      if (section.mayLackEntry(slot, keyHash)) {
        canUndo = false;
        lastNumber = Math.max(lastNumber, section.getNumber());
      }
      if (entry != SectionUndo.NO_ENTRY) {
        oldest = oldest == null ? section : oldest;
        changeMask |= section.getChangeMask(entry);
        lastNumber = Math.max(lastNumber, section.getNumber());
      }
    }
    if (canUndo && oldest == null) {
      return Optional.of(new Version<>(readPresentVersion(key, slot, reader), durableCount));
    } else if (canUndo && oldest != null && hasSavedCells(oldest, slot, selection, changeMask)) {
      return Optional.of(new Version<>(readSavedVersion(oldest, slot, reader), durableCount));
    }
    return mayWait
        ? Optional.of(new Version<>(readPresentVersion(key, slot, reader), lastNumber))
        : Optional.empty();
  }

  /** Precedes the first change of a slot in the open section. */
  void saveSlot(int slot) {
    openSection.saveSlot(slot);
  }

  void markFreed(int slot) {
    for (SectionUndo section : sections) {
      section.markFreed(slot);
    }
  }

  /** Precedes the writing of the open section. */
  void finishSection() {
    dropDurableSections();
    openSection.recordChangedColumns();
    startSection(openSection.getNumber() + 1);
    long byteCount = sections.stream().mapToLong(SectionUndo::estimateBytes).sum();
    store.account.addBytes(byteCount - accountedBytes);
    accountedBytes = byteCount;
  }

  private <T> Optional<T> readSavedVersion(SectionUndo section, int slot, Supplier<T> reader) {
    int entry = section.findEntry(slot);
    section.swapContent(entry);
    try {
      return Optional.of(store.readSlot(slot, reader));
    } finally {
      section.swapContent(entry);
    }
  }

  private <T> Optional<T> readPresentVersion(Text key, int cachedSlot, Supplier<T> reader) {
    int slot = cachedSlot < 0 ? store.cache.loadStoredKey(key) : cachedSlot;
    if (slot < 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(store.readSlot(slot, reader));
    } finally {
      // Queries must not displace the keys that the job uses.
      if (cachedSlot < 0
          && store.getNodeMemory().isShareNearlyExhausted()
          && store.cache.canEvictKey(slot)) {
        store.cache.evictKey(slot);
      }
    }
  }

  private boolean hasSavedCells(
      SectionUndo section, int slot, Selection selection, long changeMask) {
    // A column is added when it is first written.
    for (; selection.testedCellCount < columns.cellColumns.size(); selection.testedCellCount++) {
      String name = columns.getNames().get(columns.rowColumns.size() + selection.testedCellCount);
      selection.cellIndexes.set(selection.testedCellCount, selection.isSelected.test(name));
    }
    BitSet indexes = selection.cellIndexes;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      if ((changeMask & (1L << index)) != 0
          && !section.hasSavedCell(section.findEntry(slot), columns.cellColumns.get(index))) {
        return false;
      }
    }
    return true;
  }

  private void restartTracking() {
    long writtenCount = store.getLog().getWrittenSectionCount();
    lastUntrackedNumber = writtenCount + (store.getWriter().hasChanges() ? 1 : 0);
    sections.clear();
    spareSection = null;
    startSection(writtenCount + 1);
  }

  private void startSection(long number) {
    openSection = spareSection == null ? createSection() : spareSection;
    spareSection = null;
    openSection.resetEntries(number);
    sections.add(openSection);
  }

  private SectionUndo createSection() {
    return new SectionUndo(store, savedWords.stream().toArray(), List.copyOf(savedColumns));
  }

  private void dropDurableSections() {
    while (sections.getFirst().getNumber() <= store.getLog().getDurableSectionCount()) {
      spareSection = sections.removeFirst();
    }
  }
}
