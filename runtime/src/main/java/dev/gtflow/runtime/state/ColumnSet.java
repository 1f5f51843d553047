package dev.gtflow.runtime.state;

import java.util.ArrayList;
import java.util.List;

/** The named columns of a store, numbered with the row columns first. */
final class ColumnSet {
  final List<RowColumn<?>> rowColumns = new ArrayList<>();
  final List<UpdatedColumn> cellColumns = new ArrayList<>();

  private final List<String> names = new ArrayList<>();

  void addColumn(String name, Column column) {
    if (column instanceof RowColumn<?> rowColumn) {
      names.add(rowColumns.size(), name);
      rowColumns.add(rowColumn);
    } else {
      names.add(name);
      cellColumns.add((UpdatedColumn) column);
    }
  }

  List<String> getNames() {
    return names;
  }

  Column getColumn(String name) {
    int index = names.indexOf(name);
    if (index < 0) {
      throw new IllegalStateException(
          "the checkpoint has state \"" + name + "\", but the job declares only " + names);
    }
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
    for (UpdatedColumn column : cellColumns) {
      if (!column.isEmpty(slot)) {
        return false;
      }
    }
    return true;
  }

  boolean hasCellChanges(int slot) {
    for (UpdatedColumn column : cellColumns) {
      if (column.hasChanges(slot)) {
        return true;
      }
    }
    return false;
  }
}
