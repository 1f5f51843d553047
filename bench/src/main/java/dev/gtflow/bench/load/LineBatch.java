package dev.gtflow.bench.load;

import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.Source;
import java.nio.ByteBuffer;

/**
 * A reusable buffer that carries lines from a gateway's generating thread to its sending thread.
 */
final class LineBatch implements LineConsumer {
  private static final int TARGET_BYTES = 256 << 10;
  private static final int HEADER_BYTES = 13;
  private static final long MAX_SPAN_NANOS = 8_000_000;
  private static final Source[] SOURCES = Source.values();

  private ByteBuffer buffer = ByteBuffer.allocate(4096);
  private long firstNanos;
  private long lastNanos;
  private boolean endsConnection;

  @Override
  public void acceptLine(Source source, long scheduledNanos, byte[] bytes, int offset, int length) {
    firstNanos = isEmpty() ? scheduledNanos : firstNanos;
    lastNanos = scheduledNanos;
    if (buffer.remaining() < HEADER_BYTES + length) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + length).put(buffer.flip());
    }
    buffer.put((byte) source.ordinal()).putLong(scheduledNanos).putInt(length);
    buffer.put(bytes, offset, length);
  }

  @Override
  public void endConnection() {
    endsConnection = true;
  }

  /** Returns whether the producers must be replaced after these lines. */
  boolean endsConnection() {
    return endsConnection;
  }

  boolean isEmpty() {
    return buffer.position() == 0 && !endsConnection;
  }

  boolean isFull() {
    return endsConnection
        || buffer.position() >= TARGET_BYTES
        || (!isEmpty() && lastNanos - firstNanos >= MAX_SPAN_NANOS);
  }

  void replayLines(LineConsumer consumer) {
    for (ByteBuffer view = buffer.duplicate().flip(); view.hasRemaining(); ) {
      Source source = SOURCES[view.get()];
      long scheduledNanos = view.getLong();
      int length = view.getInt();
      consumer.acceptLine(
          source, scheduledNanos, view.array(), view.arrayOffset() + view.position(), length);
      view.position(view.position() + length);
    }
  }

  void clear() {
    buffer.clear();
    endsConnection = false;
  }
}
