package dev.gtflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.net.Peer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireFormatTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Tree permits Leaf, Branch, Absent {}

  @Tag(1)
  record Leaf(Color color) implements Tree {}

  @Tag(0)
  record Branch(List<Tree> children) implements Tree {}

  /** Added after the others, and sorts before them. */
  @Tag(2)
  record Absent() implements Tree {}

  sealed interface Untagged {
    record Only() implements Untagged {}
  }

  record Original(String name, long count) {}

  record Extended(
      String name,
      @Since(FormatLevel.V2) List<String> labels,
      long count,
      @Since(FormatLevel.V2) @Nullable Peer peer) {}

  record Sample(
      boolean flag,
      int count,
      long offset,
      double ratio,
      @Nullable String note,
      Bytes payload,
      Optional<Peer> peer,
      Map<String, List<Long>> positions,
      long[] longs,
      int[] ints,
      Tree tree) {}

  private static final WireFormat<Sample> FORMAT = WireFormat.of(Sample.class);

  @Property(tries = 300)
  void decodesWhatItEncoded(@ForAll int count, @ForAll long offset, @ForAll boolean flag) {
    Sample sample = createSample(count, offset, flag);
    assertThat(FORMAT.decode(FORMAT.encode(sample)))
        .usingRecursiveComparison()
        .withEqualsForType(Bytes::equals, Bytes.class)
        .isEqualTo(sample);
  }

  @Property(tries = 5000)
  void damagedInputIsMalformedOrAValidValue(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] encoded =
        FORMAT.encode(createSample(random.nextInt(), random.nextLong(), true)).toArray();
    for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
      encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
    }
    Bytes damaged =
        new Bytes(
            encoded, 0, random.nextBoolean() ? encoded.length : random.nextInt(encoded.length));
    Sample decoded;
    try {
      decoded = FORMAT.decode(damaged);
    } catch (RuntimeException e) {
      assertThat(e).isInstanceOf(MalformedDataException.class);
      return;
    }
    Bytes canonical = FORMAT.encode(decoded);
    assertThat(FORMAT.encode(FORMAT.decode(canonical))).isEqualTo(canonical);
  }

  @Test
  void refusesExcessiveNesting() {
    Tree tree = new Leaf(Color.RED);
    for (int depth = 0; depth < 100; depth++) {
      tree = new Branch(List.of(tree));
    }
    Bytes encoded = WireFormat.of(Tree.class).encode(tree);
    assertThatThrownBy(() -> WireFormat.of(Tree.class).decode(encoded))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("nested");
  }

  @Test
  void keepsTheEncodingOfStoredData() {
    Bytes encoded = FORMAT.encode(createSample(-2, 300, true));
    assertThat(HexFormat.of().formatHex(encoded.toArray()))
        .isEqualTo("0103d804000000000000e03f01016e01700101680201016b01d80401d804010300010101");
  }

  @Test
  void refusesSubtypeWithoutTag() {
    assertThatThrownBy(() -> WireFormat.of(Untagged.class)).hasMessageContaining("unique @Tag");
  }

  @Test
  void readsAddedComponentsAsEmptyFromOlderData() {
    WireFormat<Extended> format = WireFormat.of(Extended.class);
    Bytes original = WireFormat.of(Original.class).encode(new Original("a", 7));
    assertThat(format.decode(original, FormatLevel.V1))
        .isEqualTo(new Extended("a", List.of(), 7, null));
    Extended extended = new Extended("a", List.of("b"), 7, new Peer("h", 1));
    assertThat(format.decode(format.encode(extended))).isEqualTo(extended);
  }

  private static Sample createSample(int count, long offset, boolean flag) {
    return new Sample(
        flag,
        count,
        offset,
        0.5,
        flag ? "n" : null,
        Bytes.encodeUtf8("p"),
        flag ? Optional.of(new Peer("h", 1)) : Optional.empty(),
        Map.of("k", List.of(offset)),
        new long[] {offset},
        new int[] {count},
        new Branch(List.of(new Leaf(Color.GREEN))));
  }
}
