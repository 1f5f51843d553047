package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The records of one HTTP read.
 *
 * @param cursorFactory returns the cursor before the given last batches, on any thread
 */
record SinkPage(List<SinkBatch> batches, Function<Collection<SinkBatch>, Cursor> cursorFactory)
    implements JsonPage {
  /** How long a page with records waits for more: from slow partitions, or after a long poll. */
  private static final long SLOW_PARTITION_MILLIS = 2_000;

  private static final long LONG_POLL_LINGER_MILLIS = 10;
  private static final long LAGGING_PARTITION_MILLIS = 100;

  private static final long CATCH_UP_CHECK_MILLIS = 50;

  static final long MAX_WAIT_MILLIS = 20_000;

  /**
   * Reads one page on the main loop. If {@code waitMillis} is 0, an empty page means that the
   * cursor is at the sink's end.
   *
   * @param reserveMemory is called at most once, before blocks are fetched
   */
  static CompletableFuture<SinkPage> read(
      ClusterConnection connection,
      String jobName,
      String sinkName,
      Optional<Cursor> start,
      long waitMillis,
      Supplier<CompletableFuture<Void>> reserveMemory) {
    boolean isLongPoll = waitMillis > 0;
    CompletableFuture<Void> lag = new CompletableFuture<>();
    AsyncReader reader =
        new AsyncReader(
            connection,
            jobName,
            sinkName,
            new ReaderOptions(isLongPoll, start),
            () -> lag.complete(null));
    if (waitMillis < SLOW_PARTITION_MILLIS) {
      reader.disableFirstRequestWait();
    }

    Collector collector =
        new Collector(
            connection.getLoop(),
            reader,
            isLongPoll ? LONG_POLL_LINGER_MILLIS : SLOW_PARTITION_MILLIS);
    Futures.reportFailure(
        lag.thenCompose(
                unused -> {
                  // Otherwise busy partitions would end every page before a lagging one has
                  // answered.
                  collector.extendLinger(LAGGING_PARTITION_MILLIS);
                  return reserveMemory.get();
                })
            .thenRunAsync(reader::allowBulkFetches, connection.getLoop()));
    if (isLongPoll) {
      collector.waitForRecords(waitMillis, MAX_WAIT_MILLIS, /* wasCatchingUp= */ false);
    }
    collector.collectBatches();
    return collector.page;
  }

  Map<TaskId, Long> collectFirstOffsets() {
    long jobId = cursorFactory.apply(List.of()).jobId();
    return batches.stream()
        .collect(
            Collectors.toMap(
                batch -> new TaskId(jobId, batch.groupId(), batch.partition()),
                SinkBatch::firstOffset,
                Math::min));
  }

  @Override
  public void writePosition(JsonGenerator generator, List<SinkBatch> rest) throws IOException {
    generator.writeStringField("cursor", cursorFactory.apply(rest).encode());
  }

  private static final class Collector {
    final CompletableFuture<SinkPage> page = new CompletableFuture<>();
    private final EventLoop loop;
    private final AsyncReader reader;

    private final List<SinkBatch> batches = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long lingerMillis;
    private long byteCount;
    private boolean isFinished;

    Collector(EventLoop loop, AsyncReader reader, long lingerMillis) {
      this.loop = loop;
      this.reader = reader;
      this.lingerMillis = lingerMillis;
      Futures.onCompletion(
          page,
          (unused, failure) -> {
            timer.cancel();
            reader.close();
          });
    }

    void finishAfter(long delayMillis) {
      timer.cancel();
      timer = loop.schedule(MILLISECONDS.toNanos(delayMillis), this::finishPage);
    }

    /**
     * An empty page would tell the client that there are no records, so stored ones extend the
     * wait. So does a partition that has not responded, up to {@link #SLOW_PARTITION_MILLIS}.
     */
    void waitForRecords(long delayMillis, long maxMillis, boolean wasCatchingUp) {
      timer =
          loop.schedule(
              MILLISECONDS.toNanos(delayMillis),
              () -> {
                boolean isCatchingUp = reader.isCatchingUp();
                long elapsedMillis = MAX_WAIT_MILLIS - maxMillis + delayMillis;
                boolean isResponseDue =
                    elapsedMillis < SLOW_PARTITION_MILLIS && !reader.haveAllPartitionsResponded();
                if ((isCatchingUp || wasCatchingUp || isResponseDue) && delayMillis < maxMillis) {
                  waitForRecords(CATCH_UP_CHECK_MILLIS, maxMillis - delayMillis, isCatchingUp);
                } else if (isCatchingUp) {
                  page.completeExceptionally(
                      Retries.createUnavailable(
                          "the sink's stored records could not be read in time; repeat the same request"));
                } else {
                  finishPage();
                }
              });
    }

    void extendLinger(long minMillis) {
      lingerMillis = Math.max(lingerMillis, minMillis);
      if (!batches.isEmpty()) {
        finishAfter(lingerMillis);
      }
    }

    void collectBatches() {
      try {
        while (byteCount < TARGET_PAGE_BYTES && !reader.isAtEnd()) {
          Optional<SinkBatch> batch = reader.pollBatch();
          if (batch.isEmpty()) {
            Futures.reportFailure(reader.whenReadable().thenRun(this::collectBatches));
            return;
          }
          if (batches.isEmpty()) {
            finishAfter(lingerMillis);
          }
          batches.add(batch.get());
          byteCount += batch.get().records().length();
        }
        finishPage();
      } catch (RequestException e) {
        if (!isFinished) {
          page.completeExceptionally(e);
        }
      }
    }

    private void finishPage() {
      isFinished = true;
      // A closed reader no longer changes.
      reader.close();
      page.complete(new SinkPage(batches, reader::getCursorBefore));
    }
  }
}
