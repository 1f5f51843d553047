package dev.gtflow.storage.journal;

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
  private static final int PAGE_BYTES = 4096;
  private static final int TRANSFER_BYTES = 256 << 10;
  private static final int MAX_SPARE_FILE_COUNT = 3;
  private static final Bytes PADDING = Bytes.wrap(new byte[PAGE_BYTES]);

  private final JournalDirectory directory;
  private final Disk disk;
  private final long reservedBytes;
  private final int alignment;
  private final ByteBuffer transferBuffer;
  private final Deque<Long> spareFileIds = new ArrayDeque<>();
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
    writeParts(file, parts);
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

  private void writeParts(DiskFile file, List<Bytes> parts) throws IOException {
    long offset = length;
    transferBuffer.clear();
    for (Bytes part : parts) {
      int start = part.offset();
      while (start < part.end()) {
        if (!transferBuffer.hasRemaining()) {
          file.write(offset, transferBuffer.flip());
          offset += transferBuffer.clear().capacity();
        }
        int byteCount = Math.min(part.end() - start, transferBuffer.remaining());
        transferBuffer.put(part.array(), start, byteCount);
        start += byteCount;
      }
    }
    file.write(offset, transferBuffer.flip());
  }

  private void deleteSpareFiles(int retainedCount) throws IOException {
    while (spareFileIds.size() > retainedCount) {
      disk.delete(directory.getFilePath(spareFileIds.remove()));
    }
  }
}
