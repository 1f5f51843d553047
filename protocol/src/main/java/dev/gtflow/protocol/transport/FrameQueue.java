package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The frames waiting for one peer's socket. Urgent frames overtake others at a frame boundary. The
 * main loop adds frames, and the socket's loop drains them, without a lock while it copies.
 */
final class FrameQueue {
  private final ArrayDeque<List<Bytes>> urgentFrames = new ArrayDeque<>(2);
  private final ArrayDeque<List<Bytes>> normalFrames = new ArrayDeque<>(2);
  private final ArrayDeque<Bytes> startedParts = new ArrayDeque<>(4);
  private volatile long byteCount;

  long getByteCount() {
    return byteCount;
  }

  static long computeWireBytes(List<Bytes> parts) {
    return FrameDecoder.HEADER_BYTES + Bytes.sumLengths(parts);
  }

  synchronized void add(List<Bytes> parts, boolean isUrgent) {
    (isUrgent ? urgentFrames : normalFrames).add(parts);
    byteCount += computeWireBytes(parts);
  }

  /** Takes up to {@code maxBytes} off the count, for the caller to drain or to drop. */
  synchronized long reserveBytes(long maxBytes) {
    long length = Math.min(byteCount, maxBytes);
    byteCount -= length;
    return length;
  }

  /** Moves {@code length} reserved bytes into {@code target}. */
  void drainTo(ByteBuf target, int length, boolean hasChecksums) {
    int remaining = length;
    while (remaining > 0) {
      if (startedParts.isEmpty()) {
        List<Bytes> parts = removeFrame();
        startedParts.add(hasChecksums ? createHeader(parts) : createHeader(parts, 0));
        startedParts.addAll(parts);
      }
      Bytes part = startedParts.remove();
      int copied = Math.min(remaining, part.length());
      target.writeBytes(part.array(), part.offset(), copied);
      remaining -= copied;
      if (copied < part.length()) {
        startedParts.addFirst(part.slice(copied, part.length() - copied));
      }
    }
  }

  static Bytes createHeader(List<Bytes> parts) {
    CRC32C checksum = new CRC32C();
    for (Bytes part : parts) {
      checksum.update(part.array(), part.offset(), part.length());
    }
    return createHeader(parts, (int) checksum.getValue());
  }

  private static Bytes createHeader(List<Bytes> parts, int checksum) {
    WireWriter header = new WireWriter(FrameDecoder.HEADER_BYTES);
    header.writeFixedInt((int) Bytes.sumLengths(parts));
    header.writeFixedInt(checksum);
    return header.toBytes();
  }

  private synchronized List<Bytes> removeFrame() {
    return urgentFrames.isEmpty() ? normalFrames.remove() : urgentFrames.remove();
  }
}
