package dev.gtflow.api.format;

import static dev.gtflow.api.codec.Words.LOW_BITS;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.codec.Words;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One bit for each byte of a line, or of its whole batch, that is set for every comma and colon. It
 * is also set for some other bytes, such as those outside ASCII.
 */
final class SeparatorBitmap {
  /** Fits the first-level cache, and amortizes the start of a vectorized loop. */
  private static final int CHUNK_WORDS = 1024;

  /** Moves the high bit of each byte into the top byte. */
  private static final long GATHER_MULTIPLIER = 0x0002040810204081L;

  private final long[] words = new long[CHUNK_WORDS];
  private byte[] bits = {};
  private int origin;
  private @Nullable TextBatch batch;

  /** Makes the bitmap cover {@code line}. */
  void markLine(Text line) {
    if (!(line instanceof TextBatch.Element element)) {
      batch = null;
      markRange(line.getArray(), line.getOffset(), line.getOffset() + line.getLength());
    } else if (element.getBatch() != batch) {
      batch = element.getBatch();
      markRange(line.getArray(), batch.getStart(0), batch.getEnd(batch.getSize() - 1));
    }
  }

  /**
   * Returns the bits of at least 57 bytes from an array index on. Those past the line are
   * arbitrary.
   */
  long getBits(int index) {
    int bitIndex = index - origin;
    return Words.getWord(bits, bitIndex >>> 3) >>> (bitIndex & 7);
  }

  private void markRange(byte[] array, int start, int end) {
    origin = start;
    int wordCount = (end - start) / Long.BYTES;
    if (bits.length < wordCount + Long.BYTES) {
      bits = new byte[2 * wordCount + Long.BYTES];
    }
    if (wordCount < CHUNK_WORDS / 8) {
      for (int index = 0; index < wordCount; index++) {
        bits[index] = (byte) markWord(Words.getWord(array, start + index * Long.BYTES));
      }
    } else {
      LongBuffer source =
          ByteBuffer.wrap(array, start, end - start).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
      for (int index = 0; index < wordCount; index += CHUNK_WORDS) {
        int count = Math.min(CHUNK_WORDS, wordCount - index);
        source.get(words, 0, count);
        markChunk(words, count, bits, index);
      }
    }
    int tailStart = start + wordCount * Long.BYTES;
    bits[wordCount] = (byte) markWord(Words.getPartialWord(array, tailStart, end - tailStart));
  }

  /** The JIT compiler vectorizes the first loop only while all of its elements are longs. */
  private static void markChunk(long[] words, int count, byte[] bits, int bitsOffset) {
    for (int index = 0; index < count; index++) {
      words[index] = markWord(words[index]);
    }
    for (int index = 0; index < count; index++) {
      bits[bitsOffset + index] = (byte) words[index];
    }
  }

  private static long markWord(long word) {
    long marks = ((word ^ (',' * LOW_BITS)) - LOW_BITS) | ((word ^ (':' * LOW_BITS)) - LOW_BITS);
    return ((marks & Words.HIGH_BITS) * GATHER_MULTIPLIER) >>> 56;
  }
}
