package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The constants and the checksum that the encoders and decoders of pages share. */
public final class PageLayout {
  /** The expiry of an entry that never expires. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** A data page starts with a byte that says whether its last key continues, and an expiry. */
  static final int DATA_HEADER_BYTES = 1 + Long.BYTES;

  // A record's first byte. A field without its bit is that of the key's previous record.
  static final int HAS_ATTRIBUTES = 0x80;
  static final int HAS_POSITION_LENGTH = 0x40;
  static final int HAS_VALUE_LENGTH = 0x20;

  /** The bits for the length of the position's suffix. If all are set, a varint follows. */
  static final int SUFFIX_MASK = 0x1F;

  // A record's attributes, which are one varint. The initial value, 0, is a put with schema 0.
  static final int KIND_MASK = 0x3;
  static final int COVERS = 0x4;
  static final int EXPIRES = 0x8;
  static final int SCHEMA_SHIFT = 4;

  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PageLayout() {}

  /** Returns whether {@code page} is the one that was written at {@code offset} of the run. */
  public static boolean isIntact(Bytes page, long runId, long offset) {
    return page.length() >= CHECKSUM_BYTES
        && (int) INT.get(page.array(), page.end() - CHECKSUM_BYTES)
            == computeChecksum(getContent(page), runId, offset);
  }

  static Bytes getContent(Bytes page) {
    return page.slice(0, page.length() - CHECKSUM_BYTES);
  }

  // It covers the location, so that a read from a wrong entry, shard or run is detected too.
  static int computeChecksum(Bytes content, long runId, long offset) {
    return content.computeChecksum() ^ Long.hashCode(KeyFilter.mixBits(runId + offset));
  }
}
