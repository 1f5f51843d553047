package dev.gtflow.client;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A member of a reader group. The members share a sink's keys, and the cluster stores their
 * position. A key moves to another member only after a {@link #commit}, or when its member has
 * timed out or closed; the records since the last commit are then delivered again, in order. Use it
 * from one thread at a time.
 */
public final class GroupReader implements AutoCloseable {
  private final LoopBridge bridge;
  private final EventLoop loop;
  private final AsyncGroupReader reader;

  GroupReader(LoopBridge bridge, EventLoop loop, AsyncGroupReader reader) {
    this.bridge = bridge;
    this.loop = loop;
    this.reader = reader;
  }

  /**
   * Returns the batches that have arrived, as many as the caller processes in {@link
   * GroupOptions#pollDuration} and at most about 4 MiB, or none after {@code timeout} or at the
   * end. Node failures only delay it. Commit at the latest when it returns none, since other
   * members and later records may be waiting for that.
   *
   * @throws dev.gtflow.protocol.net.RequestException with the code {@code member_superseded} as in
   *     {@link #commit}; with another one if the job was deleted or unread records were
   */
  public List<SinkBatch> poll(Duration timeout) {
    return bridge.await(loop, () -> reader.poll(TimeUnit.NANOSECONDS.convert(timeout)));
  }

  /** Like {@link #poll(Duration)}, with a fixed limit of at least one record. */
  public List<SinkBatch> poll(Duration timeout, int maxRecordCount) {
    return bridge.await(
        loop,
        () -> reader.poll(TimeUnit.NANOSECONDS.convert(timeout), Math.max(1, maxRecordCount)));
  }

  /**
   * States that all returned records are processed, and blocks until that is durable.
   *
   * @throws dev.gtflow.protocol.net.RequestException with the code {@code member_superseded} if the
   *     member has timed out. The records since its last commit are delivered again, to it or to
   *     others, and it can continue with {@link #poll}
   */
  public void commit() {
    bridge.await(loop, reader::commit);
  }

  /** Returns whether a member that does not follow has returned the last batch of its keys. */
  public boolean isAtEnd() {
    return bridge.compute(loop, reader::isAtEnd);
  }

  /** Leaves the group without committing. It waits at most for the member's timeout. */
  @Override
  public void close() {
    try {
      bridge.await(loop, () -> reader.close().thenRun(() -> {}));
    } catch (RequestException e) {
      // The client is closed or the thread was interrupted, so the member times out instead.
    }
  }
}
