package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The sectors of a journal file. Each ends with the stamp of its batch and a CRC32C.
 *
 * <p>A torn write leaves a sector with its previous content: zeros, or an intact sector with
 * another stamp. Corruption leaves a sector that has neither its previous nor its new content.
 */
final class Sectors {
  static final int BYTES = 512;
  static final int PAYLOAD_BYTES = BYTES - 2 * Integer.BYTES;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;
  private static final Bytes ZEROS = Bytes.wrap(new byte[BYTES]);

  private Sectors() {}

  /** Returns the stamp of the batch at {@code batchOffset}. */
  static int computeStamp(long fileId, long batchOffset) {
    return Bytes.wrap(
            ByteBuffer.allocate(2 * Long.BYTES).putLong(fileId).putLong(batchOffset).array())
        .computeChecksum();
  }

  /** Completes the sector whose payload ends at the position of {@code buffer}. */
  static void appendTrailer(ByteBuffer buffer, int stamp, CRC32C checksum) {
    int end = buffer.putInt(stamp).position();
    checksum.reset();
    checksum.update(buffer.limit(end).position(end - CHECKED_BYTES));
    buffer.limit(buffer.capacity()).putInt((int) checksum.getValue());
  }

  static boolean hasStamp(Bytes sector, int stamp) {
    return sector.slice(PAYLOAD_BYTES, Integer.BYTES).asByteBuffer().getInt() == stamp;
  }

  /** Returns whether {@code sector} has content from before the batch with {@code stamp}. */
  static boolean isUnwritten(Bytes sector, int stamp) {
    return sector.equals(ZEROS) || (isIntact(sector) && !hasStamp(sector, stamp));
  }

  static boolean isIntact(Bytes sector) {
    return sector.slice(CHECKED_BYTES, Integer.BYTES).asByteBuffer().getInt()
        == sector.slice(0, CHECKED_BYTES).computeChecksum();
  }
}
