package dev.gtflow.server.upstream;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.FetchedChunk;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.task.InputQueue;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the deliveries of one {@link RangeFollower} to a source's queue, one chunk at a time, and
 * moves their position with each processed slice. Task loop only.
 */
final class RangeInput {
  /** What the ranges of one source share. */
  interface Source {
    InputQueue getQueue();

    RecordSelector.Selection selectRecords(FetchedChunk chunk, HashRange range);

    void setPosition(SourcePositions.Position position);

    /** Called after {@link #setPosition} has passed the first {@code recordCount} of a chunk. */
    void onRecordsPassed(FetchedChunk chunk, int recordCount, HashRange range);

    /** Called when a range has processed everything that has been fetched for it. */
    void onIdle();

    void onFailure(RequestException failure);
  }

  private final TaskContext context;
  private final Source source;
  private final Deque<RangeFollower.Delivery> deliveries = new ArrayDeque<>();
  private SourcePositions.Position position;
  private boolean isSubmitted;
  private boolean isClosed;

  /** Written on the main loop. */
  private volatile @Nullable RangeFollower follower;

  RangeInput(TaskContext context, Source source, SourcePositions.Position start) {
    this.context = context;
    this.source = source;
    position = start;
  }

  /** Runs {@code followerFactory} on the main loop. */
  void start(Function<RangeFollower.Listener, RangeFollower> followerFactory, EventLoop mainLoop) {
    EventLoop taskLoop = context.getLoop();
    mainLoop.execute(
        () ->
            follower =
                followerFactory.apply(
                    new RangeFollower.Listener() {
                      @Override
                      public void onDeliveries(List<RangeFollower.Delivery> added) {
                        taskLoop.execute(() -> addDeliveries(added));
                      }

                      @Override
                      public void onFailure(RequestException failure) {
                        taskLoop.execute(() -> reportFailure(failure));
                      }
                    }));
  }

  /** Returns how long the oldest unprocessed record may have been waiting. */
  long getWaitNanos() {
    RangeFollower current = follower;
    long nowNanos = context.getLoop().nowNanos();
    if (!deliveries.isEmpty()) {
      return nowNanos - deliveries.element().waitStartNanos();
    }
    return current == null ? RangeFollower.UNKNOWN_WAIT_NANOS : current.getWaitNanos(nowNanos);
  }

  /** A submitted chunk is still processed, and moves the position. */
  void close(EventLoop mainLoop) {
    isClosed = true;
    mainLoop.execute(() -> requireNonNull(follower).close());
  }

  private void addDeliveries(List<RangeFollower.Delivery> added) {
    if (!isClosed) {
      deliveries.addAll(added);
      submitNextChunk();
    }
  }

  private void reportFailure(RequestException failure) {
    if (!isClosed) {
      source.onFailure(failure);
    }
  }

  private void submitNextChunk() {
    while (!isSubmitted && !isClosed && !deliveries.isEmpty()) {
      try {
        isSubmitted = deliveries.element().chunk().filter(this::trySubmitChunk).isPresent();
      } catch (RequestException e) {
        reportFailure(e);
        return;
      }
      if (!isSubmitted) {
        finishDelivery();
      }
    }
  }

  /** Returns false if the chunk has no record of this range. */
  private boolean trySubmitChunk(FetchedChunk chunk) {
    RecordSelector.Selection selection = source.selectRecords(chunk, position.range());
    if (selection.records().isEmpty()) {
      return false;
    }
    source
        .getQueue()
        .submit(
            selection.records(),
            new InputQueue.ProgressListener() {
              private int processedCount;

              @Override
              public void onProcessed(Bytes records, int recordCount, boolean isBatchComplete) {
                processedCount += recordCount;
                if (isBatchComplete) {
                  isSubmitted = false;
                  finishDelivery();
                  // The queue is not reentrant.
                  context.getLoop().execute(RangeInput.this::submitNextChunk);
                } else {
                  int passedCount = selection.indexes().applyAsInt(processedCount);
                  Cursor cursor = chunk.createCursorAfter(passedCount);
                  setPosition(
                      new SourcePositions.Position(
                          position.range(), Optional.of(cursor), position.markMillis()));
                  source.onRecordsPassed(chunk, passedCount, position.range());
                }
              }
            });
    return true;
  }

  private void finishDelivery() {
    RangeFollower.Delivery delivery = deliveries.remove();
    setPosition(delivery.end());
    delivery
        .chunk()
        .ifPresent(
            chunk -> source.onRecordsPassed(chunk, chunk.chunk().recordCount(), position.range()));
    int byteCount = delivery.countBytes();
    context.executeOnMainLoop(() -> requireNonNull(follower).releaseBytes(byteCount));
    if (deliveries.isEmpty()) {
      source.onIdle();
    }
  }

  private void setPosition(SourcePositions.Position newPosition) {
    position = newPosition;
    source.setPosition(newPosition);
  }
}
