package dev.gtflow.protocol.env;

import dev.gtflow.protocol.wire.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. A crash may drop or tear any write that precedes no completed {@link #sync}. */
public interface DiskFile extends Closeable {
  /** The alignment that {@link #writeUncached} needs. */
  int PAGE_BYTES = 4096;

  long getSize() throws IOException;

  /** Fills {@code target}, or throws {@link java.io.EOFException}. */
  void read(long position, ByteBuffer target) throws IOException;

  /** Reads {@code length} bytes into a new array. */
  default Bytes readBytes(long position, int length) throws IOException {
    Bytes content = Bytes.wrap(new byte[length]);
    read(position, content.asByteBuffer());
    return content;
  }

  /**
   * Like {@link #readBytes}, but bypasses the page cache and its read-ahead where the file system
   * allows it. Several threads may call it.
   */
  default Bytes readUncached(long position, int length) throws IOException {
    return readBytes(position, length);
  }

  /** Writes all of {@code source}. After an exception, such as a full disk, part may be written. */
  void write(long position, ByteBuffer source) throws IOException;

  /**
   * Like {@link #write}, but bypasses the page cache where the file system allows it. The position,
   * the length and the address of the direct buffer must be multiples of {@link #PAGE_BYTES}.
   */
  default void writeUncached(long position, ByteBuffer source) throws IOException {
    write(position, source);
  }

  /** Shortens the file to {@code size} if it is longer. */
  void truncate(long size) throws IOException;

  /** Makes the content and size durable (fdatasync). */
  void sync() throws IOException;
}
