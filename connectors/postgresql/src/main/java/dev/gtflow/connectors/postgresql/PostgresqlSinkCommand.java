package dev.gtflow.connectors.postgresql;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.common.SinkPosition;
import dev.gtflow.connectors.postgresql.TableWriter.AllowedChange;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Copies a sink to a PostgreSQL table. */
@Command(
    name = "postgresql-sink",
    description = "Inserts each record of a sink into a PostgreSQL table, exactly once.")
public final class PostgresqlSinkCommand extends SinkCommand {
  private final UUID instanceId = UUID.randomUUID();
  private long claimedEpoch = CursorRow.NEW_INSTANCE;

  @Option(
      names = "--url",
      required = true,
      paramLabel = "URL",
      description = "For example jdbc:postgresql://HOST/DATABASE?user=NAME.")
  private String url;

  @Option(
      names = "--table",
      required = true,
      paramLabel = "[SCHEMA.]TABLE",
      description = "Created from the sink's schema if it is missing.")
  private String tableName;

  @Option(
      names = "--upsert-key",
      split = ",",
      paramLabel = "FIELD",
      description = "A record replaces the row that has its values of these fields.")
  private List<String> keyFields = new ArrayList<>();

  @Option(
      names = "--jdbc-config",
      paramLabel = "FILE",
      description = "Driver properties, such as the password.")
  private @Nullable Path propertiesFile;

  @Option(
      names = "--replace-nul",
      description = "Writes U+FFFD for U+0000, which PostgreSQL cannot store, instead of stopping.")
  private boolean replacesNul;

  @Option(
      names = "--replace-invalid-utf8",
      description =
          "Writes U+FFFD for invalid UTF-8, which can make different texts equal, instead of stopping.")
  private boolean replacesInvalidUtf8;

  @Option(
      names = "--allow-rounding",
      description = "Rounds numbers and times to their column's precision, instead of stopping.")
  private boolean allowsRounding;

  public static void main(String[] arguments) {
    runCommand(arguments, new PostgresqlSinkCommand());
  }

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    if (!url.startsWith("jdbc:postgresql:") || url.contains("password=")) {
      throw new ConnectorException(
          "--url must start with jdbc:postgresql: and hold no password; put that in --jdbc-config or ~/.pgpass");
    }
    Properties properties = loadProperties(propertiesFile);
    properties.putIfAbsent("socketTimeout", "120");
    try (Connection connection = Database.openConnection(url, properties)) {
      Database database = new Database(connection);
      checkBeforeClaim(client, database);
      CursorRow row = CursorRow.claimRow(database, connectorName, instanceId, claimedEpoch);
      claimedEpoch = row.getEpoch();
      if (row.getSavedTarget().isEmpty()) {
        // Another cursor table may have been created since the check.
        row.requireLatestPosition(database, TableMapping.identifyTarget(database, tableName));
      }
      Optional<SinkPosition> start = findStartPosition(row);
      TableWriter writer =
          new TableWriter(
              database,
              row,
              tableName,
              keyFields,
              listAllowedChanges(),
              Optional.ofNullable(previousTarget));
      String target = TableMapping.identifyTarget(database, tableName);
      copyTransactions(
          client,
          start.map(saved -> checkPosition(saved, target)),
          () -> row.requireUnchanged(database),
          (batches, cursor) -> {
            if (batches.isEmpty()) {
              return () -> row.commitCursor(database, cursor);
            }
            // The writer maps the table at the first record, and it may be replaced until then.
            String mappedTarget = writer.getInsert(batches.get(0)).target().table();
            start.ifPresent(saved -> checkPosition(saved, mappedTarget));
            return writer.prepareTransaction(batches, cursor);
          });
    } catch (SQLException e) {
      throw Database.convertFailure(e);
    }
  }

  private void checkBeforeClaim(GtflowClient client, Database database) throws SQLException {
    CursorRow row = CursorRow.readRow(database, connectorName);
    String target = TableMapping.identifyTarget(database, tableName);
    row.requireLatestPosition(database, target);
    if (claimedEpoch == CursorRow.NEW_INSTANCE) {
      checkStart(client, findStartPosition(row), target);
    }
  }

  /** The one --continue-from that confirms an exchange of names also allows another table. */
  private Optional<SinkPosition> findStartPosition(CursorRow row) {
    boolean allowsAnyTable =
        row.decodeSavedTarget().isConfirmedBy(Optional.ofNullable(previousTarget));
    return row.findSavedPosition()
        .map(saved -> allowsAnyTable ? new SinkPosition(saved.cursor(), "") : saved);
  }

  private Set<AllowedChange> listAllowedChanges() {
    Set<AllowedChange> changes = EnumSet.noneOf(AllowedChange.class);
    if (replacesNul) {
      changes.add(AllowedChange.REPLACE_NUL);
    }
    if (replacesInvalidUtf8) {
      changes.add(AllowedChange.REPLACE_INVALID_UTF8);
    }
    if (allowsRounding) {
      changes.add(AllowedChange.ROUND);
    }
    return changes;
  }
}
