package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.SinkConsumer;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the administration of a cluster promises to a job that reads another's sink. */
class ChainedClusterTest {
  private static final String UP = "up";
  private static final String DOWN = "down";
  private static final String SINK = "out";
  private static final Bytes JAR = Bytes.encodeUtf8("jar");
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> COUNTS = new Output<>("counts", Codecs.STRING);
  private static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY =
      Guarantee.orderedBy(KEY).exactlyOnce();
  private static final Map<String, String> CONSUMER = Map.of("reads", UP);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (jar, parameters) -> Jobs.build(this::defineJob, parameters));
  private final AdminClient admin = cluster.startAdminClient();
  private Duration recordCost = Duration.ZERO;

  @BeforeEach
  void waitForCluster() {
    await(cluster.waitUntilServersConnected());
  }

  @Test
  void flushOfTheLastJobCoversTheInputOfTheFirst() {
    deployBoth(Map.of());
    await(admin.deployJob("last", JAR, createOptions(Map.of("reads", DOWN), 1, Map.of())));

    for (int round = 1; round <= 3; round++) {
      sendLines();
      await(admin.flushJob("last", TIMEOUT));
      RangeTestJob.assertCounts(read("last").records(), 1, round);
    }
  }

  @Test
  void rejectsChangesOfEitherJobThatBreakTheLink() {
    assertRefused(
        admin.deployJob(DOWN, JAR, createOptions(CONSUMER, 2, Map.of())),
        "that job does not exist");
    deployBoth(Map.of());

    assertRefused(
        upgrade(UP, Map.of("repeats", "true")),
        "job \"down\" reads sink \"out\" of job \"up\", but the sink is <string, key-ordered(key), at-least-once>");
    assertRefused(upgrade(UP, Map.of("sink", "renamed")), "that job has no such sink");
    assertRefused(upgrade(UP, Map.of("reads", DOWN)), "form a cycle");
    assertRefused(upgrade(DOWN, Map.of("reads", "missing")), "that job does not exist");
    await(
        admin.deployJob(
            "wide",
            JAR,
            new DeployOptions(Map.of(), Optional.of(2), Map.of(SINK, 5), true, Map.of())));
    assertRefused(
        admin.deployJob("other", JAR, createOptions(Map.of("reads", "wide"), 2, Map.of())),
        "the sink is not partitioned by its key");
    assertRefused(
        new AsyncProducer(connect(), DOWN, "up-out", ProducerOptions.DEFAULT).whenOpen(),
        "takes no producers");
  }

  @Test
  void retentionKeepsWhatAStoppedConsumerNeedsThroughSplitsAndARestart() {
    deployBoth(Map.of(SINK, 1000L));
    sendLines();
    await(admin.flushJob(DOWN, TIMEOUT));
    await(admin.changeJob(DOWN, ChangeJob.Action.STOP));
    sendLines();
    splitFirstRange(UP);
    sendLines();
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    simulator.runFor(Duration.ofSeconds(60));

    RangeTestJob.assertCounts(read(UP).records(), 2, 3);
    assertThat(getSummary(UP).consumers()).containsExactly(new SinkConsumer(SINK, DOWN, 128L));

    await(admin.changeJob(DOWN, ChangeJob.Action.RESUME));
    await(admin.flushJob(DOWN, TIMEOUT));
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 3);
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(read(UP).records()).isEmpty();
    assertThat(getLayout(UP).sealedRanges()).isEmpty();
  }

  @Test
  void holdCoversProcessedRecordsUntilTheirCheckpointIsDurable() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 1, Map.of(SINK, 1L))));
    await(admin.deployJob(DOWN, JAR, createOptions(CONSUMER, 1, Map.of())));
    await(admin.changeJob(DOWN, ChangeJob.Action.STOP));
    sendLines();
    recordCost = Duration.ofMillis(40);
    await(admin.changeJob(DOWN, ChangeJob.Action.RESUME));
    simulator.runFor(Duration.ofMillis(500));

    cluster
        .getNodes()
        .forEach(node -> node.getProcess().getDisk().setMaxSyncLatency(Duration.ofHours(1)));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getSummary(DOWN).tasks().get(0).processedRecordCount())
        .isEqualTo(RangeTestJob.KEY_COUNT);
    assertThat(getSummary(UP).consumers().get(0).heldRecordCount())
        .isGreaterThan(RangeTestJob.KEY_COUNT / 2);
  }

  @Test
  void checkpointInsideASharedChunkKeepsExactlyTheProcessedRecords() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 1, Map.of())));
    sendLines();
    sendLines();
    recordCost = Duration.ofMillis(200);
    await(admin.deployJob(DOWN, JAR, createOptions(CONSUMER, 3, Map.of())));
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(read(DOWN).records()).hasSizeBetween(1, 2 * RangeTestJob.KEY_COUNT - 1);

    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    await(admin.flushJob(DOWN, TIMEOUT));

    RangeTestJob.assertCounts(read(DOWN).records(), 1, 2);
  }

  @Test
  void trimDeletesOnlyWhatTheConsumerHasCommitted() {
    deployBoth(Map.of());
    sendLines();
    await(admin.flushJob(DOWN, TIMEOUT));
    await(admin.changeJob(DOWN, ChangeJob.Action.STOP));
    sendLines();
    Cursor end = read(UP).cursor();

    assertRefused(trimSink(end), "job \"down\" has yet to read");
    RangeTestJob.assertCounts(read(UP).records(), 2, 2);

    await(admin.changeJob(DOWN, ChangeJob.Action.RESUME));
    await(admin.flushJob(DOWN, TIMEOUT));
    await(trimSink(end));
    assertThat(read(UP).records()).isEmpty();
  }

  @Test
  void mergedTasksReturnToOneReaderEach() {
    deployBoth(Map.of());
    for (int round = 0; round < 10; round++) {
      sendLines();
      await(
          admin.repartitionJob(
              round % 3 == 2 ? UP : DOWN, Optional.of(round % 2 == 0 ? 7 : 2), Map.of()));
    }
    await(admin.flushJob(DOWN, TIMEOUT));
    simulator.runFor(Duration.ofSeconds(10));
    sendLines();
    await(admin.flushJob(DOWN, TIMEOUT));

    RangeTestJob.assertCounts(read(DOWN).records(), 1, 11);
    assertThat(
            cluster.getNodes().stream()
                .flatMap(node -> node.getNode().getMetrics().collectSamples().stream())
                .filter(sample -> sample.name().equals("gtflow_chained_readers"))
                .mapToDouble(Metrics.Sample::value)
                .sum())
        .isEqualTo(2);
  }

  @Test
  void deletedConsumerHoldsNothing() {
    deployBoth(Map.of(SINK, 1000L));
    await(admin.changeJob(DOWN, ChangeJob.Action.STOP));
    sendLines();
    await(admin.changeJob(DOWN, ChangeJob.Action.DELETE));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(read(UP).records()).isEmpty();
    await(admin.changeJob(UP, ChangeJob.Action.DELETE));
  }

  @Test
  void upgradesAddAndRemoveALinkAlsoAfterTheUpstreamJobIsDeleted() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 2, Map.of())));
    await(admin.deployJob(DOWN, JAR, createOptions(Map.of(), 3, Map.of())));
    sendLines();
    for (int round = 1; round <= 2; round++) {
      await(upgrade(DOWN, CONSUMER));
      await(admin.flushJob(DOWN, TIMEOUT));
      // A source that is added again starts at the oldest record.
      RangeTestJob.assertCounts(read(DOWN).records(), 1, round);
      if (round == 2) {
        await(admin.changeJob(UP, ChangeJob.Action.STOP));
        await(admin.changeJob(UP, ChangeJob.Action.DELETE));
        assertSuspended("that job does not exist");
      }
      await(upgrade(DOWN, Map.of("reads", "")));
      assertThat(await(admin.getStatus()).jobs())
          .allSatisfy(
              job -> {
                assertThat(job.consumers()).isEmpty();
                assertThat(job.stallCause()).isNull();
              });
    }
  }

  @Test
  void deletionNeedsAStoppedJobWhoseRecordsAreRead() {
    deployBoth(Map.of());
    await(admin.changeJob(DOWN, ChangeJob.Action.STOP));
    sendLines();
    assertRefused(admin.changeJob(UP, ChangeJob.Action.DELETE), "job \"down\" reads sink \"out\"");
    await(admin.changeJob(UP, ChangeJob.Action.STOP));
    assertRefused(admin.changeJob(UP, ChangeJob.Action.DELETE), "has yet to read 64 records");

    await(admin.changeJob(DOWN, ChangeJob.Action.RESUME));
    await(admin.flushJob(DOWN, TIMEOUT));
    await(admin.changeJob(UP, ChangeJob.Action.DELETE));

    assertSuspended("that job does not exist");
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 1);
  }

  @Test
  void upstreamJobFromAnEarlierBackupStopsTheConsumer() {
    deployBoth(Map.of());
    sendLines();
    BackupRepository backup = backUp(UP);
    sendLines();

    replaceUpstreamJob(backup);
    sendLines();

    assertSuspended("has passed records that were written after backup");
    assertRefused(
        admin.flushJob(DOWN, TIMEOUT), "has passed records that were written after backup");
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 2);
  }

  @Test
  void consumerContinuesInAnUpstreamJobWhoseBackupHasAllItsRecords() {
    deployBoth(Map.of());
    sendLines();

    replaceUpstreamJob(backUp(UP));
    sendLines();

    await(admin.flushJob(DOWN, TIMEOUT));
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 2);
  }

  @Test
  void restoredConsumerReadsTheRecordsAfterItsBackupOrReportsTheirLoss() {
    deployBoth(Map.of());
    sendLines();
    await(admin.flushJob(DOWN, TIMEOUT));
    splitFirstRange(DOWN);
    BackupRepository backup = backUp(DOWN);
    sendLines();
    await(admin.changeJob(DOWN, ChangeJob.Action.DELETE));

    await(restore(backup, DOWN));
    await(admin.flushJob(DOWN, TIMEOUT));
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 2);

    await(admin.changeJob(DOWN, ChangeJob.Action.DELETE));
    await(trimSink(read(UP).cursor()));
    await(restore(backup, DOWN).exceptionally(suspension -> null));
    assertSuspended("were deleted");
  }

  @Test
  void scopedTokenChainsOnlyASinkThatItMayRead() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 2, Map.of())));
    DeployOptions options = createOptions(CONSUMER, 2, Map.of());
    SimulatedProcess otherSink = startScopedClient("other", new Grant(Access.READ, UP, "other"));
    AdminClient refused = new AdminClient(otherSink, new Messenger(otherSink), listServers());
    SimulatedProcess sameSink = startScopedClient("same", new Grant(Access.READ, UP, SINK));
    String refusal = "does not allow reading sink \"out\" of job \"up\"";

    assertRefused(refused.deployJob(DOWN, JAR, options), refusal);
    await(
        new AdminClient(sameSink, new Messenger(sameSink), listServers())
            .deployJob(DOWN, JAR, options));
    assertRefused(
        refused.upgradeJob(DOWN, Bytes.encodeUtf8("other jar"), UpgradeOptions.DEFAULT), refusal);

    BackupRepository backup = backUp(DOWN);
    await(admin.changeJob(DOWN, ChangeJob.Action.DELETE));
    SimulatedProcess restorer = startScopedClient("restorer", new Grant(Access.READ, UP, "other"));
    assertRefused(
        new BackupClient(
                restorer,
                new Messenger(restorer),
                listServers(),
                backup,
                restorer.getMainLoop()::execute)
            .restoreJob(Optional.empty(), DOWN, /* isStopped= */ false),
        refusal);
  }

  @Test
  void idleTimersWaitForTheSinksBacklog() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 1, Map.of())));
    for (int round = 0; round < 10; round++) {
      sendLines();
      // Each round is thus a chunk of its own, of which only the first is in the source's queue.
      await(admin.repartitionJob(UP, Optional.of(2 - round % 2), Map.of()));
    }
    // Each key's records are then 19 s apart.
    recordCost = Duration.ofMillis(300);
    await(
        admin.deployJob(
            DOWN, JAR, createOptions(Map.of("reads", UP, "expires", "true"), 1, Map.of())));
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(getSummary(DOWN).laggingProducers())
        .singleElement()
        .satisfies(
            lag -> {
              assertThat(lag.producer()).isEqualTo("up/out");
              assertThat(lag.lagMillis()).isBetween(20_000L, 40_000L);
            });
    simulator.await(admin.flushJob(DOWN, Duration.ofMinutes(10)), Duration.ofMinutes(10));
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 10);

    recordCost = Duration.ZERO;
    simulator.runFor(Duration.ofMinutes(1));
    Cursor cursor = read(DOWN).cursor();
    sendLines();
    await(admin.flushJob(DOWN, TIMEOUT));
    RangeTestJob.assertCounts(read(DOWN, ReaderOptions.TO_END.withCursor(cursor)).records(), 1, 1);
  }

  @Test
  void namesTheRemediesForRecordsFromWhenTheSinkHadAnotherKey() {
    await(admin.deployJob(UP, JAR, createOptions(Map.of("hasOtherKey", "true"), 2, Map.of())));
    sendLines();
    await(upgrade(UP, Map.of("hasOtherKey", "false")));
    Cursor formerEnd = read(UP).cursor();
    sendLines();

    await(
        admin
            .deployJob(DOWN, JAR, createOptions(CONSUMER, 3, Map.of()))
            .exceptionally(suspension -> null));
    assertSuspended("had another key or no order when the record was written, so trim");

    await(admin.changeJob(DOWN, ChangeJob.Action.DELETE));
    await(trimSink(formerEnd));
    await(admin.deployJob(DOWN, JAR, createOptions(CONSUMER, 3, Map.of())));
    await(admin.flushJob(DOWN, TIMEOUT));
    RangeTestJob.assertCounts(read(DOWN).records(), 1, 1);
  }

  /** Counts each key's records, from producers or from the job that a parameter names. */
  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    if (parameters.getBoolean("hasOtherKey", false)) {
      Key<String> otherKey = Key.ofString("other");
      pipeline
          .readLines("in", KEY, ',', 0)
          .map("text", Codecs.STRING, Text::toString)
          .keyBy(otherKey, record -> "other-" + record)
          .commitArrivalOrder("arrive")
          .writeTo(SINK, Guarantee.orderedBy(otherKey).exactlyOnce());
      return;
    }
    String upstreamName = parameters.getString("reads", "");
    boolean expires = parameters.getBoolean("expires", false);
    Function<String, String> keySelector = record -> record.split(",", -1)[0];
    KeyedFlow<String, String, KeyOrdered, ExactlyOnce> records =
        upstreamName.isEmpty()
            ? pipeline
                .readLines("in", KEY, ',', 0)
                .map("text", Codecs.STRING, Text::toString)
                .keyBy(KEY, keySelector)
            : pipeline.readSink(upstreamName, SINK, Codecs.STRING, KEY, keySelector);
    records
        .process("count", BY_KEY, context -> createCounter(context, expires), COUNTS)
        .get(COUNTS)
        .writeTo(
            parameters.getString("sink", SINK),
            parameters.getBoolean("repeats", false)
                ? Guarantee.orderedBy(KEY).atLeastOnce()
                : BY_KEY);
  }

  private OneInputOperator<String> createCounter(KeyedContext<String> context, boolean expires) {
    ValueState<Long> count = context.getValueState("count", Codecs.LONG);
    Emitter<String> output = context.getEmitter(COUNTS);
    Optional<IdleTimer> timer =
        expires
            ? Optional.of(context.getIdleTimer("idle", IDLE_TIMEOUT, count::clear))
            : Optional.empty();
    return record -> {
      simulator.chargeTime(recordCost.toNanos());
      timer.ifPresent(IdleTimer::restart);
      count.set(count.getOrDefault(0L) + 1);
      output.emit(context.getKey() + "," + count.get());
    };
  }

  private void deployBoth(Map<String, Long> retentionMillis) {
    await(admin.deployJob(UP, JAR, createOptions(Map.of(), 2, retentionMillis)));
    await(admin.deployJob(DOWN, JAR, createOptions(CONSUMER, 3, Map.of())));
  }

  private static DeployOptions createOptions(
      Map<String, String> parameters, int partitionCount, Map<String, Long> retentionMillis) {
    return new DeployOptions(
        parameters, Optional.of(partitionCount), Map.of(), true, retentionMillis);
  }

  private CompletableFuture<Void> upgrade(String jobName, Map<String, String> parameters) {
    return admin.upgradeJob(
        jobName,
        new UpgradeOptions(parameters, Map.of(), false).withDataLoss().withUnchangedKeys());
  }

  private void replaceUpstreamJob(BackupRepository backup) {
    await(admin.changeJob(UP, ChangeJob.Action.STOP));
    await(admin.flushJob(DOWN, TIMEOUT));
    await(admin.changeJob(UP, ChangeJob.Action.DELETE));
    assertSuspended("that job does not exist");
    await(restore(backup, UP));
    await(admin.changeJob(DOWN, ChangeJob.Action.RESUME).exceptionally(suspension -> null));
  }

  private BackupRepository backUp(String jobName) {
    BackupRepository repository = new BackupRepository(new MemoryStore());
    await(cluster.startBackupClient(repository).backUpJob(jobName));
    return repository;
  }

  private CompletableFuture<?> restore(BackupRepository backup, String jobName) {
    return cluster
        .startBackupClient(backup)
        .restoreJob(Optional.empty(), jobName, /* isStopped= */ false);
  }

  private SimulatedProcess startScopedClient(String name, Grant grant) {
    TokenScope scope =
        new TokenScope(List.of(new Grant(Access.MANAGE, DOWN, ""), grant), "", List.of());
    TokenId id =
        TokenSecret.parse(await(admin.getTokenClient().createToken(name, scope, Optional.empty())))
            .id();
    simulator.runFor(Duration.ofSeconds(1));
    return simulator.startClient(new Principal(Permission.SCOPED, id.name(), id.serial()));
  }

  private List<Peer> listServers() {
    return cluster.getServers().stream().map(SimulatedNode::getAddress).toList();
  }

  private void sendLines() {
    AsyncProducer producer = new AsyncProducer(connect(), UP, "in", ProducerOptions.DEFAULT);
    await(producer.whenOpen());
    producer.append(RangeTestJob.createLines());
    await(producer.flush());
    producer.close();
  }

  private void splitFirstRange(String jobName) {
    RangeMap.Entry parent = getLayout(jobName).map().entries().get(0);
    await(
        admin.changeRange(
            jobName, SINK, RangeStep.Begin.createSplit(parent, parent.range().end() / 2)));
  }

  private RangeLayout getLayout(String jobName) {
    return cluster
        .findController()
        .orElseThrow()
        .getView()
        .findJob(jobName)
        .orElseThrow()
        .getGroup(0)
        .getLayout();
  }

  private CompletableFuture<?> trimSink(Cursor cursor) {
    RouteWatcher routes = connect().watchRoutes(UP);
    routes.addListener(() -> {});
    return new SinkTrimmer(await(routes.whenResolved()), SINK, cursor).trimRecords();
  }

  private RangeTestJob.Read read(String jobName) {
    return read(jobName, ReaderOptions.TO_END);
  }

  private RangeTestJob.Read read(String jobName, ReaderOptions options) {
    AsyncReader reader = new AsyncReader(connect(), jobName, SINK, options);
    List<String> records =
        Stream.generate(() -> await(reader.readNext()))
            .takeWhile(Optional::isPresent)
            .flatMap(batch -> batch.orElseThrow().decode(Codecs.STRING).stream())
            .toList();
    return new RangeTestJob.Read(records, reader.getCursor(), Optional.empty());
  }

  private ClusterConnection connect() {
    return cluster.connect(cluster.startClient(Permission.ADMIN));
  }

  private JobSummary getSummary(String jobName) {
    return await(admin.getStatus()).findJob(jobName).orElseThrow();
  }

  private void assertSuspended(String cause) {
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(getSummary(DOWN).stallCause())
        .contains("sink \"out\" of job \"up\"")
        .contains(cause);
  }

  private void assertRefused(CompletableFuture<?> request, String message) {
    assertThatThrownBy(() -> await(request)).hasMessageContaining(message);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }
}
