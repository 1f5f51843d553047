package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The records of one HTTP read, and the cursor after them. */
record SinkPage(List<SinkBatch> batches, Cursor cursor) {
  private static final JsonFactory JSON = new JsonFactory();

  /** In encoded form; the JSON is several times larger. */
  private static final int TARGET_PAGE_BYTES = 1 << 20;

  /** How long a page with records waits for more: from slow partitions, or after a long poll. */
  private static final long SLOW_PARTITION_MILLIS = 2_000;

  private static final long LONG_POLL_LINGER_MILLIS = 10;
  private static final long LAGGING_PARTITION_MILLIS = 100;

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
      collector.finishAfter(waitMillis);
    }
    collector.collectBatches();
    return collector.page;
  }

  Bytes toJson() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeArrayFieldStart("records");
      for (SinkBatch batch : batches) {
        batch.writeJson(generator);
      }
      generator.writeEndArray();
      generator.writeStringField("cursor", cursor.encode());
      generator.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.wrap(output.toByteArray());
  }

  private static final class Collector {
    final CompletableFuture<SinkPage> page = new CompletableFuture<>();
    private final EventLoop loop;
    private final AsyncReader reader;

    private final List<SinkBatch> batches = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long lingerMillis;
    private long byteCount;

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
        page.completeExceptionally(e);
      }
    }

    private void finishPage() {
      page.complete(new SinkPage(batches, reader.getCursor()));
    }
  }
}
