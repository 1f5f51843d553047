package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the batches of one journal file. It only reads, and every method blocks. */
final class FileScanner implements Closeable {
  private static final int MAX_UNREADABLE_SECTOR_COUNT = 32;
  private static final int SEARCH_BYTES = 256 << 10;

  private final DiskFile file;
  private final long fileId;
  private final long length;
  private final long maxUnreadableCount;
  private final Set<Long> unreadableSectors = new HashSet<>();

  /**
   * Opens the file, and ignores its content from {@code maxLength} on. A few unreadable sectors
   * count as corrupt. More suggest a transient failure of the device, and fail the scan unless
   * {@code isSalvage}.
   */
  FileScanner(JournalDirectory directory, long fileId, long maxLength, boolean isSalvage)
      throws IOException {
    this.fileId = fileId;
    file = directory.openFile(fileId);
    length = Math.min(maxLength, file.getSize());
    maxUnreadableCount =
        isSalvage
            ? Long.MAX_VALUE
            : Math.min(MAX_UNREADABLE_SECTOR_COUNT, length / Sectors.BYTES / 2);
  }

  /** Returns the batches that have an intact copy of their header and of their metadata. */
  List<StoredBatch> scanBatches() throws IOException {
    List<StoredBatch> batches = new ArrayList<>();
    for (StoredBatch batch = findBatch(0); batch != null; batch = findBatch(batch.getEndOffset())) {
      batches.add(batch);
    }
    return batches;
  }

  /**
   * Returns the total length of the leading batches in which every copy of the header and the
   * metadata is intact. It reads the file once, in ascending order, and decodes no metadata.
   */
  long countIntactBytes() throws IOException {
    long offset = 0;
    for (BatchHeader header = readHeader(0);
        header != null && hasIntactMetadata(header, offset);
        header = readHeader(offset)) {
      offset += header.batchLength();
    }
    return offset;
  }

  /** Returns whether both metadata copies and the second header of a batch are intact. */
  private boolean hasIntactMetadata(BatchHeader header, long offset) throws IOException {
    long endOffset = offset + header.batchLength();
    if (endOffset > length) {
      return false;
    }
    for (long start : listMetadataStarts(header)) {
      if (readMetadata(header, offset, start) == null) {
        return false;
      }
    }
    return header.format() == FileFormat.V1 || header.equals(readSecondHeader(endOffset));
  }

  /** Returns whether the write of the journal's last batch was interrupted. */
  boolean isTorn(StoredBatch batch) throws IOException {
    for (StoredShard shard : batch.listShards()) {
      if (!shard.header().matchesData(shard.readData(this::readBytes))) {
        return shard.format() == FileFormat.V1
            || findUnwrittenSector(batch.offset()) < batch.getEndOffset();
      }
    }
    return false;
  }

  /**
   * Returns whether a whole batch of version 2 was written at {@code offset}, where the scan found
   * no metadata.
   */
  boolean hasCorruptBatch(long offset) throws IOException {
    int stamp = Sectors.computeStamp(fileId, offset);
    long endOffset = findUnwrittenSector(offset);
    // A write that is interrupted within the header reaches no second sector.
    if (endOffset < offset + 2L * Sectors.BYTES) {
      return false;
    }
    BatchHeader header = readHeader(offset);
    if (header != null) {
      return endOffset >= offset + header.batchLength();
    }
    Bytes lastSector = readBytes(endOffset - Sectors.BYTES, Sectors.BYTES);
    if (Sectors.hasTrailer(lastSector, stamp, /* isLast= */ false)) {
      return false;
    }
    // Without an earlier batch, only a stamp shows that the file has sectors.
    return offset > 0
        || Sectors.hasStamp(readBytes(0, Sectors.BYTES), stamp)
        || Sectors.hasStamp(lastSector, stamp);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * Returns the offset of the first sector that the batch at {@code batchOffset} has not reached.
   */
  private long findUnwrittenSector(long batchOffset) throws IOException {
    int stamp = Sectors.computeStamp(fileId, batchOffset);
    long offset = batchOffset;
    while (offset + Sectors.BYTES <= length
        && !Sectors.isUnwritten(readBytes(offset, Sectors.BYTES), stamp)) {
      offset += Sectors.BYTES;
    }
    return offset;
  }

  /** Returns the first batch that starts at or after {@code fromOffset}. */
  private @Nullable StoredBatch findBatch(long fromOffset) throws IOException {
    BatchHeader header = readHeader(fromOffset);
    StoredBatch batch = header == null ? null : readBatch(header, fromOffset);
    for (long offset = fromOffset; batch == null && offset < length; offset += SEARCH_BYTES) {
      batch = searchChunk(fromOffset, offset);
    }
    return batch;
  }

  private @Nullable StoredBatch searchChunk(long fromOffset, long chunkOffset) throws IOException {
    Bytes chunk = readBytes(chunkOffset, (int) Math.min(SEARCH_BYTES, length - chunkOffset));
    ByteBuffer buffer = chunk.asByteBuffer();
    for (int start = 0; start + BatchHeader.BYTES <= chunk.length(); start += Long.BYTES) {
      BatchHeader header =
          buffer.getLong(start) == fileId
              ? BatchHeader.decode(chunk.slice(start, BatchHeader.BYTES), fileId)
              : null;
      if (header != null) {
        long offset = chunkOffset + start;
        if (offset % Sectors.BYTES == BatchHeader.SECOND_COPY_OFFSET) {
          offset += Sectors.BYTES - BatchHeader.SECOND_COPY_OFFSET - header.batchLength();
        }
        StoredBatch batch = offset < fromOffset ? null : readBatch(header, offset);
        if (batch != null) {
          return batch;
        }
      }
    }
    return null;
  }

  private @Nullable BatchHeader readSecondHeader(long batchEndOffset) throws IOException {
    return readHeader(batchEndOffset - Sectors.BYTES + BatchHeader.SECOND_COPY_OFFSET);
  }

  private @Nullable BatchHeader readHeader(long offset) throws IOException {
    return offset + BatchHeader.BYTES > length
        ? null
        : BatchHeader.decode(readBytes(offset, BatchHeader.BYTES), fileId);
  }

  private @Nullable StoredBatch readBatch(BatchHeader header, long offset) throws IOException {
    if (offset + header.batchLength() > length) {
      return null;
    }
    for (long start : listMetadataStarts(header)) {
      Bytes metadata = readMetadata(header, offset, start);
      if (metadata != null) {
        return new StoredBatch(
            header,
            offset,
            WireFormat.of(BatchMetadata.class).decode(metadata, header.format().metadataLevel));
      }
    }
    return null;
  }

  private @Nullable Bytes readMetadata(BatchHeader header, long batchOffset, long start)
      throws IOException {
    FileFormat format = header.format();
    Bytes metadata =
        format.readContent(
            this::readBytes, format.skipContent(batchOffset, start), header.metadataLength());
    return metadata.computeChecksum() == header.metadataChecksum() ? metadata : null;
  }

  private Bytes readBytes(long offset, int byteCount) throws IOException {
    try {
      return file.readBytes(offset, byteCount);
    } catch (IOException e) {
      return readEachSector(offset, byteCount);
    }
  }

  private Bytes readEachSector(long offset, int byteCount) throws IOException {
    byte[] content = new byte[byteCount];
    for (int start = 0; start < byteCount; ) {
      int end = (int) Math.min(byteCount, start + Sectors.BYTES - (offset + start) % Sectors.BYTES);
      try {
        file.read(offset + start, ByteBuffer.wrap(content, start, end - start));
      } catch (IOException e) {
        unreadableSectors.add((offset + start) / Sectors.BYTES);
        if (unreadableSectors.size() > maxUnreadableCount) {
          throw e;
        }
        // Zeros would look like a torn write.
        Arrays.fill(content, start, end, (byte) -1);
      }
      start = end;
    }
    return Bytes.wrap(content);
  }

  private static long[] listMetadataStarts(BatchHeader header) {
    return header.format() == FileFormat.V1
        ? new long[] {BatchHeader.BYTES}
        : new long[] {BatchHeader.BYTES, header.getSecondCopyStart()};
  }
}
