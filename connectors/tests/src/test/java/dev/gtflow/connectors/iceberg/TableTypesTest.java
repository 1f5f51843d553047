package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.FieldName;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTypesTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Payment {}

  record Card(String number) implements Payment {}

  record Cash() implements Payment {}

  record Scalars(
      boolean flag,
      int small,
      long large,
      float single,
      double real,
      Text text,
      byte[] bytes,
      BigDecimal amount,
      Instant time,
      LocalDate day,
      Duration duration,
      UUID id,
      Color color) {}

  record Containers(
      Optional<Optional<String>> nested,
      List<Optional<Instant>> times,
      Set<Long> numbers,
      Map<Text, List<Integer>> byName,
      Map<Card, Color> byCard,
      Payment payment,
      Optional<Payment> refund) {}

  record First(
      String truck,
      long timeMs,
      int net,
      int gross,
      int count,
      String note,
      Color color,
      List<Card> cards) {}

  enum Shade {
    GREEN,
    CRIMSON
  }

  record NamedCard(String pan, Optional<String> holder) {}

  record Second(
      String currency,
      String vehicle,
      long startMs,
      long gross,
      long net,
      double count,
      Shade color,
      List<NamedCard> cards) {}

  record Reading(
      @FieldName("meter_no") String meter,
      @FieldName("kwh") @Decimal(scale = 2) long energy,
      Optional<String> note) {}

  record Readings(
      List<Reading> readings, Map<String, Reading> byName, Payment payment, int count) {}

  @TempDir Path directory;

  @Test
  void keepsEveryScalarExact() throws Exception {
    List<Scalars> values =
        List.of(
            new Scalars(
                true,
                -1,
                Long.MAX_VALUE,
                1.5f,
                0.1,
                Text.of("Zürich"),
                new byte[] {0, -1},
                new BigDecimal("12.50"),
                Instant.parse("2027-01-04T05:06:07.123456Z"),
                LocalDate.of(2027, 1, 4),
                Duration.ofMillis(1500),
                new UUID(1, 2),
                Color.GREEN),
            new Scalars(
                false,
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                Float.NaN,
                -0.0,
                createText(0xFF),
                new byte[0],
                new BigDecimal("1E+900"),
                Instant.parse("1969-12-31T23:59:59.999999999Z"),
                LocalDate.MAX,
                Duration.ofSeconds(Long.MIN_VALUE),
                new UUID(-1, -1),
                Color.RED),
            new Scalars(
                false,
                0,
                0,
                -0f,
                Double.NEGATIVE_INFINITY,
                Text.of("\0"),
                new byte[1],
                new BigDecimal("-1E-900"),
                Instant.MIN,
                LocalDate.MIN,
                Duration.ofNanos(-1),
                new UUID(0, 0),
                Color.RED));

    List<String> rows =
        storeAndRead(
            Codecs.ofRecord(Scalars.class), values, "--partition-by=hour(time)", "--key-field=id");

    assertThat(rows.get(0))
        .isEqualTo(
            convertQuotes(
                "{'flag':true,'small':-1,'large':9223372036854775807,'single':1.5,'real':0.1,'text':'Z\\u00fcrich','bytes':'00ff','amount':'12.50',"
                    + "'time':'2027-01-04 05:06:07.123456+00:00','day':'2027-01-04','duration':'PT1.5S','id':'00000000-0000-0001-0000-000000000002',"
                    + "'color':'GREEN','_position':0,'_exact':null}"));
    assertThat(rows.get(1))
        .contains(
            convertQuotes(
                "'amount':'1E+900','time':'1969-12-31 23:59:59.999999+00:00','day':'9999-12-31'"),
            convertQuotes(
                "[['0:text','/w=='],['1:time','1969-12-31T23:59:59.999999999Z'],['2:day','+999999999-12-31']]"));
  }

  @Test
  void keepsEveryContainerExact() throws Exception {
    List<Containers> values =
        List.of(
            new Containers(
                Optional.of(Optional.empty()),
                List.of(Optional.empty(), Optional.of(Instant.EPOCH)),
                Set.of(7L),
                Map.of(Text.of("a"), List.of(1, 2)),
                Map.of(new Card("4"), Color.RED),
                new Card("5"),
                Optional.of(new Cash())),
            new Containers(
                Optional.empty(),
                List.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                new Cash(),
                Optional.empty()),
            new Containers(
                Optional.of(Optional.of("")),
                List.of(Optional.of(Instant.MAX), Optional.of(Instant.ofEpochSecond(1, 1))),
                Set.of(1L, 2L),
                Map.of(
                    createText(0xFE),
                    List.of(),
                    createText(0xFF),
                    List.of(3),
                    createText(0xEF, 0xBF, 0xBD),
                    List.of(4)),
                Map.of(),
                new Cash(),
                Optional.empty()));

    List<String> rows = storeAndRead(Codecs.ofRecord(Containers.class), values);

    assertThat(rows.get(0))
        .isEqualTo(
            convertQuotes(
                "{'nested':{'value':null},'times':[null,'1970-01-01 00:00:00+00:00'],'numbers':[7],'byName':[['a',[1,2]]],"
                    + "'byCard':[{'key':{'number':'4'},'value':'RED'}],'payment':{'Card':{'number':'5'},'Cash':null},'refund':{'Card':null,'Cash':{'_empty':null}},'_position':0,'_exact':null}"));
  }

  @Test
  void findsKeyAndTimeInJsonLines() throws Exception {
    List<Text> lines =
        List.of(
            Text.of(convertQuotes("{'x':{'at':1},'at':'2027-01-04 00:30:00+01:00','id':7}")),
            createText('{', 0xFF),
            Text.of(""));

    List<String> rows =
        storeAndRead(Codecs.TEXT, lines, "--partition-by=month(at)", "--key-field=id");

    assertThat(rows.get(0)).contains(convertQuotes("'id':'7','_time':'2027-01-03 23:30:00+00:00'"));
    assertThat(rows.get(1)).contains(convertQuotes("'id':'','_time':null"));
  }

  @Test
  void followsAMigrationAndReplaysOldRowsInTheNewSchema() throws Exception {
    Codec<First> first = Codecs.ofRecord(First.class);
    Codec<Second> second = Codecs.ofRecord(Second.class);
    MigrationRules rules =
        new MigrationRules(
            Map.of(
                "First.truck",
                "vehicle",
                "First.timeMs",
                "startMs",
                "First.net",
                "gross",
                "First.gross",
                "net",
                "Color.RED",
                "CRIMSON",
                "Card.number",
                "pan"),
            Map.of("Second.currency", "EUR"));
    SchemaHistory.Step step = new SchemaHistory.Step(first.getSchema(), second.getSchema(), rules);
    Second added =
        new Second(
            "USD",
            "t2",
            86_400_000,
            1L << 40,
            5,
            0.5,
            Shade.CRIMSON,
            List.of(new NamedCard("9", Optional.of("x"))));
    try (TestTable table = new TestTable(directory)) {
      table.createTable(first, "--partition-by=day(timeMs)", "--key-field=truck");
      table.appendValues(
          table.openWriter(first),
          first,
          List.of(new First("t1", 1000, 1, 2, 3, "old", Color.RED, List.of(new Card("4")))));
      // A second start must not exchange the names again.
      table.openWriter(second, step);
      table.appendValues(table.openWriter(second, step), second, List.of(added));

      Second migrated =
          new Second(
              "EUR",
              "t1",
              1000,
              1,
              2,
              3,
              Shade.CRIMSON,
              List.of(new NamedCard("4", Optional.empty())));
      assertThat(table.replayRecords())
          .isEqualTo(TestTable.encodeValues(second, List.of(migrated, added)));
      List<String> rows =
          IndependentReader.readRows(directory, table.loadTable(), "true", Map.of());
      assertThat(rows.get(0))
          .contains(
              convertQuotes(
                  "{'currency':null,'vehicle':'t1','startMs':1000,'gross':1,'net':2,'count':null,'color':'RED','cards':[{'pan':'4','holder':null}]"),
              convertQuotes("'count_old5':3,'note':'old'"));
      assertThat(rows.get(1))
          .contains(
              convertQuotes("'gross':1099511627776"),
              convertQuotes("'_time':'1970-01-02 00:00:00+00:00'"));
    }
  }

  @Test
  void refusesAnUnrelatedSchemaAndInvalidOptions() throws IOException {
    Codec<First> codec = Codecs.ofRecord(First.class);
    try (TestTable table = new TestTable(directory)) {
      assertThatThrownBy(() -> table.createTable(codec, "--partition-by=week(timeMs)"))
          .hasMessageContaining("must be hour(FIELD)");
      assertThatThrownBy(() -> table.createTable(codec, "--partition-by=day(truck)"))
          .hasMessageContaining("has type string");
      assertThatThrownBy(() -> table.createTable(codec, "--key-field=cards"))
          .hasMessageContaining("composite");
      assertThatThrownBy(() -> table.createTable(codec, "--key-field=absent"))
          .hasMessageContaining("the sink has [truck,");
      table.createTable(codec);
      table.openWriter(codec);

      assertThatThrownBy(() -> table.openWriter(Codecs.ofRecord(Card.class)))
          .hasMessageContainingAll("the table has First", "number");
    }
  }

  @Test
  void writesLinesWithTheSourcesNamesAndScales() {
    Reading reading = new Reading("a\"b", 1205, Optional.empty());
    Readings readings = new Readings(List.of(reading), Map.of("k", reading), new Cash(), 3);
    String json = "{'meter_no':'a\\'b','kwh':12.05,'note':null}";

    assertThat(
            writeLine(
                RecordFormat.ofJson(Readings.class), Codecs.ofRecord(Readings.class), readings))
        .isEqualTo(
            convertQuotes(
                "{'readings':["
                    + json
                    + "],'byName':{'k':"
                    + json
                    + "},'payment':{'Cash':{}},'count':3}"));
    assertThat(
            writeLine(
                RecordFormat.ofCsv(Reading.class).withDelimiter(';'),
                Codecs.ofRecord(Reading.class),
                reading))
        .isEqualTo(convertQuotes("'a''b';'12.05';"));
    assertThatThrownBy(
            () ->
                writeLine(
                    RecordFormat.ofJson(Reading.class), Codecs.ofRecord(Card.class), new Card("1")))
        .hasMessageContaining("needs the field \"meter_no\"");
  }

  private static <T> String writeLine(RecordFormat<?> format, Codec<T> codec, T value) {
    return new LineWriter(codec.getSchema(), format.getSourceFormat())
        .apply(TestTable.encodeValue(codec, value))
        .toString();
  }

  /** Checks that a replay yields the same bytes, and returns the rows that PyIceberg reads. */
  private <T> List<String> storeAndRead(Codec<T> codec, List<T> values, String... options)
      throws Exception {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(codec, options);
      table.appendValues(table.openWriter(codec), codec, values);
      assertThat(table.replayRecords()).isEqualTo(TestTable.encodeValues(codec, values));
      return IndependentReader.readRows(directory, table.loadTable(), "true", Map.of());
    }
  }

  private static Text createText(int... values) {
    byte[] bytes = new byte[values.length];
    for (int index = 0; index < values.length; index++) {
      bytes[index] = (byte) values[index];
    }
    return Text.wrap(bytes, 0, bytes.length);
  }

  private static String convertQuotes(String text) {
    return text.replace('\'', '"');
  }
}
