package dev.gtflow.connectors.postgresql;

import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.ConnectorException.Kind;
import java.io.FileNotFoundException;
import java.security.GeneralSecurityException;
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
import java.util.stream.Stream;

/** Runs statements, each as a transaction of its own. */
record Database(Connection connection) {
  /**
   * A pooler's error, a statement timeout and a standby. Each can end by itself, as in a failover,
   * or come from the configuration.
   */
  private static final Pattern UNCERTAIN_SQL_STATE = Pattern.compile("08P01|57014|25006");

  /** Connection, transaction rollback, resource, shutdown and lock timeout errors. */
  private static final Pattern TRANSIENT_SQL_STATE =
      Pattern.compile("08(?!004)...|(40|53|57)...|55P03");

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
    properties.putIfAbsent("socketFactory", WriteTimeoutSocketFactory.class.getName());
    return DriverManager.getConnection(url, properties);
  }

  static ConnectorException convertFailure(SQLException failure) {
    String state = Objects.toString(failure.getSQLState(), "");
    String remedy =
        switch (state) {
          case "22P05" -> "\nIf the character is U+0000, use --replace-nul.";
          case "25006" -> "\nGive --url the primary, or all hosts and targetServerType=primary.";
          case "57014" -> "\nIf this recurs, raise statement_timeout for the connector's user.";
          default -> "";
        };
    return new ConnectorException(
        "PostgreSQL: " + failure.getMessage() + remedy, failure, classifyFailure(failure, state));
  }

  private static Kind classifyFailure(SQLException failure, String state) {
    // The driver reports a missing or rejected certificate as a connection failure.
    boolean isTlsFailure =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(
                cause ->
                    cause instanceof GeneralSecurityException
                        || cause instanceof FileNotFoundException);
    if (isTlsFailure || UNCERTAIN_SQL_STATE.matcher(state).matches()) {
      return Kind.UNCERTAIN;
    }
    return TRANSIENT_SQL_STATE.matcher(state).matches() ? Kind.TRANSIENT : Kind.PERMANENT;
  }
}
