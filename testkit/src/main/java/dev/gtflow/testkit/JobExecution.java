package dev.gtflow.testkit;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.chain.CallPort;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainOutput;
import dev.gtflow.runtime.chain.SinkAnnotator;
import dev.gtflow.runtime.evolution.StateMigration;
import dev.gtflow.runtime.upgrade.SourceSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tasks, queues and virtual clock of one seeded run. */
final class JobExecution {
  private static final long START_TIME_MILLIS = 1_700_000_000_000L;
  private static final int MAX_GROUP_COUNT = 256;

  private record SourceRoute(String sourceName, int partition, @Nullable Text key) {}

  private record ChannelRoute(int channelId, int sender, int receiver) {}

  private final SplittableRandom random;
  private final ExecutionPlan plan;
  private final long deploymentId;
  private final CallClock callClock;
  private final Map<Integer, List<RestartingTask>> tasksByGroup = new LinkedHashMap<>();
  private final Map<Record, RecordQueue> queuesByRoute = new HashMap<>();
  private final List<RecordQueue> pendingQueues = new ArrayList<>();
  private final Map<String, SinkContent> sinksByName = new HashMap<>();
  private final Map<String, Long> marksBySource = new HashMap<>();
  private final Supplier<LoadedJob> jobLoader;
  private final Map<String, SourceSample> samplesBySource = new HashMap<>();
  private long timeMillis = START_TIME_MILLIS;

  /** Every start of a task calls {@code jobLoader}, so no object of the job's code survives it. */
  JobExecution(
      Supplier<LoadedJob> jobLoader, @Nullable PlanOptions options, long seed, long deploymentId) {
    this.deploymentId = deploymentId;
    this.jobLoader = jobLoader;
    random = new SplittableRandom(seed);
    callClock = new CallClock(31 * seed + deploymentId);
    JobGraph graph = jobLoader.get().graph();
    PlanOptions chosen = options == null ? drawOptions(graph, seed) : options;
    // As on a cluster, tasks that import state have new group ids.
    plan =
        Planner.createPlan(
            graph,
            chosen.withCounts(
                chosen.defaultPartitionCount(),
                chosen.stagePartitionCounts(),
                Math.toIntExact(deploymentId * MAX_GROUP_COUNT)));
    for (ChainPlan chain : plan.chains()) {
      tasksByGroup.put(
          chain.groupId(),
          IntStream.range(0, chain.partitionCount())
              .mapToObj(
                  partition ->
                      new RestartingTask(
                          plan,
                          chain.groupId(),
                          partition,
                          jobLoader,
                          new TaskEnvironment(partition),
                          callClock,
                          random))
              .toList());
    }
  }

  /** Takes over the state, sink records and time of {@code previous}, which must be idle. */
  void migrateFrom(
      JobExecution previous,
      MigrationRules rules,
      boolean convertsState,
      List<StateConflict> conflicts) {
    timeMillis = previous.timeMillis;
    samplesBySource.putAll(previous.samplesBySource);
    for (ChainPlan chain : plan.chains()) {
      for (int partition = 0; partition < chain.partitionCount(); partition++) {
        RestartingTask task = getTasks(chain.groupId()).get(partition);
        for (ChainPlan oldChain : StateMigration.listSources(previous.plan, chain, rules)) {
          for (RestartingTask oldTask : previous.getTasks(oldChain.groupId())) {
            if (convertsState) {
              task.migrateFrom(oldTask, oldChain, chain, partition, rules);
            } else {
              task.importFrom(oldTask, partition, chain.partitionCount());
            }
          }
        }
        task.checkUpgrade(conflicts);
        task.writeSnapshot();
      }
      for (Stage sink : chain.getSinks()) {
        previous
            .plan
            .findSink(sink.name())
            .map(
                old ->
                    new SchemaResolver(rules)
                        .resolveSinkRecords(
                            sink.name(), old.getExternalSchema(), sink.getExternalSchema()))
            .ifPresent(
                converter ->
                    getSink(sink.name()).importRecords(previous.getSink(sink.name()), converter));
      }
    }
  }

  long getTimeMillis() {
    return timeMillis;
  }

  Map<String, List<Bytes>> collectSamples() {
    Map<String, List<Bytes>> records = new HashMap<>();
    samplesBySource.forEach((name, sample) -> records.put(name, sample.listRecords()));
    return records;
  }

  void addSourceRecord(String sourceName, byte @Nullable [] key, byte[] record) {
    WireWriter batch = new WireWriter();
    batch.writeBytes(new Bytes(record, 0, record.length));
    samplesBySource
        .computeIfAbsent(sourceName, name -> new SourceSample())
        .sampleBatch(batch.toBytes(), 1);
    List<RestartingTask> tasks = getTasks(plan.getChainOf(sourceName).groupId());
    int partition =
        key == null
            ? random.nextInt(tasks.size())
            : Partitioner.computePartition(key, 0, key.length, tasks.size());
    Consumer<byte[]> receiver =
        bytes ->
            tasks.get(partition).processRecord(chain -> chain.getSourceInput(sourceName), bytes);
    enqueueRecord(
        new SourceRoute(sourceName, partition, key == null ? null : Text.wrap(key, 0, key.length)),
        route -> new RecordQueue(random, key != null, Delivery.EXACTLY_ONCE, receiver),
        record);
  }

  SinkContent getSink(String sinkName) {
    return sinksByName.computeIfAbsent(sinkName, name -> new SinkContent());
  }

  ExecutionPlan getPlan() {
    return plan;
  }

  StageCode loadCode(String stageName) {
    return jobLoader.get().getCode(stageName);
  }

  /** The source's queued records must be processed. */
  void advanceSourceMark(String sourceName, long markMillis) {
    marksBySource.merge(sourceName, markMillis, Math::max);
  }

  void runUntilIdle() {
    while (runCallbacks() || !pendingQueues.isEmpty() || tryAwaitCalls()) {
      for (int count = random.nextInt(16); count > 0 && !pendingQueues.isEmpty(); count--) {
        int index = random.nextInt(pendingQueues.size());
        pendingQueues.get(index).deliverRecords();
        if (pendingQueues.get(index).getPendingCount() == 0) {
          Collections.swap(pendingQueues, index, pendingQueues.size() - 1);
          pendingQueues.remove(pendingQueues.size() - 1);
        }
      }
    }
  }

  /** Stops at each timer, so that it sees its own time and can set another. */
  void advanceTime(long durationMillis) {
    long endMillis = Math.addExact(timeMillis, durationMillis);
    runUntilIdle();
    while (timeMillis < endMillis) {
      timeMillis =
          tasksByGroup.values().stream()
              .flatMap(List::stream)
              .mapToLong(RestartingTask::getNextTimerMillis)
              .reduce(endMillis, Math::min);
      runUntilIdle();
    }
  }

  private List<RestartingTask> getTasks(int groupId) {
    return Objects.requireNonNull(tasksByGroup.get(groupId));
  }

  private PlanOptions drawOptions(JobGraph graph, long seed) {
    return seed % 4 == 0
        ? PlanOptions.of(random.nextInt(1, 4), true)
        : separateStages(graph, random);
  }

  /** Gives connected stages different partition counts, so that no channel at all is fused. */
  private static PlanOptions separateStages(JobGraph graph, SplittableRandom random) {
    Map<String, Integer> partitionCounts = new HashMap<>();
    for (Stage stage : graph.stages()) {
      List<Integer> senderCounts =
          graph.getChannelsInto(stage.name()).stream()
              .map(channel -> partitionCounts.get(channel.fromStage()))
              .toList();
      int count = random.nextInt(1, 4);
      while (senderCounts.contains(count)) {
        count++;
      }
      partitionCounts.put(stage.name(), count);
    }
    return new PlanOptions(1, partitionCounts, false, 0);
  }

  private boolean tryAwaitCalls() {
    return callClock.tryAwaitCalls(
        tasksByGroup.values().stream()
            .flatMap(List::stream)
            .map(RestartingTask::getCalls)
            .toList());
  }

  private boolean runCallbacks() {
    boolean hasRun = false;
    for (List<RestartingTask> tasks : tasksByGroup.values()) {
      for (RestartingTask task : tasks) {
        hasRun |= task.runCallbacks();
      }
    }
    return hasRun;
  }

  private void addChannelRecord(
      ChannelPlan channel, int sender, int requestedPartition, byte[] record) {
    List<RestartingTask> tasks = getTasks(channel.toGroupId());
    int partition =
        requestedPartition == ChainOutput.ANY_PARTITION
            ? random.nextInt(tasks.size())
            : requestedPartition;
    Consumer<byte[]> receiver =
        bytes ->
            tasks
                .get(partition)
                .processRecord(
                    chain -> {
                      chain.findKeySenders(channel).ifPresent(senders -> senders.setSender(sender));
                      return chain.getChannelInput(channel.id());
                    },
                    bytes);
    enqueueRecord(
        new ChannelRoute(channel.id(), sender, partition),
        route ->
            new RecordQueue(
                random, channel.isOrdered(), channel.channel().type().delivery(), receiver),
        record);
  }

  private void enqueueRecord(
      Record route, Function<Record, RecordQueue> queueFactory, byte[] record) {
    RecordQueue queue = queuesByRoute.computeIfAbsent(route, queueFactory);
    if (queue.getPendingCount() == 0) {
      pendingQueues.add(queue);
    }
    queue.add(record);
  }

  private record UnboundedOutput(BiConsumer<Integer, byte[]> consumer) implements ChainOutput {
    @Override
    public void write(int partition, byte[] array, int offset, int length) {
      consumer.accept(partition, Arrays.copyOfRange(array, offset, offset + length));
    }

    @Override
    public boolean hasCapacity() {
      return true;
    }
  }

  private final class TaskEnvironment implements ChainEnvironment {
    private final int partition;

    TaskEnvironment(int partition) {
      this.partition = partition;
    }

    @Override
    public ChainOutput getChannelOutput(ChannelPlan channel) {
      return new UnboundedOutput(
          (receiver, record) -> addChannelRecord(channel, partition, receiver, record));
    }

    @Override
    public ChainOutput getSinkOutput(String sinkName) {
      return new UnboundedOutput((receiver, record) -> getSink(sinkName).getRecords().add(record));
    }

    @Override
    public SinkAnnotator getSinkAnnotator(String sinkName) {
      return getSink(sinkName).createAnnotator(partition);
    }

    @Override
    public LongSupplier getSourceMark(String sourceName) {
      return () -> marksBySource.getOrDefault(sourceName, Long.MIN_VALUE);
    }

    @Override
    public long getCurrentTimeMillis() {
      return timeMillis;
    }

    @Override
    public long getDeploymentId() {
      return deploymentId;
    }

    @Override
    public CallPort getCallPort() {
      return callClock;
    }

    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public long requestIdleLimitMillis(long timeoutMillis) {
      return pendingQueues.isEmpty() ? timeMillis : 0;
    }

    @Override
    public MetricCounter getCounter(String stageName, String counterName) {
      return amount -> {};
    }
  }
}
