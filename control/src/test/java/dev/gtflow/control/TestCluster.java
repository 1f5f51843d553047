package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Control planes on a simulated network, without storage or tasks. */
final class TestCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  final Simulator simulator;
  final List<TestNode> nodes = new ArrayList<>();
  private final List<ServerAddress> bootstrapVoters;
  final Map<Member, Long> witnessedPositions = new HashMap<>();

  /** Creates the nodes without starting them. */
  TestCluster(long seed, int serverCount, int workerCount) {
    simulator = new Simulator(seed);
    bootstrapVoters =
        IntStream.range(0, serverCount)
            .mapToObj(index -> new ServerAddress("n" + index, new Peer("n" + index, 1)))
            .toList();
    for (int index = 0; index < serverCount + workerCount; index++) {
      addNode("m" + index % serverCount, index < serverCount ? NodeRole.SERVER : NodeRole.WORKER);
    }
  }

  static TestCluster startCluster(long seed, int serverCount, int workerCount) {
    TestCluster cluster = new TestCluster(seed, serverCount, workerCount);
    cluster.nodes.forEach(TestNode::startProcess);
    cluster.waitUntilConnected();
    return cluster;
  }

  TestNode addNode(String machine, NodeRole role) {
    String id = "n" + nodes.size();
    Function<NodeRole, ControlSettings> settings =
        startRole ->
            new ControlSettings(
                id,
                machine,
                startRole,
                bootstrapVoters,
                ControlSettings.DEFAULT_FAILURE_TIMEOUT,
                0,
                "",
                "");
    TestNode node = new TestNode(simulator, role, settings, witnessedPositions);
    nodes.add(node);
    return node;
  }

  List<TestNode> listActiveNodes() {
    return nodes.stream().filter(TestNode::isActive).toList();
  }

  TestNode getLeader() {
    waitUntil("one leader", () -> listLeaders().size() == 1);
    return listLeaders().get(0);
  }

  private List<TestNode> listLeaders() {
    return listActiveNodes().stream()
        .filter(node -> node.getControl().findLeaderId().equals(Optional.of(node.id)))
        .toList();
  }

  List<TestNode> listFollowers() {
    TestNode leader = getLeader();
    return listActiveNodes().stream()
        .filter(node -> node.role == NodeRole.SERVER && node != leader)
        .toList();
  }

  TestNode getLastNode() {
    return nodes.get(nodes.size() - 1);
  }

  /** Creates a job with one chain group per count, and waits until every node shows it. */
  JobInfo createJob(String name, int... partitionCounts) {
    List<TaskGroup> groups =
        IntStream.range(0, partitionCounts.length)
            .mapToObj(id -> new TaskGroup(id, TaskGroup.Kind.CHAIN, partitionCounts[id]))
            .toList();
    JobInfo job =
        awaitResult(
            listActiveNodes()
                .get(0)
                .getControl()
                .getJobCatalog()
                .createJob(name, JobState.RUNNING, groups, Bytes.EMPTY));
    waitUntil(
        "job visible",
        () ->
            listActiveNodes().stream()
                .allMatch(node -> node.getView().findJob(job.id()).isPresent()));
    return job;
  }

  /** Publishes a one-segment list over {@code members} for a task of {@code owner}. */
  static CompletableFuture<SegmentList> publishSegments(
      TestNode owner, TaskAssignment assignment, List<TestNode> members) {
    LogId log = new LogId(assignment.task(), LogId.Kind.CHECKPOINT);
    LogCatalog catalog = owner.getControl().getLogCatalog();
    Segment segment =
        new Segment(
            new SegmentId(log, assignment.epoch(), 0),
            0,
            members.stream().map(node -> new Member(node.id, node.incarnation)).toList(),
            1,
            2);
    return catalog.publishSegments(
        log, assignment.epoch(), catalog.getSegmentList(log).version(), List.of(segment));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }

  /** Returns how long {@code condition} took to hold. */
  Duration waitUntil(String description, BooleanSupplier condition) {
    Duration elapsed = Duration.ZERO;
    while (!condition.getAsBoolean()) {
      assertThat(elapsed).as("time until: %s", description).isLessThan(TIMEOUT);
      simulator.runFor(POLL_INTERVAL);
      elapsed = elapsed.plus(POLL_INTERVAL);
    }
    return elapsed;
  }

  Duration waitUntilConnected() {
    return waitUntil(
        "all nodes connected",
        () -> listActiveNodes().stream().allMatch(node -> node.getControl().isConnected()));
  }

  /** Waits until {@code owners} know themselves to own all of the job's tasks. */
  Duration waitUntilOwned(JobInfo job, List<TestNode> owners) {
    Set<TaskId> expectedTasks = new HashSet<>(job.listTasks());
    return waitUntil(
        "every task owned by " + owners.size() + " nodes",
        () ->
            owners.stream()
                .flatMap(node -> node.getView().getLocalAssignments().stream())
                .map(TaskAssignment::task)
                .collect(Collectors.toSet())
                .containsAll(expectedTasks));
  }

  List<Integer> listTaskCounts() {
    return listActiveNodes().stream()
        .map(node -> node.getView().getLocalAssignments().size())
        .toList();
  }

  List<Long> listEpochs(JobInfo job) {
    ClusterView view = getLeader().getView();
    return job.listTasks().stream()
        .map(task -> view.findAssignment(task).orElseThrow().epoch())
        .toList();
  }

  List<TestNode> listNodesExcept(TestNode excluded) {
    return listActiveNodes().stream().filter(node -> node != excluded).toList();
  }
}
