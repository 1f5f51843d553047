package dev.gtflow.storage.coding;

import dev.gtflow.protocol.wire.Bytes;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Multiplies shards by a matrix over GF(256), one cache-sized block at a time.
 *
 * <p>A product is the sum of a block's multiples by the two nibbles of the coefficient, and each
 * multiple is computed at most once. Every inner loop uses one index into whole {@code long}
 * arrays, which is the form that the JIT compiler vectorizes.
 */
final class BlockMultiplier {
  private static final int BLOCK_WORDS = 256;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final long[][] multiples = new long[256][];
  private final boolean[] isComputed = new boolean[256];
  private final int capacity;
  private int wordCount;

  private BlockMultiplier(int capacity) {
    this.capacity = capacity;
    multiples[0] = new long[capacity];
    multiples[1] = new long[capacity];
  }

  /**
   * Sets output {@code i} to the sum of {@code matrix[i][j]} times input {@code j}. Inputs shorter
   * than {@code shardLength}, a multiple of 8, count as padded with zeros.
   */
  static void multiplyShards(
      int[][] matrix, List<Bytes> inputs, List<Bytes> outputs, int shardLength) {
    int totalWords = shardLength / Long.BYTES;
    BlockMultiplier block = new BlockMultiplier(Math.min(BLOCK_WORDS, totalWords));
    List<LongBuffer> sources = inputs.stream().map(BlockMultiplier::viewWords).toList();
    List<LongBuffer> targets = outputs.stream().map(BlockMultiplier::viewWords).toList();
    long[][] sums = new long[matrix.length][block.capacity];
    for (int start = 0; start < totalWords; start += BLOCK_WORDS) {
      block.wordCount = Math.min(BLOCK_WORDS, totalWords - start);
      for (int column = 0; column < inputs.size(); column++) {
        block.loadInput(inputs.get(column), sources.get(column), start);
        for (int row = 0; row < matrix.length; row++) {
          block.addProduct(sums[row], matrix[row][column]);
        }
      }
      for (int row = 0; row < matrix.length; row++) {
        targets.get(row).put(start, sums[row], 0, block.wordCount);
        Arrays.fill(sums[row], 0);
      }
    }
  }

  private static LongBuffer viewWords(Bytes bytes) {
    return bytes.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }

  private void loadInput(Bytes input, LongBuffer words, int start) {
    long[] block = multiples[1];
    int wholeCount = Math.max(0, Math.min(wordCount, words.limit() - start));
    if (wholeCount > 0) {
      words.get(start, block, 0, wholeCount);
    }
    if (wholeCount < wordCount) {
      Arrays.fill(block, wholeCount, wordCount, 0);
      for (int index = (start + wholeCount) * Long.BYTES; index < input.length(); index++) {
        long value = input.array()[input.offset() + index] & 0xffL;
        block[wholeCount] |= value << (index % Long.BYTES * Byte.SIZE);
      }
    }
    Arrays.fill(isComputed, false);
  }

  private void addProduct(long[] sum, int coefficient) {
    addBlocks(sum, getMultiple(coefficient & 0x0f), getMultiple(coefficient & 0xf0), wordCount);
  }

  private long[] getMultiple(int factor) {
    if (factor > 1 && !isComputed[factor]) {
      isComputed[factor] = true;
      if (multiples[factor] == null) {
        multiples[factor] = new long[capacity];
      }
      int lowestBit = Integer.lowestOneBit(factor);
      if (lowestBit == factor) {
        doubleBlock(multiples[factor], getMultiple(factor / 2), wordCount);
      } else {
        sumBlocks(
            multiples[factor], getMultiple(lowestBit), getMultiple(factor - lowestBit), wordCount);
      }
    }
    return multiples[factor];
  }

  private static void doubleBlock(long[] target, long[] source, int length) {
    for (int index = 0; index < length; index++) {
      long carries = source[index] & HIGH_BITS;
      // Each carry becomes 0x1d, the low byte of the polynomial.
      target[index] =
          ((source[index] ^ carries) << 1)
              ^ (carries >>> 3)
              ^ (carries >>> 4)
              ^ (carries >>> 5)
              ^ (carries >>> 7);
    }
  }

  private static void sumBlocks(long[] target, long[] left, long[] right, int length) {
    for (int index = 0; index < length; index++) {
      target[index] = left[index] ^ right[index];
    }
  }

  private static void addBlocks(long[] target, long[] left, long[] right, int length) {
    for (int index = 0; index < length; index++) {
      target[index] ^= left[index] ^ right[index];
    }
  }
}
