package dev.gtflow.bench.workload;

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
    int start = this == JSON ? JsonConverter.findKeyStart(bytes, offset, length) : offset;
    int terminator = this == JSON ? '"' : ',';
    long hash = 0;
    for (int index = start; index < offset + length && bytes[index] != terminator; index++) {
      hash = (Long.rotateLeft(hash, 23) + bytes[index]) * 0xD6E8FEB86659FD93L;
    }
    return hash;
  }
}
