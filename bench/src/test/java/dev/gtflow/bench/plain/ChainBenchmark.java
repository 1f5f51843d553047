package dev.gtflow.bench.plain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.WorkloadOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainInput;
import dev.gtflow.runtime.chain.ChainOutput;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;

/**
 * Times one task of each chain of a job and their checkpoints, without network, log or sink
 * compression. The argument is a constant of {@link PlainJobs} or {@link NexmarkJobs}, or the class
 * of a fleet job. Two versions must print the same checksum. See docs/reference/benchmark.md.
 */
final class ChainBenchmark implements ChainEnvironment {
  /** One of three partitions at the peak load, with a checkpoint every 250 ms. */
  private static final int KEY_COUNT = Integer.getInteger("keys", 20_000);

  private static final int RECORDS_PER_CHECKPOINT = Integer.getInteger("records", 125_000);
  private static final int CHECKPOINT_COUNT = Integer.getInteger("checkpoints", 120);

  private interface LineGenerator {
    void generateLines() throws IOException;
  }

  /** An output that never pauses its chain. */
  private interface UnboundedOutput extends ChainOutput {
    @Override
    default boolean hasCapacity() {
      return true;
    }
  }

  private record Task(ChainPlan plan, OperatorChain chain, KeyedStore store) {}

  /** The costs of one checkpoint's records. */
  record Round(long chainNanos, long checkpointNanos, long checkpointBytes) {}

  private final Map<String, Encoder> batchesBySource = new HashMap<>();
  private final Map<Integer, Encoder> batchesByChannelId = new HashMap<>();
  private final List<Task> tasks = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private final LineGenerator generator;
  private long lineCount;
  private long roundLineCount;
  private long outputCount;

  ChainBenchmark(String name) throws IOException, ReflectiveOperationException {
    boolean isFleet = name.contains(".");
    boolean isNexmark = name.matches("Q[0-9]+");
    Job job =
        isFleet
            ? (Job) Class.forName(name).getConstructor().newInstance()
            : isNexmark ? NexmarkJobs.valueOf(name) : PlainJobs.valueOf(name);
    LoadedJob loaded = Jobs.build(job, Map.of());
    ExecutionPlan plan = Planner.createPlan(loaded.graph(), PlanOptions.of(1, true));
    for (ChainPlan chain : plan.chains()) {
      KeyedStore store = KeyedStore.createInMemory(new StateMemory(Long.MAX_VALUE), 1);
      tasks.add(
          new Task(chain, new OperatorChain(plan, chain.groupId(), 0, loaded, this, store), store));
      chain.getSources().forEach(source -> batchesBySource.put(source.name(), new Encoder()));
    }
    boolean hasMarks =
        loaded.graph().stages().stream().anyMatch(stage -> stage.kind() == StageKind.PROGRESS);
    generator =
        isFleet
            ? createFleetGenerator()
            : isNexmark ? createNexmarkGenerator(hasMarks) : createPurchaseGenerator();
  }

  public static void main(String[] arguments) throws Exception {
    String name = arguments[0];
    ChainBenchmark benchmark = new ChainBenchmark(name);
    List<Round> rounds = new ArrayList<>();
    for (int index = 0; index < CHECKPOINT_COUNT; index++) {
      rounds.add(benchmark.runRound());
    }
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(collector -> collector.getCollectionTime())
            .sum();
    System.out.printf(
        "%s, for each record: chain %.0f ns, checkpoint %.0f ns and %.1f bytes, collector %.0f ns; compilers %d ms; state %d KiB; %s%n",
        name.substring(name.lastIndexOf('.') + 1),
        benchmark.computeMedian(rounds, Round::chainNanos),
        benchmark.computeMedian(rounds, Round::checkpointNanos),
        benchmark.computeMedian(rounds, Round::checkpointBytes),
        1e6 * (double) collectionMillis / (double) benchmark.lineCount,
        ManagementFactory.getCompilationMXBean().getTotalCompilationTime(),
        benchmark.tasks.stream().mapToLong(task -> task.store.getUsedBytes()).sum() >> 10,
        benchmark.describeOutput());
  }

  Round runRound() throws IOException {
    roundLineCount = 0;
    generator.generateLines();
    long startNanos = getCpuNanos();
    tasks.forEach(this::runChain);
    long chainNanos = getCpuNanos() - startNanos;
    long byteCount = tasks.stream().mapToLong(ChainBenchmark::writeCheckpoint).sum();
    return new Round(chainNanos, getCpuNanos() - startNanos - chainNanos, byteCount);
  }

  String describeOutput() {
    return "%d output records with checksum %x".formatted(outputCount, checksum.getValue());
  }

  private void runChain(Task task) {
    task.plan.getSources().stream()
        .map(source -> source.name())
        .sorted()
        .forEach(
            name ->
                processBatch(
                    task,
                    task.chain.getSourceInput(name),
                    requireNonNull(batchesBySource.get(name))));
    for (ChannelPlan channel : task.plan.inboundChannels()) {
      processBatch(task, task.chain.getChannelInput(channel.id()), getChannelBatch(channel));
    }
    while (task.chain.hasResumptions()) {
      if (!task.chain.runResumptions()) {
        writeCheckpoint(task);
      }
    }
  }

  private static void processBatch(Task task, ChainInput input, Encoder batch) {
    for (int offset = 0; offset < batch.getLength(); ) {
      offset += input.processRecords(batch.getArray(), offset, batch.getLength() - offset);
      if (!input.isReady()) {
        writeCheckpoint(task);
      }
    }
    batch.reset();
  }

  private static long writeCheckpoint(Task task) {
    CheckpointSection section = task.store.getLog().writeSection();
    section.onDurable().run();
    return Bytes.sumLengths(section.parts());
  }

  private LineGenerator createFleetGenerator() throws IOException {
    WorkloadOptions options = new WorkloadOptions();
    options.gatewayCount = options.truckCount / KEY_COUNT;
    LineStream fleet = options.openStream(0, Duration.ofDays(1));
    return () -> {
      for (int index = 0; index < RECORDS_PER_CHECKPOINT; index++) {
        fleet.readLine(
            (source, nanos, bytes, offset, length) ->
                addLine(source.name().toLowerCase(Locale.ROOT), Text.wrap(bytes, offset, length)));
      }
    };
  }

  private LineGenerator createNexmarkGenerator(boolean hasMarks) {
    NexmarkGenerator nexmark = new NexmarkGenerator();
    return () -> {
      for (int index = 0; index < RECORDS_PER_CHECKPOINT; index++) {
        nexmark.writeEvent(this::addLine);
      }
      if (hasMarks) {
        batchesBySource.keySet().forEach(source -> addLine(source, nexmark.createMark()));
      }
    };
  }

  private LineGenerator createPurchaseGenerator() {
    SplittableRandom random = new SplittableRandom(1);
    return () -> {
      for (int index = 0; index < RECORDS_PER_CHECKPOINT; index++) {
        int user = random.nextInt(random.nextInt(5) == 0 ? KEY_COUNT / 100 : KEY_COUNT);
        String names = "user" + user + ",product" + random.nextInt(30);
        addLine(PlainJobs.SOURCE, Text.of(names + "," + lineCount + "," + random.nextInt(10_000)));
      }
    };
  }

  /** Skips the lines of a source that the job does not read. */
  private void addLine(String source, Text line) {
    Encoder batch = batchesBySource.get(source);
    if (batch != null) {
      Codecs.TEXT.write(batch, line);
      lineCount++;
      roundLineCount++;
    }
  }

  private Encoder getChannelBatch(ChannelPlan channel) {
    return batchesByChannelId.computeIfAbsent(channel.id(), id -> new Encoder());
  }

  /** Returns the median for each record that the job reads, over the second half of the rounds. */
  private double computeMedian(List<Round> rounds, ToLongFunction<Round> cost) {
    long[] sorted = rounds.stream().skip(rounds.size() / 2).mapToLong(cost).sorted().toArray();
    return (double) sorted[sorted.length / 2] / (double) roundLineCount;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public ChainOutput getChannelOutput(ChannelPlan channel) {
    Encoder batch = getChannelBatch(channel);
    return (UnboundedOutput)
        (index, array, offset, length) -> {
          batch.writeUnsigned(length);
          batch.writeRaw(array, offset, length);
        };
  }

  @Override
  public ChainOutput getSinkOutput(String sinkName) {
    return (UnboundedOutput)
        (index, array, offset, length) -> {
          checksum.update(array, offset, length);
          outputCount++;
        };
  }

  @Override
  public long getCurrentTimeMillis() {
    return 1 + lineCount / 500;
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public long requestIdleLimitMillis(long timeoutMillis) {
    return 0;
  }

  @Override
  public MetricCounter getCounter(String stageName, String counterName) {
    return amount -> {};
  }
}
