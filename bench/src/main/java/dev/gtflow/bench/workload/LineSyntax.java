package dev.gtflow.bench.workload;

import java.util.Arrays;

/** How lines are sent to the job. They are always generated, and modelled, as comma-separated. */
public enum LineSyntax {
  CSV,
  JSON;

  /** Returns a consumer that passes generated lines to {@code consumer} in this syntax. */
  public LineConsumer convertLines(LineConsumer consumer) {
    return this == JSON ? new JsonConverter(consumer) : consumer;
  }

  /** Returns a hash of the truck identifier of a line in this syntax. */
  public long hashKey(byte[] bytes, int offset, int length) {
    int start = findKeyStart(bytes, offset, length);
    int end = findKeyEnd(bytes, start, offset + length);
    long hash = 0;
    for (int index = start; index < end; index++) {
      hash = (Long.rotateLeft(hash, 23) + bytes[index]) * 0xD6E8FEB86659FD93L;
    }
    return hash;
  }

  public byte[] copyKey(byte[] bytes, int offset, int length) {
    int start = findKeyStart(bytes, offset, length);
    return Arrays.copyOfRange(bytes, start, findKeyEnd(bytes, start, offset + length));
  }

  private int findKeyStart(byte[] bytes, int offset, int length) {
    return this == JSON ? JsonConverter.findKeyStart(bytes, offset, length) : offset;
  }

  private int findKeyEnd(byte[] bytes, int start, int lineEnd) {
    int terminator = this == JSON ? '"' : ',';
    int end = start;
    while (end < lineEnd && bytes[end] != terminator) {
      end++;
    }
    return end;
  }
}
