package dev.gtflow.server.upstream;

import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.client.FetchedChunk;
import dev.gtflow.client.JobReader;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Reads one hash range of a sink for a task, as far as its window allows. Main loop only. */
final class RangeFollower {
  /** Records that nothing dates are taken to have waited this long. */
  static final long UNKNOWN_WAIT_NANOS = TimeUnit.DAYS.toNanos(365);

  /**
   * About the size of a position, so that a task that is stuck does not queue them without bound.
   */
  private static final int OVERHEAD_BYTES = 1 << 10;

  /**
   * The next step of the reader.
   *
   * @param chunk empty if only the position has changed
   * @param end the position after it
   * @param waitStartNanos when its records may have been committed at the earliest
   */
  record Delivery(Optional<FetchedChunk> chunk, SourcePositions.Position end, long waitStartNanos) {
    int countBytes() {
      return OVERHEAD_BYTES
          + chunk
              .map(FetchedChunk::chunk)
              .map(encoded -> encoded.uncompressedBytes() + encoded.getByteCount())
              .orElse(0);
    }
  }

  /** Is called on the main loop. */
  interface Listener {
    /** The bytes of each delivery occupy the window until {@link #releaseBytes}. */
    void onDeliveries(List<Delivery> deliveries);

    void onFailure(RequestException failure);
  }

  private final EventLoop loop;
  private final JobReader reader;
  private final FetchMemory memory;
  private final Listener listener;
  private SourcePositions.Position delivered;
  private long outstandingBytes;
  private boolean isPollScheduled;
  private boolean isClosed;

  /** When the oldest record that the task has not got may have been committed, if there is one. */
  private volatile OptionalLong waitStartNanos;

  RangeFollower(
      ClusterConnection connection,
      JobInfo consumer,
      SinkLink link,
      SourcePositions.Position start,
      FetchMemory memory,
      Listener listener) {
    this.memory = memory;
    this.listener = listener;
    loop = connection.getLoop();
    delivered = start;
    waitStartNanos = OptionalLong.of(loop.nowNanos() - UNKNOWN_WAIT_NANOS);
    reader =
        new JobReader(
            connection,
            consumer,
            link,
            new ReaderOptions(true, start.cursor(), Set.of(), start.range()),
            this::schedulePoll);
    memory.addFollower();
    reader.setPrefetchBytes(memory.computeShareBytes());
  }

  /** Any thread may call this. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - waitStartNanos.orElse(nowNanos);
  }

  void releaseBytes(long byteCount) {
    outstandingBytes -= byteCount;
    schedulePoll();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      memory.removeFollower();
      reader.close();
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.execute(this::pollReader);
    }
  }

  private void pollReader() {
    isPollScheduled = false;
    if (isClosed) {
      return;
    }
    try {
      List<Delivery> deliveries = collectDeliveries();
      if (!deliveries.isEmpty()) {
        listener.onDeliveries(deliveries);
      }
      if (!reader.isCatchingUp()) {
        waitStartNanos = OptionalLong.empty();
      } else if (waitStartNanos.isEmpty()) {
        waitStartNanos = OptionalLong.of(loop.nowNanos());
      }
    } catch (RequestException e) {
      close();
      listener.onFailure(e);
    }
  }

  private List<Delivery> collectDeliveries() {
    int shareBytes = memory.computeShareBytes();
    reader.setPrefetchBytes(shareBytes);
    List<Delivery> deliveries = new ArrayList<>();
    while (outstandingBytes < shareBytes) {
      Optional<FetchedChunk> chunk = reader.pollChunk();
      SourcePositions.Position end =
          new SourcePositions.Position(
              delivered.range(),
              Optional.of(chunk.map(FetchedChunk::endCursor).orElseGet(reader::getCursor))
                  .filter(cursor -> !cursor.offsets().isEmpty()),
              Math.max(delivered.markMillis(), reader.computeMarkMillis()));
      if (chunk.isEmpty() && end.equals(delivered)) {
        break;
      }
      delivered = end;
      Delivery delivery = new Delivery(chunk, end, waitStartNanos.orElse(loop.nowNanos()));
      outstandingBytes += delivery.countBytes();
      deliveries.add(delivery);
    }
    return deliveries;
  }
}
