package dev.gtflow.connectors.postgresql;

import dev.gtflow.client.Cursor;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.SinkPosition;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A connector's row in the table gtflow_cursors. Every connection raises {@code epoch}, which
 * fences older instances and also this instance's own delayed statements.
 */
final class CursorRow {
  /** The {@code previousEpoch} of a new instance, which takes the row from any other. */
  static final long NEW_INSTANCE = Long.MAX_VALUE;

  private static final String UNCHANGED_CONDITION =
      "name = ? AND epoch = ? AND coalesce(cursor, '') = ?";

  private final String name;
  private final long epoch;
  private Optional<String> savedText;

  private CursorRow(String name, long epoch, Optional<String> savedText) {
    this.name = name;
    this.epoch = epoch;
    this.savedText = savedText;
  }

  /**
   * Claims the row, unless another instance has since this one claimed {@code previousEpoch}. After
   * a failover to an asynchronous replica, the row may be back at an earlier owner and epoch.
   */
  static CursorRow claimRow(Database database, String name, UUID instanceId, long previousEpoch)
      throws SQLException {
    // The lock serializes connectors that start together; the test spares the CREATE privilege.
    database.executeStatement(
        """
        DO $$ DECLARE hidden_schema name; BEGIN
          IF to_regclass('gtflow_cursors') IS NULL THEN
            SELECT schemaname INTO hidden_schema FROM pg_tables
              WHERE tablename = 'gtflow_cursors' AND schemaname <> ALL (current_schemas(true));
            IF FOUND THEN
              RAISE 'gtflow_cursors is in schema %, outside search_path, so rows could be copied twice',
                hidden_schema USING HINT = 'Add that schema to search_path, or create a separate gtflow_cursors LIKE it, INCLUDING ALL.';
            END IF;
            PERFORM pg_advisory_xact_lock(hashtext('gtflow_cursors'));
            CREATE TABLE IF NOT EXISTS gtflow_cursors (
              name text PRIMARY KEY, owner uuid NOT NULL, epoch bigint NOT NULL, cursor text);
          END IF;
        END $$\
        """);
    List<List<String>> rows =
        database.executeStatement(
            """
            INSERT INTO gtflow_cursors AS saved VALUES (?, ?, 1, NULL)
            ON CONFLICT (name) DO UPDATE SET owner = excluded.owner, epoch = saved.epoch + 1
            WHERE saved.epoch < ? OR saved.owner = excluded.owner
            RETURNING epoch, cursor\
            """,
            name,
            instanceId,
            previousEpoch);
    if (rows.isEmpty()) {
      throw ConnectorException.createFencedError(name);
    }
    return new CursorRow(
        name, Long.parseLong(rows.get(0).get(0)), Optional.ofNullable(rows.get(0).get(1)));
  }

  long getEpoch() {
    return epoch;
  }

  Optional<SinkPosition> findSavedPosition() {
    return savedText.map(SinkPosition::decode);
  }

  /**
   * Saves the cursor and runs {@code insert}, or neither if the row or the table has changed. A
   * pooler can switch servers under an open connection, so each commit checks and sets all that it
   * relies on. It is one statement, so a paused connector holds no lock that blocks its successor.
   */
  void commitWithInsert(
      Database database, Cursor cursor, TableMapping.Insert insert, List<String> insertParameters)
      throws SQLException {
    String sql =
        """
        WITH claim AS (
          UPDATE gtflow_cursors SET cursor = ?
          WHERE %s AND (%s) = ? AND NOT EXISTS (%s)
          RETURNING 1),
        insertion AS (%s WHERE EXISTS (SELECT FROM claim))
        SELECT set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)
        FROM claim\
        """
            .formatted(
                UNCHANGED_CONDITION,
                TableMapping.TARGET_QUERY,
                TableMapping.UNLOGGED_QUERY,
                insert.sql());
    String position = new SinkPosition(cursor, insert.target()).encode();
    String table = insert.table();
    Object[] parameters =
        Stream.<Object>concat(
                Stream.of(
                    position, name, epoch, savedText.orElse(""), table, insert.target(), table),
                insertParameters.stream())
            .toArray();
    if (database.executeStatement(sql, parameters).isEmpty()) {
      throw explainRefusal(database, insert);
    }
    savedText = Optional.of(position);
  }

  /**
   * Detects a failover that lost rows, which would otherwise stay missing until the next record.
   */
  void requireUnchanged(Database database) {
    String query = "SELECT 1 FROM gtflow_cursors WHERE " + UNCHANGED_CONDITION;
    try {
      if (database.executeStatement(query, name, epoch, savedText.orElse("")).isEmpty()) {
        throw explainChangedRow(database);
      }
    } catch (SQLException e) {
      throw Database.convertFailure(e);
    }
  }

  private ConnectorException explainRefusal(Database database, TableMapping.Insert insert)
      throws SQLException {
    if (!TableMapping.identifyTarget(database, insert.table()).equals(insert.target())) {
      return ConnectorException.createReplacedError("table " + insert.table());
    }
    return explainChangedRow(database);
  }

  private ConnectorException explainChangedRow(Database database) throws SQLException {
    String query = "SELECT 1 FROM gtflow_cursors WHERE name = ? AND epoch > ?";
    return database.executeStatement(query, name, epoch).isEmpty()
        ? new ConnectorException(
            "the saved position or a table's durability has changed, as after a failover",
            null,
            ConnectorException.Kind.TRANSIENT)
        : ConnectorException.createFencedError(name);
  }
}
