package dev.gtflow.client;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Base64;
import java.util.Map;
import java.util.function.Function;

/** The URL-safe text form of cursors and resume tokens: a version, the value and a checksum. */
final class TokenText {
  private TokenText() {}

  static <T> String encode(Class<T> type, int formatVersion, T value) {
    return encode(type, formatVersion, FormatLevel.BASE, value);
  }

  static <T> String encode(Class<T> type, int formatVersion, int level, T value) {
    WireWriter writer = new WireWriter();
    writer.writeByte(formatVersion);
    WireFormat.of(type).write(writer, value, level);
    writer.writeFixedInt(writer.toBytes().computeChecksum());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toBytes().toArray());
  }

  static <T> T decode(
      Class<T> type, String text, Map<Integer, Function<Bytes, T>> decodersByVersion) {
    try {
      WireReader reader = new WireReader(Bytes.wrap(Base64.getUrlDecoder().decode(text.strip())));
      Bytes content = reader.readRaw(Math.max(1, reader.getRemaining() - Integer.BYTES));
      int checksum = reader.readFixedInt();
      Function<Bytes, T> decoder = decodersByVersion.get((int) content.array()[0]);
      if (content.computeChecksum() != checksum || decoder == null) {
        throw new MalformedDataException("its checksum or format version differs");
      }
      return decoder.apply(content.slice(1, content.length() - 1));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException(
          "the text is not a valid " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
