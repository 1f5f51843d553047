package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import java.io.IOException;

/** The versions of a journal file, and how each maps a batch's content to file offsets. */
enum FileFormat {
  /** Contiguous content with one copy of the metadata. It is read, but no longer written. */
  V1(1, FormatLevel.V1),
  /** Content in {@link Sectors}, with two copies of the metadata. */
  V2(2, FormatLevel.V2);

  /** Reads a range of a file into a new array. */
  interface Source {
    Bytes readBytes(long offset, int length) throws IOException;
  }

  final int version;
  final int metadataLevel;

  FileFormat(int version, int metadataLevel) {
    this.version = version;
    this.metadataLevel = metadataLevel;
  }

  static FileFormat ofVersion(int version) {
    FormatVersions.requireVersion("the journal", version, V1.version, V2.version);
    return version == V1.version ? V1 : V2;
  }

  /** Returns the file offset that follows {@code length} bytes of content at {@code offset}. */
  long skipContent(long offset, long length) {
    if (this == V1) {
      return offset + length;
    }
    long contentBytes = offset % Sectors.BYTES + length;
    return (offset / Sectors.BYTES + contentBytes / Sectors.PAYLOAD_BYTES) * Sectors.BYTES
        + contentBytes % Sectors.PAYLOAD_BYTES;
  }

  /** Reads {@code length} bytes of content at the file offset {@code offset}, unverified. */
  Bytes readContent(Source file, long offset, int length) throws IOException {
    Bytes stored = file.readBytes(offset, (int) (skipContent(offset, length) - offset));
    if (this == V2) {
      int target = Sectors.PAYLOAD_BYTES - (int) (offset % Sectors.BYTES);
      int source = target + Sectors.BYTES - Sectors.PAYLOAD_BYTES;
      for (; target < length; target += Sectors.PAYLOAD_BYTES, source += Sectors.BYTES) {
        System.arraycopy(
            stored.array(),
            source,
            stored.array(),
            target,
            Math.min(Sectors.PAYLOAD_BYTES, length - target));
      }
    }
    return stored.slice(0, length);
  }
}
