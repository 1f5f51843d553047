package dev.gtflow.bench.check;

import dev.gtflow.bench.workload.LineSyntax;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;

/**
 * A 64-bit digest of raw lines that depends on the order within each key and not on how keys
 * interleave. Digests of disjoint key sets add up. It replaces a record-by-record comparison for
 * the {@code archive} sink, whose volume equals the input's.
 */
final class ArchiveDigest {
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

  private final Long2LongHashMap hashesByKey = new Long2LongHashMap(0);
  private final LineSyntax syntax;
  private final CRC32C checksum = new CRC32C();
  private long value;
  private long lineCount;

  ArchiveDigest(LineSyntax syntax) {
    this.syntax = syntax;
  }

  void addLine(byte[] bytes, int offset, int length) {
    long key = syntax.hashKey(bytes, offset, length);
    checksum.reset();
    checksum.update(bytes, offset, length);
    long previous = hashesByKey.get(key);
    // Odd, because the map reserves zero for absent keys.
    long next = ((Long.rotateLeft(previous, 23) + 2 * checksum.getValue()) * MULTIPLIER) | 1;
    hashesByKey.put(key, next);
    value += next - previous;
    lineCount++;
  }

  long getValue() {
    return value;
  }

  long getLineCount() {
    return lineCount;
  }
}
