package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.postgresql.TableWriter.AllowedChange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Starts a server for each test class, and writes records to it without a cluster. */
abstract class PostgresqlTestBase {
  static final Cursor CURSOR = new Cursor(1, "sink", Map.of());

  @TempDir private static Path serverDirectory;
  static PostgresqlServer server;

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

  static <T> void writeRecord(String table, boolean replacesNul, Codec<T> codec, T value)
      throws SQLException {
    writeRecords(table, replacesNul, codec, List.of(value));
  }

  static <T> void writeRecords(String table, boolean replacesNul, Codec<T> codec, List<T> values)
      throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      prepareTransaction(connection, table, replacesNul, codec, values).commit();
    }
  }

  static <T> SinkCommand.Transaction prepareTransaction(
      Connection connection, String table, boolean replacesNul, Codec<T> codec, List<T> values)
      throws SQLException {
    return openWriter(connection, table, replacesNul ? Set.of(AllowedChange.REPLACE_NUL) : Set.of())
        .prepareTransaction(createBatches(codec, values), CURSOR);
  }

  static TableWriter openWriter(
      Connection connection, String table, Set<AllowedChange> changes, String... keyFields)
      throws SQLException {
    Database database = new Database(connection);
    CursorRow row = CursorRow.claimRow(database, table, UUID.randomUUID(), CursorRow.NEW_INSTANCE);
    return new TableWriter(database, row, table, List.of(keyFields), changes, Optional.empty());
  }

  static <T> List<SinkBatch> createBatches(Codec<T> codec, List<T> values) {
    WireWriter records = new WireWriter();
    values.forEach(value -> records.writeBytes(Bytes.wrap(codec.encode(value))));
    return List.of(new SinkBatch(0, 0, 0, values.size(), records.toBytes(), codec.getSchema()));
  }
}
