package dev.gtflow.protocol.env;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. A crash may drop or tear any write that precedes no completed {@link #sync}. */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Fills {@code target}, or throws {@link java.io.EOFException}. */
  void read(long position, ByteBuffer target) throws IOException;

  /** Writes all of {@code source}. After an exception, such as a full disk, part may be written. */
  void write(long position, ByteBuffer source) throws IOException;

  /** Shortens the file to {@code size} if it is longer. */
  void truncate(long size) throws IOException;

  /** Makes the content and size durable (fdatasync). */
  void sync() throws IOException;
}
