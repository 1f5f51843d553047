package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The schema of the rows from one position on. It is stored in the table, so that a replay can
 * rebuild each record as it was written, and then migrate it as a reader of the sink would.
 *
 * @param steps the migrations from the previous version
 * @param migrationCount how many migrations the sink had had
 * @param layout an Iceberg schema in JSON. It has a column for each field of {@code schema}, in
 *     their order, then those of the connector
 */
record TableVersion(
    long firstPosition,
    Schema schema,
    List<SchemaHistory.Step> steps,
    int migrationCount,
    String layout) {
  /** The index of a record in the order in which it was read, which keeps the order of each key. */
  static final String POSITION_COLUMN = "_position";

  /** The time of the partitioning, if that has no column of timestamps or dates. */
  static final String TIME_COLUMN = "_time";

  /** See {@link RowCodec}. */
  static final String EXACT_COLUMN = "_exact";

  static String getPropertyName(int index) {
    return "gtflow.version." + index;
  }

  static List<TableVersion> loadVersions(Map<String, String> properties) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> properties.get(getPropertyName(index)))
        .takeWhile(Objects::nonNull)
        .map(json -> TableJson.decodeValue(json, TableVersion.class))
        .toList();
  }

  org.apache.iceberg.Schema parseLayout() {
    return SchemaParser.fromJson(layout);
  }

  /**
   * Returns the version that follows {@code migrations}, with new column ids from {@code types}.
   */
  TableVersion migrateLayout(
      long position,
      List<SchemaHistory.Step> migrations,
      int newMigrationCount,
      ColumnTypes types) {
    List<NestedField> columns = parseLayout().columns();
    List<NestedField> fields = columns;
    Schema migrated = schema;
    for (SchemaHistory.Step step : migrations) {
      migrated = step.to();
      fields =
          types.migrateFields(
              ColumnTypes.wrapValue(step.from()),
              ColumnTypes.wrapValue(migrated),
              fields,
              new SchemaResolver(step.rules()));
    }
    List<NestedField> newColumns = new ArrayList<>(fields);
    newColumns.addAll(
        columns.subList(ColumnTypes.wrapValue(schema).fields().size(), columns.size()));
    return new TableVersion(
        position,
        migrated,
        migrations,
        newMigrationCount,
        SchemaParser.toJson(new org.apache.iceberg.Schema(newColumns)));
  }

  /**
   * Returns the converter of one migration, or throws if it needs rules that {@code step} lacks.
   */
  static ValueConverter resolveStep(SchemaHistory.Step step, String subject) {
    SchemaResolver resolver = new SchemaResolver(step.rules());
    ValueConverter converter = resolver.resolveSinkRecords("the record", step.from(), step.to());
    if (!resolver.getViolations().isEmpty()) {
      throw new ConnectorException(
          "the table has %s, but %s has %s: %s"
              .formatted(
                  step.from().describeStructure(),
                  subject,
                  step.to().describeStructure(),
                  String.join("; ", resolver.getViolations())));
    }
    return converter;
  }

  /** Returns the index of the top-level column with {@code id}, or -1. */
  static int findColumn(org.apache.iceberg.Schema layout, int id) {
    return layout.columns().stream().map(NestedField::fieldId).toList().indexOf(id);
  }
}
