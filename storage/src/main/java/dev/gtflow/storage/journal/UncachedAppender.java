package dev.gtflow.storage.journal;

import static dev.gtflow.protocol.env.DiskFile.PAGE_BYTES;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes consecutive bytes from the start of a page, without the page cache. It blocks. */
final class UncachedAppender {
  private final DiskFile file;
  private final ByteBuffer buffer;
  private long offset;

  UncachedAppender(DiskFile file, ByteBuffer buffer, long offset) {
    this.file = file;
    this.buffer = buffer.clear();
    this.offset = offset;
  }

  void append(Bytes data) throws IOException {
    for (int start = data.offset(); start < data.end(); ) {
      int length = Math.min(data.end() - start, buffer.remaining());
      buffer.put(data.array(), start, length);
      start += length;
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
    }
  }

  /** Writes the rest, with zeros up to the end of its page. */
  void finish() throws IOException {
    if (buffer.position() > 0) {
      buffer.put(new byte[Math.floorMod(-buffer.position(), PAGE_BYTES)]);
      writeBuffer();
    }
  }

  private void writeBuffer() throws IOException {
    int length = buffer.position();
    file.writeUncached(offset, buffer.flip());
    offset += length;
    buffer.clear();
  }
}
