package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Bytes in arrays of {@code chunkBytes}, so that a large run needs no large allocation. */
public record ChunkedBytes(List<Bytes> chunks, int chunkBytes) {
  public static ChunkedBytes split(Bytes content, int chunkBytes) {
    List<Bytes> chunks = new ArrayList<>();
    for (int start = 0; start < content.length(); start += chunkBytes) {
      chunks.add(content.slice(start, Math.min(chunkBytes, content.length() - start)));
    }
    return new ChunkedBytes(chunks, chunkBytes);
  }

  /** Returns a view if the range lies in one chunk, and otherwise a copy. */
  public Bytes getRange(long offset, int length) {
    int index = (int) (offset / chunkBytes);
    int start = (int) (offset % chunkBytes);
    if (start + length <= chunkBytes) {
      return chunks.get(index).slice(start, length);
    }
    List<Bytes> parts = new ArrayList<>();
    for (int remaining = length; remaining > 0; start = 0) {
      int partLength = Math.min(remaining, chunkBytes - start);
      parts.add(chunks.get(index++).slice(start, partLength));
      remaining -= partLength;
    }
    return Bytes.concatenate(parts);
  }
}
