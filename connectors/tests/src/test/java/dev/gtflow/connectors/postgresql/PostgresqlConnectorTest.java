package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.BackgroundLoad;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.common.SinkPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class PostgresqlConnectorTest extends PostgresqlTestBase {
  record Invoice(
      String customerId,
      long amountMillicents,
      boolean isPaid,
      double rate,
      Optional<String> note,
      List<Integer> lines,
      byte[] digest) {}

  record Stop(String city, int minutes) {}

  record Trip(
      String id,
      String day,
      String code,
      String note,
      double price,
      List<Integer> legs,
      Optional<Stop> stop) {}

  @Test
  void insertsEachRecordOnceThroughKills(@TempDir Path directory) throws Exception {
    server.executeStatement("CREATE TABLE counts (word text, count bigint)");
    try (WordCountCluster cluster = new WordCountCluster(directory);
        GtflowClient client = cluster.connectClient()) {
      cluster.deployJob();
      String sink =
          "postgresql-sink words counts --name=counts --table=counts --url=" + server.getUrl();
      int roundCount;
      try (Producer producer = client.openProducer("words", "lines", ProducerOptions.DEFAULT);
          BackgroundLoad load =
              new BackgroundLoad(() -> WordCountCluster.listWords().forEach(producer::sendLine))) {
        ChildProcess first = cluster.startConnector(PostgresqlSinkCommand.class, sink);
        awaitProgress(first, load);
        server.crashServer();
        server.startServer();
        cluster.restartNode();
        awaitProgress(first, load);
        for (int step = 0; step < 2; step++) {
          try (ChildProcess next = cluster.startConnector(PostgresqlSinkCommand.class, sink)) {
            assertThat(first.awaitExit(1))
                .contains("a newer instance of connector \"counts\" has taken over");
            awaitProgress(next, load);
          }
        }
        roundCount = load.stopLoad();
      }
      cluster.flushJob();
      cluster.startConnector(PostgresqlSinkCommand.class, sink + " --until-end").awaitExit(0);

      assertThat(
              server.executeStatement(
                  "SELECT count(*), count(DISTINCT count), max(count) FROM counts GROUP BY word"))
          .hasSize(WordCountCluster.WORD_COUNT)
          .containsOnly(Collections.nCopies(3, Integer.toString(roundCount)));

      // A failover to an asynchronous replica loses the last row, and no further record arrives.
      server.executeStatement(
          "CREATE TABLE replicated AS SELECT cursor FROM gtflow_cursors WHERE name = 'counts'");
      cluster.sendLine("last");
      ChildProcess idle = cluster.startConnector(PostgresqlSinkCommand.class, sink);
      String query = "SELECT count FROM counts WHERE word = 'last'";
      idle.waitUntil(() -> !server.executeStatement(query).isEmpty());
      server.executeStatement(
          "DELETE FROM counts WHERE word = 'last'; UPDATE gtflow_cursors SET cursor = (TABLE replicated) WHERE name = 'counts'");
      idle.waitUntil(() -> !server.executeStatement(query).isEmpty());
      assertThat(server.executeStatement(query)).containsExactly(List.of("1"));

      // A statement of more than 200 rows fails as at statement_timeout; one batch has more.
      server.executeStatement(
          """
          CREATE FUNCTION limit_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT count(*) FROM added) > 200 THEN RAISE query_canceled; END IF;
            RETURN NULL;
          END $$;
          CREATE TRIGGER limit_rows AFTER INSERT ON counts REFERENCING NEW TABLE AS added
            EXECUTE FUNCTION limit_rows()\
          """);
      cluster.sendLine(("x".repeat(1000) + " ").repeat(1000));
      String longWordQuery =
          "SELECT count(*), count(DISTINCT count) FROM counts WHERE word LIKE 'x%'";
      idle.waitUntil(
          () -> server.executeStatement(longWordQuery).contains(List.of("1000", "1000")));
    }
  }

  @Test
  void refusesThePositionOfAnotherTable(@TempDir Path directory) throws Exception {
    try (WordCountCluster cluster = new WordCountCluster(directory)) {
      cluster.deployJob();
      cluster.sendLine("first");
      copyToTable(cluster, "january").awaitExit(0);
      // Earlier releases saved only the cursor.
      server.executeStatement(
          "UPDATE gtflow_cursors SET cursor = split_part(cursor, ' ', 1) WHERE name = 'reused'");
      cluster.sendLine("second");
      copyToTable(cluster, "PUBLIC.January").awaitExit(0);
      assertThat(server.executeStatement("SELECT word FROM january"))
          .containsExactly(List.of("first"), List.of("second"));
      String target =
          "public.january:"
              + server.executeStatement("SELECT 'january'::regclass::oid").get(0).get(0);
      cluster.sendLine("third");

      assertThat(copyToTable(cluster, "february").awaitExit(1)).contains(target);
      server.executeStatement("DROP TABLE january; CREATE TABLE january (word text, count bigint)");
      assertThat(copyToTable(cluster, "january").awaitExit(1)).contains(target);

      copyToTable(cluster, "february --continue-from=" + target).awaitExit(0);
      copyToTable(cluster, "public.february").awaitExit(0);
      assertThat(server.executeStatement("SELECT word FROM february"))
          .containsExactly(List.of("third"));

      ChildProcess idle =
          cluster.startConnector(
              PostgresqlSinkCommand.class,
              "postgresql-sink words counts --name=reused --table=february --url="
                  + server.getUrl());
      waitForRow(
          "SELECT 1 FROM pg_stat_activity WHERE state = 'idle' AND query LIKE 'SELECT concat%'");
      server.executeStatement("DROP TABLE february");
      cluster.sendLine("fourth");
      assertThat(idle.awaitExit(1)).contains("has copied records to public.february");
    }
  }

  @Test
  void insertsNothingIntoAReplacedTable() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "replaced", false, Codecs.STRING, List.of("abc"));
      server.executeStatement("DROP TABLE replaced; CREATE TABLE replaced (value text)");

      assertThatThrownBy(transaction::commit).hasMessageContaining("was replaced");
    }
    assertThat(server.executeStatement("SELECT value FROM replaced")).isEmpty();
  }

  @Test
  void createsATableFromTheSchema() throws SQLException {
    String text = "'); DROP TABLE x; -- \"é\" \\ \n 🚚";
    writeRecord(
        "public.\"My; table?\"",
        false,
        Codecs.ofRecord(Invoice.class),
        new Invoice(
            text,
            Long.MIN_VALUE,
            true,
            Double.NaN,
            Optional.empty(),
            List.of(1, 2),
            new byte[] {0, -1}));

    assertThat(
            server.executeStatement(
                "SELECT customer_id, amount_millicents, is_paid, rate, note, lines, digest FROM \"My; table?\""))
        .containsExactly(
            Arrays.asList(text, "-9223372036854775808", "t", "NaN", null, "[1, 2]", "\\x00ff"));
  }

  @Test
  void replacesNulOnlyOnRequest() throws SQLException {
    assertThatThrownBy(() -> writeRecord("lines", false, Codecs.STRING, "a\0"))
        .hasMessageContaining("--replace-nul");
    assertThatThrownBy(
            () -> writeRecord("lists", false, Codecs.ofList(Codecs.STRING), List.of("a\0")))
        .hasMessageContaining("--replace-nul");
    assertThat(
            server.executeStatement(
                "SELECT 1 FROM gtflow_cursors WHERE name = 'lines' AND cursor IS NULL"))
        .hasSize(1);

    writeRecord("lines", true, Codecs.STRING, "a\0\\u0000");

    assertThat(server.executeStatement("SELECT value FROM lines"))
        .containsExactly(List.of("a\uFFFD\\u0000"));
  }

  @Test
  void refusesATableThatWouldLoseData() throws SQLException {
    server.executeStatement(
        "CREATE TABLE misnamed (other text); CREATE TABLE narrow (value varchar(2))");
    server.executeStatement("CREATE DOMAIN code AS varchar(2); CREATE TABLE codes (value code)");

    assertThatThrownBy(() -> writeRecord("misnamed", false, Codecs.STRING, "abc"))
        .hasMessageContaining("needs exactly one column for the field \"value\"");
    assertThatThrownBy(() -> writeRecord("narrow", false, Codecs.STRING, "abc"))
        .hasMessageContaining("value too long");
    assertThatThrownBy(() -> writeRecord("codes", false, Codecs.STRING, "abc"))
        .hasMessageContaining("value too long");
  }

  @Test
  void refusesAnUnloggedTable() throws SQLException {
    server.executeStatement("CREATE UNLOGGED TABLE volatile_rows (value text)");

    assertThatThrownBy(() -> writeRecord("volatile_rows", false, Codecs.STRING, "abc"))
        .hasMessageContaining("is unlogged");
  }

  @Test
  void refusesAnUnloggedPartition() throws SQLException {
    server.executeStatement(
        """
        CREATE TABLE parent (value text) PARTITION BY LIST (value);
        CREATE UNLOGGED TABLE child PARTITION OF parent DEFAULT\
        """);

    assertThatThrownBy(() -> writeRecord("parent", false, Codecs.STRING, "abc"))
        .hasMessageContaining("table child is unlogged");
    server.executeStatement("CREATE VIEW parent_view AS TABLE parent");
    assertThatThrownBy(() -> writeRecord("parent_view", false, Codecs.STRING, "abc"))
        .hasMessageContaining("table child is unlogged");
  }

  @Test
  void keepsTextThatResemblesArraySyntax() throws SQLException {
    List<String> values =
        List.of("", "NULL", "null", " a ", "{a,b}", "\",\"", "\\", "'", "?", "\r\n");

    writeRecords("syntax", false, Codecs.STRING, values);

    assertThat(server.executeStatement("SELECT value FROM syntax"))
        .extracting(row -> row.get(0))
        .isEqualTo(values);
  }

  @Test
  void insertsAMapWithALongKey() throws SQLException {
    String key = "k".repeat(100_000);

    writeRecord("maps", false, Codecs.ofMap(Codecs.STRING, Codecs.INT), Map.of(key, 1));

    assertThat(server.executeStatement("SELECT jsonb_object_keys(value) FROM maps"))
        .containsExactly(List.of(key));
  }

  @Test
  void convertsFieldsToTheTypesOfExistingColumns() throws SQLException {
    server.executeStatement(
        """
        CREATE TYPE stop AS (city text, minutes int);
        CREATE TABLE trips (
          id uuid, day date, code char(3), note jsonb, price numeric(6, 2), legs int[], stop stop)\
        """);
    String id = new UUID(1, 2).toString();

    writeRecords(
        "trips",
        false,
        Codecs.ofRecord(Trip.class),
        List.of(
            new Trip(
                id,
                "2027-01-08",
                "abc",
                "a \"b\"",
                1.5,
                List.of(1, 2),
                Optional.of(new Stop("Gary", 5))),
            new Trip(id, "2027-01-09", "d", "null", 1e3, List.of(), Optional.empty())));

    assertThat(server.executeStatement("SELECT * FROM trips"))
        .containsExactly(
            List.of(id, "2027-01-08", "abc", "\"a \\\"b\\\"\"", "1.50", "{1,2}", "(Gary,5)"),
            Arrays.asList(id, "2027-01-09", "d  ", "\"null\"", "1000.00", "{}", null));
  }

  @Test
  void usesATableThatIsCreatedConcurrently() throws Exception {
    try (Connection creator = Database.openConnection(server.getUrl(), new Properties())) {
      creator.setAutoCommit(false);
      new Database(creator).executeStatement("CREATE TABLE contended (value text)");
      Future<?> commit =
          startThread(
              () -> {
                waitForRow("SELECT 1 FROM pg_locks WHERE NOT granted");
                creator.commit();
                return null;
              });

      writeRecord("contended", false, Codecs.STRING, "abc");
      commit.get();
    }

    assertThat(server.executeStatement("SELECT value FROM contended"))
        .containsExactly(List.of("abc"));
  }

  @Test
  void detectsAColumnChangeThatItsSnapshotPrecedes() throws Exception {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties());
        Connection owner = Database.openConnection(server.getUrl(), new Properties())) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "isolated", false, Codecs.DOUBLE, List.of(0.004));
      owner.setAutoCommit(false);
      new Database(owner).executeStatement("ALTER TABLE isolated ALTER value TYPE numeric(12, 2)");
      Future<?> commit =
          startThread(
              () -> {
                waitForRow("SELECT 1 FROM pg_locks WHERE NOT granted");
                owner.commit();
                return null;
              });

      assertThatThrownBy(transaction::commit).hasMessageContaining("columns of table");
      commit.get();
    }
  }

  @Test
  void refusesASearchPathThatHidesTheSavedPositions() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      Database database = new Database(connection);
      CursorRow.claimRow(database, "hidden", UUID.randomUUID(), CursorRow.NEW_INSTANCE);
      database.executeStatement("CREATE SCHEMA tenant; SET search_path = tenant");

      assertThatThrownBy(
              () ->
                  CursorRow.claimRow(database, "hidden", UUID.randomUUID(), CursorRow.NEW_INSTANCE))
          .hasMessageContaining("gtflow_cursors is in schema public");

      database.executeStatement(
          "CREATE TABLE gtflow_cursors (LIKE public.gtflow_cursors INCLUDING ALL)");
      assertThat(
              CursorRow.claimRow(database, "hidden", UUID.randomUUID(), CursorRow.NEW_INSTANCE)
                  .getEpoch())
          .isOne();
    }
  }

  @Test
  void pausedInstanceHoldsNoLock() throws Exception {
    try (PausingProxy proxy = new PausingProxy(server.getPort());
        Connection paused = Database.openConnection(proxy.getUrl(), new Properties());
        Connection successor = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(paused, "paused", false, Codecs.STRING, List.of("abc"));
      proxy.pauseAfterNextStatement();
      startThread(Executors.callable(transaction::commit));
      // A row's xmax is set while an uncommitted update locks it.
      waitForRow(
          "SELECT 1 FROM gtflow_cursors WHERE name = 'paused' AND (cursor IS NOT NULL OR xmax <> 0)");
      Database database = new Database(successor);
      database.executeStatement("SET lock_timeout = '20s'");

      assertThat(
              CursorRow.claimRow(database, "paused", UUID.randomUUID(), CursorRow.NEW_INSTANCE)
                  .findSavedPosition())
          .map(SinkPosition::cursor)
          .contains(CURSOR);
    }
  }

  @Test
  void supersededInstanceInsertsNothing() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "fenced", false, Codecs.STRING, List.of("old"));
      writeRecord("fenced", false, Codecs.STRING, "new");

      assertThatThrownBy(transaction::commit).hasMessageContaining("has taken over");
    }
    assertThat(server.executeStatement("SELECT value FROM fenced")).containsExactly(List.of("new"));
  }

  @Test
  void doesNotLetASupersededInstanceReconnect() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      Database database = new Database(connection);
      UUID superseded = UUID.randomUUID();
      long epoch =
          CursorRow.claimRow(database, "shared", superseded, CursorRow.NEW_INSTANCE).getEpoch();
      CursorRow.claimRow(database, "shared", UUID.randomUUID(), CursorRow.NEW_INSTANCE);

      assertThatThrownBy(() -> CursorRow.claimRow(database, "shared", superseded, epoch))
          .hasMessageContaining("has taken over");
    }
  }

  private static ChildProcess copyToTable(WordCountCluster cluster, String tableAndOptions)
      throws IOException {
    return cluster.startConnector(
        PostgresqlSinkCommand.class,
        "postgresql-sink words counts --name=reused --until-end --url=%s --table=%s"
            .formatted(server.getUrl(), tableAndOptions));
  }

  private static void awaitProgress(ChildProcess connector, BackgroundLoad load) throws Exception {
    String query = "SELECT 1 FROM counts WHERE count > " + (load.getRoundCount() + 10) + " LIMIT 1";
    connector.waitUntil(() -> !server.executeStatement(query).isEmpty());
  }

  private static void waitForRow(String query) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + ChildProcess.TIMEOUT.toNanos();
    while (server.executeStatement(query).isEmpty()) {
      assertThat(System.nanoTime()).as(query).isLessThan(deadlineNanos);
      Thread.sleep(20);
    }
  }

  private static Future<?> startThread(Callable<?> action) {
    FutureTask<?> task = new FutureTask<>(action);
    new Thread(task).start();
    return task;
  }
}
