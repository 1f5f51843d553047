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
  private static final String SYNCHRONOUS_COMMIT =
      "set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)";

  private final String name;
  private final long epoch;
  private volatile Optional<String> savedText;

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
    return parseRow(name, rows.get(0));
  }

  /** Returns the row without claiming it; a missing one has epoch 0 and no position. */
  static CursorRow readRow(Database database, String name) throws SQLException {
    List<List<String>> rows =
        database
                .executeStatement("SELECT 1 WHERE to_regclass('gtflow_cursors') IS NOT NULL")
                .isEmpty()
            ? List.of()
            : database.executeStatement(
                "SELECT epoch, cursor FROM gtflow_cursors WHERE name = ?", name);
    return rows.isEmpty() ? new CursorRow(name, 0, Optional.empty()) : parseRow(name, rows.get(0));
  }

  private static CursorRow parseRow(String name, List<String> row) {
    return new CursorRow(name, Long.parseLong(row.get(0)), Optional.ofNullable(row.get(1)));
  }

  /**
   * Throws if another schema's cursor table may have a later position of this connector in {@code
   * target}. A row that was copied from there, and claimed since, has the higher epoch.
   */
  void requireLatestPosition(Database database, String target) throws SQLException {
    String tableQuery =
        """
        SELECT relnamespace::regnamespace || '.gtflow_cursors',
          (nspname = ANY (current_schemas(false)))::text
        FROM pg_class, LATERAL (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) AS parent
        WHERE relname = 'gtflow_cursors' AND relkind IN ('r', 'p') AND relpersistence <> 't'
          AND oid <> to_regclass('gtflow_cursors')
          AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT')\
        """;
    for (List<String> table : database.executeStatement(tableQuery)) {
      String rowQuery = "SELECT epoch, cursor FROM " + table.get(0) + " WHERE name = ?";
      for (List<String> row : database.executeStatement(rowQuery, name)) {
        CursorRow other = parseRow(name, row);
        // A position without a target may be that of any table.
        boolean isShadowed =
            savedText.isEmpty()
                && other.getSavedTarget().isEmpty()
                && Boolean.parseBoolean(table.get(1));
        if ((isShadowed || other.getSavedTarget().equals(target))
            && !other.savedText.equals(savedText)
            && (other.epoch >= epoch || !getSavedTarget().equals(target))) {
          throw new ConnectorException(
              ("%s has another position of connector \"%s\" in %s, so rows could be copied twice."
                      + " Keep only its latest row, in the first gtflow_cursors of search_path")
                  .formatted(table.get(0), name, target));
        }
      }
    }
  }

  long getEpoch() {
    return epoch;
  }

  Optional<SinkPosition> findSavedPosition() {
    return savedText.map(
        text -> new SinkPosition(SinkPosition.decode(text).cursor(), getSavedTarget()));
  }

  /** Returns the table that has the copied records; empty if there are none, or it is unknown. */
  String getSavedTarget() {
    return decodeSavedTarget().table();
  }

  TableTarget decodeSavedTarget() {
    return TableTarget.decode(
        savedText.map(SinkPosition::decode).map(SinkPosition::target).orElse(""));
  }

  /** Saves a cursor that has passed no further record, for which the table need not exist. */
  void commitCursor(Database database, Cursor cursor) {
    String position = new SinkPosition(cursor, decodeSavedTarget().encode()).encode();
    String sql =
        "UPDATE gtflow_cursors SET cursor = ? WHERE %s RETURNING %s"
            .formatted(UNCHANGED_CONDITION, SYNCHRONOUS_COMMIT);
    try {
      if (database.executeStatement(sql, position, name, epoch, savedText.orElse("")).isEmpty()) {
        throw explainChangedRow(database);
      }
    } catch (SQLException e) {
      throw Database.convertFailure(e);
    }
    savedText = Optional.of(position);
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
          WHERE %s AND (%s) = ? AND (%s) = ? AND NOT EXISTS (%s)
          RETURNING 1),
        insertion AS (%s)
        SELECT %s FROM claim\
        """
            .formatted(
                UNCHANGED_CONDITION,
                TableMapping.TARGET_QUERY,
                TableMapping.COLUMN_DIGEST_QUERY,
                TableMapping.UNLOGGED_QUERY,
                insert.sql(),
                SYNCHRONOUS_COMMIT);
    String position = new SinkPosition(cursor, insert.target().encode()).encode();
    String table = insert.table();
    Object[] parameters =
        Stream.<Object>concat(
                Stream.of(
                    position,
                    name,
                    epoch,
                    savedText.orElse(""),
                    table,
                    insert.target().table(),
                    table,
                    insert.columnDigest(),
                    table),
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
    if (!TableMapping.identifyTarget(database, insert.table()).equals(insert.target().table())) {
      return ConnectorException.createReplacedError("table " + insert.table());
    }
    if (!database
        .executeStatement(TableMapping.COLUMN_DIGEST_QUERY, insert.table())
        .get(0)
        .contains(insert.columnDigest())) {
      return new ConnectorException(
          "the columns of table " + insert.table() + " have changed",
          null,
          ConnectorException.Kind.TRANSIENT);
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
