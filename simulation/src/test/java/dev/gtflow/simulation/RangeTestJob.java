package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A deployed job that counts the lines of each key, and whose ranges a test splits and merges. */
final class RangeTestJob {
  static final int KEY_COUNT = 64;
  static final String NAME = "job";
  static final String SOURCE = "in";
  static final String SINK = "out";

  /** A line with this key blocks its task, and has no output. */
  static final String SLOW_KEY = "slow";

  static final Duration SLOW_KEY_COST = Duration.ofSeconds(8);

  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> COUNTS = new Output<>("counts", Codecs.STRING);

  /** What a reader has returned, as "key,count", and its cursor afterwards. */
  record Read(List<String> records, Cursor cursor, Optional<RequestException> failure) {}

  final Simulator simulator;
  final DeployedJob job;
  final SimulatedCluster cluster;
  private final AdminClient admin;
  private int httpRecordCount;
  private Duration recordCost = Duration.ZERO;

  RangeTestJob(int partitionCount, Map<String, Long> retentionMillis) {
    this(
        new DeployOptions(Map.of(), Optional.of(partitionCount), Map.of(), true, retentionMillis),
        null);
  }

  /** {@code replacement}, unless null, runs in place of the counting job. */
  RangeTestJob(DeployOptions options, @Nullable Job replacement) {
    simulator = new Simulator(1);
    job = new DeployedJob(simulator, replacement != null ? replacement : this::buildJob, options);
    cluster = job.getCluster();
    admin = cluster.startAdminClient();
  }

  /** Returns one line for each key. */
  static List<Bytes> createLines() {
    return IntStream.range(0, KEY_COUNT).mapToObj(index -> Bytes.encodeUtf8("k" + index)).toList();
  }

  /** Requires exactly the counts from {@code first} to {@code last} of each key, in order. */
  static void assertCounts(List<String> records, int first, int last) {
    List<Integer> expected = IntStream.rangeClosed(first, last).boxed().toList();
    Map<String, List<Integer>> countsByKey =
        records.stream()
            .map(record -> record.split(",", -1))
            .collect(
                Collectors.groupingBy(
                    fields -> fields[0],
                    Collectors.mapping(
                        fields -> Integer.parseInt(fields[1]), Collectors.toList())));
    assertThat(countsByKey)
        .hasSize(KEY_COUNT)
        .allSatisfy((key, counts) -> assertThat(counts).as(key).isEqualTo(expected));
  }

  /** Returns the routing hash of a record's key. */
  static int hashKey(String record) {
    byte[] key = record.replaceAll(",.*", "").getBytes(UTF_8);
    return Partitioner.computeRoutingHash(key, 0, key.length);
  }

  void setRecordCost(Duration cost) {
    recordCost = cost;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }

  JobInfo getJob() {
    return cluster.findController().orElseThrow().getView().findJob(NAME).orElseThrow();
  }

  RangeLayout getLayout() {
    return getJob().getGroup(job.getPlan().getChainOf(SINK).groupId()).getLayout();
  }

  void sendLines(AsyncProducer producer) {
    producer.append(createLines());
    await(producer.flush());
  }

  CompletableFuture<Long> postLines() {
    WireWriter body = new WireWriter();
    createLines().forEach(body::writeBytes);
    httpRecordCount += KEY_COUNT;
    return job.postRecords(
        SOURCE, new NumberedRecords(httpRecordCount - KEY_COUNT, KEY_COUNT, body.toBytes()));
  }

  /** Halves the range at {@code index} of the range map. */
  void splitRange(int index) {
    await(startSplit(index));
  }

  CompletableFuture<Void> startSplit(int index) {
    RangeMap.Entry parent = getLayout().map().entries().get(index);
    return admin.changeRange(
        NAME,
        SINK,
        RangeStep.Begin.createSplit(parent, (parent.range().start() + parent.range().end()) / 2));
  }

  /** Merges the range at {@code index} with the next. */
  void mergeRanges(int index) {
    List<RangeMap.Entry> entries = getLayout().map().entries();
    await(
        admin.changeRange(
            NAME, SINK, RangeStep.Begin.createMerge(entries.get(index), entries.get(index + 1))));
  }

  void repartitionJob(int partitionCount) {
    await(admin.repartitionJob(NAME, Optional.of(partitionCount), Map.of()));
  }

  /** Renames the counting stage, which moves its state to new tasks. */
  CompletableFuture<Void> startMigration() {
    return job.startUpgrade(
        new UpgradeOptions(
            Map.of("stage", "tally"),
            Map.of(),
            false,
            false,
            false,
            false,
            Map.of("count", "tally"),
            Map.of()));
  }

  /** Makes one attempt to begin a backup, which pins the logs until it renews or ends the pins. */
  CompletableFuture<JobCut> startCut(Messenger messenger) {
    return messenger.call(
        cluster.getNodes().get(0).getAddress(),
        new BackupMessages.CutJob(getJob().id(), 1),
        JobCut.class,
        TIMEOUT.toNanos());
  }

  void waitForLayout(Predicate<RangeLayout> condition) {
    simulator.runUntil(() -> condition.test(getLayout()), TIMEOUT);
    assertThat(getLayout()).matches(condition);
  }

  RouteWatcher watchRoutes() {
    RouteWatcher routes = cluster.connect(cluster.startClient(Permission.ADMIN)).watchRoutes(NAME);
    routes.addListener(() -> {});
    return await(routes.whenResolved());
  }

  void trimSink(Cursor cursor) {
    await(new SinkTrimmer(watchRoutes(), SINK, cursor).trimRecords());
  }

  /** Reads up to {@code maxBatchCount} batches in a new process. */
  Read readBatches(ReaderOptions options, int maxBatchCount) {
    SimulatedProcess client = cluster.startClient(Permission.READ);
    AsyncReader reader = new AsyncReader(cluster.connect(client), NAME, SINK, options);
    List<String> records = new ArrayList<>();
    Optional<RequestException> failure = Optional.empty();
    for (int count = 0; count < maxBatchCount; count++) {
      CompletableFuture<Optional<SinkBatch>> next = reader.readNext();
      failure =
          await(
              next.handle(
                  (batch, cause) -> Optional.ofNullable(cause).map(RequestException::from)));
      if (failure.isPresent() || next.join().isEmpty()) {
        break;
      }
      records.addAll(next.join().orElseThrow().decode(Codecs.STRING));
    }
    Cursor cursor = Cursor.decode(reader.getCursor().encode());
    client.kill();
    return new Read(records, cursor, failure);
  }

  Read tryRead(ReaderOptions options) {
    return readBatches(options, Integer.MAX_VALUE);
  }

  Read readToEnd(ReaderOptions options) {
    Read read = tryRead(options);
    assertThat(read.failure()).isEmpty();
    return read;
  }

  Read readFrom(Cursor cursor) {
    return readToEnd(ReaderOptions.TO_END.withCursor(cursor));
  }

  private void buildJob(Pipeline pipeline, JobParameters parameters) {
    pipeline
        .readLines(SOURCE, KEY, ',', 0)
        .keyBy(KEY, Text::toString)
        .process(
            parameters.getString("stage", "count"),
            Guarantee.orderedBy(KEY).exactlyOnce(),
            this::createCounter,
            COUNTS)
        .get(COUNTS)
        .writeTo(SINK, Guarantee.orderedBy(KEY).exactlyOnce());
  }

  private OneInputOperator<Text> createCounter(KeyedContext<String> context) {
    ValueState<Long> count = context.getValueState("count", Codecs.LONG);
    Emitter<String> output = context.getEmitter(COUNTS);
    return line -> {
      if (line.toString().equals(SLOW_KEY)) {
        simulator.chargeTime(SLOW_KEY_COST.toNanos());
        return;
      }
      simulator.chargeTime(recordCost.toNanos());
      count.set(count.getOrDefault(0L) + 1);
      output.emit(line + "," + count.get());
    };
  }
}
