package dev.gtflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the word-at-a-time paths at every length and position. */
class AsciiTest {
  @Test
  void stringHasItsUtf8BytesWhereverAnotherCharacterIs() {
    for (int length : List.of(0, 1, 3, 7, 8, 9, 15, 16, 17, 25, 64, 65, 127, 128)) {
      for (int index = 0; index <= length; index++) {
        for (String character : List.of("", "\200", "ÿ", "š", "😀")) {
          String value = "a".repeat(index) + character + "b".repeat(length - index);
          byte[] bytes = Codecs.STRING.encode(value);
          assertThat(bytes).isEqualTo(value.getBytes(UTF_8));
          assertThat(Codecs.STRING.decode(bytes, 0, bytes.length)).isEqualTo(value);
          Encoder field = new Encoder();
          Codecs.STRING.write(field, value);
          assertThat(
                  Codecs.STRING.read(new Decoder().reset(field.getArray(), 0, field.getLength())))
              .isEqualTo(value);
        }
      }
    }
  }

  @Test
  void partialWordIsRightNearTheEndOfAnArray() {
    for (int arrayLength = 0; arrayLength < 20; arrayLength++) {
      byte[] array = new byte[arrayLength];
      for (int index = 0; index < arrayLength; index++) {
        array[index] = (byte) (0x81 + index);
      }
      for (int offset = 0; offset <= arrayLength; offset++) {
        for (int length = 0; length < Long.BYTES && offset + length <= arrayLength; length++) {
          byte[] word = Arrays.copyOf(Arrays.copyOfRange(array, offset, offset + length), 8);
          assertThat(Words.getPartialWord(array, offset, length)).isEqualTo(Words.getWord(word, 0));
        }
      }
    }
  }
}
