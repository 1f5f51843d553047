package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.function.Consumer;

/** Appends checksummed pages to a run, and passes its bytes on in chunks of equal size. */
final class ChunkWriter {
  private final long runId;
  private final int chunkBytes;
  private final Consumer<Bytes> consumer;
  private final byte[] checksum = new byte[PageLayout.CHECKSUM_BYTES];
  private byte[] chunk = Bytes.EMPTY.array();
  private int chunkLength;
  private long offset;

  ChunkWriter(long runId, int chunkBytes, Consumer<Bytes> consumer) {
    this.runId = runId;
    this.chunkBytes = chunkBytes;
    this.consumer = consumer;
  }

  long getOffset() {
    return offset;
  }

  /** Returns the length of the page, with its checksum. */
  int writePage(Bytes content) {
    PageLayout.INT.set(checksum, 0, PageLayout.computeChecksum(content, runId, offset));
    writeBytes(content);
    writeBytes(Bytes.wrap(checksum));
    return content.length() + checksum.length;
  }

  /** Passes on the last chunk, which may be shorter. */
  void finish() {
    if (chunkLength > 0) {
      consumer.accept(new Bytes(chunk, 0, chunkLength).compact());
    }
  }

  private void writeBytes(Bytes source) {
    for (int start = source.offset(); start < source.end(); ) {
      int length = Math.min(source.end() - start, chunkBytes - chunkLength);
      if (chunkLength + length > chunk.length) {
        // Only the first chunk grows gradually, since most runs of small state end within it.
        long capacity = Math.min(chunkBytes, 2 * (offset + length));
        chunk = Arrays.copyOf(chunk, (int) capacity);
      }
      System.arraycopy(source.array(), start, chunk, chunkLength, length);
      start += length;
      offset += length;
      chunkLength += length;
      if (chunkLength == chunkBytes) {
        consumer.accept(Bytes.wrap(chunk));
        chunk = Bytes.EMPTY.array();
        chunkLength = 0;
      }
    }
  }
}
