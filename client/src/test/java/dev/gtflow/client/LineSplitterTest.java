package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineSplitterTest {
  private static final String LONGEST_LINE = "x".repeat(RecordCursor.MAX_RECORD_BYTES);

  @Property
  void agreesWithRegularExpressionAtAnyReadSize(
      @ForAll @Chars({'a', ' ', 'é', '\013', '\r', '\n', '\uFEFF'}) String text,
      @ForAll @IntRange(min = 1, max = 40) int readSize)
      throws IOException {
    List<String> expected =
        Stream.of(text.replaceFirst("\\A\uFEFF", "").split("\r?\n"))
            .filter(line -> !line.isEmpty())
            .toList();
    List<String> fromArray = new ArrayList<>();

    LineSplitter.splitLines(Bytes.encodeUtf8(text), collectInto(fromArray));

    assertThat(fromArray).isEqualTo(expected);
    assertThat(splitStream(text, readSize)).isEqualTo(expected);
  }

  @Test
  void limitExcludesByteOrderMarkAndTerminator() throws IOException {
    assertThat(splitStream("\uFEFF" + LONGEST_LINE + "\r\nb", 1))
        .containsExactly(LONGEST_LINE, "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5_000_000})
  void refusesLongLineWithItsNumber(int excessBytes) {
    assertThatThrownBy(
            () -> splitStream("a\n\n" + LONGEST_LINE + "x".repeat(excessBytes) + "\n", 50_000))
        .hasMessageContaining("line 3 ")
        .hasMessageContaining("1048576");
  }

  private static List<String> splitStream(String text, int readSize) throws IOException {
    List<String> lines = new ArrayList<>();
    InputStream input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(length, readSize));
          }
        };
    LineSplitter.splitLines(input, collectInto(lines));
    return lines;
  }

  private static LineSplitter.LineConsumer collectInto(List<String> lines) {
    return (array, offset, length) -> lines.add(new String(array, offset, length, UTF_8));
  }
}
