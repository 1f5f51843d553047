package dev.gtflow.runtime.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The named columns of a store, numbered with the row columns first. */
final class ColumnSet {
  final List<RowColumn<?>> rowColumns = new ArrayList<>();
  final List<CellColumn> cellColumns = new ArrayList<>();

  final List<RowValueState<?>> rowValues = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final Map<String, CellColumn> deferredColumnsByName = new HashMap<>();

  /** For other threads, which must not read the lists to which the task's thread adds columns. */
  private final Map<String, Column> columnsByName = new ConcurrentSkipListMap<>();

  private int valuesStartWord;

  void addColumn(String name, Column column) {
    columnsByName.put(name, column);
    if (column instanceof RowColumn<?> rowColumn) {
      names.add(rowColumns.size(), name);
      rowColumns.add(rowColumn);
    } else {
      names.add(name);
      cellColumns.add((CellColumn) column);
    }
  }

  /** Adds {@code column} when it is first written or restored, so that it costs nothing before. */
  void deferColumn(String name, CellColumn column) {
    deferredColumnsByName.put(name, column);
    column.deferActivation(() -> addColumn(name, column));
  }

  /** Adds the column that stored data names, if it was deferred. */
  void activateColumn(String name) {
    CellColumn column = deferredColumnsByName.get(name);
    if (column != null) {
      column.activate();
    }
  }

  /** Lays out the row, with the values last because some are rarely used. Returns its length. */
  int assignWords(int firstWord) {
    for (RowValueState<?> value : rowValues) {
      // Row deltas list their fields in the order of the columns.
      int index = rowColumns.indexOf(value.row);
      rowColumns.add(rowColumns.remove(index));
      names.add(rowColumns.size() - 1, names.remove(index));
    }
    int word = firstWord;
    for (RowColumn<?> column : rowColumns) {
      word = column.assignWords(word);
    }
    valuesStartWord = rowValues.isEmpty() ? word : rowValues.get(0).row.getFirstWord();
    return word;
  }

  /**
   * Returns the part of a row without values used {@code maxUseCount} times or less since the last
   * call.
   */
  int computeUsedRowLength(int maxUseCount) {
    int length = valuesStartWord;
    for (RowValueState<?> value : rowValues) {
      length = value.takeUseCount() > maxUseCount ? value.row.getEndWord() : length;
    }
    return length;
  }

  boolean isDeclared(String name) {
    return names.contains(name) || deferredColumnsByName.containsKey(name);
  }

  List<String> getNames() {
    return names;
  }

  /** Any thread may call this. */
  Map<String, Column> getColumnsByName() {
    return columnsByName;
  }

  /** Any thread may call this. */
  Column getColumn(String name) {
    Column column = columnsByName.get(name);
    if (column == null) {
      throw new IllegalStateException(
          "the checkpoint has state \"" + name + "\", but the job declares only " + names);
    }
    return column;
  }

  Column getColumn(int index) {
    return index < rowColumns.size()
        ? rowColumns.get(index)
        : cellColumns.get(index - rowColumns.size());
  }

  boolean isEmpty(int slot) {
    for (RowColumn<?> column : rowColumns) {
      if (!column.isEmpty(slot)) {
        return false;
      }
    }
    for (CellColumn column : cellColumns) {
      if (!column.isEmpty(slot)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the nonzero entry counts of lists and maps, by column name. */
  Map<String, Long> getTotals() {
    Map<String, Long> totals = new LinkedHashMap<>();
    for (int index = 0; index < cellColumns.size(); index++) {
      if (cellColumns.get(index).getTotalSize() != 0) {
        totals.put(names.get(rowColumns.size() + index), cellColumns.get(index).getTotalSize());
      }
    }
    return totals;
  }

  void setTotals(Map<String, Long> totals) {
    for (int index = 0; index < cellColumns.size(); index++) {
      CellColumn column = cellColumns.get(index);
      column.addToTotalSize(
          totals.getOrDefault(names.get(rowColumns.size() + index), 0L) - column.getTotalSize());
    }
  }

  /** See {@link CellColumn#prefetchChanges}. */
  long prefetchChanges(int[] slots, int slotCount) {
    long bits = 0;
    for (CellColumn column : cellColumns) {
      bits += column.prefetchChanges(slots, slotCount);
    }
    return bits;
  }

  boolean hasCellChanges(int slot) {
    for (CellColumn column : cellColumns) {
      if (column.hasChanges(slot)) {
        return true;
      }
    }
    return false;
  }
}
