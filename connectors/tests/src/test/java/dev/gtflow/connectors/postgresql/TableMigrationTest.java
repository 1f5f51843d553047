package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.SinkBatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class TableMigrationTest extends PostgresqlTestBase {
  record Original(int count, int rate, int discount, int total, int removed) {}

  record Migrated(long count, double rate, Optional<Integer> discount, int amount) {}

  @Test
  void continuesInTheTableThatItCreated() throws SQLException {
    writeRecord("charges", false, Codecs.ofRecord(Original.class), new Original(1, 2, 3, 4, 5));
    SinkBatch batch =
        createBatches(
                Codecs.ofRecord(Migrated.class),
                List.of(new Migrated(5_000_000_000L, 2.5, Optional.empty(), 6)))
            .get(0);
    Map<String, String> formerNames = Map.of("Migrated.amount", "sum", "Migrated.sum", "total");

    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, "charges", Set.of())
          .prepareTransaction(
              List.of(new SinkBatch(0, 0, 0, 1, batch.records(), batch.schema(), formerNames, 0)),
              CURSOR)
          .commit();
    }

    assertThat(server.executeStatement("TABLE charges ORDER BY count"))
        .containsExactly(
            List.of("1", "2", "3", "4", "5"), Arrays.asList("5000000000", "2.5", null, "6", null));
  }

  @Test
  void doesNotAlterTheColumnsOfAUser() throws SQLException {
    server.executeStatement("CREATE TABLE custom (value integer NOT NULL)");
    writeRecord("custom", false, Codecs.INT, 1);

    assertThatThrownBy(() -> writeRecord("custom", false, Codecs.LONG, 5_000_000_000L))
        .hasMessageContaining("out of range");
  }
}
