package dev.gtflow.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking member of a reader group; see {@link GroupReader}. It has one request at a time,
 * and returns records only within its timeout after the start of an answered one. Main loop only.
 */
public final class AsyncGroupReader {
  private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(500);

  /** While the member waits for slices, or for the commits of other members. */
  private static final long SHORT_HEARTBEAT_NANOS = MILLISECONDS.toNanos(50);

  private static final int MAX_POLL_BYTES = 4 << 20;

  /** The state of the records that the caller has got since its last commit. */
  private enum Delivery {
    COMMITTED,
    UNCOMMITTED,
    /** They will be delivered again, which the caller has not been told yet. */
    SUPERSEDED
  }

  private final EventLoop loop;
  private final ReaderGroups groups;
  private final GroupId group;
  private final GroupOptions options;
  private final SliceReaders readers;
  private final Cancellable subscription;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  private MemberState state;
  private Delivery delivery = Delivery.COMMITTED;
  private Optional<SyncMember.Mode> runningMode = Optional.empty();
  private CompletableFuture<?> call = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> commit = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> waiter = CompletableFuture.completedFuture(null);
  private Cancellable timer = Cancellable.NONE;
  private long knownEpoch;
  private long leaseEndNanos;
  private long lastUseNanos;
  private int pollLimit = PollSize.INITIAL_RECORD_COUNT;

  /** The size of the last poll, until the caller's next call shows how long it took. */
  private int unmeasuredRecordCount;

  private boolean isSettled;
  private @Nullable RequestException failure;

  /**
   * Joins the group, or creates it at the oldest stored records. {@code routes} must be resolved.
   */
  public AsyncGroupReader(
      RouteWatcher routes, String jobName, GroupId group, GroupOptions options) {
    this.group = group;
    this.options = options;
    ClusterConnection connection = routes.getConnection();
    loop = connection.getLoop();
    groups = new ReaderGroups(routes);
    readers =
        new SliceReaders(
            routes,
            group.sinkName(),
            options.isFollowing(),
            slice -> new AsyncReader(connection, jobName, group.sinkName(), slice),
            this::wakeWaiter);
    state = MemberState.createNew(connection.getRandom());
    lastUseNanos = loop.nowNanos();
    leaseEndNanos = lastUseNanos;
    // The routes are watched only while they have a listener.
    subscription = routes.addListener(() -> {});
    startSync();
  }

  /** Returns a future that completes when the member has joined. */
  public CompletableFuture<Void> whenOpen() {
    return opened;
  }

  /** Like {@link #poll(long, int)}, with a limit that follows the caller's speed. */
  public CompletableFuture<List<SinkBatch>> poll(long timeoutNanos) {
    recordUse();
    return poll(timeoutNanos, pollLimit);
  }

  /**
   * Returns up to {@code maxRecordCount} records, or none after {@code timeoutNanos} or at the end.
   * Call this and {@link #commit} only after the previous call has completed.
   */
  public CompletableFuture<List<SinkBatch>> poll(long timeoutNanos, int maxRecordCount) {
    recordUse();
    CompletableFuture<List<SinkBatch>> result = new CompletableFuture<>();
    Cancellable timeout = loop.schedule(timeoutNanos, () -> result.complete(List.of()));
    Futures.onCompletion(
        result,
        (batches, cause) -> {
          timeout.cancel();
          waiter.complete(null);
          lastUseNanos = loop.nowNanos();
        });
    continuePoll(result, maxRecordCount);
    return result;
  }

  /** Stores the position after all returned batches. */
  public CompletableFuture<Void> commit() {
    recordUse();
    commit = new CompletableFuture<>();
    continueCommit();
    return commit;
  }

  /** Returns whether a member that does not follow has returned the last batch of its keys. */
  public boolean isAtEnd() {
    return !options.isFollowing()
        && isSettled
        && delivery != Delivery.SUPERSEDED
        && readers.isAtEnd();
  }

  /** Leaves the group, so that other members get the keys and the uncommitted records at once. */
  public CompletableFuture<?> close() {
    if (failure != null) {
      return CompletableFuture.completedFuture(null);
    }
    // The leases of an unanswered request are unknown, which at worst rejects these positions.
    state =
        state.createNext(
            knownEpoch,
            delivery == Delivery.COMMITTED ? readers.listPositionsBefore(List.of()) : List.of());
    CompletableFuture<?> departure = sendState(SyncMember.Mode.LEAVING);
    stop(new RequestException("reader_closed", "the reader is closed"));
    Cancellable timeout = loop.schedule(options.timeout().toNanos(), () -> departure.cancel(false));
    return departure.handle(
        (response, cause) -> {
          timeout.cancel();
          return null;
        });
  }

  private void recordUse() {
    long elapsedMillis = NANOSECONDS.toMillis(loop.nowNanos() - lastUseNanos);
    pollLimit =
        PollSize.computeLimit(
            pollLimit, unmeasuredRecordCount, elapsedMillis, options.pollDuration().toMillis());
    unmeasuredRecordCount = 0;
    lastUseNanos = loop.nowNanos();
  }

  private void continuePoll(CompletableFuture<List<SinkBatch>> result, int maxRecordCount) {
    if (result.isDone()) {
      return;
    }
    List<SinkBatch> batches = new ArrayList<>();
    try {
      throwIfFailed();
      readers.compactPositions();
      for (long byteCount = 0;
          byteCount < MAX_POLL_BYTES
              && unmeasuredRecordCount < maxRecordCount
              && mayReturnRecords(); ) {
        Optional<SliceReaders.LeasedBatch> next =
            readers.pollBatch(maxRecordCount - unmeasuredRecordCount);
        if (next.isEmpty()) {
          break;
        }
        delivery = Delivery.UNCOMMITTED;
        batches.add(next.get().batch());
        unmeasuredRecordCount += next.get().batch().recordCount();
        byteCount += next.get().batch().records().length();
      }
    } catch (RequestException e) {
      // A reader repeats its failure at the next poll.
      if (batches.isEmpty()) {
        result.completeExceptionally(GroupErrors.addRemedy(e, group));
        return;
      }
    }
    if (!batches.isEmpty() || isAtEnd()) {
      result.complete(batches);
    } else {
      waiter = new CompletableFuture<>();
      Futures.onCompletion(waiter, (unused, cause) -> continuePoll(result, maxRecordCount), loop);
    }
  }

  private boolean mayReturnRecords() {
    return !runningMode.equals(Optional.of(SyncMember.Mode.IDLE))
        && loop.nowNanos() - leaseEndNanos < 0;
  }

  /** Reports a loss of the leases once. The caller then continues from the committed cursors. */
  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
    if (delivery == Delivery.SUPERSEDED) {
      delivery = Delivery.COMMITTED;
      throw GroupErrors.createSupersededError(group);
    }
  }

  private void continueCommit() {
    if (commit.isDone()) {
      return;
    }
    try {
      throwIfFailed();
    } catch (RequestException e) {
      commit.completeExceptionally(e);
      return;
    }
    if (delivery == Delivery.COMMITTED) {
      commit.complete(null);
    } else if (runningMode.isEmpty()) {
      startSync();
    }
  }

  private void startSync() {
    timer.cancel();
    boolean isInUse =
        !waiter.isDone()
            || !commit.isDone()
            || loop.nowNanos() - lastUseNanos < options.processingTimeout().toNanos();
    if (!isInUse) {
      timer = loop.schedule(HEARTBEAT_NANOS, this::startSync);
      return;
    }
    boolean isIdle = delivery != Delivery.UNCOMMITTED || !commit.isDone();
    SyncMember.Mode mode = isIdle ? SyncMember.Mode.IDLE : SyncMember.Mode.BUSY;
    long startNanos = loop.nowNanos();
    runningMode = Optional.of(mode);
    state =
        state.createNext(knownEpoch, isIdle ? readers.listPositionsBefore(List.of()) : List.of());
    CompletableFuture<SyncMember.Response> sync = sendState(mode);
    call = sync;
    Futures.onCompletion(
        sync,
        (response, cause) -> {
          if (cause != null) {
            stop(RequestException.from(cause));
          } else if (failure == null) {
            leaseEndNanos = startNanos + options.timeout().toNanos();
            handleResponse(response, isIdle);
          }
        },
        loop);
  }

  private CompletableFuture<SyncMember.Response> sendState(SyncMember.Mode mode) {
    try {
      int timeoutMillis = (int) Math.min(Integer.MAX_VALUE, options.timeout().toMillis());
      return groups.syncMember(group, state, timeoutMillis, mode);
    } catch (RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void handleResponse(SyncMember.Response response, boolean wasIdle) {
    runningMode = Optional.empty();
    boolean hasLostLeases = wasIdle ? !response.isCommitted() : !readers.areHeld(response.slices());
    if (hasLostLeases) {
      readers.discardReaders();
    }
    if (delivery == Delivery.UNCOMMITTED && (hasLostLeases || wasIdle)) {
      delivery = hasLostLeases ? Delivery.SUPERSEDED : Delivery.COMMITTED;
    }
    try {
      readers.adoptSlices(response.slices(), state.memberId());
    } catch (RequestException e) {
      stop(e);
      return;
    }
    knownEpoch = response.taskEpoch();
    isSettled = response.isSettled();
    boolean isWaiting = !isSettled || readers.isWaitingForSlices();
    timer = loop.schedule(isWaiting ? SHORT_HEARTBEAT_NANOS : HEARTBEAT_NANOS, this::startSync);
    opened.complete(null);
    continueCommit();
    wakeWaiter();
  }

  private void wakeWaiter() {
    waiter.complete(null);
  }

  private void stop(RequestException cause) {
    if (failure == null) {
      failure = cause;
      timer.cancel();
      call.cancel(false);
      subscription.cancel();
      readers.stopReaders();
      opened.completeExceptionally(cause);
      commit.completeExceptionally(cause);
      wakeWaiter();
    }
  }
}
