package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.zip.CRC32C;

/** The frames waiting for one peer's socket. Urgent frames overtake others at a frame boundary. */
final class FrameQueue {
  private final ArrayDeque<List<Bytes>> urgentFrames = new ArrayDeque<>(2);
  private final ArrayDeque<List<Bytes>> normalFrames = new ArrayDeque<>(2);
  private final ArrayDeque<Bytes> startedParts = new ArrayDeque<>(4);
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  /** Queues a frame and returns its size on the wire. */
  long add(List<Bytes> parts, boolean isUrgent) {
    (isUrgent ? urgentFrames : normalFrames).add(parts);
    long length = FrameDecoder.HEADER_BYTES + Bytes.sumLengths(parts);
    byteCount += length;
    return length;
  }

  /** Moves {@code length} queued bytes into {@code target}. */
  void drainTo(ByteBuf target, int length) {
    byteCount -= length;
    int remaining = length;
    while (remaining > 0) {
      if (startedParts.isEmpty()) {
        startFrame(urgentFrames.isEmpty() ? normalFrames.remove() : urgentFrames.remove());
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
    WireWriter header = new WireWriter(FrameDecoder.HEADER_BYTES);
    header.writeFixedInt((int) Bytes.sumLengths(parts));
    header.writeFixedInt((int) checksum.getValue());
    return header.toBytes();
  }

  private void startFrame(List<Bytes> parts) {
    startedParts.add(createHeader(parts));
    startedParts.addAll(parts);
  }
}
