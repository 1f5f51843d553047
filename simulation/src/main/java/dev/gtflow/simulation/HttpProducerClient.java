package dev.gtflow.simulation;

import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.Node;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Posts lines as an HTTP client does, each request to a random node. It does not wait for
 * responses, so its requests repeat, overlap, overtake each other and leave gaps.
 */
final class HttpProducerClient {
  private static final long MAX_TICK_NANOS = Duration.ofMillis(1200).toNanos();
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final ProducerInput input;
  private final RandomGenerator random;

  /** An earlier release may have stored these lines, without checksums for each of them. */
  private final int inheritedLineCount;

  private boolean isStopped;

  HttpProducerClient(Simulator simulator, SimulatedCluster cluster, ProducerInput input) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.input = input;
    inheritedLineCount = input.getLineCount();
    this.random = simulator.createRandom();
  }

  /** A restore follows, after which a pending request may find a gap. */
  void stopSending() {
    isStopped = true;
  }

  void startSending() {
    if (isStopped) {
      return;
    }
    input.generateLines();
    int endIndex = input.getLineCount();
    int firstIndex =
        Math.max(
            0, input.getAcknowledgedCount() + (random.nextInt(4) == 0 ? random.nextInt(-5, 3) : 0));
    SimulatedNode target = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    boolean isReachable = target.getProcess().isAlive();
    if (isReachable && firstIndex < endIndex) {
      Node node = target.getNode();
      Network network = target.getProcess().getNetwork();
      node.getConnection().getLoop().execute(() -> postLines(node, network, firstIndex, endIndex));
    }
    // After a refused connection, the client soon tries another node.
    simulator.schedule(
        random.nextLong(isReachable ? MAX_TICK_NANOS : MAX_TICK_NANOS / 10), this::startSending);
  }

  private void postLines(Node node, Network network, int firstIndex, int endIndex) {
    ClusterConnection connection = node.getConnection();
    boolean mayLeaveGap = firstIndex > input.getAcknowledgedCount();
    WireWriter body = new WireWriter();
    input.getLines(firstIndex, endIndex).forEach(body::writeBytes);
    EventLoop loop = connection.getLoop();
    CompletableFuture<Long> response =
        addTimeout(loop, connection.watchRoutes(input.getJobName()).whenResolved())
            .thenCompose(
                routes ->
                    addTimeout(
                        loop,
                        RelayClient.submitRecords(
                            routes,
                            routes.getSource(input.getSourceName()),
                            input.getProducerId(),
                            new NumberedRecords(firstIndex, endIndex - firstIndex, body.toBytes()),
                            firstIndex < inheritedLineCount)));
    Futures.onCompletion(
        response,
        (unused, failure) -> {
          if (failure == null || !isRetried(RequestException.from(failure), connection, network)) {
            // A separate action, because a future would swallow a violation.
            loop.execute(() -> handleResponse(response.join(), firstIndex, endIndex, mayLeaveGap));
          }
        });
  }

  /**
   * For an unknown job, HTTP answers 503 in a cluster that never had one, and 404 in a foreign one.
   */
  private boolean isRetried(
      RequestException failure, ClusterConnection connection, Network network) {
    return failure.isTransient() || cluster.isJobRightlyUnknown(failure, connection, network);
  }

  private static <T> CompletableFuture<T> addTimeout(EventLoop loop, CompletableFuture<T> future) {
    loop.schedule(
        REQUEST_TIMEOUT_NANOS,
        () ->
            future.completeExceptionally(
                new RequestException(RequestException.TIMEOUT, "no response")));
    return future;
  }

  private void handleResponse(long recordCount, int firstIndex, int endIndex, boolean mayLeaveGap) {
    if (recordCount >= endIndex && recordCount <= input.getLineCount()) {
      input.recordAcknowledgments(endIndex);
    } else if (recordCount >= firstIndex || !(mayLeaveGap || isStopped)) {
      throw new Violation(
          "the relay reports %d records after lines %d to %d"
              .formatted(recordCount, firstIndex, endIndex));
    }
  }
}
