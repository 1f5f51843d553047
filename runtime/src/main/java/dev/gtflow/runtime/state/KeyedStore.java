package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keyed state of all stages of one task. They share one key table, so a record pays for one
 * lookup. States are created first; after {@link #open}, each refers to the selected key.
 */
public final class KeyedStore implements CheckpointParticipant {
  private static final int DEFAULT_SLICE_BYTES = 512 << 10;
  private static final int MAX_SLICE_GROWTH = 32;
  private static final String VALUE_ROW_SUFFIX = "#row";

  final MemoryAccount account;
  final SpillFile spillFile;
  final StringCache strings;
  final CellSpiller spiller = new CellSpiller(this);

  final KeySpiller keySpiller;

  /** The table's rows and the selected key's position in them, which columns read directly. */
  long[] rows = new long[0];

  int currentRow;
  int currentSlot = -1;

  private final StateMemory memory;
  private final UncommittedChanges changes;
  private final SpillPolicy spillPolicy;
  private final long hashSeed;
  private final int snapshotSliceBytes;
  private final ColumnSet columns = new ColumnSet();
  private final InternalColumns internalColumns = new InternalColumns(this, columns);
  private final Map<String, StateEditHandler> editHandlersByStage = new HashMap<>();
  private final Map<String, StateAccessor> accessorsByName = new HashMap<>();

  private final ArrayDeque<Runnable> undoActions = new ArrayDeque<>();
  private final ArrayDeque<Integer> transactionStarts = new ArrayDeque<>();
  private final List<IdleTimerColumn> idleTimers = new ArrayList<>();
  private long writtenSliceBytes;
  private int rowLength = KeyTable.KEY_WORD_COUNT;
  private Supplier<@Nullable String> stringKeySource = () -> null;
  private IntSupplier formatLevelSource = () -> FormatLevel.BASE;
  private Supplier<CompletableFuture<Void>> restoreGate =
      () -> CompletableFuture.completedFuture(null);
  private KeyTable table;
  private SectionWriter writer;
  private SectionReader reader;
  private KeyPrefetcher prefetcher;

  public KeyedStore(StateMemory memory, SpillFile spillFile, long hashSeed) {
    this(memory, spillFile, hashSeed, DEFAULT_SLICE_BYTES);
  }

  /** Creates a store that adds about {@code snapshotSliceBytes} to each section during a pass. */
  public KeyedStore(
      StateMemory memory, SpillFile spillFile, long hashSeed, int snapshotSliceBytes) {
    this.memory = memory;
    this.spillFile = spillFile;
    this.hashSeed = hashSeed;
    this.snapshotSliceBytes = snapshotSliceBytes;
    changes = new UncommittedChanges(memory);
    account = new MemoryAccount(memory);
    strings = new StringCache(this, hashSeed);
    keySpiller = new KeySpiller(this, columns);
    spillPolicy = new SpillPolicy(this, memory, columns);
    createTable();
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
    ListState<T> state = addColumn(name, new ListColumn<>(this, codec));
    accessorsByName.put(name, StateAccessor.ofList(state, codec));
    return state;
  }

  public <M, V> MapState<M, V> createMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    MapState<M, V> state = addColumn(name, new MapColumn<>(this, keyCodec, valueCodec));
    accessorsByName.put(name, StateAccessor.ofMap(state, keyCodec, valueCodec));
    return state;
  }

  public <M, V> OrderedMapState<M, V> createOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    OrderedMapState<M, V> state =
        new OrderedMap<>(addColumn(name, new CollectionColumn(this)), idCodec, valueCodec);
    accessorsByName.put(name, StateAccessor.ofOrderedMap(state, idCodec, valueCodec));
    return state;
  }

  public TimerColumn createTimers(String name) {
    TimerColumn column = addColumn(name, new TimerColumn(this));
    accessorsByName.put(
        name,
        StateAccessor.ofNumber(column::isSet, column::getTimeMillis, column::set, column::cancel));
    return column;
  }

  public IdleTimerColumn createIdleTimers(String name, long timeoutMillis, LongSupplier clock) {
    IdleTimerColumn column =
        new IdleTimerColumn(
            this, addRowColumn(name, IdleTimerColumn.Field.values().length), timeoutMillis, clock);
    idleTimers.add(column);
    accessorsByName.put(
        name,
        StateAccessor.ofNumber(column::isSet, column::getTimeMillis, column::set, column::cancel));
    return column;
  }

  public SharedColumn createSharedEntries(String name) {
    return addColumn(name, new SharedColumn(this));
  }

  public SharedColumn getSharedEntries(String name) {
    return (SharedColumn) columns.getColumn(name);
  }

  public CountColumn createCount(String name) {
    CountColumn column = addColumn(name, new CountColumn(this));
    accessorsByName.put(
        name,
        StateAccessor.ofNumber(
            () -> !column.isEmpty(currentSlot),
            () -> column.getCount(currentSlot),
            count -> column.setCount(currentSlot, count),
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
    return slot < 0;
  }

  /** Returns whether any stage has state for an encoded key, without selecting it. */
  public boolean hasState(byte[] key) {
    int slot = findOrInsert(key, 0, key.length);
    if (slot < 0) {
      table.remove(~slot);
    }
    return slot >= 0 && !columns.isEmpty(slot);
  }

  public KeyPrefetcher getPrefetcher() {
    return prefetcher;
  }

  /**
   * Supplies the selected key if it is at hand as a string, which saves converting it in values.
   */
  public void setStringKeySource(Supplier<@Nullable String> source) {
    stringKeySource = source;
  }

  /** Supplies the cluster's feature level, at which sections are written. */
  public void setFormatLevelSource(IntSupplier source) {
    formatLevelSource = source;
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

  /** Returns the entry count of a map state, over all keys. Any thread may call this. */
  public long getMapSize(String name) {
    return ((MapColumn<?, ?>) columns.getColumn(name)).getTotalSize();
  }

  public StateMemory getNodeMemory() {
    return memory;
  }

  public SpillPolicy getSpillPolicy() {
    return spillPolicy;
  }

  /** A restore continues only when the future of {@code gate} has completed. */
  public void setRestoreGate(Supplier<CompletableFuture<Void>> gate) {
    restoreGate = gate;
  }

  /** A checkpoint is held twice while it is joined. One of a larger node displaces state. */
  @Override
  public void prepareForCheckpoint(long byteCount) {
    long excessBytes = 2 * byteCount - memory.getLimitBytes() / 4;
    if (excessBytes > 0) {
      account.addBytes(excessBytes);
      spillPolicy.spillState();
      account.addBytes(-excessBytes);
    }
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    return restoreGate.get();
  }

  public long getUsedBytes() {
    return account.getUsedBytes();
  }

  /** Returns whether further changes must wait until a checkpoint of this store is durable. */
  public boolean isCheckpointNeeded() {
    long fieldBytes = (long) Long.BYTES * (rowLength - KeyTable.KEY_WORD_COUNT);
    // Counting takes a pass over a bit set, which only a node with much state needs.
    if (fieldBytes > 0 && account.isNodeUnderPressure()) {
      changes.setRowBytes(fieldBytes * writer.countSelectedSlots());
    }
    return changes.isAtLimit();
  }

  public int getKeyCount() {
    return Math.toIntExact(table.getKeyCount() + keySpiller.index.getEntryCount());
  }

  /** Returns the element count of each list state, over all keys. Any thread may call this. */
  public Map<String, Long> getListSizes() {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (String name : columns.getNames()) {
      if (columns.getColumn(name) instanceof ListColumn<?> list) {
        sizes.put(name, list.getTotalSize());
      }
    }
    return sizes;
  }

  @Override
  public boolean hasChanges() {
    // A task paused at the state limit changes nothing, but spills only in writeSection.
    return writer.hasChanges()
        || changes.getChangedBytes() > 0
        || (spiller.isDeferredSpillDue() && reader.isReplayFinished());
  }

  @Override
  public CheckpointSection writeSection() {
    if (!reader.isReplayFinished()) {
      throw new IllegalStateException("writeSection was called before finishReplay");
    }
    writtenSliceBytes = 0;
    Bytes section = writer.writeSection(snapshotSliceBytes, formatLevelSource.getAsInt());
    // Hundreds of tasks must not each keep a buffer that is larger than their state.
    writer.trimBuffer(account.isNodeUnderPressure() ? account.getUsedBytes() / 4 : Long.MAX_VALUE);
    spillPolicy.spillState();
    return new CheckpointSection(section, changes.finishSection());
  }

  @Override
  public void restoreSection(Bytes section) {
    int slotCount = reader.readSection(section, /* isImport= */ false, key -> true);
    if ((long) (slotCount - table.getSlotLimit()) * rowLength * Long.BYTES
        < -memory.getExcessBytes()) {
      table.reserveSlots(slotCount);
    }
    rows = table.rows;
    spillPolicy.spillState();
  }

  /**
   * Applies a section of another task, keeping only the keys whose routing hash is local. Stores
   * whose logs are imported in turn must have had different seeds.
   */
  public void importSection(Bytes section, IntPredicate isLocalHash) {
    reader.readSection(
        section,
        /* isImport= */ true,
        key ->
            key.equals(SharedColumn.KEY)
                || isLocalHash.test(
                    Partitioner.computeRoutingHash(
                        key.getArray(), key.getOffset(), key.getLength())));
    spillPolicy.spillState();
  }

  /** Makes {@link #importSection} skip a state whose stage moves to another task. */
  public void skipImportedState(String name, StateSpec state) {
    if (state.kind() == StateSpec.Kind.VALUE) {
      reader.skipColumn(
          name + VALUE_ROW_SUFFIX,
          new RowColumn<>(this, RowLayout.countStateWords(state.schemas().get(0))));
    }
    reader.skipColumn(
        name,
        switch (state.kind()) {
          case VALUE -> new ValueColumn<>(this, Codecs.BYTES);
          case LIST -> new ListColumn<>(this, Codecs.BYTES);
          case MAP -> new MapColumn<>(this, Codecs.BYTES, Codecs.BYTES);
          case ROW -> new RowColumn<>(this, state.schemas().get(0).constants().size());
          case ORDERED_MAP -> new CollectionColumn(this);
          case TIMER -> new TimerColumn(this);
          case IDLE_TIMER -> new RowColumn<>(this, IdleTimerColumn.Field.values().length);
          case RECORD_COUNT -> new CountColumn(this);
        });
  }

  /** Like {@link #skipImportedState}, for timers. */
  public void skipImportedTimers(String name) {
    reader.skipColumn(name, new TimerColumn(this));
  }

  /** Must follow the last restored or imported section, before any state is used. */
  public void finishReplay() {
    reader.finishReplay();
    for (IdleTimerColumn column : idleTimers) {
      IntStream.range(0, table.getSlotLimit()).forEach(column::enqueueSlot);
    }
  }

  @Override
  public void beginSnapshot() {
    writer.beginSnapshot();
  }

  @Override
  public boolean isSnapshotComplete() {
    return writer.isSnapshotComplete();
  }

  /** Returns the memory to the node, and deletes the spill file. */
  public void close() {
    account.close();
    changes.close();
    spillPolicy.close();
    spillFile.delete();
  }

  /** Returns the key's slot, or the complement of it for a new key. */
  int findOrInsert(byte[] key, int offset, int length) {
    int slot = table.findOrInsert(key, offset, length);
    if (slot < 0) {
      rows = table.rows;
      if (keySpiller.hasKeys() && keySpiller.tryLoadKey(Text.wrap(key, offset, length))) {
        return ~slot;
      }
    }
    return slot;
  }

  int insertLoadedKey(Text key) {
    int slot = table.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    rows = table.rows;
    return slot < 0 ? ~slot : slot;
  }

  /** Returns false if the slot is free. */
  boolean trySelectForReading(int slot) {
    currentSlot = slot;
    currentRow = getRowOffset(slot);
    return table.isOccupied(slot);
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
    currentSlot = slot;
    currentRow = getRowOffset(slot);
    writer.markSelected(slot);
  }

  int getRowOffset(int slot) {
    return slot * rowLength;
  }

  int getFormatLevel() {
    return formatLevelSource.getAsInt();
  }

  void markCellChanged(int slot) {
    writer.markCellChanged(slot);
  }

  void countChangedBytes(int byteCount) {
    changes.addBytes(byteCount);
  }

  public long getSpilledKeyCount() {
    return keySpiller.index.getEntryCount();
  }

  /** Returns a large list's or map's slice, which must outpace the changes to bound the log. */
  int getSnapshotSliceBytes() {
    if (keySpiller.isWritingKey) {
      return Integer.MAX_VALUE;
    }
    long totalBytes =
        Math.min(changes.getChangedBytes(), (long) MAX_SLICE_GROWTH * snapshotSliceBytes);
    return (int) Math.max(snapshotSliceBytes, totalBytes - writtenSliceBytes);
  }

  /** The lists of one key share the larger slice, since a sort may have many of them. */
  void countSliceBytes(int byteCount) {
    writtenSliceBytes += byteCount;
  }

  void continueSnapshotWith(Runnable continuation) {
    writer.continueSnapshotWith(continuation);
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

    writer = new SectionWriter(table, columns, new RowDeltas(table), keySpiller, random.nextLong());
    reader = new SectionReader(this, table, columns);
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
