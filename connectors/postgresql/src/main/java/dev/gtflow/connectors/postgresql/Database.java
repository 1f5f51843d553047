package dev.gtflow.connectors.postgresql;

import dev.gtflow.connectors.common.ConnectorException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;

/** Runs statements, each as a transaction of its own. */
record Database(Connection connection) {
  /** Connection, transaction rollback, resource, shutdown and read-only (standby) errors. */
  private static final Pattern RETRYABLE_SQL_STATE =
      Pattern.compile("08(?!004|P01)...|(40|53|57)...|25006");

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the statement's rows as text; none if it is not a query. */
  List<List<String>> executeStatement(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<List<String>> rows = new ArrayList<>();
      ResultSet result = statement.execute() ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        List<String> row = new ArrayList<>();
        while (row.size() < result.getMetaData().getColumnCount()) {
          row.add(result.getString(row.size() + 1));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  static Connection openConnection(String url, Properties properties) throws SQLException {
    // An extended query commits at a later message, so a paused client could keep its row locks.
    properties.put("preferQueryMode", "simple");
    return DriverManager.getConnection(url, properties);
  }

  static ConnectorException convertFailure(SQLException failure) {
    String state = Objects.toString(failure.getSQLState(), "");
    String remedy = state.equals("22P05") ? "\nIf the character is U+0000, use --replace-nul." : "";
    return new ConnectorException(
        "PostgreSQL: " + failure.getMessage() + remedy,
        failure,
        RETRYABLE_SQL_STATE.matcher(state).matches());
  }
}
