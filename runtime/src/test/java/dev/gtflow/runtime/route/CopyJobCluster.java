package dev.gtflow.runtime.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.route.UnreachableOwnerReport;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.host.MemoryClusterView;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.host.TaskHost;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.sink.SinkHolds;
import dev.gtflow.runtime.sink.SinkPlugin;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourcePlugin;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three simulated nodes that run a job which copies the sources "keyed" and "unkeyed" to sinks. The
 * test acts as the controller.
 */
public final class CopyJobCluster {
  public static final long JOB_ID = 1;
  public static final Duration TIMEOUT = Duration.ofSeconds(120);

  private static final Key<Text> KEY = Key.ofText("key");
  private static final LoadedJob CODE =
      Jobs.build(
          (pipeline, parameters) -> {
            pipeline
                .readLines("keyed", KEY, ',', 0)
                .writeTo("keyed-out", Guarantee.orderedBy(KEY).exactlyOnce());
            pipeline
                .readLines("unkeyed")
                .writeTo("unkeyed-out", Guarantee.unordered().exactlyOnce());
          },
          Map.of());
  public static final List<Peer> SERVERS =
      List.of(new Peer("a", 1), new Peer("b", 1), new Peer("c", 1));

  /** So small that a few hundred lines exercise refusals, blocks, eviction and snapshots. */
  private static final SourceSettings SOURCE_SETTINGS = new SourceSettings(2_000, 300);

  private static final SinkSettings SINK_SETTINGS = new SinkSettings(300, 1_000, 400);

  private static final TaskSettings TASK_SETTINGS =
      new TaskSettings(
          Duration.ofMillis(100),
          Duration.ofMillis(10),
          16_000,
          4_000,
          600,
          1_000,
          new CheckpointLimits(1_500, 2_000),
          1 << 20);

  /** A client process and its connection. */
  public record Client(SimulatedProcess process, ClusterConnection connection) {
    public AsyncProducer createProducer(String sourceName, ProducerOptions options) {
      return new AsyncProducer(connection, "job", sourceName, options);
    }

    public AsyncReader createReader(String sinkName, ReaderOptions options) {
      return new AsyncReader(connection, "job", sinkName, options);
    }
  }

  private record Node(SimulatedProcess process, MemoryClusterView view) {}

  public final Simulator simulator;
  public final MemoryLogStore logs = new MemoryLogStore();
  public final List<Peer> reportedOwners = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  private final RandomGenerator random;
  private final Map<String, NodeInfo> nodeInfos = new TreeMap<>();
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<TaskId, TaskAssignment> assignments = new TreeMap<>();
  private final List<ExecutionPlan> plans = new ArrayList<>();
  private final Map<String, Long> retentionMillis = new TreeMap<>();
  private final Function<TaskPlugin, TaskPlugin> pluginDecorator;
  private final Set<String> isolatedNodeIds = new HashSet<>();
  private final Set<TaskId> importedTasks = new HashSet<>();
  private JobInfo job;
  private long metadataVersion;

  public CopyJobCluster(long seed, int partitionCount) {
    this(seed, partitionCount, Function.identity());
  }

  public CopyJobCluster(
      long seed, int partitionCount, Function<TaskPlugin, TaskPlugin> pluginDecorator) {
    this.pluginDecorator = pluginDecorator;
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    SERVERS.forEach(this::startNode);
    repartitionJob(partitionCount);
    simulator.runFor(Duration.ofMillis(200));
  }

  /** Returns the lines {@code "key<i % 20>,<i>"} for {@code start <= i < end}. */
  public static List<String> createLines(int start, int end) {
    return IntStream.range(start, end).mapToObj(index -> "key" + index % 20 + "," + index).toList();
  }

  public static Map<String, List<String>> groupByKey(List<String> lines) {
    return lines.stream()
        .collect(Collectors.groupingBy(line -> line.substring(0, line.indexOf(','))));
  }

  public Client startClient() {
    SimulatedProcess process = simulator.startClient(Permission.ADMIN);
    return new Client(process, new ClusterConnection(process, new Messenger(process), SERVERS));
  }

  /** Opens a producer for the source "keyed" in a new process. */
  public AsyncProducer openProducer(ProducerOptions options) {
    AsyncProducer producer = startClient().createProducer("keyed", options);
    await(producer.whenOpen());
    return producer;
  }

  public static void appendLines(AsyncProducer producer, List<String> lines) {
    producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
  }

  public void sendLines(AsyncProducer producer, List<String> lines) {
    appendLines(producer, lines);
    await(producer.flush());
  }

  public List<String> readToEnd(AsyncReader reader) {
    List<String> lines = new ArrayList<>();
    for (Optional<SinkBatch> batch; (batch = await(reader.readNext())).isPresent(); ) {
      lines.addAll(batch.get().decode(Codecs.STRING));
    }
    return lines;
  }

  public List<String> readSink(String sinkName) {
    return readToEnd(startClient().createReader(sinkName, ReaderOptions.TO_END));
  }

  /** Asserts that "keyed-out" holds exactly {@code expected}, each key's lines in order. */
  public void verifyOutput(List<String> expected) {
    assertThat(groupByKey(readSink("keyed-out"))).isEqualTo(groupByKey(expected));
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }

  /** Returns the code with which {@code future} fails, or "success". */
  public String awaitErrorCode(CompletableFuture<?> future) {
    return await(
        future.handle(
            (value, cause) -> cause == null ? "success" : RequestException.from(cause).getCode()));
  }

  public long sumMetric(String name) {
    return (long)
        metrics.collectSamples().stream()
            .filter(sample -> sample.name().equals(name))
            .mapToDouble(Metrics.Sample::value)
            .sum();
  }

  /** Returns a current task of the source "keyed". */
  public TaskId getTask(int partition) {
    return new TaskId(JOB_ID, plans.get(plans.size() - 1).getChainOf("keyed").groupId(), partition);
  }

  public SimulatedProcess getOwner(int partition) {
    return nodes.get(assignments.get(getTask(partition)).nodeId()).process();
  }

  /** Gives the tasks of {@code process} to the next node, without telling {@code process}. */
  public void moveTasks(SimulatedProcess process) {
    String previousId = process.getAddress().host();
    String nextId =
        SERVERS.get((SERVERS.indexOf(process.getAddress()) + 1) % SERVERS.size()).host();
    assignments.replaceAll(
        (task, owner) ->
            owner.nodeId().equals(previousId)
                ? new TaskAssignment(task, nextId, 1, owner.epoch() + 1)
                : owner);
    publishMetadata(nodeId -> !nodeId.equals(previousId));
  }

  /** Cuts a node off from the controller, but not from clients. */
  public void isolateNode(SimulatedProcess process) {
    isolatedNodeIds.add(process.getAddress().host());
  }

  public void isolateAllNodes() {
    isolatedNodeIds.addAll(nodes.keySet());
  }

  /** Kills a node, moves its tasks and starts it again. */
  public void restartNode(SimulatedProcess process) {
    process.kill();
    moveTasks(process);
    startNode(process.getAddress());
    publishMetadata(nodeId -> true);
  }

  /** Has new task groups import the current ones, without a drain, and retires those. */
  public void repartitionJob(int partitionCount) {
    ExecutionPlan plan;
    try {
      plan =
          Planner.createPlan(
              CODE.graph(), new PlanOptions(partitionCount, Map.of(), true, 10 * plans.size()));
    } catch (JobRejectedException e) {
      throw new AssertionError(e);
    }
    if (!plans.isEmpty()) {
      JobDefinition definition = createDefinition();
      publishJob(
          JobState.IMPORTING,
          Stream.concat(plans.stream(), Stream.of(plan)).toList(),
          definition.withReconfiguration(
              new Reconfiguration(
                  1,
                  plan,
                  Optional.empty(),
                  "",
                  Optional.empty(),
                  false,
                  0,
                  definition.computeNextGroupId())));
      assertThat(simulator.runUntil(() -> importedTasks.size() == plan.countTasks(), TIMEOUT))
          .as("the import has ended")
          .isTrue();
      importedTasks.clear();
    }
    plans.add(plan);
    restartJob();
  }

  public void setRetention(String sinkName, Duration retention) {
    retentionMillis.put(sinkName, retention.toMillis());
    restartJob();
  }

  private void restartJob() {
    publishJob(JobState.RUNNING, plans, createDefinition());
  }

  private JobDefinition createDefinition() {
    JobDefinition base = JobDefinition.of(plans.get(plans.size() - 1));
    return new JobDefinition(
        base.formatVersion(),
        0,
        base.plan(),
        Map.of(),
        retentionMillis,
        base.artifact(),
        plans.subList(0, plans.size() - 1),
        Optional.empty(),
        List.of(),
        List.of(),
        base.sinkClock(),
        /* regroupingId= */ 0,
        base.plan().options().firstGroupId(),
        /* latencyMillis= */ 0);
  }

  private void publishJob(JobState state, List<ExecutionPlan> allPlans, JobDefinition definition) {
    List<TaskGroup> groups =
        allPlans.stream()
            .flatMap(plan -> plan.chains().stream())
            .map(
                chain ->
                    new TaskGroup(chain.groupId(), TaskGroup.Kind.CHAIN, chain.partitionCount()))
            .toList();
    job =
        new JobInfo(
            JOB_ID,
            "job",
            metadataVersion + 1,
            state,
            groups,
            JobDefinitions.encodeDefinition(definition, FormatLevel.CURRENT));
    for (TaskId task : job.listTasks()) {
      long epoch = assignments.containsKey(task) ? assignments.get(task).epoch() + 1 : 1;
      assignments.put(
          task,
          new TaskAssignment(
              task, SERVERS.get(task.partition() % SERVERS.size()).host(), 1, epoch));
    }
    publishMetadata(nodeId -> true);
  }

  private void startNode(Peer address) {
    String nodeId = address.host();
    nodeInfos.put(
        nodeId,
        new NodeInfo(nodeId, nodeId, NodeRole.SERVER, address, 1, 1, NodeState.UP, 0, "", ""));
    SimulatedProcess process = simulator.startNode(address, simulator.createDisk());
    MemoryClusterView view =
        new MemoryClusterView(
            nodeId,
            new JobInfo(JOB_ID, "job", 0, JobState.DEPLOYING, List.of(), Bytes.EMPTY),
            nodeInfos);
    Messenger messenger = new Messenger(process);
    messenger.subscribe(
        UnreachableOwnerReport.class,
        Permission.ANY,
        (sender, report) -> reportedOwners.add(report.owner()));
    NodeServices services =
        new NodeServices(
            process,
            messenger,
            view,
            view,
            logs.createService(process.getMainLoop()),
            metrics,
            process::getWallClockMillis);
    List<TaskPlugin> plugins =
        Stream.of(
                new SourcePlugin(services, SOURCE_SETTINGS),
                new SinkPlugin(
                    services,
                    SINK_SETTINGS,
                    (jobId, groupId, step) -> new CompletableFuture<>(),
                    SinkHolds.NONE),
                new ImportMonitor())
            .map(pluginDecorator)
            .toList();
    new TaskHost(
            services, unused -> CompletableFuture.completedFuture(CODE), plugins, TASK_SETTINGS)
        .start();
    new RouteService(
            process.getMainLoop(), messenger, view, () -> !isolatedNodeIds.contains(nodeId))
        .start();
    Membership membership =
        new Membership(
            1,
            true,
            1,
            SERVERS.stream().map(server -> new ServerAddress(server.host(), server)).toList(),
            List.of());
    messenger.serve(
        Membership.Query.class,
        Permission.ANY,
        (peer, query) -> CompletableFuture.completedFuture(membership));
    nodes.put(nodeId, new Node(process, view));
  }

  private void publishMetadata(Predicate<String> isInformed) {
    long version = ++metadataVersion;
    JobInfo currentJob = job;
    Map<TaskId, TaskAssignment> currentAssignments = new TreeMap<>(assignments);
    nodes.forEach(
        (nodeId, node) -> {
          if (isInformed.test(nodeId) && !isolatedNodeIds.contains(nodeId)) {
            node.process()
                .getMainLoop()
                .schedule(
                    random.nextLong(MILLISECONDS.toNanos(30)),
                    () -> node.view().applyAssignments(version, currentJob, currentAssignments));
          }
        });
  }

  private final class ImportMonitor implements TaskPlugin {
    @Override
    public void start(TaskRouter router) {}

    @Override
    public void install(TaskContext context) {}

    @Override
    public void installImport(TaskContext context) {
      context.addComponent(
          new TaskComponent() {
            @Override
            public CompletableFuture<Void> finishRestore() {
              importedTasks.add(context.getTaskId());
              return CompletableFuture.completedFuture(null);
            }
          });
    }
  }
}
