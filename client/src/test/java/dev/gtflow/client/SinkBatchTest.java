package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SinkBatchTest {
  enum Level {
    LOW,
    HIGH
  }

  record Sample(
      String text,
      long count,
      double ratio,
      boolean flag,
      byte[] data,
      Level level,
      List<Optional<Integer>> values,
      Map<String, Long> byName,
      Map<Long, String> byId) {}

  @Test
  void printsEveryKindOfField() {
    Sample sample =
        new Sample(
            "a\"\né",
            Long.MIN_VALUE,
            0.5,
            true,
            new byte[] {1, 2, 3},
            Level.HIGH,
            List.of(Optional.of(-1), Optional.empty()),
            Map.of("k", 2L),
            Map.of(3L, "v"));
    Codec<Sample> codec = Codecs.ofRecord(Sample.class);

    assertThat(createBatch(codec.getSchema(), codec.encode(sample)).toJson())
        .containsExactly(
            "{\"text\":\"a\\\"\\né\",\"count\":-9223372036854775808,\"ratio\":0.5,\"flag\":true,"
                + "\"data\":\"AQID\",\"level\":\"HIGH\",\"values\":[-1,null],"
                + "\"byName\":{\"k\":2},\"byId\":[[3,\"v\"]]}");
  }

  @Test
  void printsExtremeDoublesAndControlCharacters() {
    Codec<Map<String, List<Double>>> codec =
        Codecs.ofMap(Codecs.STRING, Codecs.ofList(Codecs.DOUBLE));
    List<Double> values = List.of(Double.NaN, Double.NEGATIVE_INFINITY, -0.0, Double.MIN_VALUE);
    assertThat(createBatch(codec.getSchema(), codec.encode(Map.of("\0\r\\", values))).toJson())
        .containsExactly("{\"\\u0000\\r\\\\\":[\"NaN\",\"-Infinity\",-0.0,4.9E-324]}");
  }

  @Test
  void escapesInvalidUtf8() {
    SinkBatch batch = createBatch(Codecs.TEXT.getSchema(), new byte[] {'a', -1}, new byte[] {'b'});

    assertThat(batch.toJson()).containsExactly("\"a\\uDCFF\"", "\"b\"");
  }

  @Test
  void keepsNestedOptionalsAndInvalidMapKeysDistinct() {
    var codec = Codecs.ofMap(Codecs.TEXT, Codecs.ofOptional(Codecs.ofOptional(Codecs.LONG)));
    Map<Text, Optional<Optional<Long>>> map = new LinkedHashMap<>();
    map.put(Text.wrap(new byte[] {-4}, 0, 1), Optional.empty());
    map.put(Text.wrap(new byte[] {-10}, 0, 1), Optional.of(Optional.empty()));
    map.put(Text.of("ü"), Optional.of(Optional.of(1L)));

    assertThat(createBatch(codec.getSchema(), codec.encode(map)).toJson())
        .containsExactly("{\"\\uDCFC\":null,\"\\uDCF6\":[null],\"ü\":[1]}");
  }

  @Test
  void decodesOnlyWithMatchingCodec() {
    SinkBatch batch = createBatch(Codecs.LONG.getSchema(), Codecs.LONG.encode(300L));

    assertThat(batch.decode(Codecs.LONG)).containsExactly(300L);
    assertThatThrownBy(() -> batch.decode(Codecs.STRING)).hasMessageContaining("the sink has long");
  }

  private static SinkBatch createBatch(Schema schema, byte[]... records) {
    WireWriter writer = new WireWriter();
    Stream.of(records).map(Bytes::wrap).forEach(writer::writeBytes);
    return new SinkBatch(0, 0, 0, records.length, writer.toBytes(), schema);
  }
}
