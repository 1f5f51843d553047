package dev.gtflow.client.producer;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ProducerRequest.Action;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.JobRoutes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The identity of one producer instance, and the handshake by which it takes an epoch. */
final class ProducerSession {
  /** A report delays idle timers by seconds, which an ordinary flush should not. */
  private static final long MIN_STALLED_FLUSH_NANOS = ProduceBatch.BLOCK_REPORT_DELAY.toNanos();

  final RouteWatcher routes;
  final ClusterConnection connection;
  final String sourceName;
  final String producerId;
  final long instanceId;
  final boolean isCompressed;
  final BacklogEstimator backlog = new BacklogEstimator();
  final FanInLimits fanIn = new FanInLimits();
  final LingerPolicy lingerPolicy = new LingerPolicy();
  final BatchBundler bundler = new BatchBundler(this);

  /** The size of the unacknowledged batches of all partitions. */
  long batchBytes;

  /**
   * Zero until chosen. It never changes once the producer is open, so a fenced one stays fenced.
   */
  private long epoch;

  private final long initialEpoch;

  private CompletableFuture<?> pendingCalls = CompletableFuture.completedFuture(null);

  /** When the buffer became full, unless it has capacity. */
  private OptionalLong blockStartNanos = OptionalLong.empty();

  /** When the oldest pending flush began. */
  OptionalLong flushStartNanos = OptionalLong.empty();

  ProducerSession(
      RouteWatcher routes,
      String sourceName,
      Optional<String> namedId,
      boolean isCompressed,
      long epoch) {
    this.routes = routes;
    this.sourceName = sourceName;
    this.epoch = epoch;
    initialEpoch = epoch;
    connection = routes.getConnection();
    instanceId = connection.getRandom().nextLong();
    this.isCompressed = isCompressed;
    producerId = namedId.orElse(ProducerRequest.formatAnonymousId(instanceId));
  }

  void recordCapacity(boolean hasCapacity) {
    if (hasCapacity) {
      blockStartNanos = OptionalLong.empty();
    } else if (blockStartNanos.isEmpty()) {
      blockStartNanos = OptionalLong.of(connection.getLoop().nowNanos());
    }
  }

  /** Returns how long the buffer has been full without a break or a flush has stalled, or 0. */
  long getBlockedNanos() {
    long nowNanos = connection.getLoop().nowNanos();
    long flushNanos = nowNanos - flushStartNanos.orElse(nowNanos);
    return Math.max(
        nowNanos - blockStartNanos.orElse(nowNanos),
        flushNanos < MIN_STALLED_FLUSH_NANOS ? 0 : flushNanos);
  }

  /**
   * Reads the producer's epoch at every task that has its positions, then claims the current ones.
   * A previous handshake that is still running is abandoned.
   */
  CompletableFuture<Map<TaskId, ProducerRequest.Response>> claimPartitions(
      JobEndpoints.Endpoint source, Consumer<Map<TaskId, ProducerRequest.Response>> probeCheck) {
    cancelHandshake();
    // Among many producers, the handshake already goes through a proxy.
    bundler.recordAppend(0);
    return callAll(new ProducerIds(routes, source).listAllTasks(), Action.PROBE)
        .thenCompose(
            probes -> {
              probeCheck.accept(probes);
              boolean isFirstChoice = epoch == 0;
              selectEpoch(probes.values());
              return callAll(
                      routes.listTasks(source.getCurrentGeneration().groupId()), Action.TRY_CLAIM)
                  .thenApply(
                      claims -> {
                        probes.putAll(claims);
                        return probes;
                      })
                  .exceptionallyCompose(
                      cause -> {
                        if (!isFirstChoice || !isFencedAfterFailover(cause, probes)) {
                          return CompletableFuture.failedFuture(cause);
                        }
                        // This instance has sent no record, so it may start again like a new one.
                        epoch = 0;
                        return claimPartitions(source, probeCheck);
                      });
            });
  }

  CompletableFuture<Map<TaskId, ProducerRequest.Response>> callAll(
      List<TaskId> tasks, Action action) {
    CompletableFuture<Map<TaskId, ProducerRequest.Response>> calls =
        TaskCall.startAll(
            routes, tasks, task -> createRequest(task, action), ProducerRequest.Response.class);
    pendingCalls = calls;
    return calls;
  }

  /** Claims one partition, however long it stays suspended or stopped. */
  CompletableFuture<ProducerRequest.Response> claimPartition(TaskId task, Action action) {
    return TaskCall.start(
        routes, task, createRequest(task, action), ProducerRequest.Response.class, 0);
  }

  /** Lets the next handshake select another epoch. This instance must not have sent a record. */
  void resetEpoch() {
    epoch = initialEpoch;
  }

  /** With many partitions, or before its first status, a task's own count is too low. */
  int estimateProducerCount() {
    return Math.max(fanIn.getSenderCount(), routes.getClientCount());
  }

  void cancelHandshake() {
    pendingCalls.cancel(false);
  }

  RequestException createMismatchError(String difference) {
    return new RequestException(
        ProducerErrors.INPUT_MISMATCH,
        ("the input %s what producer \"%s\" already sent to source \"%s\"; repeat the same input,"
                + " or use a new producer id")
            .formatted(difference, producerId, sourceName));
  }

  RequestException createPositionError(String holder, long storedCount, long acknowledgedCount) {
    return new RequestException(
        ProducerErrors.POSITION_AHEAD,
        "%s is at record %s of producer \"%s\", but was acknowledged up to %s"
                .formatted(holder, storedCount, producerId, acknowledgedCount)
            + routes.getOrigins().stream()
                .map(origin -> "; the job was restored from backup " + origin.backupId())
                .reduce("", (older, newer) -> newer));
  }

  /** A superseded owner's answer to a probe may lack the epoch of this instance's predecessor. */
  private boolean isFencedAfterFailover(
      Throwable cause, Map<TaskId, ProducerRequest.Response> probes) {
    return RequestException.from(cause).getCode().equals(ProducerErrors.FENCED)
        && probes.entrySet().stream()
            .anyMatch(
                probe -> {
                  JobRoutes.Owner owner = routes.findOwner(probe.getKey());
                  return owner != null && owner.epoch() > probe.getValue().taskEpoch();
                });
  }

  private ProducerRequest createRequest(TaskId task, Action action) {
    return new ProducerRequest(
        new SourcePartition(task, sourceName), producerId, action, epoch, instanceId);
  }

  private void selectEpoch(Collection<ProducerRequest.Response> probes) {
    long highestEpoch =
        probes.stream().mapToLong(ProducerRequest.Response::producerEpoch).max().orElse(0);
    if (epoch == 0) {
      // With highestEpoch + 1 alone, a dead predecessor's delayed claim could take the same epoch.
      long newestGrantId =
          probes.stream().mapToLong(ProducerRequest.Response::grantId).max().orElse(0);
      epoch = Math.max(highestEpoch + 1, newestGrantId);
    } else if (highestEpoch > epoch) {
      throw ProducerErrors.createFencedError(producerId);
    }
  }
}
