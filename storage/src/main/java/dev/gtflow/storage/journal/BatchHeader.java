package dev.gtflow.storage.journal;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a journal batch. The metadata, the shards' data and padding follow it.
 *
 * @param fileId tells the batch from the leftovers in a recycled file
 * @param position counts the journal's batches
 * @param batchLength the distance to the next batch, a multiple of {@link #BYTES}
 */
record BatchHeader(
    long fileId, long position, int batchLength, int metadataLength, int metadataChecksum) {
  static final int BYTES = 64;
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  /** Returns the header in {@code source}, or null if there is no valid one for {@code fileId}. */
  static @Nullable BatchHeader decode(Bytes source, long fileId) {
    ByteBuffer buffer = source.asByteBuffer();
    if (buffer.getLong() != fileId
        || buffer.getInt(source.offset() + CHECKED_BYTES)
            != source.slice(0, CHECKED_BYTES).computeChecksum()) {
      return null;
    }
    int version = buffer.getInt();
    FormatVersions.requireVersion("the journal", version, FORMAT_VERSION);
    return new BatchHeader(
        fileId, buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt());
  }

  Bytes encode() {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES);
    buffer.putLong(fileId).putInt(FORMAT_VERSION).putLong(position);
    buffer.putInt(batchLength).putInt(metadataLength).putInt(metadataChecksum);
    Bytes encoded = Bytes.wrap(buffer.array());
    buffer.putInt(CHECKED_BYTES, encoded.slice(0, CHECKED_BYTES).computeChecksum());
    return encoded;
  }
}
