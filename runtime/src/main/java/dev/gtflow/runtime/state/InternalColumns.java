package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.VersionTable;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.state.format.ReservedKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a store that no job declares. Each joins the store when it is first written or
 * restored, so most sections need not name them. The suffix of a name gives the column's kind,
 * which lets an import skip one that it does not have.
 */
public final class InternalColumns {
  private static final String VALUE_SUFFIX = "#internal-value";
  private static final String LIST_SUFFIX = "#internal-list";
  private static final String TASK_MAP_SUFFIX = "#internal-entries";
  private static final String TABLE_SUFFIX = "#internal-table";

  private final KeyedStore store;
  private final ColumnSet columns;
  private final Map<String, CellColumn> columnsByName = new HashMap<>();
  private final Map<String, StateAccessor> accessorsByName = new TreeMap<>();

  InternalColumns(KeyedStore store, ColumnSet columns) {
    this.store = store;
    this.columns = columns;
  }

  public <T> ValueState<T> createValue(String name, Codec<T> codec) {
    ValueState<T> state = declareColumn(name + VALUE_SUFFIX, new ValueColumn<>(store, codec));
    accessorsByName.put(name + VALUE_SUFFIX, StateAccessor.ofValue(state, codec));
    return state;
  }

  /** Selects a key that need not belong to this partition. No other task imports its state. */
  public void selectTaskLocalKey(byte[] key) {
    store.selectKey(ReservedKeys.createLocalKey(key));
  }

  /** Returns whether the selected key has state outside these columns. */
  public boolean hasDeclaredState() {
    return Stream.<Column>concat(columns.rowColumns.stream(), columns.cellColumns.stream())
        .anyMatch(
            column -> !column.isEmpty(store.currentSlot) && !columnsByName.containsValue(column));
  }

  public <T> ListState<T> createList(String name, Codec<T> codec) {
    ListState<T> state = declareList(name + LIST_SUFFIX, codec);
    accessorsByName.put(name + LIST_SUFFIX, StateAccessor.ofList(state, codec));
    return state;
  }

  public <V> VersionTable<V> createTable(String name, Codec<V> codec) {
    ReplicatedTable<V> table = declareTable(name + TABLE_SUFFIX, codec);
    accessorsByName.put(name + TABLE_SUFFIX, table.createAccessor());
    return table;
  }

  /** Returns the task-level map {@code name}. The first call must precede the restore. */
  public <K> TaskMap<K> getTaskMap(String name, Codec<K> keyCodec) {
    String columnName = name + TASK_MAP_SUFFIX;
    if (!columnsByName.containsKey(columnName)) {
      declareColumn(columnName, new TaskColumn(store));
    }
    return new TaskMap<>((TaskColumn) requireNonNull(columnsByName.get(columnName)), keyCodec);
  }

  /** Returns the values, lists and tables by their column names, which include the suffix. */
  public Map<String, StateAccessor> getAccessors() {
    return accessorsByName;
  }

  /** Returns the kind of declared state that a value, a list or a table is stored like. */
  public static StateSpec.Kind getKind(String columnName) {
    if (isTable(columnName)) {
      return StateSpec.Kind.ORDERED_MAP;
    }
    return isList(columnName) ? StateSpec.Kind.LIST : StateSpec.Kind.VALUE;
  }

  private static boolean isList(String columnName) {
    return columnName.endsWith(LIST_SUFFIX);
  }

  private static boolean isTable(String columnName) {
    return columnName.endsWith(TABLE_SUFFIX);
  }

  /** Creates the value, list or table that the suffix of {@code columnName} stands for. */
  public <T> StateAccessor createColumn(String columnName, Codec<T> codec) {
    if (isTable(columnName)) {
      return declareTable(columnName, codec).createAccessor();
    }
    return isList(columnName)
        ? StateAccessor.ofList(declareList(columnName, codec), codec)
        : StateAccessor.ofValue(declareColumn(columnName, new ValueColumn<>(store, codec)), codec);
  }

  /** Returns a column that consumes the updates of an internal one that this store lacks. */
  @Nullable Column createSkippingColumn(String name) {
    if (columnsByName.containsKey(name) || columns.getNames().contains(name)) {
      return null;
    } else if (name.endsWith(VALUE_SUFFIX)) {
      return new ValueColumn<>(store, Codecs.BYTES);
    } else if (name.endsWith(LIST_SUFFIX)) {
      return new ListColumn<>(store, Codecs.BYTES, new CollectionColumn(store, name));
    } else if (name.endsWith(LIST_SUFFIX + CollectionColumn.NAME_SUFFIX) || isTable(name)) {
      return new CollectionColumn(store, name);
    }
    return name.endsWith(TASK_MAP_SUFFIX) ? new TaskColumn(store) : null;
  }

  boolean isRemovedColumn(String name) {
    return createSkippingColumn(name) != null;
  }

  private <V> ReplicatedTable<V> declareTable(String name, Codec<V> codec) {
    return new ReplicatedTable<>(declareColumn(name, new CollectionColumn(store, name)), codec);
  }

  private <T> ListColumn<T> declareList(String name, Codec<T> codec) {
    String largeName = name + CollectionColumn.NAME_SUFFIX;
    CollectionColumn largeLists = declareColumn(largeName, new CollectionColumn(store, largeName));
    return declareColumn(name, new ListColumn<>(store, codec, largeLists));
  }

  private <C extends CellColumn> C declareColumn(String name, C column) {
    columnsByName.put(name, column);
    columns.deferColumn(name, column);
    return column;
  }
}
