package dev.gtflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NibbleCodeTest {
  /** The count lets the optimizing compiler replace the decoder, which takes about 40,000 calls. */
  @Test
  void decodesSmallBlocksAlikeAfterCompilation() {
    Bytes source = Bytes.encodeUtf8("key11,1100,".repeat(30));
    Bytes encoded = new NibbleCode(source).encode(source);

    long wrongCount =
        IntStream.range(0, 500_000)
            .filter(call -> !NibbleCode.decode(encoded, source.length()).equals(source))
            .count();

    assertThat(wrongCount).isZero();
  }
}
