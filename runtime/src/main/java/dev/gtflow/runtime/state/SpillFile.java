package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scratch space for one task's keyed state, created on first use. It is never synced or recovered:
 * the checkpoint log holds the same data. Blocks have power-of-two sizes, and freed ones are
 * reused.
 */
public final class SpillFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

  /** Left for the journal, without which nothing commits. */
  public static final long RESERVED_DISK_BYTES = 256 << 20;

  private static final long GROWTH_STEP_BYTES = 4 << 20;

  private final Disk disk;
  private final String path;
  private final Map<Integer, ArrayDeque<Long>> freePositionsBySize = new HashMap<>();
  private final AtomicLong accessCount = new AtomicLong();
  private @Nullable DiskFile file;
  private long endPosition;
  private long permittedSize;
  private long blockCount;
  private volatile boolean isAccessingDisk;
  private volatile boolean hasFailedWrite;
  private boolean isFull;

  public SpillFile(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
  }

  /** Returns whether the task's thread is in a file operation. Any thread may ask. */
  public boolean isAccessingDisk() {
    return isAccessingDisk;
  }

  /** Returns the count of file operations so far. Any thread may ask. */
  public long getAccessCount() {
    return accessCount.get();
  }

  long getSize() {
    return endPosition;
  }

  /** Returns false if the last write failed, or the disk had no room for the file to grow. */
  boolean isWritable() {
    return !hasFailedWrite && !isFull;
  }

  void checkDisk() {
    try {
      isFull = disk.getFreeBytes() < RESERVED_DISK_BYTES;
      hasFailedWrite = false;
    } catch (IOException e) {
      hasFailedWrite = true;
    }
  }

  /** Returns whether the last write had an I/O error. Any thread may ask. */
  public boolean hasFailedWrite() {
    return hasFailedWrite;
  }

  /** Returns the position of a new block, or -1 if the disk cannot take it. */
  long writeBlock(Bytes content) {
    beginAccess();
    long position = -1;
    try {
      position = allocateBlock(content.length());
      if (position >= 0) {
        if (file == null) {
          file = disk.open(path);
        }
        file.write(position, content.asByteBuffer());
        blockCount++;
      }
      hasFailedWrite = false;
      return position;
    } catch (IOException e) {
      hasFailedWrite = true;
      if (position >= 0) {
        getFreePositions(content.length()).addFirst(position);
      }
      LOG.debug("cannot spill to {}; the block stays in memory", path, e);
      return -1;
    } finally {
      isAccessingDisk = false;
    }
  }

  byte[] readBlock(long position, int length, int checksum) {
    byte[] content = new byte[length];
    beginAccess();
    try {
      Objects.requireNonNull(file).read(position, ByteBuffer.wrap(content));
      if (Bytes.wrap(content).computeChecksum() != checksum) {
        throw new IOException("checksum mismatch at position " + position);
      }
    } catch (IOException e) {
      // An Error, so that a dead-letter channel cannot blame the record for it.
      throw new IOError(new IOException("cannot read spilled state from " + path, e));
    } finally {
      isAccessingDisk = false;
    }
    return content;
  }

  void freeBlock(long position, int length) {
    getFreePositions(length).add(position);
    if (--blockCount == 0 && endPosition > GROWTH_STEP_BYTES) {
      delete();
    }
  }

  void delete() {
    beginAccess();
    try {
      if (file != null) {
        file.close();
        disk.delete(path);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete {}", path, e);
    }
    isAccessingDisk = false;
    file = null;
    freePositionsBySize.clear();
    endPosition = 0;
    permittedSize = 0;
  }

  private void beginAccess() {
    accessCount.incrementAndGet();
    isAccessingDisk = true;
  }

  private long allocateBlock(int length) throws IOException {
    Long freePosition = getFreePositions(length).pollLast();
    if (freePosition != null) {
      return freePosition;
    }
    if (endPosition >= permittedSize) {
      isFull = disk.getFreeBytes() < RESERVED_DISK_BYTES;
      if (isFull) {
        return -1;
      }
      permittedSize = endPosition + GROWTH_STEP_BYTES;
    }
    endPosition += getBlockSize(length);
    return endPosition - getBlockSize(length);
  }

  private ArrayDeque<Long> getFreePositions(int length) {
    return freePositionsBySize.computeIfAbsent(getBlockSize(length), size -> new ArrayDeque<>());
  }

  private static int getBlockSize(int length) {
    return Integer.highestOneBit(2 * length - 1);
  }
}
