package dev.gtflow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobCallsTest {
  private static final Peer NODE = new Peer("node", 1);

  private record Directory(boolean isEstablished) implements ServerDirectory {
    @Override
    public List<Peer> getServers() {
      return List.of(NODE);
    }
  }

  @Test
  void pendingRequestFailsSoonAfterTheNodeIsIsolated() {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.startNode(NODE, simulator.createDisk());
    AtomicBoolean isIsolated = new AtomicBoolean();
    CompletableFuture<Throwable> failure =
        new JobCalls(
                new ClusterConnection(process, new Messenger(process), new Directory(true)),
                isIsolated::get)
            .callWithRoutes(
                "job", "input", new CompletableFuture<>(), routes -> new CompletableFuture<>())
            .handle((value, cause) -> cause.getCause());
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(failure).isNotDone();

    isIsolated.set(true);

    RequestException error = RequestException.from(simulator.await(failure, Duration.ofSeconds(1)));
    assertThat(error.isTransient()).isTrue();
    assertThat(error).hasMessageContaining("at another node");
  }

  @ParameterizedTest
  @CsvSource({"false, 503", "true, 404"})
  void unknownJobIsPermanentOnlyInAClusterThatHadAJob(boolean isEstablished, int expectedStatus) {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.startNode(NODE, simulator.createDisk());
    Messenger messenger = new Messenger(process);
    messenger.serve(
        RouteRequest.class,
        Permission.ANY,
        (peer, request) ->
            CompletableFuture.failedFuture(
                new RequestException(RouteRequest.UNKNOWN_JOB, "no job")));
    JobCalls calls =
        new JobCalls(new ClusterConnection(process, messenger, new Directory(isEstablished)));

    Throwable failure =
        simulator.await(
            calls
                .callWithRoutes(
                    "job",
                    "input",
                    new CompletableFuture<>(),
                    routes -> CompletableFuture.completedFuture(routes.getSource("input")))
                .handle((source, cause) -> cause.getCause()),
            Duration.ofSeconds(5));

    assertThat(((HttpException) failure).toReply().status()).isEqualTo(expectedStatus);
  }
}
