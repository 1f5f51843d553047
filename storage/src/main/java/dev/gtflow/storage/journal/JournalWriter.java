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
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and syncs batches, and recycles released files. Runs on the journal's own loop. */
final class JournalWriter {
  private static final int TRANSFER_BYTES = 256 << 10;
  private static final int MIN_UNCACHED_BYTES = 512 << 10;
  private static final int UNCACHED_TRANSFER_BYTES = 4 << 20;
  private static final int MAX_SPARE_FILE_COUNT = 3;
  private static final Bytes PADDING = Bytes.wrap(new byte[PAGE_BYTES]);

  private final JournalDirectory directory;
  private final Disk disk;
  private final long reservedBytes;
  private final int alignment;
  private final ByteBuffer transferBuffer;
  private final Deque<Long> spareFileIds = new ArrayDeque<>();
  private @Nullable ByteBuffer uncachedBuffer;
  private @Nullable DiskFile openFile;
  private long openFileId;
  private long allocatedLength;
  private long length;

  JournalWriter(JournalDirectory directory, StorageSettings settings) {
    this.directory = directory;
    disk = directory.disk();
    reservedBytes = settings.reservedDiskBytes();
    // Whole pages spare the kernel from reading a recycled file's old content, and from rewriting
    // synced data. Files too small for that exist only in simulations.
    boolean isSmall = settings.journalFileBytes() <= TRANSFER_BYTES;
    alignment = isSmall ? BatchHeader.BYTES : PAGE_BYTES;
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
      long fileId,
      long position,
      BatchMetadata metadata,
      List<Bytes> shardData,
      boolean mayUseReserve)
      throws IOException {
    Bytes encoded = WireFormat.of(BatchMetadata.class).encode(metadata);
    int contentLength =
        Math.toIntExact(BatchHeader.BYTES + metadata.sumShardLengths() + encoded.length());
    int batchLength = (contentLength + alignment - 1) / alignment * alignment;
    DiskFile file = selectFile(fileId);
    long growth = length + batchLength - allocatedLength;
    if (growth > 0 && !mayUseReserve) {
      requireFreeBytes(growth);
    }
    List<Bytes> parts = new ArrayList<>(shardData.size() + 3);
    parts.add(
        new BatchHeader(fileId, position, batchLength, encoded.length(), encoded.computeChecksum())
            .encode());
    parts.add(encoded);
    parts.addAll(shardData);
    parts.add(PADDING.slice(0, batchLength - contentLength));
    // Allocating new cache pages costs more than the write. Checkpoints, which a restore reads,
    // mostly overwrite recycled files and so stay cached.
    writeParts(file, parts, alignment == PAGE_BYTES && growth >= MIN_UNCACHED_BYTES);
    try {
      file.sync();
      spareFileIds.addAll(metadata.releasedFileIds());
      deleteSpareFiles(MAX_SPARE_FILE_COUNT);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync " + directory.getFilePath(fileId), e);
    }
    long dataOffset = length + BatchHeader.BYTES + encoded.length();
    length += batchLength;
    allocatedLength = Math.max(allocatedLength, length);
    return new StoredBatch(fileId, position, dataOffset, length, metadata);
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

  private DiskFile selectFile(long fileId) throws IOException {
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
    length = 0;
    allocatedLength = file.getSize();
    return file;
  }

  private void writeParts(DiskFile file, List<Bytes> parts, boolean isUncached) throws IOException {
    ByteBuffer buffer = (isUncached ? getUncachedBuffer() : transferBuffer).clear();
    long offset = length;
    long endOffset = offset + Bytes.sumLengths(parts);
    for (Bytes part : parts) {
      for (int start = part.offset(); start < part.end(); ) {
        int byteCount = Math.min(part.end() - start, buffer.remaining());
        buffer.put(part.array(), start, byteCount);
        start += byteCount;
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
}
