package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.GroupReceipt;
import dev.gtflow.client.MemberState;
import dev.gtflow.client.PollSize;
import dev.gtflow.client.ReaderGroups;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SliceReaders;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One request of an HTTP member of a reader group: it commits the previous page, and reads the
 * next. The client holds the member's state, so any node can serve it. Main loop only.
 */
final class GroupPage implements JsonPage {
  /**
   * How long a page waits for further records, or for the slices of a member that is not settled.
   */
  private static final long LINGER_MILLIS = 20;

  private static final long CHECK_MILLIS = 100;

  /** The parameters of a request. */
  record Query(
      String jobName,
      GroupId group,
      GroupReceipt receipt,
      int timeoutMillis,
      long waitMillis,
      Optional<Integer> maxRecordCount) {}

  private final Query query;
  private final SyncMember.Response assignment;
  private final EventLoop loop;
  private final SliceReaders readers;
  private final List<SliceReaders.LeasedBatch> batches = new ArrayList<>();
  private final CompletableFuture<Void> lag = new CompletableFuture<>();
  private final CompletableFuture<JsonPage> result;
  private final long startNanos;
  private final int recordLimit;
  private Cancellable timer = Cancellable.NONE;
  private long byteCount;
  private int recordCount;

  private GroupPage(
      RouteWatcher routes,
      Query query,
      SyncMember.Response assignment,
      Supplier<CompletableFuture<Void>> reserveMemory,
      CompletableFuture<JsonPage> result) {
    this.query = query;
    this.assignment = assignment;
    this.result = result;
    ClusterConnection connection = routes.getConnection();
    loop = connection.getLoop();
    startNanos = loop.nowNanos();
    GroupReceipt last = query.receipt;
    // A new epoch has not seen how long the last page took.
    int measuredCount =
        last.member().knownEpoch() == assignment.taskEpoch() ? last.recordCount() : 0;
    recordLimit =
        query.maxRecordCount.orElseGet(
            () ->
                PollSize.computeLimit(
                    last.recordLimit(),
                    measuredCount,
                    assignment.gapMillis(),
                    query.timeoutMillis / 3));
    CompletableFuture<Void> reservation = lag.thenCompose(unused -> reserveMemory.get());
    String sinkName = query.group.sinkName();
    readers =
        new SliceReaders(
            routes,
            sinkName,
            query.waitMillis > 0,
            options -> {
              AsyncReader reader =
                  new AsyncReader(
                      connection, query.jobName, sinkName, options, () -> lag.complete(null));
              reader.disableFirstRequestWait();
              Futures.reportFailure(reservation.thenRunAsync(reader::allowBulkFetches, loop));
              return reader;
            },
            this::collectBatches);
  }

  /** Failing the result ends the work. See {@link SinkPage#read} for {@code reserveMemory}. */
  static CompletableFuture<JsonPage> read(
      RouteWatcher routes, Query query, Supplier<CompletableFuture<Void>> reserveMemory) {
    CompletableFuture<JsonPage> result = new CompletableFuture<>();
    CompletableFuture<SyncMember.Response> sync =
        syncMember(routes, query, query.receipt.member(), SyncMember.Mode.IDLE);
    Futures.onCompletion(result, (page, cause) -> sync.cancel(false));
    Futures.onCompletion(
        sync.thenAccept(
            response -> {
              if (!response.isCommitted()) {
                // The request has joined the group again, but the client will start a new member.
                MemberState leaving =
                    query.receipt.member().createNext(response.taskEpoch(), List.of());
                Futures.reportFailure(syncMember(routes, query, leaving, SyncMember.Mode.LEAVING));
                throw GroupErrors.createSupersededError(query.group);
              }
              new GroupPage(routes, query, response, reserveMemory, result).startReading();
            }),
        (unused, cause) -> {
          if (cause != null) {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }

  static CompletableFuture<SyncMember.Response> syncMember(
      RouteWatcher routes, Query query, MemberState member, SyncMember.Mode mode) {
    return new ReaderGroups(routes).syncMember(query.group, member, query.timeoutMillis, mode);
  }

  @Override
  public List<SinkBatch> batches() {
    return batches.stream().map(SliceReaders.LeasedBatch::batch).toList();
  }

  @Override
  public void writePosition(JsonGenerator generator, List<SinkBatch> rest) throws IOException {
    int firstIndex = batches.size() - rest.size();
    List<SliceReaders.LeasedBatch> omitted =
        IntStream.range(0, rest.size())
            .mapToObj(
                index ->
                    new SliceReaders.LeasedBatch(
                        batches.get(firstIndex + index).leaseId(), rest.get(index)))
            .toList();
    MemberState next =
        query
            .receipt
            .member()
            .createNext(assignment.taskEpoch(), readers.listPositionsBefore(omitted));
    int renderedCount = recordCount - rest.stream().mapToInt(SinkBatch::recordCount).sum();
    generator.writeStringField(
        "receipt", new GroupReceipt(next, recordLimit, renderedCount).encode());
    generator.writeBooleanField("atEnd", rest.isEmpty() && isAtEnd());
  }

  private boolean isAtEnd() {
    return query.waitMillis == 0 && assignment.isSettled() && readers.isAtEnd();
  }

  private void startReading() {
    Futures.onCompletion(
        result,
        (page, cause) -> {
          timer.cancel();
          readers.stopReaders();
        });
    readers.adoptSlices(assignment.slices(), query.receipt.member().memberId());
    scheduleCheck(CHECK_MILLIS);
    collectBatches();
  }

  private void scheduleCheck(long delayMillis) {
    timer.cancel();
    timer = loop.schedule(MILLISECONDS.toNanos(delayMillis), this::checkDeadline);
  }

  /** Only the next request brings new slices and other members' commits, and renews the leases. */
  private void checkDeadline() {
    long elapsedMillis = NANOSECONDS.toMillis(loop.nowNanos() - startNanos);
    boolean isWaitOver =
        query.waitMillis == 0
            ? readers.isAtEnd()
            : !readers.isCatchingUp()
                && (elapsedMillis >= query.waitMillis || !assignment.isSettled());
    if (!batches.isEmpty()
        || isWaitOver
        || readers.isWaitingForSlices()
        || elapsedMillis >= query.timeoutMillis / 3) {
      finishPage();
    } else {
      scheduleCheck(CHECK_MILLIS);
    }
  }

  private void collectBatches() {
    try {
      while (!result.isDone()) {
        Optional<SliceReaders.LeasedBatch> next = readers.pollBatch(recordLimit - recordCount);
        if (next.isPresent()) {
          if (batches.isEmpty()) {
            scheduleCheck(query.waitMillis > 0 && !lag.isDone() ? LINGER_MILLIS : CHECK_MILLIS);
          }
          batches.add(next.get());
          recordCount += next.get().batch().recordCount();
          byteCount += next.get().batch().records().length();
        }
        if (byteCount >= TARGET_PAGE_BYTES || recordCount >= recordLimit || isAtEnd()) {
          finishPage();
        } else if (next.isEmpty()) {
          return;
        }
      }
    } catch (RequestException e) {
      result.completeExceptionally(GroupErrors.addRemedy(e, query.group));
    }
  }

  private void finishPage() {
    // Stopped readers no longer change.
    readers.stopReaders();
    result.complete(this);
  }
}
