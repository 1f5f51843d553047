package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.postgresql.ColumnArray.Encoding;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Matches a record's fields with a table's columns, ignoring letter case and underscores. */
final class TableMapping {
  /** Selects a table's qualified name and its OID, which a recreated table does not keep. */
  static final String TARGET_QUERY =
      "SELECT concat(relnamespace::regnamespace, '.', relname, ':', oid) FROM pg_class WHERE oid = to_regclass(?)";

  /**
   * Selects the tables that a crash would empty, or that commit separately, among the cursor table,
   * a table, and those to which it passes rows: its partitions, its children, and the tables of a
   * view or rule.
   */
  static final String UNLOGGED_QUERY =
      """
      WITH RECURSIVE target(id) AS (
        VALUES (to_regclass(?)::oid), (to_regclass('gtflow_cursors'))
        UNION SELECT child_id FROM target, LATERAL (
          SELECT inhrelid FROM pg_inherits WHERE inhparent = id
          UNION ALL SELECT refobjid FROM pg_rewrite JOIN pg_depend ON objid = pg_rewrite.oid
          WHERE ev_class = id AND classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
        ) AS child(child_id))
      SELECT oid::regclass, relkind FROM pg_class
      WHERE (relpersistence <> 'p' OR relkind = 'f') AND oid = ANY (ARRAY(TABLE target))\
      """;

  /**
   * Selects a digest of the names and types of a table's columns and their nested attributes. With
   * xmax, it also differs in a snapshot that precedes their change.
   */
  static final String COLUMN_DIGEST_QUERY =
      """
      WITH RECURSIVE used_type(id, definition) AS (
        SELECT reltype, '' COLLATE "C" FROM pg_class WHERE oid = to_regclass(?)
        UNION SELECT part.* FROM used_type, LATERAL (
          SELECT greatest(typbasetype, typelem), '' FROM pg_type WHERE oid = id
          UNION ALL SELECT atttypid, concat_ws(' ', id, attname, atttypid, atttypmod, xmax) FROM pg_attribute
          WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = id) AND attnum > 0) AS part)
      SELECT encode(sha256(textsend(string_agg(definition, ',' ORDER BY definition))), 'hex') FROM used_type\
      """;

  /** An array literal that is parsed after the setting, without which null would be text. */
  private static final String NULLABLE_ARRAY =
      "(CASE WHEN set_config('array_nulls', 'on', true) = 'on' THEN ?::text END)";

  private static final ColumnType BASE64 = new ColumnType("text", "text", Encoding.TEXT);

  /**
   * An INSERT ... SELECT that takes one array parameter for each field, and inserts nothing unless
   * the query named {@code claim} has a row.
   */
  record Insert(
      String table,
      TableTarget target,
      String columnDigest,
      String sql,
      List<ColumnArray.Column> columns) {}

  /**
   * A column's type.
   *
   * @param baseName lacks modifiers such as a length, to which a cast would truncate silently
   */
  private record ColumnType(String name, String baseName, Encoding encoding) {}

  private TableMapping() {}

  /**
   * Creates the table if it is missing, and returns the statement that inserts {@code fields}, or
   * with {@code keyFields} upserts them.
   *
   * @param history the migrations that led to {@code fields}
   * @param savedTarget the table that has this connector's earlier records
   * @param previousTarget the value of --continue-from
   */
  static Insert prepareInsert(
      Database database,
      String tableName,
      List<Schema.Field> fields,
      SchemaHistory history,
      List<String> keyFields,
      TableTarget savedTarget,
      Optional<String> previousTarget,
      boolean allowsRounding)
      throws SQLException {
    UpsertKey key = UpsertKey.findFields(fields, keyFields);
    String table = quoteTableName(database, tableName);
    if (listColumns(database, table).isEmpty()) {
      createTable(database, table, fields, key);
    }
    // A later rename hides an exchange, whose confirmation must not become valid again.
    int lastExchange =
        Math.max(
            FieldNames.findLastExchange(fields, history),
            Math.min(savedTarget.lastExchange(), history.steps().size()));
    TableTarget target = new TableTarget(identifyTarget(database, table), lastExchange);
    target.requireSameNames(savedTarget, previousTarget);
    requireLoggedTable(database, table);
    if (target.table().equals(savedTarget.table())) {
      ManagedColumns.migrateColumns(
          database,
          table,
          fields,
          matchColumns(table, listColumns(database, table).keySet(), fields, history));
    }
    // The digest is read first, so that a concurrent change of the columns fails the commit.
    String columnDigest = database.executeStatement(COLUMN_DIGEST_QUERY, table).get(0).get(0);
    // This waits for an ALTER TABLE whose xmax is already in the digest, and needs no privilege.
    database.executeStatement("SELECT pg_relation_size(to_regclass(?))", table);
    Map<String, ColumnType> columnTypes = listColumns(database, table);
    List<String> columnNames = matchColumns(table, columnTypes.keySet(), fields, history);
    Map<String, ValueCheck> checks = ValueCheck.loadChecks(database, table, "", allowsRounding);
    List<String> targets = new ArrayList<>();
    List<String> values = new ArrayList<>();
    List<String> inputs = new ArrayList<>();
    List<ColumnArray.Column> columns = new ArrayList<>();
    for (Schema.Field field : fields) {
      String column = columnNames.get(targets.size());
      boolean isBinary = selectType(field.schema()).equals("bytea");
      ColumnType type = isBinary ? BASE64 : Objects.requireNonNull(columnTypes.get(column));
      String input = "input" + inputs.size();
      String value = isBinary ? "decode(" + input + ", 'base64')" : input;
      String inputType = type.baseName();
      if (type.encoding() == Encoding.JSON && !inputType.equals("jsonb")) {
        inputType = "json";
        value =
            "(SELECT v FROM json_to_record(json_build_object('v', %s)) AS parsed(v %s))"
                .formatted(input, type.name());
      }
      targets.add(Database.quoteIdentifier(column));
      values.add(value);
      String array = field.schema().kind() == Schema.Kind.OPTIONAL ? NULLABLE_ARRAY : "?";
      inputs.add("unnest(%s::%s[]) AS %s".formatted(array, inputType, input));
      ValueCheck check = Objects.requireNonNull(checks.get(column));
      // An interval keeps only microseconds.
      boolean isExact =
          isBinary
              || check.acceptsAllValues()
              || (type.name().equals(selectType(field.schema()))
                  && !type.name().equals("interval"));
      columns.add(new ColumnArray.Column(type.encoding(), isExact ? null : check));
    }
    return new Insert(
        table,
        target,
        columnDigest,
        key.formatInsert(
            table,
            targets,
            "SELECT %s FROM (SELECT %s) AS input WHERE EXISTS (SELECT FROM claim)"
                .formatted(String.join(", ", values), String.join(", ", inputs))),
        columns);
  }

  /** Returns the result of {@link #TARGET_QUERY}, or a description of the missing table. */
  static String identifyTarget(Database database, String tableName) throws SQLException {
    List<List<String>> rows =
        database.executeStatement(TARGET_QUERY, quoteTableName(database, tableName));
    return rows.isEmpty() ? "the missing table " + tableName : rows.get(0).get(0);
  }

  private static String quoteTableName(Database database, String tableName) throws SQLException {
    return database.executeStatement("SELECT unnest(parse_ident(?))", tableName).stream()
        .map(row -> Database.quoteIdentifier(row.get(0)))
        .collect(Collectors.joining("."));
  }

  private static void createTable(
      Database database, String table, List<Schema.Field> fields, UpsertKey key)
      throws SQLException {
    List<String> columns = fields.stream().map(TableMapping::nameColumn).toList();
    String definitions =
        fields.stream().map(TableMapping::defineColumn).collect(Collectors.joining(", "))
            + key.formatConstraint(columns);
    try {
      database.executeStatement(
          "CREATE TABLE %s (%s); %s"
              .formatted(table, definitions, ManagedColumns.formatComments(table, columns)));
    } catch (SQLException e) {
      // Another connector may have created the table concurrently.
      if (listColumns(database, table).isEmpty()) {
        throw e;
      }
    }
  }

  private static void requireLoggedTable(Database database, String table) throws SQLException {
    List<List<String>> unloggedTables = database.executeStatement(UNLOGGED_QUERY, table);
    if (!unloggedTables.isEmpty()) {
      boolean isForeign = unloggedTables.get(0).get(1).equals("f");
      throw new ConnectorException(
          "table "
              + unloggedTables.get(0).get(0)
              + (isForeign
                  ? " is a foreign table, so a crash could duplicate its rows; give --url the server that stores them"
                  : " is unlogged, so a crash would lose its rows; use ALTER TABLE SET LOGGED"));
    }
  }

  private static Map<String, ColumnType> listColumns(Database database, String table)
      throws SQLException {
    // The categories are arrays, composites, geometric types and others, which include json.
    String query =
        """
        SELECT attname, format_type(atttypid, atttypmod), format_type(atttypid, -1),
          CASE WHEN typcategory IN ('A', 'C', 'G', 'U') AND typname <> 'uuid' THEN 'JSON' ELSE 'TEXT' END
        FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
        WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped\
        """;
    Map<String, ColumnType> typesByName = new TreeMap<>();
    for (List<String> row : database.executeStatement(query, table)) {
      typesByName.put(
          row.get(0), new ColumnType(row.get(1), row.get(2), Encoding.valueOf(row.get(3))));
    }
    return typesByName;
  }

  /** Returns each field's column. A renamed field without one keeps that of its former name. */
  private static List<String> matchColumns(
      String table, Set<String> columns, List<Schema.Field> fields, SchemaHistory history) {
    Set<String> unusedColumns = new HashSet<>(columns);
    fields.forEach(field -> findColumns(columns, field.name()).forEach(unusedColumns::remove));
    List<String> columnNames = new ArrayList<>();
    for (Schema.Field field : fields) {
      List<String> matches = findColumns(columns, field.name());
      FieldNames fieldNames = FieldNames.traceField(field.name(), history);
      boolean hasFormerColumn = false;
      for (String name : fieldNames.names()) {
        List<String> formerColumns = findColumns(unusedColumns, name);
        hasFormerColumn |= !formerColumns.isEmpty();
        if (matches.isEmpty()) {
          matches = formerColumns;
        }
      }
      if (matches.size() != 1) {
        throw new ConnectorException(
            "table %s needs exactly one column for the field \"%s\", but has the columns %s"
                .formatted(table, field.name(), columns));
      }
      if (hasFormerColumn && !findColumns(fieldNames.otherNames(), matches.get(0)).isEmpty()) {
        throw new ConnectorException(
            "column \"%s\" of table %s may hold another field than the renamed field \"%s\""
                    .formatted(matches.get(0), table, field.name())
                + "; use ALTER TABLE RENAME COLUMN to give each column its field's current name");
      }
      unusedColumns.remove(matches.get(0));
      columnNames.add(matches.get(0));
    }
    return columnNames;
  }

  static List<String> findColumns(Set<String> columns, String field) {
    return columns.stream()
        .filter(column -> column.replace("_", "").equalsIgnoreCase(field.replace("_", "")))
        .toList();
  }

  private static String nameColumn(Schema.Field field) {
    return Database.quoteIdentifier(
        field.name().replaceAll("([a-z0-9])([A-Z])", "$1_$2").toLowerCase(Locale.ROOT));
  }

  private static String defineColumn(Schema.Field field) {
    String constraint = field.schema().kind() == Schema.Kind.OPTIONAL ? "" : " NOT NULL";
    return nameColumn(field) + " " + selectType(field.schema()) + constraint;
  }

  static String selectType(Schema schema) {
    return switch (schema.kind()) {
      case BOOLEAN -> "boolean";
      case INT -> "integer";
      case LONG -> "bigint";
      case DOUBLE -> "double precision";
      case STRING, ENUM -> "text";
      case BYTES -> "bytea";
      case OPTIONAL -> selectType(schema.fields().get(0).schema());
      case FLOAT -> "real";
      case DECIMAL -> "numeric";
      case INSTANT -> "timestamptz";
      case DATE -> "date";
      case DURATION -> "interval";
      case UUID -> "uuid";
      case LIST, MAP, RECORD, UNION -> "jsonb";
    };
  }
}
