package dev.gtflow.runtime.route;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.testsupport.KnownIssue;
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

  @Test
  void doesNotReturnTrimmedRecordsOfACheckpointInFlight() {
    AsyncProducer producer = cluster.openProducer(ProducerOptions.DEFAULT);
    cluster.sendLines(producer, createLines(0, 1));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.logs.setAppendResponseNanos(SECONDS.toNanos(4));
    CopyJobCluster.appendLines(producer, createLines(1, 2));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.logs.setAppendResponseNanos(0);
    SimulatedProcess superseded = supersedeOwner();
    cluster.await(
        callNode(
            cluster.getOwner(0),
            new TrimRequest(task, SINK, 2, Optional.empty()),
            TrimRequest.Response.class));

    ReadRequest request =
        new ReadRequest(task, SINK, 1, Optional.empty(), 1_000, false, 4_000, false);

    assertThat(cluster.awaitErrorCode(callNode(superseded, request, ReadRequest.Response.class)))
        .isEqualTo(RequestException.UNAVAILABLE);
  }

  @Test
  void returnsNoRecordsUnderItsLeaseOnceATrimIsConfirmed() {
    cluster.sendLines(cluster.openProducer(ProducerOptions.DEFAULT), createLines(0, 2));
    SimulatedProcess superseded = cluster.getOwner(0);
    cluster.isolateNode(superseded);
    cluster.moveTasks(superseded);
    cluster.simulator.runFor(Duration.ofMillis(200));
    cluster.await(
        callNode(
            cluster.getOwner(0),
            new TrimRequest(task, SINK, 2, Optional.empty()),
            TrimRequest.Response.class));

    ReadRequest request = new ReadRequest(task, SINK, 0, Optional.empty(), 1_000, false, 0, false);

    assertThat(cluster.awaitErrorCode(callNode(superseded, request, ReadRequest.Response.class)))
        .isEqualTo(RequestException.UNAVAILABLE);
  }

  @Test
  void ownerWithARecentCheckpointReturnsRecordsWithoutAConfirmation() {
    cluster.sendLines(cluster.openProducer(ProducerOptions.DEFAULT), createLines(0, 2));
    cluster.logs.blockConfirmations(new CompletableFuture<>());

    ReadRequest request = new ReadRequest(task, SINK, 0, Optional.empty(), 1_000, false, 0, false);

    assertThat(cluster.await(callNode(cluster.getOwner(0), request, ReadRequest.Response.class)))
        .isInstanceOfSatisfying(
            ReadRequest.Response.class, response -> assertThat(response.chunks()).isNotEmpty());
  }

  @Test
  void retainsNoFurtherRetriesWithoutAQuorum() {
    cluster.sendLines(cluster.openProducer(ProducerOptions.DEFAULT), createLines(0, 10));
    CompletableFuture<Void> quorum = new CompletableFuture<>();
    cluster.logs.blockConfirmations(quorum);
    AsyncReader reader = client.createReader(SINK, ReaderOptions.TO_END);
    cluster.simulator.runFor(Duration.ofSeconds(15));
    int retainedCount = quorum.getNumberOfDependents();

    cluster.simulator.runFor(Duration.ofMinutes(2));

    assertThat(quorum.getNumberOfDependents()).isPositive().isEqualTo(retainedCount);
    cluster.getOwner(0).getMainLoop().execute(() -> quorum.complete(null));
    assertThat(cluster.readToEnd(reader)).isEqualTo(createLines(0, 10));
  }

  @Test
  void newClientsStartWithTheRoutesOfTheMajority() {
    supersedeOwner();

    for (int index = 0; index < 20; index++) {
      assertThat(fetchFirstEpoch(cluster.startClient())).isEqualTo(2);
    }
  }

  @Test
  void newClientGetsRoutesWhileNoNodeHasAController() {
    cluster.isolateAllNodes();

    assertThat(fetchFirstEpoch(cluster.startClient())).isEqualTo(1);
  }

  @Test
  @KnownIssue(
      title = "An isolated server can make a new client fail",
      failurePattern = "first epoch")
  void newClientThatReachesOnlyAnIsolatedServerStartsWithCurrentRoutes() {
    SimulatedProcess superseded = supersedeOwner();
    CopyJobCluster.SERVERS.stream()
        .filter(server -> !server.equals(superseded.getAddress()))
        .forEach(
            server ->
                cluster.simulator.getNetwork().blockLink(server, client.process().getAddress()));
    client
        .connection()
        .getLoop()
        .schedule(SECONDS.toNanos(60), cluster.simulator.getNetwork()::heal);

    assertThat(fetchFirstEpoch(client)).as("first epoch").isEqualTo(2);
  }

  /** Returns the task's epoch in the first routes of a new client. */
  private long fetchFirstEpoch(CopyJobCluster.Client newClient) {
    RouteWatcher watcher = newClient.connection().watchRoutes("job");
    return cluster.await(
        watcher.whenResolved().thenApply(routes -> requireNonNull(routes.findOwner(task)).epoch()));
  }

  private SimulatedProcess supersedeOwner() {
    SimulatedProcess owner = cluster.getOwner(0);
    cluster.isolateNode(owner);
    cluster.moveTasks(owner);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    return owner;
  }

  private void assertOnlySuccessorResponds(Message request, Class<? extends Record> responseType) {
    cluster.sendLines(
        cluster.openProducer(ProducerOptions.DEFAULT.withProducerId("gateway")),
        createLines(0, 10));
    SimulatedProcess superseded = supersedeOwner();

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
