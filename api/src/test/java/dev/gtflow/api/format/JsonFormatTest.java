package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFormatTest {
  enum Status {
    OPEN,
    PAID
  }

  record Item(String sku, int quantity) {}

  record Order(
      @FieldName("customer_id") String customer,
      long id,
      @Decimal(scale = 2) long amount,
      double weight,
      boolean gift,
      Status status,
      Optional<String> note,
      List<Item> items,
      Map<String, Optional<Long>> counts) {}

  record Flat(String key, long count, Optional<Integer> size) {
    Flat {
      if (count == -13) {
        throw new IllegalArgumentException("count is -13");
      }
    }
  }

  record Limited(
      @Identifier(maxLength = 3) String id,
      @Range(max = 25) @Decimal(scale = 1) Optional<Integer> rate) {}

  record Numbers(
      Optional<Long> integer,
      @Decimal(scale = 2) Optional<Long> exact,
      @Decimal(scale = 2, truncate = true) Optional<Long> truncated,
      Optional<Double> real) {}

  @Test
  void decodesEveryKindInAnyOrder() {
    String line =
        """
         {"counts": {"a": 1, "b": null}, "unknown": [{"id": 9, "x": "}"}, -0.5e+3, true, null],
          "items": [{"quantity": 2, "sku": "\\u00e9\\ud83d\\ude00\\n\\"é"}], "status": "paid", "gift": false,
          "weight": 0.1, "amount": -12.3, "id": 9223372036854775807, "customer\\u005fid": "C1"}\t
        """;

    assertThat(decodeLine(Order.class, line))
        .isEqualTo(
            new Order(
                "C1",
                Long.MAX_VALUE,
                -1230,
                0.1,
                false,
                Status.PAID,
                Optional.empty(),
                List.of(new Item("é😀\n\"é", 2)),
                Map.of("a", Optional.of(1L), "b", Optional.empty())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"key":"a","count":1,"count":1}        | field "count" occurs twice
      {"key":"a","count":1,"k\\u0065y":"b"}  | field "key" occurs twice
      {"key":"a","size":null,"size":1}       | field "size" occurs twice
      {"key":"a"}                            | field "count" is missing
      {"key":"a","count":1,"Size":2}         | member "Size" has another letter case
      {"key":"a","count":null}               | field "count": expected a number at byte 20, got 'n'
      {"key":"a","count":"1"}                | expected a number
      {"key":7,"count":1}                    | field "key": expected a string
      {"key":"a","count":1.5}                | "1.5" is not an integer
      {"key":"a","count":1e-999999999}       | is not an integer
      {"key":"a","count":1e999999999}        | outside the range of long
      {"key":"a","count":9223372036854775808}| outside the range of long
      {"key":"a","size":2147483648}          | outside the range of int
      {"key":"a","count":01}                 | expected ',' or '}'
      {"key":"a","count":1,}                 | expected a member name
      {"key":"a","count":1}{}                | expected the end of the line
      {"key":"a                              | expected a closing quote
      {"key":"\\udc80","count":1}            | U+DC80 is an unpaired surrogate
      {"key":"\\x41","count":1}              | expected an escape
      [{"key":"a","count":1}]                | expected an object
      """)
  void producerAndDecoderGiveTheSameReason(String line, String reason) {
    String error =
        RecordFormat.ofJson(Flat.class)
            .getSourceFormat()
            .createParser()
            .findError(Text.of(line))
            .orElseThrow();

    assertThat(error).contains(reason);
    assertThatThrownBy(() -> decodeLine(Flat.class, line))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessage(error);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e9", "c0af", "eda080", "f4908080", "e282"})
  void refusesInvalidUtf8(String hex) {
    String key = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    byte[] line = ("{\"count\":1,\"key\":\"" + key + "\"}").getBytes(ISO_8859_1);
    RecordDecoder<Flat> decoder = RecordFormat.ofJson(Flat.class).createDecoder();

    assertThatThrownBy(() -> decoder.decodeLine(Text.wrap(line, 0, line.length)))
        .hasMessageContaining("is not valid UTF-8");
  }

  @Test
  void convertsNumbersExactly() {
    assertThat(
            decodeLine(
                Numbers.class,
                "{\"integer\":-9223372036854775808,\"exact\":1.2500,\"truncated\":-0.019,\"real\":-0}"))
        .isEqualTo(
            new Numbers(
                Optional.of(Long.MIN_VALUE),
                Optional.of(125L),
                Optional.of(-1L),
                Optional.of(-0.0)));
    assertThat(
            decodeLine(
                Numbers.class,
                "{\"integer\":1.5e3,\"exact\":5E-2,\"truncated\":1e-999999999,\"real\":1.7976931348623157e308}"))
        .isEqualTo(
            new Numbers(
                Optional.of(1500L),
                Optional.of(5L),
                Optional.of(0L),
                Optional.of(Double.MAX_VALUE)));
    assertThatThrownBy(() -> decodeLine(Numbers.class, "{\"exact\":1.005}"))
        .hasMessageContaining("more than 2 fraction digits");
    assertThatThrownBy(() -> decodeLine(Numbers.class, "{\"real\":1e309}"))
        .hasMessageContaining("range of double");
    assertThatThrownBy(() -> decodeLine(Numbers.class, "{\"real\":1e-400}"))
        .hasMessageContaining("range of double");
  }

  @Test
  void refusesInputAboveTheLimits() {
    assertThatThrownBy(() -> decodeLine(Flat.class, "{\"x\":" + "[".repeat(500_000)))
        .hasMessageContaining("limit of 128 levels");
    assertThatThrownBy(() -> decodeLine(Flat.class, "{\"count\":" + "1".repeat(500_000)))
        .hasMessageContaining("limit of 1000 characters");
  }

  @Test
  void enforcesDeclaredLimits() {
    assertThat(decodeLine(Limited.class, "{\"id\":\"a-1\",\"rate\":2.5}"))
        .isEqualTo(new Limited("a-1", Optional.of(25)));
    assertThatThrownBy(() -> decodeLine(Limited.class, "{\"rate\":2.6,\"id\":\"a\",\"padding\":0}"))
        .hasMessage("field \"rate\": \"2.6\" is above 2.5");
    assertThatThrownBy(() -> decodeLine(Limited.class, "{\"id\":\"a b\",\"padding\":0}"))
        .hasMessageContaining("1 to 3 characters");
  }

  @Test
  void constructorExceptionInvalidatesTheLine() {
    assertThatThrownBy(() -> decodeLine(Flat.class, "{\"key\":\"a\",\"count\":-13}"))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("count is -13");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"key\":\"a/é\",\"count\":100}",
        " { \"count\" : 1e2 , \"k\\u0065y\" : \"\\u0061\\/\\u00E9\" } ",
        "{\"x\":{\"key\":\"b\",\"count\":1},\"y\":\"\\\"key\\\":\\\"c\",\"key\":\"a/é\",\"count\":100.0}"
      })
  void keyDoesNotDependOnSpelling(String line) {
    RecordParser parser = RecordFormat.ofJson(Flat.class).getSourceFormat().createParser();

    assertThat(parser.extractKey(Text.of(line), 0).toByteArray())
        .isEqualTo(Codecs.STRING.encode("a/é"));
    assertThat(parser.extractKey(Text.of(line), 1).toByteArray())
        .isEqualTo(Codecs.LONG.encode(100L));
  }

  @Test
  void refusesKeyThatProducersCannotEncode() {
    RecordFormat<Flat> format = RecordFormat.ofJson(Flat.class);

    assertThatThrownBy(() -> format.getKeyFieldIndex("count", Codecs.STRING))
        .hasMessageContaining("has type long");
    assertThatThrownBy(() -> format.getKeyFieldIndex("id", Codecs.STRING))
        .hasMessageContaining("[key, count, size]");
  }

  private static <T extends Record> T decodeLine(Class<T> type, String line) {
    RecordFormat<T> format = RecordFormat.ofJson(type).withProducerParsing();
    T record = format.createDecoder().decodeLine(Text.of(line));
    Text encoded = new LineEncoder(format.getSourceFormat(), -1).encodeLine(Text.of(line));
    assertThat(encoded.slice(LineEncoder.MARKER_LENGTH, encoded.getLength()).toByteArray())
        .isEqualTo(format.getCodec().encode(record));
    return record;
  }
}
