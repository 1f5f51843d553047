package dev.gtflow.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.format.Decimal;
import dev.gtflow.api.format.FieldName;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.format.LineValidator;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.format.RecordParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the decoder, the validator and the producer's key with Jackson on mutated lines. */
class JsonDifferentialTest {
  private static final int LINE_COUNT = Integer.getInteger("lineCount", 60_000);
  private static final JsonFactory JACKSON = new JsonFactory();
  private static final String LONG_NAME = "aNameOfMoreThanTwoWords";
  private static final Set<String> NAMES = Set.of("key", "n", "amount", "size", LONG_NAME, "list");
  private static final String MUTATIONS = "{}[]\",:\\ \t-+.e019nu";
  private static final List<String> STRING_PARTS =
      List.of(
          "a",
          "T000123",
          ",",
          ":",
          "{",
          "}",
          " ",
          "é",
          "\\\"",
          "\\\\",
          "\\u0061",
          "key",
          "\\\"key\\\":",
          "\\\",");

  record Line(
      String key,
      long n,
      @Decimal(scale = 3) long amount,
      @Decimal(scale = 1, truncate = true) Optional<Integer> size,
      @FieldName(LONG_NAME) Optional<Double> real,
      Optional<List<Long>> list) {}

  private final Random random = new Random(1);

  @Test
  void agreesWithJackson() {
    RecordFormat<Line> format = RecordFormat.ofJson(Line.class).withProducerParsing();
    LineEncoder encoder = new LineEncoder(format.getSourceFormat(), 0);
    RecordDecoder<Line> decoder = format.createDecoder();
    LineValidator validator = new LineValidator(format.getSourceFormat());
    RecordParser parser = format.getSourceFormat().createParser();
    int validCount = 0;
    for (int index = 0; index < LINE_COUNT; index++) {
      String json = createLine();
      Text line = embedLine(Text.of(json));
      Optional<Line> expected = parseWithJackson(json);
      Optional<Line> actual;
      try {
        actual = Optional.of(decoder.decodeLine(line));
      } catch (InvalidRecordException e) {
        actual = Optional.empty();
      }
      Text textKey = parser.extractKey(line, 0);
      Text numberKey = parser.extractKey(line, 1);

      assertThat(actual).as(json).isEqualTo(expected);
      assertThat(validator.findError(line).isEmpty()).as(json).isEqualTo(expected.isPresent());
      Text encoded = encoder.encodeLine(line);
      assertThat(encoder.getKey()).as(json).isEqualTo(textKey);
      assertThat(encoded.equals(line)).as(json).isEqualTo(expected.isEmpty());
      if (expected.isPresent()) {
        assertThat(decoder.decodeLine(encoded)).as(json).isEqualTo(expected.get());
        validCount++;
        assertThat(textKey.toString()).as(json).isEqualTo(expected.get().key());
        assertThat(numberKey.toByteArray())
            .as(json)
            .isEqualTo(Codecs.LONG.encode(expected.get().n()));
      }
    }
    assertThat(validCount).isBetween(LINE_COUNT / 10, LINE_COUNT * 9 / 10);
  }

  /** Returns the line between other bytes or at the end of its array, alone or in a batch. */
  private Text embedLine(Text line) {
    Encoder records = new Encoder();
    Codecs.STRING.write(records, ",:7".repeat(random.nextInt(20) == 0 ? random.nextInt(3000) : 0));
    Codecs.TEXT.write(records, line);
    if (random.nextBoolean()) {
      Codecs.STRING.write(records, "1\",\"n\":1}".repeat(7).substring(random.nextInt(30)));
    }
    int length = records.getLength();
    Text element = new TextBatch(records.toByteArray(), 0, length, length).getRecord(1);
    return random.nextBoolean() ? element : element.slice(0, element.getLength());
  }

  private String createLine() {
    String colon = random.nextBoolean() ? "\":" : "\": ";
    List<String> members = new ArrayList<>();
    members.add("\"size" + colon + (random.nextInt(4) == 0 ? "null" : createNumber(3)));
    members.add("\"" + LONG_NAME + colon + createNumber(17));
    members.add("\"list" + colon + "[" + createNumber(0) + ",2]");
    members.add("\"x" + colon + "[{\"key\":" + createString() + ",\"n\":1},true]");
    members.add("\"y\\\"key" + colon + createString());
    members.removeIf(member -> random.nextInt(3) > 0);
    members.add("\"key" + colon + createString());
    members.add("\"n" + colon + createNumber(0));
    members.add("\"amount" + colon + createNumber(3));
    Collections.shuffle(members, random);
    StringBuilder line =
        new StringBuilder("{" + String.join(random.nextBoolean() ? "," : ", ", members) + "}");
    while (random.nextInt(5) < 2) {
      int start = random.nextInt(line.length() + 1);
      int mutation = random.nextInt(MUTATIONS.length());
      line.replace(
          start,
          start + random.nextInt(2),
          MUTATIONS.substring(mutation, mutation + random.nextInt(2)));
    }
    return line.toString();
  }

  private String createString() {
    return random
        .ints(random.nextInt(4), 0, STRING_PARTS.size())
        .mapToObj(STRING_PARTS::get)
        .collect(Collectors.joining("", "\"", "\""));
  }

  private String createNumber(int maxScale) {
    long digits = random.nextLong() >> random.nextInt(Long.SIZE);
    return BigDecimal.valueOf(digits, random.nextInt(maxScale + 1)).toString();
  }

  private static Optional<Line> parseWithJackson(String json) {
    try (JsonParser parser = JACKSON.createParser(json)) {
      Map<String, Object> values = new HashMap<>();
      Set<String> names = new HashSet<>();
      boolean isValid = parser.nextToken() == JsonToken.START_OBJECT;
      while (isValid && parser.nextToken() != JsonToken.END_OBJECT) {
        String name = parser.currentName();
        isValid = names.add(name) || !NAMES.contains(name);
        if (parser.nextToken() != JsonToken.VALUE_NULL && NAMES.contains(name)) {
          values.put(name, readValue(parser));
        }
        parser.skipChildren();
      }
      for (String fieldName : NAMES) {
        isValid &=
            names.contains(fieldName) || names.stream().noneMatch(fieldName::equalsIgnoreCase);
      }
      return isValid && parser.nextToken() == null
          ? Optional.of(convertValues(values))
          : Optional.empty();
    } catch (IOException | RuntimeException e) {
      return Optional.empty();
    }
  }

  private static Object readValue(JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      List<Object> list = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        list.add(readValue(parser));
      }
      return list;
    }
    return parser.currentToken() == JsonToken.VALUE_STRING
        ? parser.getText()
        : new Literal(parser.getText());
  }

  private static Line convertValues(Map<String, Object> values) {
    return new Line(
        (String) requireNonNull(values.get("key")),
        scaleNumber(requireNonNull(values.get("n")), 0, RoundingMode.UNNECESSARY),
        scaleNumber(requireNonNull(values.get("amount")), 3, RoundingMode.UNNECESSARY),
        Optional.ofNullable(values.get("size"))
            .map(size -> Math.toIntExact(scaleNumber(size, 1, RoundingMode.DOWN))),
        Optional.ofNullable(values.get(LONG_NAME)).map(JsonDifferentialTest::convertDouble),
        Optional.ofNullable((List<?>) values.get("list"))
            .map(
                list ->
                    list.stream()
                        .map(element -> scaleNumber(element, 0, RoundingMode.UNNECESSARY))
                        .toList()));
  }

  private static long scaleNumber(Object literal, int scale, RoundingMode rounding) {
    BigDecimal value = new BigDecimal(((Literal) literal).text());
    // Beyond this, the exponent changes the running time but not the result.
    BigDecimal bounded =
        new BigDecimal(value.unscaledValue(), Math.max(-99, Math.min(99, value.scale())));
    return bounded.setScale(scale, rounding).unscaledValue().longValueExact();
  }

  private static double convertDouble(Object literal) {
    String text = ((Literal) literal).text();
    double value = Double.parseDouble(text);
    if (Double.isInfinite(value) || (value == 0) != (new BigDecimal(text).signum() == 0)) {
      throw new ArithmeticException(text + " is outside the range of double");
    }
    return value;
  }

  /** A token other than a string. */
  private record Literal(String text) {}
}
