package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Text;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the fast paths with the general parsers, on every edit of one byte. */
class JsonLayoutTest {
  private static final String EDIT_CHARACTERS = "\"\\,:{}[] \t-+.019eEaITZz\0\177\200\303\377";

  record Point(int x) {}

  record Sample(
      long id,
      String name,
      Optional<String> note,
      Instant time,
      boolean isOpen,
      Optional<Double> aNameBeyondTwoWords,
      List<Integer> counts,
      Optional<Point> point) {}

  private final RecordFormat<Sample> format = RecordFormat.ofJson(Sample.class);
  private final RecordParser parser = format.getSourceFormat().createParser();
  private final RecordBinder binder = new RecordBinder(Sample.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        {"id":-12,"name":"a, b: c","note":"x","time":"2027-01-31T23:59:58.123Z","isOpen":true,\
        "aNameBeyondTwoWords":1.5,"counts":[1,2],"point":{"x":3}}""",
        """
        {"u": 1, "time": "2027-02-28T00:00:00Z", "v": "w", "counts": [], "note": null, "ig": {"id": []}, \
        "name": "\\n\303\251", "isOpen": false, "id": 1234567890123, "idd": 7}"""
      })
  void layoutGivesTheResultOfTheParser(String line) {
    assertThat(parseLine(line)).isInstanceOf(Sample.class);
    assertThat(JsonLayout.describeLine(padLine(line), ((JsonParser) parser).getMembers()))
        .isNotNull();
    List<String> variants = listEdits(line);
    for (int start = line.indexOf(','); start >= 0; start = line.indexOf(',', start + 1)) {
      int end = line.indexOf(',', start + 1) < 0 ? line.length() - 1 : line.indexOf(',', start + 1);
      variants.add(line.substring(0, start) + line.substring(end));
      variants.add(line.substring(0, end) + line.substring(start));
    }
    RecordDecoder<Sample> decoder = format.createDecoder();
    for (String variant : variants) {
      // These hits keep the layout in use.
      assertThat(decoder.decodeLine(padLine(line))).isEqualTo(decoder.decodeLine(padLine(line)));
      assertThat(catchReason(() -> decoder.decodeLine(padLine(variant))))
          .as(variant)
          .isEqualTo(parseLine(variant));
    }
  }

  @Test
  void lineThatOnlyTheParserCanJudgeGivesNoLayout() {
    for (String line : List.of("{\"id\":1,\"id\":2}", "{\"NOTE\":\"x\"}", "{\"id\":}")) {
      assertThat(JsonLayout.describeLine(padLine(line), ((JsonParser) parser).getMembers()))
          .isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2028-02-29T23:59:59.987Z", "0001-10-31T10:00:50Z"})
  void usualTimeHasTheValueOfTheJdk(String time) {
    assertThat(ValueParser.findUtcTime(padLine(time))).isEqualTo(Instant.parse(time));
    for (String variant : listEdits(time)) {
      assertThat(ValueParser.findUtcTime(padLine(variant)))
          .as(variant)
          .isIn(null, parseTime(variant));
    }
  }

  private Object parseLine(String line) {
    return catchReason(() -> binder.createRecord(parser.parseFields(padLine(line))));
  }

  private static @Nullable Instant parseTime(String time) {
    try {
      return OffsetDateTime.parse(time).toInstant();
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static Object catchReason(Supplier<Object> action) {
    try {
      return action.get();
    } catch (InvalidRecordException e) {
      return e.getMessage();
    }
  }

  private static List<String> listEdits(String text) {
    List<String> edits = new ArrayList<>();
    for (int index = 0; index < text.length(); index++) {
      String head = text.substring(0, index);
      edits.add(head + text.substring(index + 1));
      edits.add(head + "}");
      for (char character : EDIT_CHARACTERS.toCharArray()) {
        edits.add(head + character + text.substring(index));
        edits.add(head + character + text.substring(index + 1));
      }
    }
    return edits;
  }

  /** Returns a line within a batch, with one byte for each character. */
  private static Text padLine(String line) {
    return Text.wrap(("x" + line + "\",1}".repeat(5)).getBytes(ISO_8859_1), 1, line.length());
  }
}
