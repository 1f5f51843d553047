package dev.gtflow.cli.records;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.system.DurableFiles;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Appends each record to a regular file exactly once. Lines are first saved in a journal beside the
 * cursor file, from which the next run completes an interrupted append.
 */
final class FileOutput implements RecordOutput {
  private static final int FORMAT_VERSION = 2;
  private static final WireFormat<Append> FORMAT = WireFormat.of(Append.class);

  /**
   * The journal's header. From version 2 on, {@link #describeFile} of the output follows it; then
   * the lines.
   *
   * @param startCursor the cursor file's text before the append, to which alone the journal applies
   */
  record Append(
      int formatVersion, String startCursor, String endCursor, String outputPath, long offset) {}

  private final CursorFile cursorFile;
  private final Path journal;
  private final Path outputPath;
  private final FileChannel output;

  /** Creates the output for {@code output}, which is open on the file at {@code outputPath}. */
  FileOutput(CursorFile cursorFile, Path outputPath, FileChannel output) {
    this.cursorFile = cursorFile;
    this.outputPath = outputPath;
    this.output = output;
    journal = getJournal(cursorFile);
  }

  /**
   * Writes the lines that an interrupted run did not append to {@code output}.
   *
   * @return the cursor after them, if there was such a run
   */
  static Optional<Cursor> completeInterruptedAppend(CursorFile cursorFile, RecordOutput output)
      throws IOException {
    Path journal = getJournal(cursorFile);
    if (!Files.exists(journal)) {
      return Optional.empty();
    }
    WireReader reader = new WireReader(Bytes.wrap(Files.readAllBytes(journal)));
    Append append = FORMAT.read(reader);
    FormatVersions.requireVersion(journal.toString(), append.formatVersion(), 1, FORMAT_VERSION);
    if (!append.startCursor().equals(readCursorText(cursorFile))) {
      Files.delete(journal);
      return Optional.empty();
    }
    Optional<String> description =
        append.formatVersion() == 1 ? Optional.empty() : Optional.of(reader.readString());
    Bytes lines = reader.readRaw(reader.getRemaining());
    int writtenBytes =
        truncateToWholeLines(append, description, lines)
            .orElseThrow(
                () ->
                    new IOException(
                        ("an earlier read was interrupted while it appended to %s, which has changed since."
                                + " Restore that file, or delete %s to read the records in it again")
                            .formatted(append.outputPath(), journal)));
    Cursor cursor = Cursor.decode(append.endCursor());
    output.writeLines(lines.slice(writtenBytes, lines.length() - writtenBytes).toArray(), cursor);
    return Optional.of(cursor);
  }

  @Override
  public void writeLines(byte[] lines, Cursor cursor) throws IOException {
    if (lines.length > 0) {
      // The end, because completing an interrupted append may have truncated the file.
      output.position(output.size());
      Append append =
          new Append(
              FORMAT_VERSION,
              readCursorText(cursorFile),
              cursor.encode(),
              outputPath.toString(),
              output.position());
      WireWriter header = new WireWriter();
      header.writeRaw(FORMAT.encode(append));
      header.writeString(append.offset() == 0 ? describeFile(outputPath) : "");
      DurableFiles.replaceFile(journal, header.toBytes().toArray(), lines);
      appendBytes(output, outputPath, lines);
      output.force(true);
    }
    cursorFile.writeCursor(cursor);
    Files.deleteIfExists(journal);
  }

  /**
   * A write that fails on a full disk still changes the modification time. That of an empty file is
   * reset, which needs no space, so that the next run does not take the change for a rotation.
   */
  static void appendBytes(WritableByteChannel output, Path outputPath, byte[] bytes)
      throws IOException {
    Optional<FileTime> emptyFileTime =
        Files.exists(outputPath) && Files.size(outputPath) == 0
            ? Optional.of(Files.getLastModifiedTime(outputPath))
            : Optional.empty();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    try {
      while (buffer.hasRemaining()) {
        output.write(buffer);
      }
    } catch (IOException e) {
      if (buffer.position() == 0 && emptyFileTime.isPresent()) {
        try {
          Files.setLastModifiedTime(outputPath, emptyFileTime.get());
        } catch (IOException resetFailure) {
          e.addSuppressed(resetFailure);
        }
      }
      throw e;
    }
  }

  /**
   * Removes a cut last line, and returns how many bytes of {@code lines} the file then holds. The
   * result is empty if it holds neither all of them nor, at its end, a prefix.
   */
  private static OptionalInt truncateToWholeLines(
      Append append, Optional<String> description, Bytes lines) throws IOException {
    Path path = Path.of(append.outputPath());
    if (!Files.isRegularFile(path) || Files.size(path) < append.offset()) {
      return OptionalInt.empty();
    }
    // An empty file has no content to compare, and may be what a rotation has left.
    if (Files.size(path) == 0
        && description.isPresent()
        && !description.get().equals(describeFile(path))) {
      return OptionalInt.empty();
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      byte[] written = new byte[(int) Math.min(file.length() - append.offset(), lines.length())];
      file.seek(append.offset());
      file.readFully(written);
      if (!lines.slice(0, written.length).equals(Bytes.wrap(written))) {
        return OptionalInt.empty();
      }
      int length = written.length;
      while (length > 0 && written[length - 1] != '\n') {
        length--;
      }
      if (length < written.length) {
        file.setLength(append.offset() + length);
      }
      file.getFD().sync();
      return OptionalInt.of(length);
    }
  }

  /** Returns text that changes if the file is replaced or written. */
  private static String describeFile(Path path) throws IOException {
    // A file key would include the device number, which a reboot can change.
    return Files.exists(path)
        ? Files.getAttribute(path, "unix:ino") + " " + Files.getLastModifiedTime(path)
        : "";
  }

  private static String readCursorText(CursorFile cursorFile) throws IOException {
    return cursorFile.hasCursor() ? Files.readString(cursorFile.path()) : "";
  }

  private static Path getJournal(CursorFile cursorFile) {
    return DurableFiles.addSuffix(cursorFile.path(), ".pending");
  }
}
