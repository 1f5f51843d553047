package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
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

    RecordSplitter.splitRecords(Bytes.encodeUtf8(text), Optional.empty(), collectInto(fromArray));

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

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void refusesWideEncodingsWithOrWithoutByteOrderMark(String charset) throws IOException {
    assertRefused("\uFEFFa\nb\n".getBytes(charset), charset.substring(0, 6));
    assertRefused("Müller,1\nb,2\n".getBytes(charset), charset.substring(0, 6));
  }

  @Test
  void refusesCompressedInput() throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    ByteArrayOutputStream zip = new ByteArrayOutputStream();
    try (OutputStream gzipStream = new GZIPOutputStream(gzip);
        ZipOutputStream zipStream = new ZipOutputStream(zip)) {
      gzipStream.write("a,1\n".getBytes(UTF_8));
      zipStream.putNextEntry(new ZipEntry("input.csv"));
      zipStream.write("a,1\n".getBytes(UTF_8));
    }

    assertRefused(gzip.toByteArray(), "gzip");
    assertRefused(zip.toByteArray(), "zip");
  }

  @ParameterizedTest
  @ValueSource(strings = {"17\t2\n18\t3\n", "груз\nгруз,1\n", "Łódź,12\n", "東京,125\n", "7\n8\n"})
  void refusesUtf16ThatDoesNotStartWithThreeLetters(String text) {
    assertRefused(text.getBytes(UTF_16LE), "UTF-16");
    assertRefused(text.getBytes(UTF_16BE), "UTF-16");
  }

  @Test
  void refusesZlibAndLzmaButNotSimilarText() throws IOException {
    assertRefused(
        new DeflaterInputStream(new ByteArrayInputStream("a,1\n".getBytes(UTF_8))).readAllBytes(),
        "zlib");
    assertRefused(HexFormat.of().parseHex("5d00008000ffffffffffffffff00308b"), "lzma");

    for (String line : List.of("x^2,4", "x\1y\1z\1", "truck\0001\000café")) {
      assertThat(splitStream(line, 100)).containsExactly(line);
    }
  }

  private static void assertRefused(byte[] input, String formatName) {
    List<String> lines = new ArrayList<>();
    assertThatThrownBy(
            () ->
                RecordSplitter.splitRecords(
                    Bytes.wrap(input), Optional.empty(), collectInto(lines)))
        .hasMessageContaining("is " + formatName);
    assertThatThrownBy(
            () ->
                RecordSplitter.splitRecords(
                    new ByteArrayInputStream(input), Optional.empty(), collectInto(lines)))
        .hasMessageContaining("is " + formatName);
    assertThat(lines).isEmpty();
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
    RecordSplitter.splitRecords(input, Optional.empty(), collectInto(lines));
    return lines;
  }

  private static RecordSplitter.RecordConsumer collectInto(List<String> lines) {
    return (line, lineNumber) -> lines.add(line.toString());
  }
}
