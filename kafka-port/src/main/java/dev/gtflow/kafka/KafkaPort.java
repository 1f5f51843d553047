package dev.gtflow.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.server.Node;
import dev.gtflow.server.relay.KafkaRelayRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the Kafka sessions of one node share. Create it on the main loop. Everything else runs on
 * the port's own loop, so that decompression never delays heartbeats.
 */
public final class KafkaPort {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaPort.class);

  /**
   * A connection's batches wait this long for its further requests, so that they share one call.
   * The Java client sends its window of five requests 5 ms apart.
   */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(30);

  /** Lanes that become due within this part of their linger share one wake-up of each loop. */
  private static final int WAKE_UPS_PER_LINGER = 4;

  private static final int LINGERS_PER_LATENCY_TARGET = 20;
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);

  private record SendTime(long earliestNanos, long latestNanos) {}

  final EventLoop loop;
  final EventLoop mainLoop;
  final Authenticator authenticator;
  final TopicDirectory topics;
  final MetadataHandler metadata;
  final BatchDecoder decoder = new BatchDecoder();

  private final Node node;
  private final RandomGenerator random;
  private final MemoryBudget recordMemory;
  private final Counter refusalCounter;

  /** A stalled job must not take the memory of others. */
  private final Map<String, MemoryBudget> memoryByJobName = new HashMap<>();

  private final Set<KafkaSession> sessions = new LinkedHashSet<>();
  private final Map<RelayLane, SendTime> sendTimesByLane = new LinkedHashMap<>();
  private List<Runnable> mainLoopActions = new ArrayList<>();
  private long sendNanos = Long.MAX_VALUE;
  private Cancellable sendTimer = Cancellable.NONE;
  private long nextWarningNanos = Long.MIN_VALUE;
  private boolean isReviewScheduled;

  /**
   * Creates the port of {@code node}.
   *
   * @param random draws producer ids, which must be unpredictable: whoever knows one can fence it
   */
  public KafkaPort(
      Node node,
      EventLoop loop,
      MemoryBudget nodeMemory,
      Authenticator authenticator,
      RandomGenerator random) {
    this.node = node;
    this.loop = loop;
    this.authenticator = authenticator;
    this.random = random;
    mainLoop = node.getConnection().getLoop();
    topics = new TopicDirectory(node.getControl().getClusterView());
    metadata = new MetadataHandler(node.getControl().getClusterView(), topics);
    recordMemory = nodeMemory.createShare();
    refusalCounter =
        node.getMetrics()
            .counter(
                "gtflow_kafka_refusals_total",
                "Kafka batches and connections that were refused; the log has a sample of the causes.");
  }

  /** Starts the session of a new connection. */
  public KafkaSession openSession(KafkaSession.Transport transport, String clientHost) {
    KafkaSession session = new KafkaSession(this, transport, clientHost);
    sessions.add(session);
    scheduleReview();
    return session;
  }

  void removeSession(KafkaSession session) {
    sessions.remove(session);
  }

  /** A counter would repeat in a cluster that restores a backup, with the old ids in it. */
  long drawProducerId() {
    return random.nextLong() >>> 1;
  }

  MemoryBudget getJobMemory(String jobName) {
    return memoryByJobName.computeIfAbsent(jobName, unused -> recordMemory.createShare());
  }

  /** Returns whether this node's metadata is current. Main loop only. */
  boolean isConnected() {
    return node.getControl().isConnected();
  }

  /** Not every client shows the message of an error, so the node's log has a sample. */
  void reportRefusal(String clientName, String message) {
    refusalCounter.increment();
    if (loop.nowNanos() >= nextWarningNanos) {
      nextWarningNanos = loop.nowNanos() + WARNING_INTERVAL_NANOS;
      LOG.warn("refused {}: {}", clientName, message.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** Has {@code lane} send its batches soon. It lingers only if more {@code mayFollow}. */
  void scheduleLane(RelayLane lane, Topic topic, boolean mayFollow) {
    long lingerNanos =
        topic.latencyMillis() == 0
            ? LINGER_NANOS
            : Math.min(
                LINGER_NANOS,
                MILLISECONDS.toNanos(topic.latencyMillis()) / LINGERS_PER_LATENCY_TARGET);
    long stepNanos = lingerNanos / WAKE_UPS_PER_LINGER;
    long earliestNanos = loop.nowNanos() + (mayFollow ? lingerNanos - stepNanos : 0);
    SendTime time = new SendTime(earliestNanos, earliestNanos + stepNanos);
    sendTimesByLane.merge(
        lane, time, BinaryOperator.minBy(Comparator.comparingLong(SendTime::latestNanos)));
    scheduleSend(time.latestNanos());
  }

  /** Completes {@code response}, and then runs {@code listener} on the port's loop. */
  void startCall(
      Topic topic,
      KafkaRelayRequest request,
      CompletableFuture<KafkaRelayRequest.Response> response,
      Runnable listener) {
    Futures.onCompletion(response, (unused, cause) -> loop.execute(listener));
    mainLoopActions.add(
        () -> {
          if (node.getControl().getClusterView().getFeatureLevel() < FormatLevel.V4) {
            response.completeExceptionally(
                Retries.createUnavailable(
                    "Kafka producers must wait for \"gtflow cluster finalize\""));
            return;
          }
          node.getControl().trackHttpRequest(response);
          CompletableFuture<RouteWatcher> resolution =
              node.getConnection().watchRoutes(topic.jobName()).whenResolved();
          Futures.onCompletion(response, (unused, cause) -> resolution.cancel(false));
          resolution
              .thenCompose(
                  routes -> {
                    CompletableFuture<KafkaRelayRequest.Response> call = request.startCall(routes);
                    Futures.onCompletion(response, (unused, cause) -> call.cancel(false));
                    return call;
                  })
              .thenApply(response::complete)
              .exceptionally(response::completeExceptionally);
        });
  }

  void cancelCall(CompletableFuture<?> response) {
    mainLoop.execute(() -> response.cancel(false));
  }

  private void scheduleSend(long dueNanos) {
    if (dueNanos < sendNanos) {
      sendNanos = dueNanos;
      sendTimer.cancel();
      sendTimer = loop.schedule(Math.max(0, dueNanos - loop.nowNanos()), this::sendBatches);
    }
  }

  private void sendBatches() {
    long nowNanos = Math.max(sendNanos, loop.nowNanos());
    sendNanos = Long.MAX_VALUE;
    sendTimesByLane.forEach(
        (lane, time) -> {
          if (time.earliestNanos() <= nowNanos) {
            lane.sendBatches();
          }
        });
    sendTimesByLane.values().removeIf(time -> time.earliestNanos() <= nowNanos);
    sendTimesByLane.values().stream()
        .mapToLong(SendTime::latestNanos)
        .min()
        .ifPresent(this::scheduleSend);
    List<Runnable> actions = mainLoopActions;
    mainLoopActions = new ArrayList<>();
    mainLoop.execute(() -> actions.forEach(Runnable::run));
  }

  private void scheduleReview() {
    if (!isReviewScheduled && !sessions.isEmpty()) {
      isReviewScheduled = true;
      mainLoop.execute(
          () ->
              mainLoop.schedule(
                  REVIEW_NANOS,
                  () -> {
                    boolean isConnected = isConnected();
                    loop.execute(() -> reviewSessions(isConnected));
                  }));
    }
  }

  private void reviewSessions(boolean isConnected) {
    isReviewScheduled = false;
    List.copyOf(sessions).forEach(session -> session.reviewConnection(isConnected));
    memoryByJobName.values().removeIf(memory -> memory.getUsedBytes() == 0);
    scheduleReview();
  }
}
