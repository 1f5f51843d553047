package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.connectors.common.SinkCommand;
import dev.gtflow.connectors.postgresql.TableWriter.AllowedChange;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(value = "isServerInstalled", disabledReason = "the PostgreSQL server is not installed")
class ValueCheckTest extends PostgresqlTestBase {
  record Stop(String cityName) {}

  record Trip(Stop stop) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timestamptz      | 2027-01-08T10:00:00+02:00  | 2027-01-08T10:00:00
          timestamptz      | 2027-01-08 10:00:00.123456Z | 2027-01-08 10:00:00.1234567Z
          timestamp        | 2027-01-08T10:00           | 2027-01-08T10:00:00+02:00
          timestamp(0)     | 2027-01-08 10:00:00.000    | 2027-01-08 10:00:00.5
          timestamp        | 2027-01-08                 | now
          date             | 2027-01-08                 | 2027-01-08T23:00:00-05:00
          date             | infinity                   | 01/02/2027
          time             | 10:00:01                   | 10:00:01Z
          tstzrange        | [2027-01-08 10:00Z,)       | [2027-01-08 10:00,)
          double precision | 9007199254740992           | 9007199254740993
          real             | 0.1                        | 0.123456789
          real             | NaN                        | 16777217
          real             | 10000000000                | 10000001000
          double precision | 1.0E30                     | 1234567890123456770
          circle           | <(0.1,2),3>                | <(0,9007199254740993),3>
          oid              | 4294967295                 | -1
          interval         | 0.004 ms                   | 0.0004 ms
          interval(0)      | 2000 milliseconds          | 1 us
          interval         | 1.5 years 1.5 minutes      | 0.1 years
          numeric(8, 2)    | 1.500                      | 1.505
          cents            | 0                          | 0.009
          money            | 12.34                      | 12.345
          interval         | PT1.123456S                | PT1.1234567S
          interval(0)      | 1 day 02:00:00.0           | 1 day 02:00:00.5
          varchar(2)       | 'a '                       | 'a  '
          """)
  void storesOnlyValuesThatStayUnchanged(String type, String exactValue, String changedValue)
      throws SQLException {
    server.executeStatement(
        """
        DROP TABLE IF EXISTS typed; DROP DOMAIN IF EXISTS cents;
        CREATE DOMAIN cents AS numeric(8, 2); CREATE TABLE typed (value %s)\
        """
            .formatted(type));

    writeRecord("typed", false, Codecs.STRING, exactValue);
    assertThatThrownBy(() -> writeRecord("typed", false, Codecs.STRING, changedValue))
        .hasMessageContaining("column value cannot store \"" + changedValue + "\" unchanged");

    assertThat(server.executeStatement("SELECT value = '" + exactValue + "' FROM typed"))
        .containsExactly(List.of("t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonb", "json", "text", "numeric[]"})
  void keepsNestedDecimals(String type) throws SQLException {
    server.executeStatement(
        "DROP TABLE IF EXISTS nested; CREATE TABLE nested (value " + type + ")");
    List<String> amounts = List.of("99999999999999.99", "12.50", "33." + "3".repeat(900));

    writeRecord(
        "nested",
        false,
        Codecs.ofList(Codecs.DECIMAL),
        amounts.stream().map(BigDecimal::new).toList());

    assertThat(server.executeStatement("SELECT translate(value::text, '[]{} ', '') FROM nested"))
        .containsExactly(List.of(String.join(",", amounts)));
  }

  @Test
  void storesADecimalOfTheMaximumScale() throws SQLException {
    String amount = "33." + "3".repeat(1000);

    writeRecord("shares", false, Codecs.DECIMAL, new BigDecimal(amount));

    assertThat(server.executeStatement("SELECT value::text FROM shares"))
        .containsExactly(List.of(amount));
  }

  @Test
  void storesNullWithArrayNullsOff() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      new Database(connection).executeStatement("SET array_nulls = off");
      prepareTransaction(
              connection,
              "notes",
              false,
              Codecs.ofOptional(Codecs.STRING),
              List.of(Optional.empty(), Optional.of("null")))
          .commit();
    }

    assertThat(server.executeStatement("SELECT coalesce(value, 'absent') FROM notes"))
        .containsExactly(List.of("absent"), List.of("null"));
  }

  @Test
  void insertsNothingAfterAColumnHasChanged() throws SQLException {
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(connection, "altered", false, Codecs.DOUBLE, List.of(0.004));
      server.executeStatement("ALTER TABLE altered ALTER value TYPE numeric(12, 2)");

      assertThatThrownBy(transaction::commit).hasMessageContaining("columns of table");
    }
    assertThat(server.executeStatement("TABLE altered")).isEmpty();
  }

  @Test
  void insertsNothingAfterAnAttributeHasChanged() throws SQLException {
    server.executeStatement(
        "CREATE TYPE city AS (\"cityName\" text); CREATE TABLE routes (value city[])");
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      SinkCommand.Transaction transaction =
          prepareTransaction(
              connection,
              "routes",
              false,
              Codecs.ofList(Codecs.ofRecord(Stop.class)),
              List.of(List.of(new Stop("Gary"))));
      server.executeStatement("ALTER TYPE city RENAME ATTRIBUTE \"cityName\" TO other");

      assertThatThrownBy(transaction::commit).hasMessageContaining("columns of table");
    }
    assertThat(server.executeStatement("TABLE routes")).isEmpty();
  }

  @Test
  void checksElementsAndAttributes() throws SQLException {
    server.executeStatement(
        """
        CREATE TABLE amounts (value double precision[]);
        CREATE TYPE stop AS (city_name text); CREATE TABLE trips (stop stop)\
        """);

    assertThatThrownBy(
            () ->
                writeRecord(
                    "amounts", false, Codecs.ofList(Codecs.LONG), List.of(1L, (1L << 53) + 1)))
        .hasMessageContaining("9007199254740993");
    assertThatThrownBy(
            () ->
                writeRecord(
                    "trips", false, Codecs.ofRecord(Trip.class), new Trip(new Stop("Gary"))))
        .hasMessageContaining("no attribute for the field \"cityName\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          interval day   | 1 day 02:00
          bytea          | \\x41
          price          | (1.005)
          """)
  void refusesTextThatItsColumnWouldReinterpret(String type, String value) throws SQLException {
    server.executeStatement(
        """
        DROP TABLE IF EXISTS literals; DROP TYPE IF EXISTS price;
        CREATE TYPE price AS (amount numeric(8, 2)); CREATE TABLE literals (value %s)\
        """
            .formatted(type));
    assertThatThrownBy(() -> writeRecord("literals", false, Codecs.STRING, value))
        .hasMessageStartingWith("column value ");
  }

  @Test
  void refusesNestedBytesInAByteaColumn() throws SQLException {
    server.executeStatement("CREATE TABLE digests (value bytea[])");
    assertThatThrownBy(
            () ->
                writeRecord("digests", false, Codecs.ofList(Codecs.BYTES), List.of(new byte[] {1})))
        .hasMessageContaining("top-level byte[]");
  }

  @Test
  void replacesInvalidUtf8OnlyOnRequest() throws SQLException {
    Text latin1 = Text.wrap(new byte[] {'M', (byte) 0xFC}, 0, 2);
    assertThatThrownBy(() -> writeRecord("names", false, Codecs.TEXT, latin1))
        .hasMessageContaining("--replace-invalid-utf8");
    writeRecord("names", false, Codecs.STRING, "\uFFFD");
    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, "names", Set.of(AllowedChange.REPLACE_INVALID_UTF8))
          .prepareTransaction(createBatches(Codecs.TEXT, List.of(latin1)), CURSOR)
          .commit();
    }
    assertThat(server.executeStatement("SELECT value FROM names"))
        .containsExactly(List.of("\uFFFD"), List.of("M\uFFFD"));
  }

  @Test
  void roundsOnlyOnRequest() throws SQLException {
    server.executeStatement("CREATE TABLE prices (value numeric(8, 2))");
    assertThatThrownBy(() -> writeRecord("prices", false, Codecs.DOUBLE, 1.256))
        .hasMessageContaining("--allow-rounding");

    try (Connection connection = Database.openConnection(server.getUrl(), new Properties())) {
      openWriter(connection, "prices", Set.of(AllowedChange.ROUND))
          .prepareTransaction(createBatches(Codecs.DOUBLE, List.of(1.256)), CURSOR)
          .commit();
    }

    assertThat(server.executeStatement("SELECT value FROM prices"))
        .containsExactly(List.of("1.26"));
  }
}
