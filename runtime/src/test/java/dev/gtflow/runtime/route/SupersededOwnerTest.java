package dev.gtflow.runtime.route;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.ProducerOptions;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner that has not learned of its successor must not answer queries from its stale state. */
class SupersededOwnerTest {
  private static final String SINK = "keyed-out";

  private final CopyJobCluster cluster = new CopyJobCluster(1, 1);
  private final CopyJobCluster.Client client = cluster.startClient();
  private final TaskId task = cluster.getTask(0);
  private final SourcePartition source = new SourcePartition(task, "keyed");

  @Test
  void doesNotListProducers() {
    assertOnlySuccessorResponds(
        new ListProducersRequest(source, "", ""), ListProducersRequest.Response.class);
  }

  @Test
  void doesNotFindUnlistedProducers() {
    assertOnlySuccessorResponds(
        new FindUnlistedProducers(source, List.of("gateway")),
        FindUnlistedProducers.Response.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {FindOffset.FIRST_STORED, FindOffset.DELETED_END, 4_000_000_000_000L})
  void doesNotFindOffsets(long timeMillis) {
    assertOnlySuccessorResponds(new FindOffset(task, SINK, timeMillis), FindOffset.Response.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {ReadRequest.EARLIEST, 0, 9})
  void doesNotReturnStoredRecordsToAFollower(long offset) {
    assertOnlySuccessorResponds(
        new ReadRequest(task, SINK, offset, Optional.empty(), 1_000, false, 1_000, false),
        ReadRequest.Response.class);
  }

  private void assertOnlySuccessorResponds(Message request, Class<? extends Record> responseType) {
    cluster.sendLines(
        cluster.openProducer(ProducerOptions.DEFAULT.withProducerId("gateway")),
        createLines(0, 10));
    SimulatedProcess superseded = cluster.getOwner(0);
    cluster.isolateNode(superseded);
    cluster.moveTasks(superseded);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    cluster.await(callNode(cluster.getOwner(0), request, responseType));
    assertThat(cluster.awaitErrorCode(callNode(superseded, request, responseType)))
        .isEqualTo(RequestException.UNAVAILABLE);
  }

  private CompletableFuture<?> callNode(
      SimulatedProcess node, Message request, Class<? extends Record> responseType) {
    return client
        .connection()
        .getMessenger()
        .call(node.getAddress(), request, responseType, SECONDS.toNanos(5));
  }
}
