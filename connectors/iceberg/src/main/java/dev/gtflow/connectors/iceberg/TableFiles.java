package dev.gtflow.connectors.iceberg;

import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Creates the data files of a table's last version. Thread-safe. */
final class TableFiles {
  private static final String DICTIONARY_PREFIX =
      TableProperties.PARQUET_DICT_ENCODING_ENABLED_COLUMN_PREFIX;

  private final TableSettings settings;
  private final List<TableVersion> versions;
  private final FileIO files;
  private final LocationProvider locations;
  private final Map<String, String> properties;
  private final PartitionSpec partitioning;
  private final SortOrder sortOrder;
  private final MetricsConfig metrics;

  TableFiles(Table table) {
    settings = TableSettings.loadSettings(table);
    properties = table.properties();
    versions = TableVersion.loadVersions(properties);
    files = table.io();
    locations = table.locationProvider();
    partitioning = table.spec();
    metrics = MetricsConfig.forTable(table);
    // A later order is another program's, and these files do not have it.
    sortOrder = table.sortOrders().getOrDefault(1, SortOrder.unsorted());
    int timeColumnId = settings.findTimeColumnId(versions);
    if (partitioning.fields().size() > 1
        || !partitioning.fields().stream()
            .allMatch(
                field ->
                    field.sourceId() == timeColumnId
                        && field.transform().toString().matches("hour|day|month|year"))) {
      throw new ConnectorException(
          "the table's partitioning was changed to %s; iceberg-sink writes only the hour, day, month or year of its time column"
              .formatted(partitioning.fields()));
    }
  }

  RowFormat createFormat() {
    return new RowFormat(settings, versions);
  }

  /** Returns the value of the only partition field; null without one, or without a time. */
  @Nullable Object computePartition(long timeMicros) {
    if (partitioning.isUnpartitioned() || timeMicros == Times.NONE) {
      return null;
    }
    // A date is in the same day, month and year as its first instant.
    return getTransform(partitioning.fields().get(0))
        .bind(Types.TimestampType.withZone())
        .apply(timeMicros);
  }

  /** The constructor has checked that the field is a unit of time. */
  @SuppressWarnings("unchecked")
  static Transform<Long, Integer> getTransform(PartitionField field) {
    return (Transform<Long, Integer>) field.transform();
  }

  DataWriter<Row> openWriter(@Nullable Object partitionValue) {
    String name = UUID.randomUUID() + ".parquet";
    Row partition = partitioning.isUnpartitioned() ? null : new Row(new Object[] {partitionValue});
    String location =
        partition == null
            ? locations.newDataLocation(name)
            : locations.newDataLocation(partitioning, partition, name);
    try {
      return Parquet.writeData(files.newOutputFile(location))
          .setAll(properties)
          .schema(versions.get(versions.size() - 1).parseLayout())
          .metricsConfig(metrics)
          // These values are mostly distinct, and Parquet would try a dictionary in each row group.
          .setAll(
              Map.of(
                  DICTIONARY_PREFIX + TableVersion.POSITION_COLUMN, "false",
                  DICTIONARY_PREFIX + TableVersion.TIME_COLUMN, "false",
                  DICTIONARY_PREFIX + ColumnTypes.VALUE,
                      String.valueOf(settings.lineKey() == null)))
          .withSpec(partitioning)
          .withPartition(partition)
          .withSortOrder(sortOrder)
          .createWriterFunc(InternalWriter::createWriter)
          // The name is new, and a check would cost a request.
          .overwrite()
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
