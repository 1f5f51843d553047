package dev.gtflow.cli.records;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.config.ConfigFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    Files.writeString(
        temporary,
        cursor.encode() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
  }
}
