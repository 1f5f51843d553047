package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.collection.StoredEntries;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.read.BackgroundReads;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.memory.UncommittedChanges;
import dev.gtflow.runtime.state.table.KeyTable;
import dev.gtflow.runtime.state.table.RowDeltas;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keyed state of all stages of one task. They share one key table, so a record pays for one
 * lookup. States are created first; after {@link #open}, each refers to the selected key. Memory is
 * a {@link KeyCache} of the state that the {@link StateLog} stores.
 */
public final class KeyedStore {
  static final String VALUE_ROW_SUFFIX = "#row";

  final MemoryAccount account;
  final StringCache strings;
  final RowTexts texts = new RowTexts(this);
  final KeyCache cache;
  final UncommittedChanges changes;

  /** The table's rows and the selected key's position in them, which columns read directly. */
  long[] rows = new long[0];

  int currentRow;
  int currentSlot = -1;

  private final StateMemory memory;
  private final StateLog log;
  private final long hashSeed;
  private final ColumnSet columns = new ColumnSet();
  private final InternalColumns internalColumns = new InternalColumns(this, columns);
  private final Map<String, StateEditHandler> editHandlersByStage = new HashMap<>();
  private final Map<String, StateAccessor> accessorsByName = new HashMap<>();

  private final ArrayDeque<Runnable> undoActions = new ArrayDeque<>();
  private final ArrayDeque<Integer> transactionStarts = new ArrayDeque<>();
  private final List<IdleTimerColumn> idleTimers = new ArrayList<>();
  private long pinnedBytes;
  private int rowLength = KeyTable.KEY_WORD_COUNT;
  private Supplier<@Nullable String> stringKeySource = () -> null;
  private KeyTable table;
  private SectionWriter writer;
  private SectionReader reader;
  private KeyPrefetcher prefetcher;

  /** Creates a store for the keys of {@code range}. */
  public KeyedStore(StateMemory memory, RunContext context, HashRange range, long hashSeed) {
    this.memory = memory;
    this.hashSeed = hashSeed;
    changes = new UncommittedChanges(memory);
    account = new MemoryAccount(memory);
    strings = new StringCache(this, hashSeed);
    log = new StateLog(this, columns, context, range);
    cache = log.getCache();
    createTable();
  }

  /** Creates a store for all keys, whose sections hold its runs. It needs no log and no thread. */
  public static KeyedStore createInMemory(StateMemory memory, long hashSeed) {
    RunContext context = RunContext.inMemory(new DirectLoop(), RunSettings.DEFAULT, () -> {});
    KeyedStore store = new KeyedStore(memory, context, HashRange.FULL, hashSeed);
    store.log.permitWrites();
    return store;
  }

  public StateLog getLog() {
    return log;
  }

  public <F extends Enum<F>> RowState<F> createRowState(String name, Class<F> fields) {
    return createRowState(name, fields.getEnumConstants().length);
  }

  public <F extends Enum<F>> RowState<F> createRowState(String name, int fieldCount) {
    RowColumn<F> row = addRowColumn(name, fieldCount);
    accessorsByName.put(name, StateAccessor.ofRow(row, this));
    return row;
  }

  private <F extends Enum<F>> RowColumn<F> addRowColumn(String name, int fieldCount) {
    return addColumn(name, new RowColumn<F>(this, fieldCount));
  }

  public <T> ValueState<T> createValueState(String name, Codec<T> codec) {
    ValueState<T> state = addValueColumns(name, codec);
    accessorsByName.put(name, StateAccessor.ofValue(state, codec));
    return state;
  }

  private <T> ValueState<T> addValueColumns(String name, Codec<T> codec) {
    ValueColumn<T> column = addColumn(name, new ValueColumn<>(this, codec));
    int wordCount = RowLayout.countStateWords(codec.getSchema());
    if (wordCount == 0) {
      return column;
    }
    RowValueState<T> state =
        RowStateGenerator.createState(addRowColumn(name + VALUE_ROW_SUFFIX, wordCount), column);
    columns.rowValues.add(state);
    return state;
  }

  public <T> ListState<T> createListState(String name, Codec<T> codec) {
    ListState<T> state = addColumn(name, new ListColumn<>(this, codec, addLargeColumn(name)));
    accessorsByName.put(name, StateAccessor.ofList(state, codec));
    return state;
  }

  public <M, V> MapState<M, V> createMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    MapState<M, V> state =
        addColumn(name, new MapColumn<>(this, keyCodec, valueCodec, addLargeColumn(name)));
    accessorsByName.put(name, StateAccessor.ofMap(state, keyCodec, valueCodec));
    return state;
  }

  public <M, V> OrderedMapState<M, V> createOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    OrderedMapState<M, V> state =
        new OrderedMap<>(addColumn(name, new CollectionColumn(this, name)), idCodec, valueCodec);
    accessorsByName.put(name, StateAccessor.ofOrderedMap(state, idCodec, valueCodec));
    return state;
  }

  public TimerColumn createTimers(String name) {
    TimerColumn column = addColumn(name, new TimerColumn(this, name));
    cache.timerIndexes.add(column.getIndex());
    accessorsByName.put(name, column.createAccessor());
    return column;
  }

  public IdleTimerColumn createIdleTimers(String name, long timeoutMillis, LongSupplier clock) {
    IdleTimerColumn column =
        new IdleTimerColumn(
            this,
            name,
            addRowColumn(name, IdleTimerColumn.Field.values().length),
            timeoutMillis,
            clock);
    idleTimers.add(column);
    cache.timerIndexes.add(column.getIndex());
    accessorsByName.put(
        name,
        StateAccessor.ofNumber(column::isSet, column::getTimeMillis, column::set, column::cancel));
    return column;
  }

  /**
   * Returns the task-level map {@code name}. The first call must precede {@link #open}. Unlike with
   * {@link InternalColumns#getTaskMap}, a store that lacks the map cannot restore this one's log.
   */
  public <K> TaskMap<K> getTaskMap(String name, Codec<K> keyCodec) {
    if (!columns.isDeclared(name)) {
      addColumn(name, new TaskColumn(this));
    }
    return new TaskMap<>((TaskColumn) columns.getColumn(name), keyCodec);
  }

  public CountColumn createCount(String name) {
    CountColumn column = addColumn(name, new CountColumn(this));
    accessorsByName.put(
        name,
        StateAccessor.ofNumber(
            () -> !column.isEmpty(currentSlot),
            () -> column.getCount(currentSlot),
            column::setSelectedCount,
            () -> {}));
    return column;
  }

  public InternalColumns getInternalColumns() {
    return internalColumns;
  }

  public List<IdleTimerColumn> getIdleTimers() {
    return idleTimers;
  }

  public void setEditHandler(String stageName, StateEditHandler handler) {
    editHandlersByStage.put(stageName, handler);
  }

  public StateEditHandler getEditHandler(String stageName) {
    return editHandlersByStage.getOrDefault(stageName, (key, edit) -> edit.run());
  }

  public StateAccessor getAccessor(String name) {
    return Objects.requireNonNull(accessorsByName.get(name), name);
  }

  /** Fixes the row layout, after all states have been created. */
  public void open() {
    rowLength = columns.assignWords(KeyTable.KEY_WORD_COUNT);
    createTable();
    rows = table.rows;
  }

  /** Selects an encoded key, and returns whether it had no state. */
  public boolean selectKey(byte[] key, int offset, int length) {
    int slot = findOrInsert(key, offset, length);
    if (slot < 0) {
      countChangedBytes(length);
    }
    selectSlot(slot < 0 ? ~slot : slot);
    return slot < 0 || cache.takeNewFlag(slot);
  }

  void selectKey(Text key) {
    selectKey(key.getArray(), key.getOffset(), key.getLength());
  }

  /** Returns whether any stage has state for an encoded key, without selecting it. */
  public boolean hasState(byte[] key) {
    int slot = findOrInsert(key, 0, key.length);
    if (slot < 0) {
      cache.releaseEmptySlot(~slot);
    }
    return slot >= 0 && !columns.isEmpty(slot);
  }

  public KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  public BackgroundReads getBackgroundReads() {
    return cache.getStoredKeys().runs().getBackgroundReads();
  }

  /** Brings an encoded key into memory, as one {@link BackgroundReads#tryRun}. */
  public boolean tryLoadKey(Text key) {
    return cache.isComplete() || getBackgroundReads().tryRun(() -> cache.loadKeys(List.of(key)));
  }

  /**
   * Supplies the selected key if it is at hand as a string, which saves converting it in values.
   */
  public void setStringKeySource(Supplier<@Nullable String> source) {
    stringKeySource = source;
  }

  public byte[] copyCurrentKey() {
    return getCurrentKey().toByteArray();
  }

  /** Starts recording the changes to the selected key, for a rollback. Transactions nest. */
  public void beginTransaction() {
    transactionStarts.push(undoActions.size());
    int start = currentRow + KeyTable.KEY_WORD_COUNT;
    long[] savedFields = Arrays.copyOfRange(rows, start, currentRow + rowLength);
    undoActions.push(() -> System.arraycopy(savedFields, 0, rows, start, savedFields.length));
  }

  public void commitTransaction() {
    if (transactionStarts.pop() == 0) {
      undoActions.clear();
    }
  }

  public void rollBackTransaction() {
    for (int start = transactionStarts.pop(); undoActions.size() > start; ) {
      undoActions.pop().run();
    }
  }

  /**
   * Returns the entry count of a map state, over all keys. It is exact if a get precedes each put
   * of its key. Any thread may call this.
   */
  public long getMapSize(String name) {
    return ((MapColumn<?, ?>) columns.getColumn(name)).countEntries();
  }

  public StateMemory getNodeMemory() {
    return memory;
  }

  public long getUsedBytes() {
    return account.getUsedBytes();
  }

  /** Returns whether further changes must wait until a checkpoint of this store is durable. */
  public boolean isCheckpointNeeded() {
    return hasManyChanges() || log.isSnapshotNeeded();
  }

  /** Returns whether the changes since the last section take too much memory. */
  public boolean hasManyChanges() {
    long fieldBytes = (long) Long.BYTES * (rowLength - KeyTable.KEY_WORD_COUNT);
    // Counting takes a pass over a bit set, which only a node with much state needs.
    if (fieldBytes > 0 && account.isNodeUnderPressure()) {
      changes.setRowBytes(fieldBytes * writer.countSelectedSlots());
    }
    return changes.isAtLimit();
  }

  /** Returns the count of keys with state, as of the last section, and those used since. */
  public long getKeyCount() {
    return cache.getKeyCount();
  }

  /** Like {@link #getUsedBytes}, to within 16 KiB. Any thread may call this. */
  public long getReportedBytes() {
    return account.getReportedBytes();
  }

  /** Returns the size of the state that cannot be evicted, which any owner must hold. */
  public long getPinnedBytes() {
    return pinnedBytes;
  }

  /** Makes an import skip a state whose stage moves to another task. */
  public void skipImportedState(String name, StateSpec state) {
    reader.skipColumns(SkippedColumns.createColumns(this, name, state));
  }

  /** Like {@link #skipImportedState}, for timers. */
  public void skipImportedTimers(String name) {
    skipImportedState(name, new StateSpec(name, StateSpec.Kind.TIMER, List.of()));
  }

  /** Returns the memory to the node. */
  public void close() {
    log.close();
    account.close();
    changes.close();
  }

  /** Returns the element count of each list state, over all keys. Any thread may call this. */
  public Map<String, Long> getListSizes() {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (Map.Entry<String, Column> column : columns.getColumnsByName().entrySet()) {
      if (column.getValue() instanceof ListColumn<?> list) {
        sizes.put(column.getKey(), list.countElements());
      }
    }
    return sizes;
  }

  /** Returns the key's slot, or its complement if neither memory nor the runs had the key. */
  int findOrInsert(byte[] key, int offset, int length) {
    int slot = table.findOrInsert(key, offset, length);
    if (slot < 0) {
      rows = table.rows;
      if (cache.tryLoadKey(~slot, Text.wrap(key, offset, length))) {
        return ~slot;
      }
    }
    return slot;
  }

  /** Like {@link #findOrInsert}, without loading the key. */
  int insertKey(Text key) {
    int slot = table.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    rows = table.rows;
    return slot;
  }

  boolean isSelectedKeyEmpty() {
    return columns.isEmpty(currentSlot);
  }

  /** Returns what the runs hold of one large collection of the selected key. */
  StoredEntries getStoredEntries(String columnName) {
    return cache.getStoredKeys().getEntries(getCurrentKey(), columnName);
  }

  /** Frees the memory of the slots from {@code slotLimit} on, which must all be free. */
  void trimSlots(int slotLimit) {
    table.trimSlots(slotLimit);
    rows = table.rows;
    currentSlot = 0;
    currentRow = 0;
    columns.cellColumns.forEach(column -> column.trimSlots(slotLimit));
    writer.forgetRows();
  }

  /** Selects a slot without recording that, so it must not change. Returns false if it is free. */
  boolean trySelectForReading(int slot) {
    currentSlot = slot;
    currentRow = getRowOffset(slot);
    return table.isOccupied(slot);
  }

  /** Runs {@code reader} on a slot without selecting it, so it must change nothing. */
  <T> T readSlot(int slot, Supplier<T> reader) {
    Supplier<@Nullable String> keySource = stringKeySource;
    int previousSlot = currentSlot;
    int previousRow = currentRow;
    stringKeySource = () -> null;
    selectMarkedSlot(slot);
    try {
      return reader.get();
    } finally {
      stringKeySource = keySource;
      currentSlot = previousSlot;
      currentRow = previousRow;
    }
  }

  ColumnSet getColumns() {
    return columns;
  }

  KeyTable getTable() {
    return table;
  }

  SectionWriter getWriter() {
    return writer;
  }

  SectionReader getReader() {
    return reader;
  }

  @Nullable String findStringKey() {
    return stringKeySource.get();
  }

  /** Returns a view that is valid until the next call. */
  Text getCurrentKey() {
    return table.getKey(currentSlot);
  }

  void selectSlot(int slot) {
    selectMarkedSlot(slot);
    writer.markSelected(slot);
  }

  /** Selects a slot that the writer already tracks, or that will not change. */
  void selectMarkedSlot(int slot) {
    currentSlot = slot;
    currentRow = getRowOffset(slot);
  }

  int getRowOffset(int slot) {
    return slot * rowLength;
  }

  void markCellChanged(int slot) {
    writer.markCellChanged(slot);
  }

  void addPinnedBytes(long byteCount) {
    pinnedBytes += byteCount;
    account.addBytes(byteCount);
  }

  void countChangedBytes(int byteCount) {
    changes.addBytes(byteCount);
  }

  boolean isInTransaction() {
    return !undoActions.isEmpty();
  }

  void addUndoAction(Runnable action) {
    undoActions.push(action);
  }

  int hashBytes(Text bytes) {
    return table.hashKey(
        table.computeFirstWord(bytes.getArray(), bytes.getOffset(), bytes.getLength()),
        KeyTable.computeSecondWord(bytes.getArray(), bytes.getOffset(), bytes.getLength()));
  }

  private void createTable() {
    SplittableRandom random = new SplittableRandom(hashSeed);
    table = new KeyTable(rowLength, account, random);
    prefetcher = new KeyPrefetcher(this, table, columns);

    writer =
        new SectionWriter(table, columns, new RowDeltas(table, account), cache, random.nextLong());
    reader = new SectionReader(this, table, columns);
  }

  private CollectionColumn addLargeColumn(String stateName) {
    String name = stateName + CollectionColumn.NAME_SUFFIX;
    CollectionColumn column = new CollectionColumn(this, name);
    columns.deferColumn(name, column);
    return column;
  }

  private <C extends Column> C addColumn(String name, C column) {
    if (rows.length > 0 || columns.getNames().contains(name)) {
      throw new IllegalStateException(
          "state \"" + name + "\" must be requested once, in the operator's factory");
    }
    columns.addColumn(name, column);
    return column;
  }
}
