package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.connectors.common.ConnectorException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class UpsertTest extends PostgresqlTestBase {
  record Total(
      UUID customerId,
      LocalDate month,
      BigDecimal amount,
      Instant time,
      Duration length,
      float share,
      @Nullable String note) {}

  record Driver(String name, int truck) {}

  @Test
  void keepsTheLastRecordOfEachKeyInNaturalTypes() throws SQLException {
    upsertTotals("totals", List.of(createTotal(1, "1.10", 0), createTotal(2, "2.20", 0)));
    upsertTotals(
        "totals", List.of(createTotal(1, "9", 0), createTotal(1, "12345678901234567890.10", 0)));

    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      assertThat(
              new Database(connection)
                  .executeStatement(
                      "SELECT concat_ws(' ', pg_typeof(customer_id), month + 1, amount, time AT TIME ZONE 'UTC', length, pg_typeof(share), note) FROM totals ORDER BY customer_id"))
          .containsExactly(
              List.of(
                  "uuid 1970-01-02 12345678901234567890.10 1970-01-01 00:00:00 -00:00:01.5 real"),
              List.of("uuid 1970-01-02 2.20 1970-01-01 00:00:00 -00:00:01.5 real"));
    }
  }

  @Test
  void refusesToRoundNanoseconds() {
    assertThatThrownBy(() -> upsertTotals("nanos", List.of(createTotal(1, "1", 1))))
        .hasMessageContaining("--allow-rounding");
  }

  @Test
  void supersededInstanceUpsertsNothing() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      TableWriter writer = openWriter(connection, "fenced", Set.of(), "name");
      upsertDrivers("fenced", new Driver("new", 1));

      assertThatThrownBy(
              writer.prepareTransaction(
                      createBatches(Codecs.ofRecord(Driver.class), List.of(new Driver("old", 2))),
                      CURSOR)
                  ::commit)
          .hasMessageContaining("has taken over");
    }
    assertThat(server.executeStatement("SELECT name FROM fenced")).containsExactly(List.of("new"));
  }

  @Test
  void appliesRecordsInOrderForASecondUniqueIndex() throws SQLException {
    server.executeStatement("CREATE TABLE drivers (name text PRIMARY KEY, truck integer UNIQUE)");
    upsertDrivers("drivers", new Driver("b", 1));

    upsertDrivers("drivers", new Driver("b", 2), new Driver("a", 1));

    assertThat(server.executeStatement("TABLE drivers ORDER BY name"))
        .containsExactly(List.of("a", "1"), List.of("b", "2"));
    assertThatThrownBy(
            () ->
                upsertDrivers(
                    "drivers", new Driver("a", 3), new Driver("b", 1), new Driver("a", 2)))
        .hasFieldOrPropertyWithValue("kind", ConnectorException.Kind.TRANSIENT);
    assertThatThrownBy(() -> upsertDrivers("drivers", new Driver("c", 1)))
        .hasFieldOrPropertyWithValue("kind", ConnectorException.Kind.PERMANENT);
  }

  private static void upsertDrivers(String table, Driver... drivers) throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, table, Set.of(), "name")
          .prepareTransaction(
              createBatches(Codecs.ofRecord(Driver.class), List.of(drivers)), CURSOR)
          .commit();
    }
  }

  private static void upsertTotals(String table, List<Total> totals) throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, table, Set.of(), "customerId", "month")
          .prepareTransaction(createBatches(Codecs.ofRecord(Total.class), totals), CURSOR)
          .commit();
    }
  }

  private static Total createTotal(int customer, String amount, int nanos) {
    return new Total(
        new UUID(0, customer),
        LocalDate.EPOCH,
        new BigDecimal(amount),
        Instant.EPOCH.plusNanos(nanos),
        Duration.ofMillis(-1500),
        0.1f,
        null);
  }
}
