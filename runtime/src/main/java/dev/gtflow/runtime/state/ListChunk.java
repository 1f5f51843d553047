package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;

/** Consecutive length-prefixed elements of a list, in memory or in the spill file. */
final class ListChunk {
  private static final int OVERHEAD_BYTES = 112;
  private static final int MAX_PREFIX_BYTES = 5;
  private static final byte[] NO_BYTES = new byte[0];

  final long firstIndex;
  private final KeyedStore store;

  /** Append-only, because decoded elements may be views of it. */
  private byte[] bytes = NO_BYTES;

  private int length;
  private int elementCount;
  private long spillPosition = -1;
  private int spillChecksum;

  ListChunk(KeyedStore store, long firstIndex, int capacityBytes) {
    this.store = store;
    this.firstIndex = firstIndex;
    store.account.addBytes(OVERHEAD_BYTES);
    setBytes(capacityBytes == 0 ? NO_BYTES : new byte[capacityBytes + MAX_PREFIX_BYTES]);
  }

  long getEndIndex() {
    return firstIndex + elementCount;
  }

  int getLength() {
    return length;
  }

  boolean isSpilled() {
    return spillPosition >= 0;
  }

  /** Appends to a chunk that is in memory. */
  void append(Text element) {
    int requiredLength = length + MAX_PREFIX_BYTES + element.getLength();
    if (requiredLength > bytes.length) {
      setBytes(Arrays.copyOf(bytes, Math.max(requiredLength, length + length / 2)));
    }
    int prefix = element.getLength();
    for (; prefix >= 0x80; prefix >>>= 7) {
      bytes[length++] = (byte) (prefix | 0x80);
    }
    bytes[length++] = (byte) prefix;
    System.arraycopy(element.getArray(), element.getOffset(), bytes, length, element.getLength());
    length += element.getLength();
    elementCount++;
  }

  /** Returns a decoder of the present elements from {@code index} on. */
  Decoder readFrom(long index) {
    Decoder decoder = new Decoder().reset(loadBytes(), 0, length);
    for (long skipped = firstIndex; skipped < index; skipped++) {
      Codecs.TEXT.read(decoder);
    }
    return decoder;
  }

  /** Drops the elements from {@code endIndex} on. */
  void truncate(long endIndex) {
    byte[] kept = Arrays.copyOf(loadBytes(), length - readFrom(endIndex).getRemaining());
    freeSpilledBlock();
    setBytes(kept);
    length = kept.length;
    elementCount = (int) (endIndex - firstIndex);
  }

  void spill() {
    if (!isSpilled()) {
      Bytes content = new Bytes(bytes, 0, length);
      spillChecksum = content.computeChecksum();
      spillPosition = store.spillFile.writeBlock(content);
      setBytes(isSpilled() ? NO_BYTES : bytes);
    }
  }

  void release() {
    freeSpilledBlock();
    setBytes(NO_BYTES);
    store.account.addBytes(-OVERHEAD_BYTES);
  }

  private byte[] loadBytes() {
    return isSpilled() ? store.spillFile.readBlock(spillPosition, length, spillChecksum) : bytes;
  }

  private void freeSpilledBlock() {
    if (isSpilled()) {
      store.spillFile.freeBlock(spillPosition, length);
      spillPosition = -1;
    }
  }

  private void setBytes(byte[] replacement) {
    store.account.addBytes((long) replacement.length - bytes.length);
    bytes = replacement;
  }
}
