package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the Raft store; used on a disk loop. It is a sequence of frames: format version,
 * length, checksum of the record, checksum of those three, and a {@link StoreRecord}.
 */
final class RaftFile {
  private static final int FORMAT_VERSION = 2;
  private static final int CHECKED_HEADER_BYTES = 12;
  private static final int HEADER_BYTES = 16;

  /** An intact record, and the file offset after it. */
  record Frame(StoreRecord record, int version, int endOffset) {}

  /** The intact frames of a file of {@code size} bytes, including those that follow damage. */
  record Content(List<Frame> frames, int size) {}

  private final Disk disk;
  private final String path;
  private final CRC32C writtenChecksum = new CRC32C();
  private @Nullable DiskFile file;
  private long size;

  RaftFile(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
  }

  /** Returns the content, or empty if the file is missing. */
  Optional<Content> readContent() throws IOException {
    return disk.readFile(path).map(this::parseContent);
  }

  /** Returns whether the file holds exactly what this run has written. */
  boolean verifyContent() throws IOException {
    return disk.readFile(path)
        .filter(content -> content.computeChecksum() == (int) writtenChecksum.getValue())
        .isPresent();
  }

  /** Renames the file, if it exists, to the first unused name of the form {@code PATH.old-N}. */
  void archiveFile() throws IOException {
    if (disk.exists(path)) {
      int number = 1;
      while (disk.exists(path + ".old-" + number)) {
        number++;
      }
      disk.rename(path, path + ".old-" + number);
    }
  }

  void replaceContent(Bytes frame) throws IOException {
    DiskFile previous = file;
    file = null;
    if (previous != null) {
      previous.close();
    }
    disk.replaceFile(path, frame);
    file = disk.open(path);
    size = frame.length();
    writtenChecksum.reset();
    writtenChecksum.update(frame.asByteBuffer());
  }

  void appendFrame(Bytes frame) throws IOException {
    DiskFile output = requireNonNull(file, "replaceContent must precede appendFrame");
    output.write(size, frame.asByteBuffer());
    output.sync();
    size += frame.length();
    writtenChecksum.update(frame.asByteBuffer());
  }

  static Bytes encodeFrame(StoreRecord record) {
    Bytes payload = WireFormat.of(StoreRecord.class).encode(record);
    WireWriter frame = new WireWriter(HEADER_BYTES + payload.length());
    frame.writeFixedInt(FORMAT_VERSION);
    frame.writeFixedInt(payload.length());
    frame.writeFixedInt(payload.computeChecksum());
    frame.writeFixedInt(frame.toBytes().computeChecksum());
    frame.writeRaw(payload);
    return frame.toBytes();
  }

  private Content parseContent(Bytes content) {
    List<Frame> frames = new ArrayList<>();
    int offset = 0;
    while (offset + HEADER_BYTES < content.length()) {
      Frame frame = parseFrame(content, offset);
      if (frame == null) {
        offset++;
      } else {
        frames.add(frame);
        offset = frame.endOffset();
      }
    }
    return new Content(frames, content.length());
  }

  /** Returns null if no intact frame starts at {@code offset}. */
  private @Nullable Frame parseFrame(Bytes content, int offset) {
    WireReader header = new WireReader(content.slice(offset, HEADER_BYTES));
    int version = header.readFixedInt();
    int length = header.readFixedInt();
    int checksum = header.readFixedInt();
    if (length <= 0
        || length > content.length() - offset - HEADER_BYTES
        || header.readFixedInt() != content.slice(offset, CHECKED_HEADER_BYTES).computeChecksum()) {
      return null;
    }
    FormatVersions.requireVersion(path, version, 1, FORMAT_VERSION);
    Bytes payload = content.slice(offset + HEADER_BYTES, length);
    if (payload.computeChecksum() != checksum) {
      return null;
    }
    StoreRecord record =
        version == 1
            ? WireFormat.of(StoreRecordV1.class).decode(payload, FormatLevel.V1).migrate()
            : WireFormat.of(StoreRecord.class).decode(payload);
    return new Frame(record, version, offset + HEADER_BYTES + length);
  }
}
