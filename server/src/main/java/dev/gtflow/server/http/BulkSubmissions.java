package dev.gtflow.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.server.relay.NumberedRecords;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Passes large bodies to their relays in slices, a few bodies at a time and the smallest first.
 * Otherwise the requests of live producers would wait behind them on the links between nodes, and
 * in every checkpoint. Main loop only.
 */
final class BulkSubmissions {
  private static final int SLICE_BYTES = 1 << 20;
  private static final int MAX_ACTIVE_COUNT = 8;

  /** Leaves room in a frame for one more record. Only a CSV body can expand beyond it. */
  private static final int MAX_SLICE_BYTES = Network.MAX_FRAME_BYTES - (2 << 20);

  /** A body that takes longer may be waiting for a stalled partition, and gives up its turn. */
  private static final long MAX_TURN_NANOS = SECONDS.toNanos(4);

  /** Saves one slice, and returns the producer's record count. Cancelling ends its retries. */
  interface Relay {
    CompletableFuture<Long> submitRecords(NumberedRecords slice, boolean isReplay);
  }

  private record Waiter(
      NumberedRecords body,
      boolean isReplay,
      Relay relay,
      long arrivalNumber,
      CompletableFuture<Long> result) {
    int getSizeClass() {
      return Integer.highestOneBit(body.records().length());
    }
  }

  private final EventLoop loop;
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingInt(Waiter::getSizeClass).thenComparingLong(Waiter::arrivalNumber));
  private long waiterCount;
  private int activeCount;

  BulkSubmissions(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Saves {@code body} now or in its turn. Completing the result from outside ends the retries.
   *
   * @return the producer's record count, which either covers the body or is below its sequence
   */
  CompletableFuture<Long> submitBody(NumberedRecords body, boolean isReplay, Relay relay) {
    if (body.records().length() <= HttpMemory.MAX_SMALL_BYTES) {
      return relay.submitRecords(body, isReplay);
    }
    Waiter waiter = new Waiter(body, isReplay, relay, waiterCount++, new CompletableFuture<>());
    waiters.add(waiter);
    Futures.onCompletion(waiter.result(), (count, cause) -> waiters.remove(waiter));
    startTurns();
    return waiter.result();
  }

  private void startTurns() {
    while (!waiters.isEmpty() && activeCount < MAX_ACTIVE_COUNT) {
      Waiter waiter = requireNonNull(waiters.pollFirst());
      activeCount++;
      CompletableFuture<Void> turn = new CompletableFuture<>();
      Futures.reportFailure(
          turn.thenRunAsync(
              () -> {
                activeCount--;
                startTurns();
              },
              loop));
      loop.schedule(MAX_TURN_NANOS, () -> turn.complete(null));
      Futures.onCompletion(waiter.result(), (count, cause) -> turn.complete(null));
      submitSlices(
          waiter, waiter.body().splitRecords(SLICE_BYTES).iterator(), /* isWhole= */ false);
    }
  }

  private static void submitSlices(
      Waiter waiter, Iterator<NumberedRecords> slices, boolean isWhole) {
    NumberedRecords slice = slices.next();
    CompletableFuture<Long> call =
        waiter.relay().submitRecords(slice, isWhole && waiter.isReplay());
    Futures.onCompletion(waiter.result(), (count, cause) -> call.cancel(false));
    Futures.onCompletion(
        call,
        (recordCount, cause) -> {
          if (cause != null
              && !isWhole
              && RequestException.from(cause)
                  .getCode()
                  .equals(ProducerErrors.UNVERIFIABLE_REPEAT)) {
            // The relay may know the checksums at the body's ends, though not at a slice's.
            submitSlices(
                waiter,
                waiter.body().splitRecords(MAX_SLICE_BYTES).iterator(),
                /* isWhole= */ true);
          } else if (cause != null) {
            waiter.result().completeExceptionally(cause);
          } else if (recordCount < waiter.body().sequence()) {
            waiter.result().complete(recordCount);
          } else if (recordCount < slice.sequence() + slice.recordCount()) {
            waiter
                .result()
                .completeExceptionally(
                    Retries.createUnavailable(
                        "only the records before sequence "
                            + recordCount
                            + " are saved; repeat the same request"));
          } else if (slices.hasNext()) {
            submitSlices(waiter, slices, isWhole);
          } else {
            waiter.result().complete(recordCount);
          }
        });
  }
}
