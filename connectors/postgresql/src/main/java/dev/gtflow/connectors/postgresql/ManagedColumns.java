package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Schema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Adapts the columns that the connector created, which a comment marks, to a migrated schema. */
final class ManagedColumns {
  private static final String COMMENT = "managed by gtflow";
  private static final Set<String> WIDENED_INTEGER_TYPES = Set.of("bigint", "double precision");

  /** The SQL states of a dependent object, such as a view or key, and of a missing privilege. */
  private static final Pattern REFUSED_SQL_STATE = Pattern.compile("(0A|2B|42)...");

  private ManagedColumns() {}

  /** Returns the statements that mark {@code quotedColumns}. */
  static String formatComments(String table, List<String> quotedColumns) {
    return quotedColumns.stream()
        .map(column -> "COMMENT ON COLUMN %s.%s IS '%s'".formatted(table, column, COMMENT))
        .collect(Collectors.joining("; "));
  }

  /**
   * Widens integer columns, and allows null for optional and removed fields. No stored value
   * changes.
   *
   * @param columnNames the column of each of {@code fields}
   */
  static void migrateColumns(
      Database database, String table, List<Schema.Field> fields, List<String> columnNames)
      throws SQLException {
    String query =
        """
        SELECT attname, format_type(atttypid, atttypmod), attnotnull::text, atthasdef::text FROM pg_attribute
        WHERE attrelid = to_regclass(?) AND col_description(attrelid, attnum) = ?\
        """;
    List<String> changes = new ArrayList<>();
    for (List<String> column : database.executeStatement(query, table, COMMENT)) {
      String prefix = "ALTER " + Database.quoteIdentifier(column.get(0));
      int index = columnNames.indexOf(column.get(0));
      boolean isNotNull = Boolean.parseBoolean(column.get(2));
      boolean hasDefault = Boolean.parseBoolean(column.get(3));
      boolean needsNull =
          index < 0 ? !hasDefault : fields.get(index).schema().kind() == Schema.Kind.OPTIONAL;
      if (isNotNull && needsNull) {
        changes.add(prefix + " DROP NOT NULL");
      }
      if (index >= 0 && column.get(1).equals("integer")) {
        String type = TableMapping.selectType(fields.get(index).schema());
        if (WIDENED_INTEGER_TYPES.contains(type)) {
          changes.add(prefix + " TYPE " + type);
        }
      }
    }
    for (String change : changes) {
      alterColumn(database, "ALTER TABLE " + table + " " + change);
    }
  }

  /** A refused change keeps the column, so only a value that does not fit stops the connector. */
  private static void alterColumn(Database database, String statement) throws SQLException {
    System.err.println("gtflow: the sink's schema needs: " + statement);
    try {
      database.executeStatement(statement);
    } catch (SQLException e) {
      if (!REFUSED_SQL_STATE.matcher(String.valueOf(e.getSQLState())).matches()) {
        throw e;
      }
      System.err.println("gtflow: keeping the column unchanged: " + e.getMessage());
    }
  }
}
