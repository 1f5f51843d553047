package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.format.FieldSpec;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.connectors.common.ConnectorException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of iceberg-sink that determine a new table's columns, partitions and sort order. */
final class LayoutOptions {
  private static final Pattern PARTITIONING =
      Pattern.compile("\\s*((?i:hour|day|month|year))s?\\(\\s*(.+?)\\s*\\)\\s*");

  /** A reader skips whole row groups by their key range, so they are small. */
  private static final int ROW_GROUP_BYTES = 4 << 20;

  @Option(
      names = "--partition-by",
      paramLabel = "UNIT(FIELD)",
      description =
          "Partitions a new table by the hour, day, month or year (UTC) of an Instant, a LocalDate, or milliseconds since the Unix epoch.")
  private @Nullable String partitioning;

  @Option(
      names = "--key-field",
      paramLabel = "FIELD",
      description =
          "Sorts the files of a new table by this field. Default: the field of the sink's key.")
  private @Nullable String keyField;

  @Option(
      names = "--line-fields",
      split = ",",
      paramLabel = "NAME",
      description =
          "Names the first fields of a sink of delimited lines. Without it, a FIELD of a line is a JSON member.")
  private List<String> lineFields = List.of();

  /**
   * What determines a table's defaults.
   *
   * @param lineRule how the source of a sink of lines finds their keys
   */
  record Sink(Schema schema, Optional<KeySpec> key, SourceKeyRule lineRule) {
    static Sink describeSink(JobEndpoints job, JobEndpoints.Endpoint sink) {
      // Lines with a source's key probably are that source's. If not, only the sort order suffers.
      return new Sink(
          sink.schema(),
          sink.key(),
          job.sources().stream()
              .filter(
                  source ->
                      source.acceptsLines()
                          && source.key().isPresent()
                          && source.key().equals(sink.key()))
              .map(JobEndpoints.Endpoint::keyRule)
              .findFirst()
              .orElse(SourceKeyRule.NONE));
    }
  }

  Table createTable(Catalog catalog, TableIdentifier identifier, Sink sink) {
    TableSettings settings = deriveSettings(sink);
    ColumnTypes types = new ColumnTypes(new AtomicInteger()::incrementAndGet);
    List<NestedField> columns =
        new ArrayList<>(types.createFields(ColumnTypes.wrapValue(sink.schema())));
    if (settings.lineKey() != null) {
      columns.add(types.createField(settings.keyColumn(), Types.StringType.get()));
    }
    String timeColumn = settings.timeField();
    if (settings.lineTime() != null
        || (!timeColumn.isEmpty()
            && getTimeType(columns, timeColumn).equals(Types.LongType.get()))) {
      timeColumn = TableVersion.TIME_COLUMN;
      columns.add(types.createField(timeColumn, Types.TimestampType.withZone()));
    }
    columns.add(types.createField(TableVersion.POSITION_COLUMN, Types.LongType.get()));
    columns.add(
        types.createField(
            TableVersion.EXACT_COLUMN,
            Types.MapType.ofOptional(
                types.ids().getAsInt(),
                types.ids().getAsInt(),
                Types.StringType.get(),
                Types.StringType.get())));
    var schema = new org.apache.iceberg.Schema(columns);
    PartitionSpec.Builder partitions = PartitionSpec.builderFor(schema);
    switch (settings.timeUnit()) {
      case "hour" -> partitions.hour(timeColumn);
      case "day" -> partitions.day(timeColumn);
      case "month" -> partitions.month(timeColumn);
      case "year" -> partitions.year(timeColumn);
      default -> {}
    }
    SortOrder.Builder order = SortOrder.builderFor(schema);
    if (!settings.keyColumn().isEmpty()) {
      Type type = getColumnType(columns, settings.keyColumn(), "--key-field");
      if (!type.isPrimitiveType()) {
        throw new ConnectorException(
            "--key-field \"%s\" has the composite type %s".formatted(settings.keyColumn(), type));
      }
      order.asc(settings.keyColumn());
    }
    if (catalog instanceof SupportsNamespaces namespaces
        && !namespaces.namespaceExists(identifier.namespace())) {
      namespaces.createNamespace(identifier.namespace());
    }
    return catalog
        .buildTable(identifier, schema)
        .withPartitionSpec(partitions.build())
        .withSortOrder(order.asc(TableVersion.POSITION_COLUMN).build())
        .withProperty(TableSettings.PROPERTY, TableJson.encodeValue(settings))
        .withProperty(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "" + ROW_GROUP_BYTES)
        .withProperty(TableProperties.PARQUET_COMPRESSION_LEVEL, "1")
        .withProperty(
            TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + TableVersion.POSITION_COLUMN, "full")
        .withProperty(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
        .withProperty(TableProperties.MAX_SNAPSHOT_AGE_MS, "" + Duration.ofHours(1).toMillis())
        .withProperty(TableProperties.MIN_SNAPSHOTS_TO_KEEP, "100")
        .create();
  }

  /**
   * Throws if an option contradicts the existing table. A field may have its first or its current
   * name.
   */
  void checkTable(Table table) {
    TableSettings settings = TableSettings.loadSettings(table);
    if (partitioning != null) {
      Matcher match = parsePartitioning(partitioning);
      if (!match.group(1).equalsIgnoreCase(settings.timeUnit())
          || !isSameField(table, match.group(2), settings.timeField())) {
        throw new ConnectorException(
            "--partition-by is %s, but the table was created %s; omit the option, or use a new table"
                .formatted(
                    partitioning,
                    settings.timeUnit().isEmpty()
                        ? "without it"
                        : "with " + settings.timeUnit() + "(" + settings.timeField() + ")"));
      }
    }
    if (keyField != null && !isSameField(table, keyField, settings.keyColumn())) {
      throw new ConnectorException(
          "--key-field is \"%s\", but the table was created with \"%s\"; omit the option, or use a new table"
              .formatted(keyField, settings.keyColumn()));
    }
  }

  private static boolean isSameField(Table table, String name, String firstName) {
    List<TableVersion> versions = TableVersion.loadVersions(table.properties());
    return name.equals(firstName)
        || (!versions.isEmpty()
            && name.equals(
                table.schema().findColumnName(TableSettings.findColumnId(firstName, versions))));
  }

  private TableSettings deriveSettings(Sink sink) {
    Optional<Matcher> match =
        Optional.ofNullable(partitioning).map(LayoutOptions::parsePartitioning);
    String unit = match.map(parts -> parts.group(1).toLowerCase(Locale.ROOT)).orElse("");
    String timeField = match.map(parts -> parts.group(2)).orElse("");
    if (sink.schema().kind() != Schema.Kind.STRING) {
      return new TableSettings(
          keyField != null ? keyField : inferKeyField(sink), unit, timeField, null, null);
    }
    SourceKeyRule rule = sink.lineRule();
    LineField key = keyField != null ? locateField(keyField, rule) : inferLineKey(sink, rule);
    return new TableSettings(
        key == null ? "" : key.name(),
        unit,
        timeField,
        key,
        timeField.isEmpty() ? null : locateField(timeField, rule));
  }

  /**
   * Returns the first field of the key's type whose name starts with the key's, such as truckId for
   * truck.
   */
  private static String inferKeyField(Sink sink) {
    return sink.key().stream()
        .flatMap(
            key ->
                ColumnTypes.wrapValue(sink.schema()).fields().stream()
                    .filter(
                        field ->
                            field.schema().equals(key.schema())
                                && field.schema().fields().isEmpty())
                    .map(Schema.Field::name)
                    .sorted(
                        Comparator.comparing((String name) -> !name.equalsIgnoreCase(key.name()))
                            .thenComparing(
                                name ->
                                    !name.regionMatches(
                                        true, 0, key.name(), 0, key.name().length()))))
        .findFirst()
        .orElse("");
  }

  private @Nullable LineField inferLineKey(Sink sink, SourceKeyRule rule) {
    int index = rule.fieldIndex();
    return switch (rule.kind()) {
      case DELIMITED_FIELD ->
          new LineField(
              index < lineFields.size() ? lineFields.get(index) : sink.key().orElseThrow().name(),
              rule.delimiter(),
              index);
      case DECODED_FIELD ->
          locateField(rule.format().orElseThrow().fields().get(index).name(), rule);
      case NONE, PRODUCER_SUPPLIED, BINARY_KEY, INPUT_PARTITION -> null;
    };
  }

  private LineField locateField(String name, SourceKeyRule rule) {
    Optional<SourceFormat> csv =
        rule.format().filter(format -> format.syntax() == SourceFormat.Syntax.CSV);
    boolean isDelimited = rule.kind() == SourceKeyRule.Kind.DELIMITED_FIELD;
    if (lineFields.isEmpty() && csv.isEmpty() && !isDelimited) {
      return new LineField(name, 0, LineField.JSON_MEMBER);
    }
    List<String> names =
        lineFields.isEmpty() && csv.isPresent()
            ? csv.get().fields().stream().map(FieldSpec::name).toList()
            : lineFields;
    if (!names.contains(name)) {
      throw new ConnectorException(
          "the sink has delimited lines, whose known fields %s lack \"%s\"; list the fields up to it, as in --line-fields first,second,%2$s"
              .formatted(names, name));
    }
    return new LineField(
        name,
        isDelimited ? rule.delimiter() : csv.map(SourceFormat::delimiter).orElse((int) ','),
        names.indexOf(name));
  }

  private static Matcher parsePartitioning(String text) {
    Matcher match = PARTITIONING.matcher(text);
    if (!match.matches()) {
      throw new ConnectorException(
          "--partition-by \""
              + text
              + "\" must be hour(FIELD), day(FIELD), month(FIELD) or year(FIELD)");
    }
    return match;
  }

  private static Type getTimeType(List<NestedField> columns, String name) {
    Type type = getColumnType(columns, name, "--partition-by");
    if (!Times.isTimeColumn(type)) {
      throw new ConnectorException(
          "--partition-by needs an Instant, a LocalDate or a long, but field \"%s\" has type %s"
              .formatted(name, type));
    }
    return type;
  }

  private static Type getColumnType(List<NestedField> columns, String name, String option) {
    List<String> names = columns.stream().map(NestedField::name).toList();
    if (!names.contains(name)) {
      throw new ConnectorException(
          "%s names the field \"%s\", but the sink has %s".formatted(option, name, names));
    }
    return columns.get(names.indexOf(name)).type();
  }
}
