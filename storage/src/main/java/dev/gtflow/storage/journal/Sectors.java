package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import java.nio.ByteBuffer;

/**
 * The sectors of a journal file. Each ends with a trailer: the stamp of its batch, and a check
 * value of that stamp which also shows whether the sector is the batch's last.
 *
 * <p>A torn write leaves a sector with its previous content: zeros, or a valid trailer with another
 * stamp. If a batch fails its checksums without having such a sector, it is corrupt.
 */
final class Sectors {
  static final int BYTES = 512;
  static final int PAYLOAD_BYTES = BYTES - Long.BYTES;

  private static final Bytes ZEROS = Bytes.wrap(new byte[BYTES]);

  private Sectors() {}

  /** Returns the stamp of the batch at {@code batchOffset}. */
  static int computeStamp(long fileId, long batchOffset) {
    return computeChecksum(fileId, batchOffset);
  }

  static long computeTrailer(int stamp, boolean isLast) {
    return ((long) stamp << Integer.SIZE)
        | Integer.toUnsignedLong(computeChecksum(stamp, isLast ? -1 : 0));
  }

  static boolean hasTrailer(Bytes sector, int stamp, boolean isLast) {
    return getTrailer(sector) == computeTrailer(stamp, isLast);
  }

  static boolean hasStamp(Bytes sector, int stamp) {
    return hasTrailer(sector, stamp, false) || hasTrailer(sector, stamp, true);
  }

  /** Returns whether {@code sector} has content from before the batch with {@code stamp}. */
  static boolean isUnwritten(Bytes sector, int stamp) {
    int storedStamp = (int) (getTrailer(sector) >> Integer.SIZE);
    return sector.equals(ZEROS) || (storedStamp != stamp && hasStamp(sector, storedStamp));
  }

  private static long getTrailer(Bytes sector) {
    return sector.slice(PAYLOAD_BYTES, Long.BYTES).asByteBuffer().getLong();
  }

  private static int computeChecksum(long first, long second) {
    return Bytes.wrap(ByteBuffer.allocate(2 * Long.BYTES).putLong(first).putLong(second).array())
        .computeChecksum();
  }
}
