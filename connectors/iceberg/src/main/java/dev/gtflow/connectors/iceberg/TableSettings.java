package dev.gtflow.connectors.iceberg;

import dev.gtflow.connectors.common.ConnectorException;
import java.util.List;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Where the key and the time of a table's records are. It is fixed when the table is created.
 *
 * @param keyColumn the first name of the column that files are sorted by, or empty
 * @param timeField the first name of the field that the table is partitioned by, or empty
 * @param lineKey where a line has its key, if the records are lines
 * @param lineTime where a line has its time, if the records are lines
 */
record TableSettings(
    String keyColumn,
    String timeUnit,
    String timeField,
    @Nullable LineField lineKey,
    @Nullable LineField lineTime) {
  static final String PROPERTY = "gtflow.settings";

  static TableSettings loadSettings(Table table) {
    String json = table.properties().get(PROPERTY);
    if (json == null) {
      throw new ConnectorException(
          "table " + table.location() + " was not created by iceberg-sink");
    }
    return TableJson.decodeValue(json, TableSettings.class);
  }

  /** Returns the id of the column that had {@code name} in the table's first version, or -1. */
  static int findColumnId(String name, List<TableVersion> versions) {
    NestedField column = versions.get(0).parseLayout().asStruct().field(name);
    return column == null ? -1 : column.fieldId();
  }

  /** Returns the id of the column of timestamps or dates that determines the partition, or -1. */
  int findTimeColumnId(List<TableVersion> versions) {
    int derivedId = findColumnId(TableVersion.TIME_COLUMN, versions);
    return derivedId >= 0 ? derivedId : findColumnId(timeField, versions);
  }
}
