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
record CursorRow(String name, long epoch, Optional<SinkPosition> savedPosition) {
  /** Claims the row. Only an instance's first connection may take it from another instance. */
  static CursorRow claimRow(Database database, String name, UUID instanceId, boolean mayTakeOver)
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
            WHERE ? OR saved.owner = excluded.owner
            RETURNING epoch, cursor\
            """,
            name,
            instanceId,
            mayTakeOver);
    if (rows.isEmpty()) {
      throw ConnectorException.createFencedError(name);
    }
    return new CursorRow(
        name,
        Long.parseLong(rows.get(0).get(0)),
        Optional.ofNullable(rows.get(0).get(1)).map(SinkPosition::decode));
  }

  /**
   * Saves the cursor and runs {@code insert}, or neither if the row has a higher epoch or the table
   * was replaced. They form one statement, so a paused connector holds no lock that blocks its
   * successor.
   */
  void commitWithInsert(
      Database database, Cursor cursor, TableMapping.Insert insert, List<String> insertParameters)
      throws SQLException {
    String sql =
        """
        WITH claim AS (
          UPDATE gtflow_cursors SET cursor = ? WHERE name = ? AND epoch = ? AND (%s) = ? RETURNING 1),
        insertion AS (%s WHERE EXISTS (SELECT FROM claim))
        SELECT 1 FROM claim\
        """
            .formatted(TableMapping.TARGET_QUERY, insert.sql());
    String position = new SinkPosition(cursor, insert.target()).encode();
    Object[] parameters =
        Stream.<Object>concat(
                Stream.of(position, name, epoch, insert.table(), insert.target()),
                insertParameters.stream())
            .toArray();
    if (database.executeStatement(sql, parameters).isEmpty()) {
      throw TableMapping.identifyTarget(database, insert.table()).equals(insert.target())
          ? ConnectorException.createFencedError(name)
          : ConnectorException.createReplacedError("table " + insert.table());
    }
  }
}
