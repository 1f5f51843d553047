package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.connectors.BackgroundLoad;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class PostgresqlConnectorTest {
  private static final Cursor CURSOR = new Cursor(1, "sink", Map.of());

  @TempDir private static Path serverDirectory;
  private static PostgresqlServer server;

  record Invoice(
      String customerId,
      long amountMillicents,
      boolean isPaid,
      double rate,
      Optional<String> note,
      List<Integer> lines,
      byte[] digest) {}

  static boolean isServerInstalled() {
    return PostgresqlServer.findBinaryDirectory().isPresent();
  }

  @BeforeAll
  static void startServer() throws Exception {
    server =
        new PostgresqlServer(PostgresqlServer.findBinaryDirectory().orElseThrow(), serverDirectory);
    server.startServer();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.crashServer();
  }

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
    }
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
        .isInstanceOf(SQLException.class);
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

    assertThatThrownBy(() -> writeRecord("misnamed", false, Codecs.STRING, "abc"))
        .hasMessageContaining("needs exactly one column for the field \"value\"");
    assertThatThrownBy(() -> writeRecord("narrow", false, Codecs.STRING, "abc"))
        .hasMessageContaining("value too long");
  }

  @Test
  void refusesAnUnloggedTable() throws SQLException {
    server.executeStatement("CREATE UNLOGGED TABLE volatile_rows (value text)");

    assertThatThrownBy(() -> writeRecord("volatile_rows", false, Codecs.STRING, "abc"))
        .hasMessageContaining("is unlogged");
  }

  @Test
  void doesNotLetASupersededInstanceReconnect() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      Database database = new Database(connection);
      UUID superseded = UUID.randomUUID();
      CursorRow.claimRow(database, "shared", superseded, true);
      CursorRow.claimRow(database, "shared", UUID.randomUUID(), true);

      assertThatThrownBy(() -> CursorRow.claimRow(database, "shared", superseded, false))
          .hasMessageContaining("has taken over");
    }
  }

  private static void awaitProgress(ChildProcess connector, BackgroundLoad load) throws Exception {
    String query = "SELECT 1 FROM counts WHERE count > " + (load.getRoundCount() + 10) + " LIMIT 1";
    connector.waitUntil(() -> !server.executeStatement(query).isEmpty());
  }

  private static <T> void writeRecord(String table, boolean replacesNul, Codec<T> codec, T value)
      throws SQLException {
    WireWriter records = new WireWriter();
    records.writeBytes(Bytes.wrap(codec.encode(value)));
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      Database database = new Database(connection);
      new TableWriter(
              database,
              CursorRow.claimRow(database, table, UUID.randomUUID(), true),
              table,
              replacesNul)
          .commitBatches(
              List.of(new SinkBatch(0, 0, 0, 1, records.toBytes(), codec.getSchema())), CURSOR);
    }
  }
}
