package dev.gtflow.storage.journal;

import static dev.gtflow.protocol.env.DiskFile.PAGE_BYTES;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and syncs batches, and recycles released files. Runs on the journal's own loop. */
final class JournalWriter {
  private static final Logger LOG = LoggerFactory.getLogger(JournalWriter.class);
  private static final int TRANSFER_BYTES = 256 << 10;
  private static final int MIN_UNCACHED_BYTES = 512 << 10;
  private static final int UNCACHED_TRANSFER_BYTES = 4 << 20;
  private static final int MAX_SPARE_FILE_COUNT = 3;
  private static final Bytes PADDING = Bytes.wrap(new byte[2 * PAGE_BYTES]);

  private final JournalDirectory directory;
  private final Disk disk;
  private final long reservedBytes;
  private final int alignment;
  private final ByteBuffer transferBuffer;
  private final Deque<Long> spareFileIds = new ArrayDeque<>();

  /** Only files of this run are recycled, because a torn write must leave valid {@link Sectors}. */
  private final Set<Long> writtenFileIds = new HashSet<>();

  private @Nullable ByteBuffer uncachedBuffer;
  private @Nullable DiskFile openFile;
  private long openFileId;
  private long allocatedLength;
  private long length;
  private boolean hasPartialWrite;

  JournalWriter(JournalDirectory directory, StorageSettings settings) {
    this.directory = directory;
    disk = directory.disk();
    reservedBytes = settings.reservedDiskBytes();
    // Whole pages spare the kernel from reading a recycled file's old content, and from rewriting
    // synced data. Files too small for that exist only in simulations.
    boolean isSmall = settings.journalFileBytes() <= TRANSFER_BYTES;
    alignment = isSmall ? Sectors.BYTES : PAGE_BYTES;
    transferBuffer =
        isSmall ? ByteBuffer.allocate(PAGE_BYTES) : ByteBuffer.allocateDirect(TRANSFER_BYTES);
  }

  /**
   * Appends a batch to the file {@code fileId}, which is the open file or a new one.
   *
   * @throws IOException if the batch was not written; the journal stays usable
   * @throws UncheckedIOException if the sync failed; the kernel may then have dropped dirty pages,
   *     so the process must not continue
   */
  StoredBatch writeBatch(
      long clusterId,
      long fileId,
      long position,
      BatchMetadata metadata,
      List<Bytes> shardData,
      boolean mayUseReserve)
      throws IOException {
    Bytes encoded = WireFormat.of(BatchMetadata.class).encode(metadata);
    long copyBytes = (long) BatchHeader.BYTES + encoded.length();
    long leadingBytes = copyBytes + metadata.sumShardLengths();
    int batchLength = computeBatchLength(leadingBytes, copyBytes);
    DiskFile file = selectFile(fileId);
    long growth = length + batchLength - allocatedLength;
    if (growth > 0 && !shardData.isEmpty()) {
      // Compaction leaves an eighth of the reserve for marks and the Raft store.
      requireFreeBytes(growth - (mayUseReserve ? reservedBytes * 7 / 8 : 0));
    }
    BatchHeader header =
        new BatchHeader(
            fileId,
            FileFormat.V2,
            position,
            batchLength,
            encoded.length(),
            encoded.computeChecksum(),
            clusterId);
    Bytes encodedHeader = header.encode();
    List<Bytes> parts = new ArrayList<>(shardData.size() + 5);
    Collections.addAll(parts, encodedHeader, encoded);
    parts.addAll(shardData);
    Collections.addAll(
        parts,
        PADDING.slice(0, (int) (header.getSecondCopyStart() - leadingBytes)),
        encoded,
        encodedHeader);
    hasPartialWrite = true;
    // Copying into the page cache and writing it back costs more than a large direct write.
    writeParts(
        file, parts, batchLength, alignment == PAGE_BYTES && batchLength >= MIN_UNCACHED_BYTES);
    hasPartialWrite = false;
    syncFile(file);
    StoredBatch batch = new StoredBatch(header, length, metadata);
    length += batchLength;
    allocatedLength = Math.max(allocatedLength, length);
    metadata.releasedFileIds().forEach(this::releaseFile);
    return batch;
  }

  /** Throws unless {@code byteCount} bytes are free in addition to the reserve. */
  void requireFreeBytes(long byteCount) throws IOException {
    if (disk.getFreeBytes() >= reservedBytes + byteCount) {
      return;
    }
    deleteSpareFiles(0);
    long freeBytes = disk.getFreeBytes();
    if (freeBytes < reservedBytes + byteCount) {
      throw new IOException(
          "disk is full: %d bytes are free and %d are needed; free space or trim sinks"
              .formatted(freeBytes, reservedBytes + byteCount));
    }
  }

  /** Devices and the kernel fail whole pages, so the two copies of the metadata share none. */
  private int computeBatchLength(long leadingBytes, long copyBytes) {
    int sectorsPerPage = alignment / Sectors.BYTES;
    long copySectorCount = divideRoundingUp(copyBytes, Sectors.PAYLOAD_BYTES);
    long sectorCount = divideRoundingUp(leadingBytes, Sectors.PAYLOAD_BYTES) + copySectorCount;
    long pageCount =
        Math.max(
            divideRoundingUp(sectorCount, sectorsPerPage),
            2 * divideRoundingUp(copySectorCount, sectorsPerPage));
    return Math.toIntExact(pageCount * alignment);
  }

  private DiskFile selectFile(long fileId) throws IOException {
    if (openFile != null && hasPartialWrite) {
      // The failed write's sectors have the stamp of the next batch, and would hide its tearing.
      openFile.truncate(length);
      syncFile(openFile);
      allocatedLength = length;
      hasPartialWrite = false;
    }
    if (openFile != null && openFileId == fileId) {
      return openFile;
    }
    if (openFile != null) {
      openFile.close();
      openFile = null;
    }
    // Overwriting allocated blocks lets fdatasync skip the file system's own journal.
    Long spareId = spareFileIds.poll();
    if (spareId != null) {
      disk.rename(directory.getFilePath(spareId), directory.getFilePath(fileId));
    }
    DiskFile file = disk.open(directory.getFilePath(fileId));
    openFile = file;
    openFileId = fileId;
    writtenFileIds.add(fileId);
    length = 0;
    allocatedLength = file.getSize();
    return file;
  }

  private void syncFile(DiskFile file) {
    try {
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync " + directory.getFilePath(openFileId), e);
    }
  }

  private void releaseFile(long fileId) {
    if (writtenFileIds.remove(fileId) && spareFileIds.size() < MAX_SPARE_FILE_COUNT) {
      spareFileIds.add(fileId);
      return;
    }
    try {
      disk.delete(directory.getFilePath(fileId));
    } catch (IOException e) {
      LOG.warn(
          "cannot delete {} until the next start: {}", directory.getFilePath(fileId), e.toString());
    }
  }

  private void writeParts(DiskFile file, List<Bytes> parts, int batchLength, boolean isUncached)
      throws IOException {
    ByteBuffer buffer = (isUncached ? getUncachedBuffer() : transferBuffer).clear();
    int stamp = Sectors.computeStamp(openFileId, length);
    long trailer = Sectors.computeTrailer(stamp, false);
    long offset = length;
    long endOffset = offset + batchLength;
    for (Bytes part : parts) {
      for (int start = part.offset(); start < part.end(); ) {
        int freeBytes = Sectors.PAYLOAD_BYTES - buffer.position() % Sectors.BYTES;
        int byteCount = Math.min(part.end() - start, freeBytes);
        buffer.put(part.array(), start, byteCount);
        start += byteCount;
        if (byteCount == freeBytes) {
          boolean isLast = offset + buffer.position() + Long.BYTES == endOffset;
          buffer.putLong(isLast ? Sectors.computeTrailer(stamp, true) : trailer);
        }
        if (!buffer.hasRemaining() || offset + buffer.position() == endOffset) {
          if (isUncached) {
            file.writeUncached(offset, buffer.flip());
          } else {
            file.write(offset, buffer.flip());
          }
          offset += buffer.limit();
          buffer.clear();
        }
      }
    }
  }

  private ByteBuffer getUncachedBuffer() {
    if (uncachedBuffer == null) {
      uncachedBuffer =
          ByteBuffer.allocateDirect(UNCACHED_TRANSFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES);
    }
    return uncachedBuffer;
  }

  private void deleteSpareFiles(int retainedCount) throws IOException {
    while (spareFileIds.size() > retainedCount) {
      disk.delete(directory.getFilePath(spareFileIds.remove()));
    }
  }

  private static long divideRoundingUp(long dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
