package dev.gtflow.connectors.postgresql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** Runs statements, each as a transaction of its own. */
record Database(Connection connection) {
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
}
