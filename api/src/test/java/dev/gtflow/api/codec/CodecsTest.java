package dev.gtflow.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecsTest {
  private enum Color {
    RED,
    GREEN
  }

  private record Point(int x, long y) {}

  private record Composite(
      boolean flag,
      double ratio,
      String name,
      Text text,
      Color color,
      Optional<Long> limit,
      List<Point> points,
      Map<String, Integer> counts) {}

  private record Tree(List<Tree> children) {}

  private record Timeout(char duration) {}

  private record Label(String value) {}

  private static final Codec<Composite> COMPOSITE = Codecs.ofRecord(Composite.class);

  @Property(tries = 200)
  void decodesWhatItEncodedAndRefusesEveryPrefix(
      @ForAll boolean flag, @ForAll double ratio, @ForAll int x, @ForAll long y) {
    Composite value =
        new Composite(
            flag,
            ratio,
            "é" + x,
            Text.of("t" + y),
            flag ? Color.RED : Color.GREEN,
            Optional.of(y).filter(unused -> flag),
            List.of(new Point(x, y), new Point(-x, ~y)),
            Map.of("a", x));
    byte[] bytes = COMPOSITE.encode(value);

    assertThat(COMPOSITE.decode(bytes, 0, bytes.length)).isEqualTo(value);
    for (int length : IntStream.range(0, bytes.length).toArray()) {
      assertThatThrownBy(() -> COMPOSITE.decode(bytes, 0, length))
          .isInstanceOf(CodecException.class);
    }
  }

  @Test
  void keepsTheStoredFormat() {
    assertThat(Codecs.ofRecord(Point.class).encode(new Point(-1, 64)))
        .containsExactly(0x01, 0x80, 0x01);
    assertThat(Codecs.ofRecord(Label.class).encode(new Label("ab"))).containsExactly(2, 'a', 'b');
    assertThat(Codecs.STRING.encode("ab")).containsExactly('a', 'b');
    assertThat(Codecs.BYTES.decode(new byte[] {1, 2, 3}, 1, 2)).containsExactly(2, 3);
  }

  @Test
  void encodesVarintsOfEveryLength() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {1L << bit, (2L << bit) - 1}) {
        Encoder encoder = new Encoder();
        encoder.writeUnsigned(value);
        assertThat(encoder.getLength()).isEqualTo(bit / 7 + 1);
        // With spare bytes the decoder reads a word, and without them single bytes.
        for (byte[] bytes : List.of(encoder.getArray(), encoder.toByteArray())) {
          assertThat(new Decoder().reset(bytes, 0, encoder.getLength()).readUnsigned())
              .isEqualTo(value);
        }
      }
    }
  }

  @Test
  void refusesUnpairedSurrogates() {
    for (String value : List.of("a\uD83D", "a\uDE00", "a\uD83Db", "a\uDE00\uD83D", "a\uD83D😀")) {
      assertThatThrownBy(() -> Codecs.ofRecord(Label.class).encode(new Label(value)))
          .isInstanceOf(CodecException.class)
          .hasMessageContaining("at index 1");
    }
    assertThat(Text.of("?😀😀").toString()).isEqualTo("?😀😀");
  }

  @Test
  void describesTheSchema() {
    assertThat(COMPOSITE.getSchema().describeStructure())
        .isEqualTo(
            "Composite(flag: boolean, ratio: double, name: string, text: string,"
                + " color: Color{RED, GREEN}, limit: optional<long>,"
                + " points: list<Point(x: int, y: long)>, counts: map<string, int>)");
  }

  @Test
  void explainsUnsupportedTypesAndNulls() {
    assertThatThrownBy(() -> Codecs.ofRecord(Tree.class)).hasMessageContaining("Tree is recursive");
    assertThatThrownBy(() -> Codecs.ofRecord(Timeout.class))
        .hasMessageContaining("Timeout.duration uses unsupported type char");
    assertThatThrownBy(() -> Codecs.ofRecord(Label.class).encode(new Label(null)))
        .hasMessageContaining("null in Label; use Optional");
  }

  @Property
  void anyBytesSurviveDecodingAsAString(@ForAll byte[] bytes) {
    assertThat(Codecs.STRING.encode(Codecs.STRING.decode(bytes, 0, bytes.length))).isEqualTo(bytes);
  }

  @Test
  void refusesBytesAfterTheRecord() {
    assertThatThrownBy(() -> Codecs.LONG.decode(new byte[] {2, 0}, 0, 2))
        .hasMessageContaining("1 bytes follow");
  }

  @Test
  void mapsAreEqualInAnyOrder() {
    Codec<Map<Long, Long>> codec = Codecs.ofMap(Codecs.LONG, Codecs.LONG);
    TreeMap<Long, Long> map = new TreeMap<>(Map.of(1L, 2L, 3L, 4L));
    assertThat(Encodings.areEqual(codec, map, map.descendingMap())).isTrue();
    assertThat(Encodings.areEqual(codec, map, Map.of(1L, 4L, 3L, 2L))).isFalse();
  }
}
