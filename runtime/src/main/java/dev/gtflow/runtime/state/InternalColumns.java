package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a store that no job declares. Each joins the store when it is first written or
 * restored, so sections without them stay readable by releases that lack them. The suffix of a name
 * gives the column's kind, which lets an import skip one that it does not have.
 */
public final class InternalColumns {
  private static final String VALUE_SUFFIX = "#internal-value";
  private static final String LIST_SUFFIX = "#internal-list";
  private static final String ENTRIES_SUFFIX = "#internal-entries";
  private static final int VALUES_PER_PERSIST_STEP = 1024;

  private record Fallback(TransientValues values, BiConsumer<byte[], byte[]> persister) {}

  private final KeyedStore store;
  private final ColumnSet columns;
  private final Map<String, UpdatedColumn> columnsByName = new HashMap<>();
  private final Map<String, StateAccessor> accessorsByName = new TreeMap<>();
  private final List<Fallback> fallbacks = new ArrayList<>();

  InternalColumns(KeyedStore store, ColumnSet columns) {
    this.store = store;
    this.columns = columns;
  }

  /** Returns whether every node of the cluster can read these columns. */
  public boolean isWritable() {
    return store.getFormatLevel() >= FormatLevel.V3;
  }

  public <T> ValueState<T> createValue(String name, Codec<T> codec) {
    ValueState<T> state = declareColumn(name + VALUE_SUFFIX, new ValueColumn<>(store, codec));
    accessorsByName.put(name + VALUE_SUFFIX, StateAccessor.ofValue(state, codec));
    return state;
  }

  /** Creates a value that may always be set. It is transient until {@link #isWritable}. */
  public <T> ValueState<T> createValueWithFallback(String name, Codec<T> codec) {
    return new TransientFallbackValue<>(store, createValue(name, codec), codec);
  }

  /** Creates values that {@code persister} gets, each with its key, once {@link #isWritable}. */
  public TransientValues createTransientValues(BiConsumer<byte[], byte[]> persister) {
    TransientValues values = new TransientValues(store);
    fallbacks.add(new Fallback(values, persister));
    return values;
  }

  /** Returns how many transient values {@link #persistTransientValues} can move now. */
  public long countPersistableValues() {
    long valueCount = 0;
    for (Fallback fallback : fallbacks) {
      valueCount += fallback.values.getValueCount();
    }
    return valueCount > 0 && isWritable() ? valueCount : 0;
  }

  /**
   * Moves some transient values to their columns, and returns whether it moved any. No key may be
   * active.
   */
  public boolean persistTransientValues() {
    if (countPersistableValues() == 0) {
      return false;
    }
    for (Fallback fallback : fallbacks) {
      for (int count = 0; count < VALUES_PER_PERSIST_STEP && !fallback.values.isEmpty(); count++) {
        fallback.values.moveOldestValue(fallback.persister);
      }
    }
    return true;
  }

  /** Selects a key that need not belong to this partition. No other task imports its state. */
  public void selectTaskLocalKey(byte[] key) {
    int prefixLength = SharedColumn.KEY.getLength();
    byte[] prefixed = Arrays.copyOf(SharedColumn.KEY.getArray(), prefixLength + 1 + key.length);
    System.arraycopy(key, 0, prefixed, prefixLength + 1, key.length);
    store.selectKey(prefixed, 0, prefixed.length);
  }

  static boolean isTaskLocalKey(Text key) {
    int prefixLength = SharedColumn.KEY.getLength();
    return key.getLength() > prefixLength && key.slice(0, prefixLength).equals(SharedColumn.KEY);
  }

  /** Returns whether the selected key has state outside these columns. */
  public boolean hasDeclaredState() {
    return Stream.<Column>concat(columns.rowColumns.stream(), columns.cellColumns.stream())
        .anyMatch(
            column -> !column.isEmpty(store.currentSlot) && !columnsByName.containsValue(column));
  }

  public <T> ListState<T> createList(String name, Codec<T> codec) {
    ListState<T> state = declareColumn(name + LIST_SUFFIX, new ListColumn<>(store, codec));
    accessorsByName.put(name + LIST_SUFFIX, StateAccessor.ofList(state, codec));
    return state;
  }

  public SharedColumn createSharedEntries(String name) {
    return declareColumn(name + ENTRIES_SUFFIX, new SharedColumn(store));
  }

  public SharedColumn getSharedEntries(String name) {
    return (SharedColumn) requireNonNull(columnsByName.get(name + ENTRIES_SUFFIX), name);
  }

  /** Returns the values and lists by their column names, which include the suffix. */
  public Map<String, StateAccessor> getAccessors() {
    return accessorsByName;
  }

  public static boolean isList(String columnName) {
    return columnName.endsWith(LIST_SUFFIX);
  }

  /** Creates the value or list that the suffix of {@code columnName} stands for. */
  public <T> StateAccessor createColumn(String columnName, Codec<T> codec) {
    return isList(columnName)
        ? StateAccessor.ofList(declareColumn(columnName, new ListColumn<>(store, codec)), codec)
        : StateAccessor.ofValue(declareColumn(columnName, new ValueColumn<>(store, codec)), codec);
  }

  /** Adds the column that a section names to the store, if it is one of these. */
  void activateColumn(String name) {
    UpdatedColumn column = columnsByName.get(name);
    if (column != null) {
      column.activate();
    }
  }

  /** Returns a column that consumes the updates of an internal one that this store lacks. */
  @Nullable Column createSkippingColumn(String name) {
    if (columnsByName.containsKey(name) || columns.getNames().contains(name)) {
      return null;
    } else if (name.endsWith(VALUE_SUFFIX)) {
      return new ValueColumn<>(store, Codecs.BYTES);
    } else if (name.endsWith(LIST_SUFFIX)) {
      return new ListColumn<>(store, Codecs.BYTES);
    }
    return name.endsWith(ENTRIES_SUFFIX) ? new SharedColumn(store) : null;
  }

  private <C extends UpdatedColumn> C declareColumn(String name, C column) {
    columnsByName.put(name, column);
    column.deferActivation(() -> columns.addColumn(name, column));
    return column;
  }
}
