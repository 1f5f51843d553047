package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.RecordParser;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RecordSplitterTest {
  record Row(String customerId, long amount, Optional<String> note) {}

  record Label(String id, Optional<String> note, Optional<String> tag) {}

  private static final RecordFormat<Row> FORMAT = RecordFormat.ofCsv(Row.class);

  @Test
  void readsQuotesAndColumnsInAnyOrder() throws IOException {
    String input =
        "\uFEFFNote;extra;\"Amount\"; Customer ID\r\n\"a;\"\"b\"\"\r\n\r\nc\";x; 5 ;\"C1\"\r\n\r\n;;\"6\";C1";

    assertThat(decodeRows(FORMAT.withDelimiter(';'), input))
        .containsExactly(new Row("C1", 5, Optional.of("a;\"b\"\r\n\r\nc")), createRow("C1", 6));
  }

  @Test
  void spacesAreDataUnlessTheHeaderIsPadded() throws IOException {
    assertThat(decodeRows(FORMAT, "amount,customerId\n1, a \n"))
        .containsExactly(createRow(" a ", 1));
    assertThat(decodeRows(FORMAT, "amount, customerId\n1, a \n2, \" b,\n\" \n"))
        .containsExactly(createRow("a", 1), createRow(" b,\n", 2));
  }

  @Test
  void followsTheHeadersOfConcatenatedFiles() throws IOException {
    assertThat(decodeRows(FORMAT, "customerId,amount,a\n1,2,\n\uFEFFamount,customerId,b\n3,4,\n"))
        .containsExactly(createRow("1", 2), createRow("4", 3));
  }

  @Test
  void followsHeadersThatOmitOptionalColumns() {
    RecordFormat<Label> format = RecordFormat.ofCsv(Label.class);
    String input = "id,other\n1,x\nid,other\n2,x\nnote,id\na,3\nid,tag\n4,b\nid,c\n";
    List<Label> labels = new ArrayList<>();
    RecordSplitter.splitRecords(
        Bytes.wrap(input.getBytes(UTF_8)),
        Optional.of(format.getSourceFormat()),
        (record, lineNumber) -> labels.add(format.createDecoder().decodeLine(record)));

    assertThat(labels)
        .extracting(
            label -> label.id() + "/" + label.note().orElse("") + "/" + label.tag().orElse(""))
        .containsExactly("1//", "2//", "3/a/", "4//b", "id//c");
  }

  @Test
  void validRowThatContainsFieldNamesIsData() throws IOException {
    assertThat(decodeRows(FORMAT, "customerId,amount,note\namount,2,customerId\n"))
        .containsExactly(new Row("amount", 2, Optional.of("customerId")));
  }

  @Test
  void malformedRowDoesNotHideLaterRows() throws IOException {
    String input = "amount,customerId\n1,\"a\n2,b\n3,\"c\"\n4\n5,5\" pipe\n6.5,d\n7,\"e\n8,f\n";

    assertThat(decodeRows(FORMAT, input))
        .containsExactly(
            "2: 1,\"a: column 2 has no closing quote",
            createRow("b", 2),
            createRow("c", 3),
            "5: 4: expected 2 columns with delimiter ',', got 1",
            "6: 5,5\" pipe: column 2 contains a quote, but does not begin with a quote",
            "7: 6.5,d: field \"amount\": \"6.5\" is not an integer",
            "8: 7,\"e: column 2 has no closing quote",
            createRow("f", 8));
  }

  @Test
  void refusesInputThatWouldBeMisread() {
    assertThatThrownBy(() -> decodeRows(FORMAT, "C1,5,\n"))
        .hasMessageContaining("has no column \"customerId\"");
    assertThatThrownBy(() -> decodeRows(FORMAT, "customerId;amount\n"))
        .hasMessageContaining("delimiter ','");
    assertThatThrownBy(() -> decodeRows(FORMAT, "amount,customerId,amount\n"))
        .hasMessageContaining("columns 1 and 3");
    assertThatThrownBy(() -> decodeRows(FORMAT.withoutHeader(), "note,amount,customerId\n"))
        .hasMessageContaining("is a header");
    assertThatThrownBy(
            () -> decodeRows(FORMAT.withoutHeader(), "a,1,\na,1,\"\n" + "b,2,\n".repeat(300_000)))
        .hasMessageContaining("line 2 opens a quote");
  }

  @Test
  void randomRowsSurviveQuoting() throws IOException {
    Random random = new Random(1);
    List<Row> rows = new ArrayList<>();
    StringBuilder input = new StringBuilder("note,amount,customerId\n");
    for (int index = 0; index < 5000; index++) {
      Row row =
          new Row(
              createText(random),
              random.nextLong(),
              Optional.of(createText(random)).filter(note -> !note.isEmpty()));
      rows.add(row);
      input
          .append(quoteText(row.note().orElse(""), random))
          .append(',')
          .append(row.amount())
          .append(',');
      input
          .append(quoteText(row.customerId(), random))
          .append(random.nextBoolean() ? "\n" : "\r\n");
    }

    assertThat(decodeRows(FORMAT, input.toString())).isEqualTo(rows);
  }

  private static String createText(Random random) {
    String alphabet = "\",\r\n aé";
    return random
        .ints(random.nextInt(6), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static String quoteText(String text, Random random) {
    return text.matches("[ aé]*") && random.nextBoolean()
        ? text
        : '"' + text.replace("\"", "\"\"") + '"';
  }

  private static Row createRow(String customerId, long amount) {
    return new Row(customerId, amount, Optional.empty());
  }

  /** Returns each row or its error, and checks that the producer's key is the decoded one. */
  private static List<Object> decodeRows(RecordFormat<Row> format, String input)
      throws IOException {
    List<Object> results = new ArrayList<>();
    RecordDecoder<Row> decoder = format.createDecoder();
    RecordParser parser = format.getSourceFormat().createParser();
    RecordSplitter.splitRecords(
        new ByteArrayInputStream(input.getBytes(UTF_8)),
        Optional.of(format.getSourceFormat()),
        (record, lineNumber) -> {
          try {
            Row row = decoder.decodeLine(record);
            assertThat(parser.extractKey(record, 0)).hasToString(row.customerId());
            results.add(row);
          } catch (InvalidRecordException e) {
            results.add(
                lineNumber + ": " + decoder.getOriginalLine(record) + ": " + e.getMessage());
          }
        });
    return results;
  }
}
