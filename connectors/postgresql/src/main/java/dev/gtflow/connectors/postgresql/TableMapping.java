package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.connectors.common.ConnectorException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Matches a record's fields with a table's columns, ignoring letter case and underscores. */
final class TableMapping {
  private TableMapping() {}

  /**
   * Creates the table if it is missing, and returns an INSERT ... SELECT whose parameter is a JSON
   * array of objects with {@code fields}.
   */
  static String prepareInsert(Database database, String tableName, List<Schema.Field> fields)
      throws SQLException {
    String table =
        database.executeStatement("SELECT unnest(parse_ident(?))", tableName).stream()
            .map(row -> Database.quoteIdentifier(row.get(0)))
            .collect(Collectors.joining("."));
    if (listColumns(database, table).isEmpty()) {
      createTable(database, table, fields);
    }
    requireLoggedTable(database, table);
    Map<String, String> columnTypes = listColumns(database, table);
    List<String> targets = new ArrayList<>();
    List<String> values = new ArrayList<>();
    List<String> inputs = new ArrayList<>();
    for (Schema.Field field : fields) {
      String column = findColumn(table, columnTypes.keySet(), field.name());
      String input = Database.quoteIdentifier(field.name());
      boolean isBinary = selectType(field.schema()).equals("bytea");
      targets.add(Database.quoteIdentifier(column));
      values.add(isBinary ? "decode(" + input + ", 'base64')" : input);
      inputs.add(input + " " + (isBinary ? "text" : columnTypes.get(column)));
    }
    return "INSERT INTO %s (%s) SELECT %s FROM json_to_recordset(?::json) AS input(%s)"
        .formatted(
            table,
            String.join(", ", targets),
            String.join(", ", values),
            String.join(", ", inputs));
  }

  private static void createTable(Database database, String table, List<Schema.Field> fields)
      throws SQLException {
    String definitions =
        fields.stream().map(TableMapping::defineColumn).collect(Collectors.joining(", "));
    try {
      database.executeStatement("CREATE TABLE IF NOT EXISTS " + table + " (" + definitions + ")");
    } catch (SQLException e) {
      // IF NOT EXISTS does not cover a connector that creates the table concurrently.
      if (listColumns(database, table).isEmpty()) {
        throw e;
      }
    }
  }

  private static void requireLoggedTable(Database database, String table) throws SQLException {
    String query = "SELECT 1 FROM pg_class WHERE oid = to_regclass(?) AND relpersistence <> 'p'";
    if (!database.executeStatement(query, table).isEmpty()) {
      throw new ConnectorException(
          "table "
              + table
              + " is unlogged, so a crash would lose its rows; use ALTER TABLE SET LOGGED");
    }
  }

  private static Map<String, String> listColumns(Database database, String table)
      throws SQLException {
    String query =
        """
        SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped\
        """;
    Map<String, String> typesByName = new TreeMap<>();
    database.executeStatement(query, table).forEach(row -> typesByName.put(row.get(0), row.get(1)));
    return typesByName;
  }

  private static String findColumn(String table, Set<String> columns, String field) {
    List<String> matches =
        columns.stream()
            .filter(column -> column.replace("_", "").equalsIgnoreCase(field.replace("_", "")))
            .toList();
    if (matches.size() != 1) {
      throw new ConnectorException(
          "table %s needs exactly one column for the field \"%s\", but has the columns %s"
              .formatted(table, field, columns));
    }
    return matches.get(0);
  }

  private static String defineColumn(Schema.Field field) {
    String name = field.name().replaceAll("([a-z0-9])([A-Z])", "$1_$2").toLowerCase(Locale.ROOT);
    String constraint = field.schema().kind() == Schema.Kind.OPTIONAL ? "" : " NOT NULL";
    return Database.quoteIdentifier(name) + " " + selectType(field.schema()) + constraint;
  }

  private static String selectType(Schema schema) {
    return switch (schema.kind()) {
      case BOOLEAN -> "boolean";
      case INT -> "integer";
      case LONG -> "bigint";
      case DOUBLE -> "double precision";
      case STRING, ENUM -> "text";
      case BYTES -> "bytea";
      case OPTIONAL -> selectType(schema.fields().get(0).schema());
      case LIST, MAP, RECORD -> "jsonb";
    };
  }
}
