package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds a voter's Raft state; used on a disk loop. It is a sequence of frames: format
 * version, length, checksum of the record, checksum of those three, and a {@link StoreRecord}.
 */
final class RaftFile {
  static final String PATH = "controller/raft.log";
  private static final String DISCARDED_PATH = PATH + ".discarded";
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKED_HEADER_BYTES = 12;
  private static final int HEADER_BYTES = 16;

  /** A failed sync. The kernel may have dropped the data, so it cannot be retried. */
  static final class SyncException extends IOException {
    private static final long serialVersionUID = 1;

    SyncException(IOException cause) {
      super("cannot sync " + PATH, cause);
    }
  }

  private final Disk disk;
  private @Nullable DiskFile file;
  private long size;

  RaftFile(Disk disk) {
    this.disk = disk;
  }

  /** Returns the records, without a torn last one; or empty if any other is corrupt. */
  Optional<List<StoreRecord>> readRecords() throws IOException {
    Optional<Bytes> existing = disk.readFile(PATH);
    if (existing.isEmpty()) {
      return Optional.of(List.of());
    }
    Bytes content = existing.get();
    List<StoreRecord> records = new ArrayList<>();
    int offset = 0;
    for (Bytes payload = readFrame(content, 0);
        payload != null;
        payload = readFrame(content, offset)) {
      records.add(WireFormat.of(StoreRecord.class).decode(payload));
      offset += HEADER_BYTES + payload.length();
    }
    // Each record is synced before the next is written, so a crash tears only the last one.
    for (int later = offset + 1; later < content.length(); later++) {
      if (readFrame(content, later) != null) {
        return Optional.empty();
      }
    }
    return records.isEmpty() ? Optional.empty() : Optional.of(records);
  }

  /** Keeps the file of an earlier incarnation for inspection, in place of any older one. */
  void discardFile() throws IOException {
    if (disk.exists(PATH)) {
      disk.rename(PATH, DISCARDED_PATH);
    }
  }

  /** Durably appends {@code record}, or replaces the file with it if it has a base. */
  void writeRecord(StoreRecord record) throws IOException {
    Bytes frame = encodeFrame(record);
    if (record.base().isPresent()) {
      closeFile();
      disk.replaceFile(PATH, frame);
      size = frame.length();
      return;
    }
    if (file == null) {
      file = disk.open(PATH);
    }
    file.write(size, frame.asByteBuffer());
    try {
      file.sync();
    } catch (IOException e) {
      throw new SyncException(e);
    }
    size += frame.length();
  }

  private void closeFile() throws IOException {
    DiskFile previous = file;
    file = null;
    if (previous != null) {
      previous.close();
    }
  }

  private static Bytes encodeFrame(StoreRecord record) {
    Bytes payload = WireFormat.of(StoreRecord.class).encode(record);
    WireWriter header = new WireWriter();
    header.writeInt(FORMAT_VERSION);
    header.writeInt(payload.length());
    header.writeInt(payload.computeChecksum());
    Bytes checkedHeader = header.toBytes();
    WireWriter frame = new WireWriter(HEADER_BYTES + payload.length());
    frame.writeRaw(checkedHeader);
    frame.writeInt(checkedHeader.computeChecksum());
    frame.writeRaw(payload);
    return frame.toBytes();
  }

  /**
   * Returns the payload of the frame at {@code offset}, or null if no intact frame starts there.
   */
  private static @Nullable Bytes readFrame(Bytes content, int offset) throws IOException {
    int available = content.length() - offset - HEADER_BYTES;
    if (available < 0) {
      return null;
    }
    WireReader header = new WireReader(content.slice(offset, HEADER_BYTES));
    int version = header.readInt();
    int length = header.readInt();
    int checksum = header.readInt();
    if (length <= 0
        || length > available
        || header.readInt() != content.slice(offset, CHECKED_HEADER_BYTES).computeChecksum()) {
      return null;
    }
    FormatVersions.requireVersion(PATH, version, FORMAT_VERSION);
    Bytes payload = content.slice(offset + HEADER_BYTES, length);
    return payload.computeChecksum() == checksum ? payload : null;
  }
}
