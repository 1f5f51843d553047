package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.LogService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An unfused job on simulated nodes with one task each. The test acts as the controller. */
final class TaskCluster {
  /** Buffers so small that a few hundred lines exercise credits, backpressure and snapshots. */
  static final TaskSettings SMALL_BUFFERS =
      new TaskSettings(
          Duration.ofMillis(100),
          Duration.ofMillis(10),
          16_000,
          4_000,
          600,
          1_000,
          new CheckpointLimits(1_500, 20_000),
          1 << 20);

  private static final long JOB_ID = 1;
  private static final long MAX_METADATA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  record Node(
      SimulatedProcess process, MemoryClusterView view, TaskHost host, Messenger messenger) {}

  final Simulator simulator;
  final MemoryLogStore logs = new MemoryLogStore();
  final GeneratedWorkload workload = new GeneratedWorkload();

  private final Metrics metrics = new Metrics();
  private final RandomGenerator random;
  private final TaskSettings settings;
  private final LoadedJob code;
  private final ExecutionPlan plan;
  private final JobInfo job;
  private final Map<String, NodeInfo> nodeInfos = new TreeMap<>();
  private final Map<TaskId, TaskAssignment> assignments = new TreeMap<>();
  private final Map<TaskId, Node> owners = new TreeMap<>();
  private long metadataVersion;

  TaskCluster(
      long seed, Job definition, Map<String, Integer> partitionCounts, TaskSettings settings)
      throws JobRejectedException {
    this.settings = settings;
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    code = Jobs.build(definition, Map.of());
    plan = Planner.createPlan(code.graph(), new PlanOptions(1, partitionCounts, false, 0));
    List<TaskGroup> groups =
        plan.chains().stream()
            .map(
                chain ->
                    new TaskGroup(chain.groupId(), TaskGroup.Kind.CHAIN, chain.partitionCount()))
            .toList();
    Bytes encoded = WireFormat.of(JobDefinition.class).encode(JobDefinition.of(plan));
    job = new JobInfo(JOB_ID, "job", 1, JobState.RUNNING, groups, encoded);
    job.listTasks().forEach(task -> assignTask(task, startNode()));
    publishAssignments();
    simulator.runFor(Duration.ofMillis(100));
  }

  List<TaskId> listTasks() {
    return job.listTasks();
  }

  TaskId getTask(String stageName, int partition) {
    return new TaskId(JOB_ID, plan.getChainOf(stageName).groupId(), partition);
  }

  Node getOwner(TaskId task) {
    return Objects.requireNonNull(owners.get(task));
  }

  TaskStatus getStatus(TaskId task) {
    return getOwner(task).host().getTaskStatuses().get(0);
  }

  /** Moves a task to a new node. Its previous owner, which is returned, is not told. */
  Node replaceOwner(TaskId task) {
    Node previous = getOwner(task);
    moveTask(task, startNode());
    return previous;
  }

  void flushJob() {
    Duration timeout = Duration.ofSeconds(30);
    TaskHost host = getOwner(listTasks().get(0)).host();
    simulator.await(host.flushJob(JOB_ID, timeout.toNanos()), timeout.plusSeconds(1));
  }

  long sumMetric(String name) {
    return (long)
        metrics.collectSamples().stream()
            .filter(sample -> sample.name().equals(name))
            .mapToDouble(Metrics.Sample::value)
            .sum();
  }

  /** Asserts that the sink holds all input, with only the disorder and repeats that are allowed. */
  void verifyOutput(boolean isOrdered, boolean isExactlyOnce) {
    Map<String, List<Long>> output = workload.getOutputByKey();
    int keysPerPartition = GeneratedWorkload.KEYS_PER_PARTITION;
    assertThat(output).hasSize(plan.getChainOf("in").partitionCount() * keysPerPartition);
    List<Long> expected =
        LongStream.range(0, workload.getLinesPerPartition() / keysPerPartition).boxed().toList();
    output.forEach(
        (key, numbers) -> {
          Stream<Long> actual = isExactlyOnce ? numbers.stream() : numbers.stream().distinct();
          assertThat((isOrdered ? actual : actual.sorted()).toList()).as(key).isEqualTo(expected);
        });
  }

  /** Has a new node copy the task's state, and returns it once it is ready. */
  Node prepareMove(TaskId task) {
    Node target = startNode();
    target.view().applyAssignments(++metadataVersion, job, new TreeMap<>(assignments));
    PrepareMove request =
        new PrepareMove(task, Objects.requireNonNull(assignments.get(task)).epoch());
    simulator.await(
        target
            .messenger()
            .call(
                target.process().getAddress(),
                request,
                PrepareMove.Response.class,
                PrepareMove.TIMEOUT_NANOS),
        Duration.ofSeconds(10));
    return target;
  }

  /** Moves a task to {@code target}. Its previous owner is not told. */
  void moveTask(TaskId task, Node target) {
    assignTask(task, target);
    publishAssignments();
  }

  private void assignTask(TaskId task, Node node) {
    TaskAssignment previous = assignments.get(task);
    long epoch = previous == null ? 1 : previous.epoch() + 1;
    assignments.put(task, new TaskAssignment(task, node.view().getLocalNodeId(), 1, epoch));
    owners.put(task, node);
  }

  private Node startNode() {
    String nodeId = "node" + nodeInfos.size();
    Peer address = new Peer(nodeId, 1);
    nodeInfos.put(
        nodeId,
        new NodeInfo(nodeId, nodeId, NodeRole.WORKER, address, 1, 1, NodeState.UP, 0, "", ""));
    SimulatedProcess process = simulator.startNode(address, simulator.createDisk());
    MemoryClusterView view = new MemoryClusterView(nodeId, job, nodeInfos);
    LogService logService = logs.createService(process.getMainLoop());
    NodeServices services =
        new NodeServices(
            process,
            new Messenger(process),
            view,
            view,
            logService,
            metrics,
            process::getWallClockMillis);
    TaskHost host =
        new TaskHost(
            services,
            ignored -> CompletableFuture.completedFuture(code),
            List.of(workload),
            settings);
    host.start();
    return new Node(process, view, host, services.messenger());
  }

  private void publishAssignments() {
    Map<TaskId, TaskAssignment> snapshot = new TreeMap<>(assignments);
    long version = ++metadataVersion;
    for (Node node : owners.values()) {
      node.process()
          .getMainLoop()
          .schedule(
              random.nextLong(MAX_METADATA_DELAY_NANOS),
              () -> node.view().applyAssignments(version, job, snapshot));
    }
  }
}
