package dev.gtflow.api.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FieldReaderTest {
  private static final Pattern DIGIT = Pattern.compile("[0-9]");
  private static final List<String> NOISE =
      List.of(
          "", " ", ",", ".", "-", "0", "9", "/", ":", "a", "Z", "_", "@", "[", "`", "{", "\t", "\r",
          "\0", "é", "\uFEFF");

  /** A field of a random format, with an independent definition of its syntax. */
  private record Column(
      Supplier<String> generator,
      String pattern,
      UnaryOperator<String> reference,
      Function<FieldReader, Object> getter) {}

  @Property(tries = 150)
  void agreesWithRegularExpressionsOnRandomFormats(@ForAll long seed) {
    Random random = new Random(seed);
    char delimiter = ",;|\t".charAt(random.nextInt(4));
    LineFormat format = new LineFormat(delimiter);
    List<Column> columns =
        Stream.generate(() -> addRandomColumn(format, random)).limit(random.nextInt(1, 7)).toList();
    FieldReader reader = format.createReader();
    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      List<String> lines =
          Stream.generate(() -> generateLine(columns, random))
              .limit(random.nextInt(1, TextBatch.MAX_SIZE + 1))
              .toList();
      TextBatch batch = createBatch(lines, delimiter, random);
      for (int index = 0; index < lines.size(); index++) {
        Text line = batch.getRecord(index);
        assertParsed(reader, line, delimiter, columns);
        assertParsed(reader, line.copy(), delimiter, columns);
        assertParsed(reader, embedLine(line.toString(), random), delimiter, columns);
      }
    }
  }

  /** Lines of one shape take the path for common suffixes, and the mutated ones its exceptions. */
  @Property(tries = 300)
  void agreesWithRegularExpressionsWhenNearlyAllLinesHaveOneShape(@ForAll long seed) {
    Random random = new Random(seed);
    LineFormat format = new LineFormat(',');
    List<Column> columns =
        Stream.generate(() -> addRandomColumn(format, random)).limit(random.nextInt(1, 5)).toList();
    List<String> shapes = columns.stream().map(FieldReaderTest::drawValidField).toList();
    List<String> lines =
        Stream.generate(() -> varyShapes(columns, shapes, random))
            .map(line -> random.nextInt(50) == 0 ? mutateLine(line, random) : line)
            .limit(random.nextInt(1, TextBatch.MAX_SIZE + 1))
            .toList();
    FieldReader reader = format.createReader();
    TextBatch batch = createBatch(lines, ',', random);

    for (int index = 0; index < lines.size(); index++) {
      assertParsed(reader, batch.getRecord(index), ',', columns);
    }
  }

  @Test
  void parsesLinesOfSeveralBatchesInAnyOrder() {
    Random random = new Random(1);
    LineFormat format = new LineFormat(',');
    LineFormat.TextField name = format.addIdentifier(9);
    LineFormat.NumberField number = format.addUnsigned(9);
    FieldReader reader = format.createReader();
    List<TextBatch> batches =
        Stream.of("a,", "bb,1")
            .map(prefix -> IntStream.range(0, 50).mapToObj(index -> prefix + index).toList())
            .map(lines -> createBatch(lines, ',', random))
            .toList();

    for (int count = 0; count < 1000; count++) {
      Text line = batches.get(random.nextInt(2)).getRecord(random.nextInt(50));
      assertThat(reader.parseLine(line)).isTrue();
      assertThat(line).hasToString(reader.get(name) + "," + reader.get(number));
    }
  }

  @Test
  void truncatesDecimalsTowardZero() {
    LineFormat format = new LineFormat(';');
    LineFormat.NumberField negative = format.addDecimal(4, 1);
    LineFormat.NumberField integer = format.addDecimal(4, 6);
    FieldReader reader = format.createReader();

    assertThat(reader.parseLine(Text.of(" -18.29 ;0041"))).isTrue();
    assertThat(reader.get(negative)).isEqualTo(-182);
    assertThat(reader.get(integer)).isEqualTo(41_000_000);
  }

  @Test
  void anExactDecimalRefusesNonzeroDigitsBeyondItsScale() {
    LineFormat format = new LineFormat(',');
    LineFormat.NumberField cents = format.addExactDecimal(4, 2);
    FieldReader reader = format.createReader();
    List<String> lines =
        List.of(
            "0.009",
            "0.009",
            "-1.2300001",
            "1.230000001",
            "1.23",
            "-1.2300000",
            "1.230000000",
            "4",
            "0.5");
    TextBatch batch = createBatch(lines, ',', new Random(1));

    assertThat(
            IntStream.range(0, lines.size())
                .mapToLong(
                    index -> reader.parseLine(batch.getRecord(index)) ? reader.get(cents) : -1))
        .containsExactly(-1L, -1L, -1L, -1L, 123L, -123L, 123L, 400L, 50L);
  }

  @Test
  void refusesAmbiguousDelimitersAndNumbersBeyondLong() {
    assertThatThrownBy(() -> new LineFormat('-')).hasMessageContaining("delimiter '-'");
    assertThatThrownBy(() -> new LineFormat(',').addDecimal(10, 9))
        .hasMessageContaining("at most 18");
  }

  private static Column addRandomColumn(LineFormat format, Random random) {
    int limit = random.nextInt(1, 19);
    int scale = random.nextInt(Math.min(10, 19 - limit));
    Supplier<String> integers =
        () -> generateString("0123456789", random.nextInt(limit + 2), random);
    Supplier<String> words =
        () -> generateString("AZaz09_-", random.nextInt(2 * limit + 2), random);
    Supplier<String> decimals =
        () -> {
          String fraction =
              generateString(
                  "0123456789", random.nextBoolean() ? scale : random.nextInt(12), random);
          return (random.nextBoolean() ? "-" : "")
              + integers.get()
              + (fraction.isEmpty() ? "" : "." + fraction);
        };
    String decimalPattern = "-?[0-9]{1," + limit + "}(\\.[0-9]+)?";
    UnaryOperator<String> scaled =
        field -> new BigDecimal(field).movePointRight(scale).toBigInteger().toString();
    switch (random.nextInt(5)) {
      case 0 -> {
        var field = format.addText();
        return new Column(words, "(?s).*", text -> text, reader -> reader.get(field));
      }
      case 1 -> {
        var field = format.addIdentifier(2 * limit);
        return new Column(
            words, "[A-Za-z0-9_-]{1," + 2 * limit + "}", text -> text, reader -> reader.get(field));
      }
      case 2 -> {
        var field = format.addUnsigned(limit);
        return new Column(
            integers,
            "[0-9]{1," + limit + "}",
            text -> new BigInteger(text).toString(),
            reader -> reader.get(field));
      }
      case 3 -> {
        var field = format.addDecimal(limit, scale);
        return new Column(decimals, decimalPattern, scaled, reader -> reader.get(field));
      }
      default -> {
        var field = format.addOptionalDecimal(limit, scale);
        return new Column(
            () -> random.nextBoolean() ? "" : decimals.get(),
            "|" + decimalPattern,
            text -> text.isEmpty() ? "-7" : scaled.apply(text),
            reader -> reader.getOrDefault(field, -7));
      }
    }
  }

  private static String drawValidField(Column column) {
    return Stream.generate(column.generator())
        .filter(field -> field.matches(column.pattern()))
        .findFirst()
        .orElseThrow();
  }

  /** Replaces the digits of each field, and leaves some optional fields empty. */
  private static String varyShapes(List<Column> columns, List<String> shapes, Random random) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                "".matches(columns.get(index).pattern()) && random.nextInt(3) == 0
                    ? ""
                    : DIGIT
                        .matcher(shapes.get(index))
                        .replaceAll(digit -> generateString("0123456789", 1, random)))
        .collect(Collectors.joining(","));
  }

  private static String generateString(String alphabet, int length, Random random) {
    return random
        .ints(length, 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static String mutateLine(String line, Random random) {
    int start = random.nextInt(line.length() + 1);
    int end = Math.min(line.length(), start + random.nextInt(2));
    return switch (random.nextInt(6)) {
      case 0 -> line.substring(0, start);
      case 1, 2 ->
          mutateLine(
              line.substring(0, start)
                  + NOISE.get(random.nextInt(NOISE.size()))
                  + line.substring(end),
              random);
      default -> line;
    };
  }

  private static String generateLine(List<Column> columns, Random random) {
    return mutateLine(
        columns.stream().map(column -> column.generator().get()).collect(Collectors.joining(",")),
        random);
  }

  /** Surrounds a line that has no batch with bytes that would continue its last field. */
  private static Text embedLine(String line, Random random) {
    String suffix =
        generateString("1112,.", random.nextBoolean() ? 100 : random.nextInt(20), random);
    return Text.wrap(("1," + line + suffix).getBytes(UTF_8), 2, line.getBytes(UTF_8).length);
  }

  /** Surrounds the lines with bytes that would continue them, or with the ends of the array. */
  private static TextBatch createBatch(List<String> lines, char delimiter, Random random) {
    int offset = random.nextBoolean() ? 500 : random.nextInt(20);
    byte[] padding = generateString("1112." + delimiter, offset, random).getBytes(UTF_8);
    Encoder encoder = new Encoder();
    encoder.writeRaw(padding, 0, offset);
    lines.forEach(line -> Codecs.STRING.write(encoder, line.replace(',', delimiter)));
    int length = encoder.getLength() - offset;
    encoder.writeRaw(padding, 0, offset);
    byte[] array = Arrays.copyOf(encoder.getArray(), encoder.getLength());
    return new TextBatch(array, offset, length, length);
  }

  private static void assertParsed(
      FieldReader reader, Text line, char delimiter, List<Column> columns) {
    String[] fields =
        Stream.of(line.toString().split(Pattern.quote(String.valueOf(delimiter)), -1))
            .map(field -> field.replaceAll("^ +| +\\z", ""))
            .toArray(String[]::new);
    boolean isValid =
        fields.length == columns.size()
            && IntStream.range(0, fields.length)
                .allMatch(index -> fields[index].matches(columns.get(index).pattern()));

    assertThat(reader.parseLine(line)).as(() -> "'" + line + "' of " + columns).isEqualTo(isValid);
    for (int index = 0; isValid && index < fields.length; index++) {
      Column column = columns.get(index);
      assertThat(column.getter().apply(reader))
          .as("'%s'", line)
          .hasToString(column.reference().apply(fields[index]));
    }
  }
}
