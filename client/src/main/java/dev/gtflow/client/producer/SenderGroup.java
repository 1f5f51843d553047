package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Drives a producer instance's senders to the current partitions of its source: their statuses,
 * routes, probes and late claims. Main loop only.
 */
final class SenderGroup {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  private final ProducerSession session;
  private final WaitingInputReporter waitReporter;
  private final EventLoop loop;
  private final Executor guard;
  private final Consumer<PartitionSender> progressListener;
  private final Map<TaskId, PartitionSender> senders = new LinkedHashMap<>();
  private final Map<TaskId, CompletableFuture<?>> claims = new LinkedHashMap<>();
  private final List<Cancellable> subscriptions = new ArrayList<>();
  private Cancellable keepAliveTimer = Cancellable.NONE;
  private boolean isTickScheduled;
  private boolean isSending;
  private boolean isFenced;
  private long nextBlockReportNanos = Long.MIN_VALUE;

  /**
   * Creates a group that sends no record before the first call of {@link #sendBatches}.
   *
   * @param guard runs a step at once, and ends the producer if it throws a {@link RequestException}
   * @param progressListener called when a sender's acknowledged sequence may have risen
   */
  SenderGroup(ProducerSession session, Executor guard, Consumer<PartitionSender> progressListener) {
    this.session = session;
    this.guard = guard;
    this.progressListener = progressListener;
    waitReporter = new WaitingInputReporter(session);
    loop = session.connection.getLoop();
    subscriptions.add(
        session.connection.addStatusListener(
            session.instanceId, status -> guard.execute(() -> handleStatus(status))));
    subscriptions.add(
        session
            .connection
            .getMessenger()
            .addDisconnectListener(
                (peer, cause, detail) ->
                    senders.values().forEach(sender -> sender.probeAfterDisconnect(peer))));
    scheduleKeepAlive();
  }

  void addSender(PartitionSender sender) {
    senders.put(sender.getTask(), sender);
  }

  /** Ends the activity of a replaced task's sender, which keeps its batches. */
  void removeSender(TaskId task) {
    Optional.ofNullable(senders.remove(task)).ifPresent(PartitionSender::cancelBackoff);
    Optional.ofNullable(claims.remove(task)).ifPresent(claim -> claim.cancel(false));
  }

  /** Claims a task. {@code grantConsumer} must pass the grant to its sender, or add one. */
  void claimPartition(
      TaskId task,
      ProducerRequest.Action action,
      Consumer<ProducerRequest.Response> grantConsumer) {
    CompletableFuture<ProducerRequest.Response> claim = session.claimPartition(task, action);
    claims.put(task, claim);
    Futures.onCompletion(
        claim,
        (grant, cause) ->
            loop.execute(
                () ->
                    guard.execute(
                        () -> {
                          if (!claims.remove(task, claim)) {
                            return;
                          }
                          if (cause != null) {
                            throw RequestException.from(cause);
                          }
                          grantConsumer.accept(grant);
                          continueSending(requireNonNull(senders.get(task)));
                        })));
  }

  void sendBatches() {
    isSending = true;
    senders.values().forEach(PartitionSender::sendBatches);
    scheduleTick();
  }

  /** Starts no further batch until {@link #sendBatches}. */
  void holdBatches() {
    isSending = false;
  }

  /** Moves to the tasks' new owners. */
  void followRoutes() {
    senders.values().forEach(PartitionSender::followRoutes);

    if (isSending) {
      sendBatches();
    }
  }

  /** Ends all activity. The senders keep their batches. */
  void stopSenders() {
    subscriptions.forEach(Cancellable::cancel);
    keepAliveTimer.cancel();
    senders.values().forEach(PartitionSender::cancelBackoff);
    senders.clear();
    claims.values().forEach(claim -> claim.cancel(false));
    claims.clear();
  }

  private void handleStatus(ProduceStatus status) {
    PartitionSender sender = senders.get(status.task());
    if (sender != null && !isFenced) {
      session.fanIn.recordSenderCount(status.senderCount());
      try {
        sender.handleStatus(status);
      } catch (RequestException e) {
        if (!e.getCode().equals(ProducerErrors.FENCED)) {
          throw e;
        }
        reportFencing(status.task(), e);
        return;
      }

      session.lingerPolicy.setCheckpointIntervalNanos(status.checkpointIntervalNanos());
      continueSending(sender);
    }
  }

  /** A status says only that the grant is gone, so a probe finds out whether the id is retired. */
  private void reportFencing(TaskId task, RequestException fencedError) {
    isFenced = true;
    CompletableFuture<?> probe = session.callAll(List.of(task), ProducerRequest.Action.PROBE);
    subscriptions.add(() -> probe.cancel(false));
    Futures.onCompletion(
        probe,
        (unused, cause) ->
            guard.execute(
                () -> {
                  throw cause != null
                          && RequestException.from(cause).getCode().equals(ProducerErrors.RETIRED)
                      ? RequestException.from(cause)
                      : fencedError;
                }),
        loop);
  }

  private void continueSending(PartitionSender sender) {
    if (isSending) {
      sender.sendBatches();
    }
    progressListener.accept(sender);
  }

  private void scheduleTick() {
    if (isTickScheduled || session.batchBytes == 0 || senders.isEmpty()) {
      return;
    }
    isTickScheduled = true;
    loop.schedule(
        TICK_NANOS,
        () -> {
          isTickScheduled = false;
          senders.values().forEach(PartitionSender::probeIfSilent);
          reportBlockIfDue();
          waitReporter.reportIfDue(senders.values());
          scheduleTick();
        });
  }

  /** A blocked producer probes idle partitions too, whose keys would otherwise look silent. */
  private void reportBlockIfDue() {
    if (session.getBlockedNanos() + TICK_NANOS > ProduceBatch.BLOCK_REPORT_DELAY.toNanos()
        && loop.nowNanos() >= nextBlockReportNanos) {
      nextBlockReportNanos = loop.nowNanos() + ProduceBatch.BLOCK_REPORT_INTERVAL.toNanos();
      senders.values().forEach(PartitionSender::sendProbe);
    }
  }

  private void scheduleKeepAlive() {
    keepAliveTimer =
        loop.schedule(
            ProducerRequest.KEEP_ALIVE_INTERVAL.toNanos(),
            () -> {
              senders.values().forEach(PartitionSender::sendProbe);
              scheduleKeepAlive();
            });
  }
}
