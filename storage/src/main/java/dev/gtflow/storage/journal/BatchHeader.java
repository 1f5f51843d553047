package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start and the end of a journal batch, whose content is: header, metadata, the shards' data,
 * padding, metadata, header. The two copies share no page.
 *
 * @param fileId tells the batch from the leftovers in a recycled file
 * @param position counts the journal's batches
 * @param batchLength the distance to the next batch in the file
 * @param clusterId 0 in version 1
 */
record BatchHeader(
    long fileId,
    FileFormat format,
    long position,
    int batchLength,
    int metadataLength,
    int metadataChecksum,
    long clusterId) {
  static final int BYTES = 64;

  /** Where the second copy starts within the batch's last sector. */
  static final int SECOND_COPY_OFFSET = Sectors.PAYLOAD_BYTES - BYTES;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  /** Returns the header in {@code source}, or null if there is no valid one for {@code fileId}. */
  static @Nullable BatchHeader decode(Bytes source, long fileId) {
    ByteBuffer buffer = source.asByteBuffer();
    if (buffer.getLong() != fileId
        || buffer.getInt(source.offset() + CHECKED_BYTES)
            != source.slice(0, CHECKED_BYTES).computeChecksum()) {
      return null;
    }
    return new BatchHeader(
        fileId,
        FileFormat.ofVersion(buffer.getInt()),
        buffer.getLong(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getLong());
  }

  Bytes encode() {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES);
    buffer.putLong(fileId).putInt(format.version).putLong(position);
    buffer.putInt(batchLength).putInt(metadataLength).putInt(metadataChecksum).putLong(clusterId);
    Bytes encoded = Bytes.wrap(buffer.array());
    buffer.putInt(CHECKED_BYTES, encoded.slice(0, CHECKED_BYTES).computeChecksum());
    return encoded;
  }

  /** Returns the length of the content that precedes the second copy of the metadata. */
  int getSecondCopyStart() {
    return batchLength / Sectors.BYTES * Sectors.PAYLOAD_BYTES - BYTES - metadataLength;
  }
}
