package dev.gtflow.runtime.source;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/**
 * Versions a checkpoint section whose first format had no version. No section of that format starts
 * with a zero byte and has more bytes, so later ones start with a zero and their format level.
 */
public final class SectionFormat {
  private static final int HEADER_BYTES = 2;

  private SectionFormat() {}

  public static <T> List<Bytes> encode(Class<T> type, T section, int level) {
    return WireWriter.collectParts(
        writer -> {
          writer.writeByte(0);
          writer.writeByte(level);
          WireFormat.of(type).write(writer, section, level);
        });
  }

  public static boolean isUnversioned(Bytes data) {
    return data.length() < HEADER_BYTES || data.array()[data.offset()] != 0;
  }

  public static int readLevel(Bytes data) {
    if (isUnversioned(data)) {
      return FormatLevel.V1;
    }
    int level = data.array()[data.offset() + 1];
    FormatVersions.requireVersion(
        "a checkpoint section", level, FormatLevel.V2, FormatLevel.CURRENT);
    return level;
  }

  public static <T> T decode(Class<T> type, Bytes data) {
    int headerBytes = isUnversioned(data) ? 0 : HEADER_BYTES;
    return WireFormat.of(type)
        .decode(data.slice(headerBytes, data.length() - headerBytes), readLevel(data));
  }
}
