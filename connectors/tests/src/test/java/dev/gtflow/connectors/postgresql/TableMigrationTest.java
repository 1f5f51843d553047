package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkConversion;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.SinkChunk;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class TableMigrationTest extends PostgresqlTestBase {
  private static final SchemaHistory.Step EXCHANGE =
      new SchemaHistory.Step(
          Codecs.ofRecord(Price.class).getSchema(),
          Codecs.ofRecord(Price.class).getSchema(),
          new MigrationRules(Map.of("Price.net", "gross", "Price.gross", "net"), Map.of()));

  record Original(int count, int rate, int discount, int total, int removed) {}

  record Renamed(int count, int rate, int discount, int sum, int removed) {}

  record Migrated(long count, double rate, Optional<Integer> discount, int amount) {}

  record Price(int net, int gross) {}

  record RenamedPrice(int base, int net) {}

  record Range(int low, int high) {}

  record Gross(int gross) {}

  record Net(int net) {}

  record Charge(int total) {}

  record Payment(int amount) {}

  @Test
  void continuesInTheTableThatItCreated() throws SQLException {
    writeRecord("charges", false, Codecs.ofRecord(Original.class), new Original(1, 2, 3, 4, 5));
    SinkBatch batch =
        createBatches(
                Codecs.ofRecord(Migrated.class),
                List.of(new Migrated(5_000_000_000L, 2.5, Optional.empty(), 6)))
            .get(0);
    Schema renamed = Codecs.ofRecord(Renamed.class).getSchema();
    SchemaHistory history =
        new SchemaHistory(
            List.of(
                new SchemaHistory.Step(
                    Codecs.ofRecord(Original.class).getSchema(),
                    renamed,
                    new MigrationRules(Map.of("Original.total", "sum"), Map.of())),
                new SchemaHistory.Step(
                    renamed,
                    batch.schema(),
                    new MigrationRules(Map.of("Migrated.sum", "amount"), Map.of()))));

    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, "charges", Set.of())
          .prepareTransaction(
              List.of(new SinkBatch(0, 0, 0, 1, batch.records(), batch.schema(), history, 0)),
              CURSOR)
          .commit();
    }

    assertThat(server.executeStatement("TABLE charges ORDER BY count"))
        .containsExactly(
            List.of("1", "2", "3", "4", "5"), Arrays.asList("5000000000", "2.5", null, "6", null));
  }

  @Test
  void continuesAfterARenameOfAClassAndItsField() throws SQLException {
    Codec<Charge> oldCodec = Codecs.ofRecord(Charge.class);
    writeRecord("payments", false, oldCodec, new Charge(1));
    SinkBatch encoded =
        createBatches(Codecs.ofRecord(Payment.class), List.of(new Payment(2))).get(0);
    Migration migration =
        new Migration(1, new MigrationRules(Map.of("Charge.total", "amount"), Map.of()), List.of());
    SinkBatch batch =
        new SinkConversion(
                encoded.schema(),
                List.of(
                    new JobEndpoints.SchemaChange(
                        "sink", migration, oldCodec.getSchema(), encoded.schema())))
            .createBatch(new TaskId(1, 1, 0), new SinkChunk(0, 1, encoded.records()));

    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, "payments", Set.of())
          .prepareTransaction(List.of(batch), CURSOR)
          .commit();
    }

    assertThat(server.executeStatement("TABLE payments"))
        .containsExactly(List.of("1"), List.of("2"));
  }

  @Test
  void stopsAfterAChainOfRenamesUntilTheColumnsAreRenamed() throws SQLException {
    writeRecord("prices", false, Codecs.ofRecord(Price.class), new Price(100, 119));
    SinkBatch batch =
        createBatches(Codecs.ofRecord(RenamedPrice.class), List.of(new RenamedPrice(100, 119)))
            .get(0);
    SchemaHistory.Step step =
        new SchemaHistory.Step(
            Codecs.ofRecord(Price.class).getSchema(),
            batch.schema(),
            new MigrationRules(Map.of("Price.net", "base", "Price.gross", "net"), Map.of()));

    assertThatThrownBy(() -> writeMigratedBatch("prices", batch, step))
        .hasMessageContaining("field \"base\"");
    server.executeStatement("ALTER TABLE prices RENAME net TO base");
    server.executeStatement("ALTER TABLE prices RENAME gross TO net");
    writeMigratedBatch("prices", batch, step);

    assertThat(server.executeStatement("SELECT base, net FROM prices"))
        .containsExactly(List.of("100", "119"), List.of("100", "119"));
  }

  @Test
  void doesNotWriteARenamedFieldToTheColumnOfARemovedField() throws SQLException {
    writeRecord("reused", false, Codecs.ofRecord(Price.class), new Price(100, 119));
    SinkBatch batch = createBatches(Codecs.ofRecord(Net.class), List.of(new Net(119))).get(0);
    Schema gross = Codecs.ofRecord(Gross.class).getSchema();
    SchemaHistory.Step removal =
        new SchemaHistory.Step(
            Codecs.ofRecord(Price.class).getSchema(),
            gross,
            new MigrationRules(Map.of(), Map.of()));
    SchemaHistory.Step rename =
        new SchemaHistory.Step(
            gross, batch.schema(), new MigrationRules(Map.of("Gross.gross", "net"), Map.of()));

    assertThatThrownBy(() -> writeMigratedBatch("reused", batch, removal, rename))
        .hasMessageContaining("may hold another field");
    assertThat(server.executeStatement("TABLE reused")).containsExactly(List.of("100", "119"));
  }

  @Test
  void stopsAfterEachExchangeOfNamesUntilItIsConfirmed() throws SQLException {
    Codec<Price> codec = Codecs.ofRecord(Price.class);
    writeRecord("exchanged", false, codec, new Price(119, 100));
    SinkBatch batch = createBatches(codec, List.of(new Price(100, 119))).get(0);
    String oid = server.executeStatement("SELECT 'exchanged'::regclass::oid").get(0).get(0);
    Optional<String> confirmation = Optional.of("public.exchanged:" + oid + "@0");

    assertThatThrownBy(() -> writeMigratedBatch("exchanged", batch, EXCHANGE))
        .hasMessageContaining("--continue-from '" + confirmation.get() + "'");
    for (String rename : List.of("net TO former_net", "gross TO net", "former_net TO gross")) {
      server.executeStatement("ALTER TABLE exchanged RENAME " + rename);
    }
    writeMigratedBatch("exchanged", confirmation, batch, EXCHANGE);
    writeMigratedBatch("exchanged", batch, EXCHANGE);

    assertThatThrownBy(
            () -> writeMigratedBatch("exchanged", confirmation, batch, EXCHANGE, EXCHANGE))
        .hasMessageContaining("@1'");
    assertThat(server.executeStatement("SELECT net, gross FROM exchanged"))
        .hasSize(3)
        .containsOnly(List.of("100", "119"));
  }

  @Test
  void stopsAfterAnExchangeOfNamesInARestoredTable() throws SQLException {
    Codec<Price> codec = Codecs.ofRecord(Price.class);
    writeRecord("dumped", false, codec, new Price(119, 100));
    SinkBatch batch = createBatches(codec, List.of(new Price(100, 119))).get(0);
    String oid = server.executeStatement("SELECT 'dumped'::regclass::oid").get(0).get(0);
    String table = "public.dumped:" + oid;
    server.executeStatement("ALTER TABLE dumped RENAME TO dump");
    server.executeStatement("CREATE TABLE dumped AS TABLE dump");

    assertThatThrownBy(() -> writeMigratedBatch("dumped", Optional.of(table), batch, EXCHANGE))
        .hasMessageContaining("--continue-from '" + table + "@0'");
    writeMigratedBatch("dumped", Optional.of(table + "@0"), batch, EXCHANGE);
  }

  @Test
  void confirmationOfAnExchangeStaysInvalidAfterAPlainRename() throws SQLException {
    Codec<Price> codec = Codecs.ofRecord(Price.class);
    writeRecord("retained", false, codec, new Price(119, 100));
    SinkBatch batch = createBatches(codec, List.of(new Price(100, 119))).get(0);
    SinkBatch range = createBatches(Codecs.ofRecord(Range.class), List.of(new Range(1, 2))).get(0);
    String oid = server.executeStatement("SELECT 'retained'::regclass::oid").get(0).get(0);
    Optional<String> confirmation = Optional.of("public.retained:" + oid + "@0");
    SchemaHistory.Step rename =
        new SchemaHistory.Step(
            batch.schema(),
            range.schema(),
            new MigrationRules(Map.of("Price.net", "low", "Price.gross", "high"), Map.of()));
    SchemaHistory.Step secondExchange =
        new SchemaHistory.Step(
            range.schema(),
            range.schema(),
            new MigrationRules(Map.of("Range.low", "high", "Range.high", "low"), Map.of()));
    writeMigratedBatch("retained", confirmation, batch, EXCHANGE);
    server.executeStatement("ALTER TABLE retained RENAME net TO low");
    server.executeStatement("ALTER TABLE retained RENAME gross TO high");
    writeMigratedBatch("retained", confirmation, range, EXCHANGE, rename);

    assertThatThrownBy(
            () ->
                writeMigratedBatch(
                    "retained", confirmation, range, EXCHANGE, rename, secondExchange))
        .hasMessageContaining("@1'");
  }

  @Test
  void stopsIfANewFieldHasTheFormerNameOfAnother() throws SQLException {
    writeRecord("added", false, Codecs.ofRecord(Net.class), new Net(100));
    server.executeStatement("ALTER TABLE added ADD base integer");
    SinkBatch batch =
        createBatches(Codecs.ofRecord(RenamedPrice.class), List.of(new RenamedPrice(100, 90)))
            .get(0);
    SchemaHistory.Step step =
        new SchemaHistory.Step(
            Codecs.ofRecord(Net.class).getSchema(),
            batch.schema(),
            new MigrationRules(Map.of("Net.net", "base"), Map.of("RenamedPrice.net", "0")));

    assertThatThrownBy(() -> writeMigratedBatch("added", batch, step))
        .hasMessageContaining("--continue-from");
  }

  @Test
  void exchangeOfNamesBeforeTheFirstRowNeedsNoConfirmation() throws SQLException {
    SinkBatch batch =
        createBatches(Codecs.ofRecord(Price.class), List.of(new Price(100, 119))).get(0);

    writeMigratedBatch("recent", batch, EXCHANGE);
    writeMigratedBatch("recent", batch, EXCHANGE);

    assertThat(server.executeStatement("SELECT net, gross FROM recent"))
        .containsExactly(List.of("100", "119"), List.of("100", "119"));
  }

  private void writeMigratedBatch(String table, SinkBatch batch, SchemaHistory.Step... steps)
      throws SQLException {
    writeMigratedBatch(table, Optional.empty(), batch, steps);
  }

  private void writeMigratedBatch(
      String table, Optional<String> previousTarget, SinkBatch batch, SchemaHistory.Step... steps)
      throws SQLException {
    SchemaHistory history = new SchemaHistory(List.of(steps));
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      Database database = new Database(connection);
      CursorRow row =
          CursorRow.claimRow(database, table, UUID.randomUUID(), CursorRow.NEW_INSTANCE);
      new TableWriter(database, row, table, List.of(), Set.of(), previousTarget)
          .prepareTransaction(
              List.of(new SinkBatch(0, 0, 0, 1, batch.records(), batch.schema(), history, 0)),
              CURSOR)
          .commit();
    }
  }

  @Test
  void keepsAColumnThatAViewReads() throws SQLException {
    writeRecord("viewed", false, Codecs.INT, 1);
    server.executeStatement("CREATE VIEW report AS SELECT value FROM viewed");

    writeRecord("viewed", false, Codecs.LONG, 2L);

    assertThatThrownBy(() -> writeRecord("viewed", false, Codecs.LONG, 5_000_000_000L))
        .hasMessageContaining("out of range");
    assertThat(server.executeStatement("TABLE report")).containsExactly(List.of("1"), List.of("2"));
  }

  @Test
  void doesNotAlterTheColumnsOfAUser() throws SQLException {
    server.executeStatement("CREATE TABLE custom (value integer NOT NULL)");
    writeRecord("custom", false, Codecs.INT, 1);

    assertThatThrownBy(() -> writeRecord("custom", false, Codecs.LONG, 5_000_000_000L))
        .hasMessageContaining("out of range");
  }
}
