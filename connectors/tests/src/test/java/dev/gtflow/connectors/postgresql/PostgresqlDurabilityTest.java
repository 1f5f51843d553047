package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.SinkCommand;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class PostgresqlDurabilityTest extends PostgresqlTestBase {
  @Test
  void insertsNothingAfterTheServerHasLostATransaction() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      TableWriter writer = openWriter(connection, "lagging", Set.of());
      writer.prepareTransaction(createBatches(Codecs.INT, List.of(1)), CURSOR).commit();
      // What a pooler's connection sees after a failover to an asynchronous replica.
      server.executeStatement(
          "DELETE FROM lagging; UPDATE gtflow_cursors SET cursor = NULL WHERE name = 'lagging'");

      assertThatThrownBy(
              writer.prepareTransaction(createBatches(Codecs.INT, List.of(2)), CURSOR)::commit)
          .hasFieldOrPropertyWithValue("kind", ConnectorException.Kind.TRANSIENT);
      assertThat(server.executeStatement("SELECT value FROM lagging")).isEmpty();
      // The replica has also lost the claim of epoch 2 by this other instance.
      assertThat(
              CursorRow.claimRow(new Database(connection), "lagging", UUID.randomUUID(), 2)
                  .findSavedPosition())
          .isEmpty();
    }
  }

  @Test
  void refusesAnUnloggedCursorTable() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "logged", false, Codecs.INT, List.of(1));
      server.executeStatement("ALTER TABLE gtflow_cursors SET UNLOGGED");

      assertThatThrownBy(transaction::commit).hasMessageContaining("durability has changed");
      assertThatThrownBy(() -> writeRecord("logged", false, Codecs.INT, 1))
          .hasMessageContaining("table gtflow_cursors is unlogged");
    } finally {
      server.executeStatement("ALTER TABLE gtflow_cursors SET LOGGED");
    }
  }

  @Test
  void refusesAForeignPartition() throws SQLException {
    server.executeStatement(
        """
        CREATE FOREIGN DATA WRAPPER remote; CREATE SERVER remote FOREIGN DATA WRAPPER remote;
        CREATE TABLE sharded (value integer) PARTITION BY LIST (value);
        CREATE FOREIGN TABLE shard PARTITION OF sharded DEFAULT SERVER remote\
        """);

    assertThatThrownBy(() -> writeRecord("sharded", false, Codecs.INT, 1))
        .hasMessageContaining("table shard is a foreign table");
  }

  @Test
  void appliesTheSocketTimeoutToWrites() throws Exception {
    try (PausingProxy proxy = new PausingProxy(server.getPort())) {
      // The failure closes the connection.
      Database database = new Database(Database.openConnection(proxy.getUrl(), new Properties()));
      proxy.stopReadingAfterNextStatement();
      database.executeStatement("SELECT 1");
      database.connection().setNetworkTimeout(Runnable::run, 200);

      SQLException failure =
          assertTimeoutPreemptively(
              Duration.ofSeconds(30),
              () ->
                  assertThrows(
                      SQLException.class,
                      () -> database.executeStatement("SELECT ?", "x".repeat(32 << 20))));

      assertThat(Database.convertFailure(failure).getKind())
          .isEqualTo(ConnectorException.Kind.TRANSIENT);
    }
  }

  @Test
  void commitSurvivesACrashWithSynchronousCommitOff() throws Exception {
    server.executeStatement("ALTER SYSTEM SET wal_writer_delay = '10s'");
    server.executeStatement("SELECT pg_reload_conf(); CREATE TABLE flushed (value integer)");
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      new Database(connection).executeStatement("SET synchronous_commit = off");
      prepareTransaction(connection, "flushed", false, Codecs.INT, List.of(1)).commit();
      server.crashServer();
    }
    server.startServer();

    assertThat(server.executeStatement("SELECT value FROM flushed")).containsExactly(List.of("1"));
  }

  @ParameterizedTest
  @CsvSource({
    "lock_timeout = 1, TRANSIENT",
    "statement_timeout = 100, UNCERTAIN",
    "default_transaction_read_only = on, UNCERTAIN"
  })
  void classifiesRefusedCommits(String setting, ConnectorException.Kind expectedKind)
      throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties());
        Connection locker = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "locked", false, Codecs.INT, List.of(1));
      new Database(connection).executeStatement("SET " + setting);
      if (setting.contains("timeout")) {
        new Database(locker).executeStatement("BEGIN; LOCK TABLE locked");
      }

      assertThatThrownBy(transaction::commit).hasFieldOrPropertyWithValue("kind", expectedKind);
    }
  }
}
