package dev.gtflow.bench.plain;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.plan.ChannelPlan;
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
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMemory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Times the first chain of a job and its checkpoints, without network, log or sink compression. The
 * argument is a constant of {@link PlainJobs}, or the class of a fleet job. Two versions must print
 * the same checksum. See journal/state-layout.md.
 */
final class ChainBenchmark implements ChainEnvironment, ChainOutput {
  /** One of three partitions at the peak load, with a checkpoint every 250 ms. */
  private static final int KEY_COUNT = Integer.getInteger("keys", 20_000);

  private static final int RECORDS_PER_CHECKPOINT = 125_000;
  private static final int CHECKPOINT_COUNT = Integer.getInteger("checkpoints", 120);

  private final Map<String, Encoder> batchesBySource = new TreeMap<>();
  private final CRC32C checksum = new CRC32C();
  private final SplittableRandom random = new SplittableRandom(1);
  private long lineCount;

  public static void main(String[] arguments) throws Exception {
    new ChainBenchmark().measureJob(arguments[0]);
  }

  private void measureJob(String name) throws Exception {
    boolean isFleet = name.contains(".");
    Job job =
        isFleet
            ? (Job) Class.forName(name).getConstructor().newInstance()
            : PlainJobs.valueOf(name);
    LoadedJob loaded = Jobs.build(job, Map.of());
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(Long.MAX_VALUE), 1);
    OperatorChain chain =
        new OperatorChain(
            Planner.createPlan(loaded.graph(), PlanOptions.of(1, true)), 0, 0, loaded, this, store);
    WorkloadOptions options = new WorkloadOptions();
    options.gatewayCount = options.truckCount / KEY_COUNT;
    long[] chainNanos = new long[CHECKPOINT_COUNT];
    long[] checkpointNanos = new long[CHECKPOINT_COUNT];
    long[] checkpointBytes = new long[CHECKPOINT_COUNT];
    try (LineStream fleet = options.openStream(0, Duration.ofDays(1))) {
      for (int index = 0; index < CHECKPOINT_COUNT; index++) {
        generateInput(isFleet ? fleet : null);
        long startNanos = getCpuNanos();
        batchesBySource.forEach(
            (source, batch) -> processBatch(chain.getSourceInput(source), batch));
        chainNanos[index] = getCpuNanos() - startNanos;
        checkpointBytes[index] = Bytes.sumLengths(store.getLog().writeSection().parts());
        checkpointNanos[index] = getCpuNanos() - startNanos - chainNanos[index];
      }
    }
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(collector -> collector.getCollectionTime())
            .sum();
    System.out.printf(
        "%s, for each record: chain %.0f ns, checkpoint %.0f ns and %.1f bytes, collector %.0f ns; state %d KiB; checksum %x%n",
        name.substring(name.lastIndexOf('.') + 1),
        computeMedian(chainNanos),
        computeMedian(checkpointNanos),
        computeMedian(checkpointBytes),
        1e6 * (double) collectionMillis / (double) lineCount,
        store.getUsedBytes() >> 10,
        checksum.getValue());
  }

  private void generateInput(@Nullable LineStream fleet) throws IOException {
    batchesBySource.values().forEach(Encoder::reset);
    for (int index = 0; index < RECORDS_PER_CHECKPOINT; index++) {
      if (fleet != null) {
        fleet.readLine(
            (source, nanos, bytes, offset, length) ->
                addLine(source.name().toLowerCase(Locale.ROOT), Text.wrap(bytes, offset, length)));
      } else {
        int user = random.nextInt(random.nextInt(5) == 0 ? KEY_COUNT / 100 : KEY_COUNT);
        addLine(
            PlainJobs.SOURCE,
            Text.of(
                "user"
                    + user
                    + ",product"
                    + random.nextInt(30)
                    + ","
                    + lineCount
                    + ","
                    + random.nextInt(10_000)));
      }
    }
  }

  private void addLine(String source, Text line) {
    Codecs.TEXT.write(batchesBySource.computeIfAbsent(source, name -> new Encoder()), line);
    lineCount++;
  }

  private static void processBatch(ChainInput input, Encoder batch) {
    input.processRecords(batch.getArray(), 0, batch.getLength());
  }

  /** Returns the median for each record, over the second half of the checkpoints. */
  private static double computeMedian(long[] values) {
    long[] sorted = LongStream.of(values).skip(values.length / 2).sorted().toArray();
    return (double) sorted[sorted.length / 2] / RECORDS_PER_CHECKPOINT;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public ChainOutput getChannelOutput(ChannelPlan channel) {
    return this;
  }

  @Override
  public ChainOutput getSinkOutput(String sinkName) {
    return this;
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

  @Override
  public void write(int partition, byte[] array, int offset, int length) {
    checksum.update(array, offset, length);
  }

  @Override
  public boolean hasCapacity() {
    return true;
  }
}
