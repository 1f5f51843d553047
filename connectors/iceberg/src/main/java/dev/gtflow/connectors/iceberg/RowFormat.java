package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.KeyExtractor;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Comparators;
import org.jspecify.annotations.Nullable;

/** Converts the records of a table's last version into rows. Not thread-safe. */
final class RowFormat {
  private final org.apache.iceberg.Schema layout;
  private final RowCodec codec;
  private final Row row;
  private final @Nullable KeyExtractor lineKey;
  private final @Nullable KeyExtractor lineTime;

  // Each is -1 if the layout lacks the column.
  private final int keyIndex;
  private final int timeFieldIndex;
  private final int derivedTimeIndex;

  RowFormat(TableSettings settings, List<TableVersion> versions) {
    TableVersion version = versions.get(versions.size() - 1);
    layout = version.parseLayout();
    codec = new RowCodec(version.schema());
    row = new Row(layout.columns().size());
    lineKey = settings.lineKey() == null ? null : settings.lineKey().createExtractor();
    lineTime = settings.lineTime() == null ? null : settings.lineTime().createExtractor();
    keyIndex = findColumn(settings.keyColumn(), versions);
    timeFieldIndex = findColumn(settings.timeField(), versions);
    derivedTimeIndex = findColumn(TableVersion.TIME_COLUMN, versions);
  }

  org.apache.iceberg.Schema getLayout() {
    return layout;
  }

  /** Returns the order of the key column's values. */
  Comparator<@Nullable Object> createKeyComparator() {
    return keyIndex < 0
        ? (unusedFirst, unusedSecond) -> 0
        : Comparator.nullsFirst(
            Comparators.forType(layout.columns().get(keyIndex).type().asPrimitiveType()));
  }

  /** Decodes as much of a record as {@link #getKey} and {@link #getTimeMicros} need. */
  void selectRecord(Text record) {
    if (lineKey == null && lineTime == null) {
      codec.readColumns(record, row, Math.max(keyIndex, timeFieldIndex) + 1);
    }
  }

  @Nullable Object getKey(Text record) {
    if (lineKey != null) {
      return RowCodec.convertText(lineKey.extractKey(record));
    }
    return keyIndex < 0 ? null : row.values()[keyIndex];
  }

  long getTimeMicros(Text record) {
    if (lineTime != null) {
      return Times.parseTime(lineTime.extractKey(record));
    }
    return timeFieldIndex < 0
        ? Times.NONE
        : Times.convertColumn(
            layout.columns().get(timeFieldIndex).type(), row.values()[timeFieldIndex]);
  }

  /** Returns the row of a record. It is valid until the next call. */
  Row convertRecord(Text record, @Nullable Object key, long timeMicros, long position) {
    Map<Object, Object> exactValues = codec.readColumns(record, row, codec.getColumnCount());
    if (lineKey != null) {
      row.set(keyIndex, key);
    }
    if (derivedTimeIndex >= 0) {
      row.set(derivedTimeIndex, timeMicros == Times.NONE ? null : timeMicros);
    }
    row.set(row.size() - 2, position);
    row.set(row.size() - 1, exactValues.isEmpty() ? null : exactValues);
    return row;
  }

  private int findColumn(String firstName, List<TableVersion> versions) {
    return TableVersion.findColumn(layout, TableSettings.findColumnId(firstName, versions));
  }
}
