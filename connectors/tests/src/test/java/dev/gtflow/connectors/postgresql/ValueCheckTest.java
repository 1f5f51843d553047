package dev.gtflow.connectors.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.connectors.postgresql.TableWriter.AllowedChange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
