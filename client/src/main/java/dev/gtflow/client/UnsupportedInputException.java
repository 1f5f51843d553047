package dev.gtflow.client;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** An input is compressed, an archive, or text in an encoding whose lines are not UTF-8 lines. */
public final class UnsupportedInputException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_SIGNATURE_BYTES = 512;

  /** How a format starts, with one character for each byte. No signature contains an LF. */
  private record Signature(String formatName, Pattern pattern) {
    Signature(String formatName, String regex) {
      this(formatName, Pattern.compile(regex, Pattern.DOTALL));
    }
  }

  private static final List<Signature> SIGNATURES =
      List.of(
          new Signature("gzip", "\\x1F\\x8B\\x08"),
          new Signature("zip", "PK(\\x03\\x04|\\x05\\x06|\\x07\\x08)"),
          new Signature("zstd", "\\x28\\xB5\\x2F\\xFD"),
          new Signature("xz", "\\xFD7zXZ\\x00"),
          new Signature("bzip2", "BZh[1-9]1AY&SY"),
          new Signature("lz4", "\\x04\\x22\\x4D\\x18"),
          new Signature("7z", "7z\\xBC\\xAF\\x27\\x1C"),
          new Signature("lzma", "\\x5D\\x00\\x00"),
          new Signature("lzip", "LZIP\\x01"),
          new Signature("compress", "\\x1F\\x9D"),
          new Signature("snappy", "\\xFF\\x06\\x00\\x00sNaPpY"),
          new Signature("rar", "Rar!\\x1A\\x07"),
          new Signature("tar", ".{256}\\x00ustar"),
          new Signature("an Office document", "\\xD0\\xCF\\x11\\xE0"),
          new Signature(
              "UTF-32",
              "\\xFF\\xFE\\x00\\x00|\\x00\\x00\\xFE\\xFF|(\\x00{3})?([ -\\xFF]\\x00{3}){2}"),
          // Without a mark: ASCII anywhere, a start in Latin, Cyrillic, Hebrew or Arabic, or a
          // short line.
          new Signature(
              "UTF-16",
              "\\xFF\\xFE|\\xFE\\xFF|.*?([\\t\\r -\\xFF]\\x00){3}|.?([^\\x00][\\x00\\x04-\\x06]){3}"
                  + "|\\x00?([^\\x00]\\x00){1,2}\\z"));

  /** Text can start with these too. */
  private static final Pattern ZLIB_HEADER = Pattern.compile("\\x78[\\x01\\x5E\\x9C\\xDA]");

  private final String formatName;

  private UnsupportedInputException(String formatName) {
    super("the input is " + formatName + ", not plain UTF-8 lines; unpack or convert it first");
    this.formatName = formatName;
  }

  /** Throws if an input whose first line is this slice has the signature of another format. */
  static void checkFirstLine(byte[] array, int start, int end) {
    int length = Math.min(end - start, MAX_SIGNATURE_BYTES);
    String prefix = new String(array, start, length, StandardCharsets.ISO_8859_1);
    for (Signature signature : SIGNATURES) {
      if (signature.pattern().matcher(prefix).lookingAt()) {
        throw new UnsupportedInputException(signature.formatName());
      }
    }
    if (ZLIB_HEADER.matcher(prefix).lookingAt()
        && StandardCharsets.UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(array, start, length), CharBuffer.allocate(length), false)
            .isError()) {
      throw new UnsupportedInputException("zlib");
    }
  }

  public String getFormatName() {
    return formatName;
  }
}
