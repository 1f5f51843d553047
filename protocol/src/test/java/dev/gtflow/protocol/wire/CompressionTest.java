package dev.gtflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private final Random random = new Random(1);
  private final Bytes numericText =
      Bytes.encodeUtf8(
          random.ints(10_000).mapToObj(Integer::toString).collect(Collectors.joining(",")));

  @Test
  void nibbleCodeRestoresEveryLengthAndNumberOfDistinctValues() {
    for (int length = 0; length < 600; length++) {
      int valueCount = 1 + random.nextInt(length % 2 == 0 ? 20 : 256);
      byte[] array = new byte[length + 3];
      for (int index = 0; index < array.length; index++) {
        array[index] = (byte) (length + random.nextInt(valueCount));
      }
      Bytes source = new Bytes(array, 3, length);

      Bytes encoded = new NibbleCode(source.slice(0, length / 4)).encode(source);

      assertThat(Compression.decompress(encoded, length)).isEqualTo(source);
    }
  }

  @Test
  void numericTextGetsTheNibbleCode() {
    Bytes compressed = compressAndVerify(numericText);

    assertThat(NibbleCode.isEncoding(compressed)).isTrue();
    assertThat(compressed.length()).isLessThan(numericText.length() / 2 + 32);
  }

  @Test
  void repetitiveTextGetsZstd() {
    assertThat(compressAndVerify(Bytes.encodeUtf8("12,34,".repeat(10_000))).length())
        .isLessThan(100);
  }

  @Test
  void blockThatDiffersFromItsSampleGetsZstd() {
    byte[] array = new byte[100_000];
    random.nextBytes(array);
    System.arraycopy(numericText.array(), 0, array, 0, 10_000);

    assertThat(compressAndVerify(Bytes.wrap(array)).length()).isLessThan(array.length + 32);
  }

  @Test
  void truncatedEncodingIsRefused() {
    Bytes encoded = Compression.compressBlock(numericText);

    for (int length : new int[] {1, 100, encoded.length() - 1}) {
      assertThatThrownBy(
              () -> Compression.decompress(encoded.slice(0, length), numericText.length()))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static Bytes compressAndVerify(Bytes source) {
    Bytes compressed = Compression.compressBlock(source);
    assertThat(Compression.decompress(compressed, source.length())).isEqualTo(source);
    assertThat(compressed.array().length).isLessThanOrEqualTo(2 * compressed.length() + 1);
    return compressed;
  }
}
