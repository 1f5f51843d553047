package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.net.Backoff;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.JobRoutes;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one partition's unacknowledged batches and delivers them, go-back-N within the task's
 * window. After silence it sends an empty probe; data is sent again only if the task reports a loss
 * or has a new epoch.
 */
final class PartitionSender {
  /** The approximate heap cost of a batch apart from its records. */
  private static final int BATCH_OVERHEAD_BYTES = 128;

  /** Below this size a batch's message costs about as much as its records. */
  private static final int SMALL_BATCH_BYTES = 16 << 10;

  private static final int MAX_INITIAL_WINDOW_BYTES = 2 << 20;

  /**
   * For all partitions. Otherwise many producers' first batches would delay a node's heartbeats.
   */
  private static final int TOTAL_INITIAL_WINDOW_BYTES = 32 << 20;

  private static final long MAX_SOCKET_QUEUE_BYTES = 8 << 20;
  private static final long MIN_PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Exceeds the longest extended checkpoint interval, during which silence is normal. */
  private static final long MAX_PROBE_INTERVAL_NANOS = SECONDS.toNanos(4);

  /** If a responsive proxy brings no status for this long, batches bypass it. */
  private static final long PROXY_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private static final long DIRECT_PERIOD_NANOS = SECONDS.toNanos(60);

  private static final Duration MIN_BACKOFF = Duration.ofMillis(5);

  private final ProducerSession session;
  private final EventLoop loop;
  private final Messenger messenger;
  private final SourcePartition partition;
  private final Backoff backoff = new Backoff(MIN_BACKOFF, Duration.ofMillis(500));

  // Consecutive parts of the unacknowledged batches, oldest first.
  private final Deque<StreamBatch> processed = new ArrayDeque<>(2);
  private final Deque<StreamBatch> inFlight = new ArrayDeque<>(2);
  private final Deque<StreamBatch> unsent = new ArrayDeque<>(2);

  private final AppendTimes appendTimes = new AppendTimes();

  private @Nullable Peer address;

  /** The node through which the batches in flight went, unless they went to the owner. */
  private @Nullable Peer proxy;

  private long directEndNanos;
  private int proxySelectionCount;

  /** When the oldest unanswered probe was sent. */
  private long probeStartNanos;

  private long taskEpoch;
  private long grantId;
  private ProducerPosition acknowledged;

  /** Acknowledged by earlier task epochs; the current one must have restored at least this. */
  private long inheritedSequence;

  private long flushSequence;
  private long inFlightBytes;
  private long unprocessedBytes;
  private int windowBytes;

  /** The largest reported window, or 0. A merged batch overshoots it by a quarter at most. */
  private int maxWindowBytes;

  private int attempt;

  private @Nullable Cancellable backoffTimer;
  private long lastStatusNanos = Network.NEVER;
  private long lastContactNanos;
  private long probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
  private boolean isProbeUnanswered;

  PartitionSender(ProducerSession session, TaskId task, long grantId, ProducerPosition stored) {
    this.session = session;
    loop = session.connection.getLoop();
    messenger = session.connection.getMessenger();
    partition = new SourcePartition(task, session.sourceName);
    this.grantId = grantId;
    acknowledged = stored;
    followRoutes();
  }

  long getAcknowledgedSequence() {
    return acknowledged.sequence();
  }

  TaskId getTask() {
    return partition.task();
  }

  boolean hasGrant() {
    return grantId != ProducerRequest.NO_GRANT;
  }

  /** Takes a late grant, after {@link #removeBatches}. */
  void acceptGrant(ProducerRequest.Response grant) {
    if (grant.position().sequence() < acknowledged.sequence()) {
      throw session.createPositionError(
          "task " + getTask(), grant.position().sequence(), acknowledged.sequence());
    }
    acknowledged = grant.position();
    appendTimes.recordAcknowledgment(acknowledged.sequence());
    grantId = grant.grantId();
  }

  void addBatch(StreamBatch batch) {
    unsent.add(batch);
    unprocessedBytes += batch.records().length();
    appendTimes.recordAppend(loop.nowNanos(), batch.end().sequence());
    session.batchBytes += computeCost(batch);
  }

  /** Starts over at the task's new owner, if it has one. */
  void followRoutes() {
    JobRoutes.Owner owner = session.routes.findOwner(partition.task());
    if (owner != null && owner.epoch() > taskEpoch) {
      address = owner.address();
      adoptEpoch(owner.epoch());
    }
  }

  /** Sends what the window allows. One batch may always be in flight, whatever its size. */
  void sendBatches() {
    while (address != null
        && hasGrant()
        && backoffTimer == null
        && !unsent.isEmpty()
        && (inFlight.isEmpty() || fitsWindow(unsent.element()))) {
      if (messenger.getQueuedBytes(address) > MAX_SOCKET_QUEUE_BYTES) {
        pauseSending(MIN_BACKOFF.toNanos());
        return;
      }
      if (processed.isEmpty() && inFlight.isEmpty()) {
        lastContactNanos = loop.nowNanos();
      }
      StreamBatch batch = takeMergedBatch();
      // The path changes only while nothing is in flight, or batches would overtake each other.
      if (batch.records().length() > BatchBundle.MAX_RECORD_BYTES) {
        proxy = null;
      } else if (inFlight.isEmpty()) {
        proxy = loop.nowNanos() < directEndNanos ? null : session.bundler.findProxy();
        proxySelectionCount = session.routes.getProxySelectionCount();
      }
      inFlight.add(batch);
      inFlightBytes += batch.records().length();
      transmit(batch);
    }
  }

  /** Asks the task to checkpoint as soon as it has its records below {@code sequence}. */
  void requestFlush(long sequence) {
    if (sequence > Math.max(flushSequence, acknowledged.sequence())) {
      flushSequence = sequence;
      if (unsent.isEmpty()) {
        sendProbe();
      }
    }
  }

  void probeIfSilent() {
    if (processed.isEmpty()
        && inFlight.isEmpty()
        && backoffTimer == null
        && (hasGrant() || unsent.isEmpty())) {
      return;
    }
    if (proxy != null && proxySelectionCount != session.routes.getProxySelectionCount()) {
      proxy = session.routes.findProxy();
      proxySelectionCount = session.routes.getProxySelectionCount();
      probeStartNanos = loop.nowNanos();
      sendProbe();
    } else if (isProbeUnanswered && proxy != null) {
      session.routes.refreshRoutes();
    } else if (isProbeUnanswered && address != null) {
      session.routes.suspectOwner(address);
    }

    long minIntervalNanos =
        Math.max(session.fanIn.getMinProbeIntervalNanos(), session.routes.getRetryNanos());
    if (loop.nowNanos() - lastContactNanos >= Math.max(probeIntervalNanos, minIntervalNanos)) {
      if (isProbeUnanswered) {
        bypassProxyIfIneffective();
      } else {
        probeStartNanos = loop.nowNanos();
      }
      lastContactNanos = loop.nowNanos();
      isProbeUnanswered = true;
      sendProbe();
    }
  }

  /** Returns the wait of the unacknowledged records, if the task may know nothing of them. */
  Optional<WaitingInputReporter.Wait> findUnansweredWait() {
    long ageNanos = appendTimes.getAgeNanos(loop.nowNanos());
    long silenceNanos = Math.min(ageNanos, loop.nowNanos() - lastStatusNanos);
    return Optional.ofNullable(proxy == null ? address : proxy)
        .filter(node -> silenceNanos >= ProduceBatch.BLOCK_REPORT_DELAY.toNanos())
        .map(node -> new WaitingInputReporter.Wait(getTask(), node, ageNanos));
  }

  /** Finds out at once what was lost with the connection to {@code node}. */
  void probeAfterDisconnect(Peer node) {
    if (proxy == null
        && node.equals(address)
        && !isProbeUnanswered
        && !(processed.isEmpty() && inFlight.isEmpty())) {
      isProbeUnanswered = true;
      sendProbe();
    }
  }

  /** Applies a status, or throws the {@link RequestException} that ends the producer. */
  void handleStatus(ProduceStatus status) {
    lastStatusNanos = loop.nowNanos();
    probeStartNanos = loop.nowNanos();
    if (status.code() == ProduceStatus.Code.UNAVAILABLE) {
      session.routes.refreshRoutes();
      handleRefusal(status);
      return;
    }
    if (status.code() == ProduceStatus.Code.FORBIDDEN) {
      throw new RequestException(
          RequestException.FORBIDDEN,
          "the token does not allow a batch of producer \"%s\"; each line must name an event-time producer that the token has"
              .formatted(session.producerId));
    }
    if (status.taskEpoch() < taskEpoch) {
      session.connection.countStaleEpochRejection();
      return;
    }
    if (status.taskEpoch() > taskEpoch) {
      // Only the routes tell where that epoch runs.
      session.routes.refreshRoutes();
      return;
    }
    switch (status.code()) {
      case FENCED -> throw ProducerErrors.createFencedError(session.producerId);
      case MISMATCH -> throw session.createMismatchError("differs from");
      case PROGRESS -> applyProgress(status);
      default -> {
        applyProgress(status);
        handleRefusal(status);
      }
    }
  }

  /** Stops sending, and returns the unacknowledged batches. */
  List<StreamBatch> removeBatches() {
    cancelBackoff();
    rewindTo(0);
    List<StreamBatch> batches = List.copyOf(unsent);
    unsent.clear();
    unprocessedBytes = 0;

    batches.forEach(batch -> session.batchBytes -= computeCost(batch));
    return batches;
  }

  private boolean fitsWindow(StreamBatch batch) {
    return inFlightBytes < windowBytes
        && (inFlight.size() < session.fanIn.getMaxSmallBatchCount()
            || batch.records().length() >= SMALL_BATCH_BYTES
            || batch.end().sequence() <= flushSequence);
  }

  /** Merges the first unsent batches while they are small. A flush ends a batch. */
  private StreamBatch takeMergedBatch() {
    List<StreamBatch> parts = new ArrayList<>(1);
    int freeBytes = Math.min(maxWindowBytes / 4, SMALL_BATCH_BYTES);
    StreamBatch part;
    do {
      part = unsent.remove();
      parts.add(part);
      freeBytes -= part.records().length();
      session.batchBytes -= computeCost(part);
    } while (!unsent.isEmpty()
        && unsent.element().records().length() <= freeBytes
        && part.end().sequence() != flushSequence);
    StreamBatch merged = parts.size() == 1 ? part : StreamBatch.concatenate(parts);
    session.batchBytes += computeCost(merged);
    return merged;
  }

  private void applyProgress(ProduceStatus status) {
    if (status.durableSequence() < inheritedSequence) {
      throw session.createPositionError(
          "task " + getTask(), status.durableSequence(), inheritedSequence);
    }
    lastContactNanos = loop.nowNanos();
    isProbeUnanswered = false;
    probeIntervalNanos =
        Math.max(
            MIN_PROBE_INTERVAL_NANOS,
            Math.min(2 * status.checkpointIntervalNanos(), MAX_PROBE_INTERVAL_NANOS));
    windowBytes = status.windowBytes();
    maxWindowBytes = Math.max(maxWindowBytes, windowBytes);
    while (endsBy(inFlight.peek(), status.processedSequence())) {
      inFlightBytes -= inFlight.element().records().length();
      markProcessed(inFlight.remove());
      backoff.resetDelay();
    }
    while (endsBy(unsent.peek(), status.processedSequence())) {
      markProcessed(unsent.remove());
    }
    acknowledgeBatches(processed, status.durableSequence());
  }

  private void markProcessed(StreamBatch batch) {
    processed.add(batch);
    unprocessedBytes -= batch.records().length();
  }

  /**
   * A failover normally ends the silence first, so thousands of clients need not dial the owner.
   */
  private void bypassProxyIfIneffective() {
    if (proxy != null
        && messenger.getLastReceiveNanos(proxy) > lastContactNanos
        && loop.nowNanos() - probeStartNanos
            >= PROXY_TIMEOUT_NANOS + 2 * session.routes.getRetryNanos()) {
      proxy = null;
      directEndNanos = loop.nowNanos() + DIRECT_PERIOD_NANOS;
    }
  }

  private void acknowledgeBatches(Deque<StreamBatch> batches, long durableSequence) {
    while (endsBy(batches.peek(), durableSequence)) {
      StreamBatch batch = batches.remove();
      acknowledged = batch.end();
      appendTimes.recordAcknowledgment(acknowledged.sequence());
      session.batchBytes -= computeCost(batch);
    }
  }

  private void handleRefusal(ProduceStatus status) {
    if (status.attempt() != attempt) {
      return;
    }
    rewindTo(Math.max(status.receivedSequence(), getProcessedEnd().sequence()));
    if (status.code() != ProduceStatus.Code.GAP) {
      // Try a single batch after the pause, until a status reopens the window.
      windowBytes = 0;
      long delayNanos = Math.max(backoff.takeDelayNanos(), session.fanIn.getMinRetryNanos());
      pauseSending(delayNanos + session.connection.getRandom().nextLong(delayNanos));
    }
  }

  private void adoptEpoch(long epoch) {
    taskEpoch = epoch;
    inheritedSequence = acknowledged.sequence();
    int partitionCount = session.routes.countTasks(partition.task().groupId());
    windowBytes = Math.min(MAX_INITIAL_WINDOW_BYTES, TOTAL_INITIAL_WINDOW_BYTES / partitionCount);
    backoff.resetDelay();
    isProbeUnanswered = false;
    cancelBackoff();
    rewindTo(0);
  }

  private void rewindTo(long sequence) {
    attempt++;
    while (!inFlight.isEmpty() && !endsBy(inFlight.getLast(), sequence)) {
      inFlightBytes -= inFlight.getLast().records().length();
      unsent.addFirst(inFlight.removeLast());
    }
    while (!processed.isEmpty() && !endsBy(processed.getLast(), sequence)) {
      unprocessedBytes += processed.getLast().records().length();
      unsent.addFirst(processed.removeLast());
    }
  }

  private void pauseSending(long delayNanos) {
    cancelBackoff();
    backoffTimer =
        loop.schedule(
            delayNanos,
            () -> {
              backoffTimer = null;
              sendBatches();
              if (windowBytes == 0 && backoffTimer == null) {
                sendProbe();
              }
            });
  }

  void cancelBackoff() {
    if (backoffTimer != null) {
      backoffTimer.cancel();
      backoffTimer = null;
    }
  }

  private ProducerPosition getProcessedEnd() {
    return processed.isEmpty() ? acknowledged : processed.getLast().end();
  }

  void sendProbe() {
    ProducerPosition sentEnd = inFlight.isEmpty() ? getProcessedEnd() : inFlight.getLast().end();
    transmit(new StreamBatch(sentEnd, sentEnd, Bytes.EMPTY, Bytes.EMPTY));
  }

  private void transmit(StreamBatch batch) {
    if (address != null) {
      boolean isFlush = batch.end().sequence() == flushSequence;
      ProduceBatch message =
          new ProduceBatch(
              partition,
              session.producerId,
              session.instanceId,
              grantId,
              attempt,
              isFlush,
              !unsent.isEmpty() && inFlightBytes >= windowBytes,
              unprocessedBytes,
              appendTimes.getAgeNanos(loop.nowNanos()),
              session.backlog.getBacklogNanos(loop.nowNanos()),
              session.getBlockedNanos(),
              session.isCompressed ? batch.compress() : batch);
      if (proxy == null) {
        messenger.send(address, message);
      } else {
        session.bundler.addBatch(proxy, message);
      }
    }
  }

  private static boolean endsBy(@Nullable StreamBatch batch, long sequence) {
    return batch != null && batch.end().sequence() <= sequence;
  }

  private static int computeCost(StreamBatch batch) {
    return batch.records().array().length + batch.sequenceGaps().length() + BATCH_OVERHEAD_BYTES;
  }
}
