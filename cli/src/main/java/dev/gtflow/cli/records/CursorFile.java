package dev.gtflow.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.config.ConfigFile;
import dev.gtflow.protocol.system.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file that holds a reader's cursor. */
record CursorFile(Path path) {
  Cursor readCursor() throws IOException {
    try {
      return Cursor.decode(ConfigFile.readText(path));
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot use the cursor file " + path + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the file exists and is not empty. */
  boolean hasCursor() throws IOException {
    return Files.exists(path) && Files.size(path) > 0;
  }

  /** Excludes other processes until the result is closed; both would print the same records. */
  Closeable acquireLock() throws IOException {
    // A lock on the cursor file itself would end when the file is replaced.
    FileChannel channel =
        FileChannel.open(
            path.resolveSibling(path.getFileName() + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another read is using the cursor file " + path);
    }
    return channel;
  }

  /** Replaces the file atomically. */
  void writeCursor(Cursor cursor) throws IOException {
    DurableFiles.replaceFile(path, (cursor.encode() + "\n").getBytes(UTF_8));
  }

  /** Returns the file for a cursor after records that a consumer may not have processed. */
  CursorFile getUnconfirmedFile() {
    return new CursorFile(DurableFiles.addSuffix(path, ".unconfirmed"));
  }

  /** Refuses to choose between losing and repeating the records of an earlier run. */
  void requireConfirmed() throws IOException {
    Path unconfirmed = getUnconfirmedFile().path();
    if (Files.exists(unconfirmed)) {
      throw new IOException(
          ("an earlier read passed records to a pipe or command without learning whether they were"
                  + " processed. Delete %s to read them again, or rename it to %s to skip them. Appending to an"
                  + " output file (>> FILE) is exact without this step")
              .formatted(unconfirmed, path));
    }
  }
}
