package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.server.Node;
import dev.gtflow.server.admin.SumJob.Sum;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Jobs that an earlier release accepted, and that count the lines "KEY,ID" of each key. */
class EarlierReleaseJobTest {
  private record Line(String key, long id) {}

  private interface Wiring
      extends Function<Flow<Line, KeyOrdered, ExactlyOnce>, Flow<Line, KeyOrdered, ExactlyOnce>> {}

  private static final Codec<Line> LINES = Codecs.ofRecord(Line.class);
  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<Long> NUMERIC_KEY = new Key<>(KEY.name(), Codecs.LONG);
  private static final Output<Line> FORWARDED = new Output<>("forwarded", LINES);
  private static final Output<Sum> COUNTS = Output.of("counts", Sum.class);
  private static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY =
      Guarantee.orderedBy(KEY).exactlyOnce();

  /** Spellings of one key in different partitions of three. */
  private static final List<String> SPELLINGS = List.of("7", findOtherSpelling("7"));

  private final List<Wiring> versions = new ArrayList<>(List.of(lines -> lines));
  private AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT, simulator -> this::defineJob);

  @Test
  void deduplicateBehindAnOrderOfArrivalDropsOnlyRepeats() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));

    sendLines("7,5", "7,9", "7,2", "7,5");
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    sendLines("7,7", "7,2", "7,6", "7,7", "7,9");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 5L));

    upgradeJob(lines -> commitArrivalOrder(lines.unordered()));
    sendLines("7,1");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 6L));
  }

  @Test
  void gapsSurviveARestartOfAnIdleJob() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));
    sendLines(createLinesOfManyKeys(1));
    sendLines(createLinesOfManyKeys(3));

    cluster.simulator.runFor(Duration.ofSeconds(2));
    List.of("a", "b", "c").forEach(cluster::restartNode);
    sendLines(createLinesOfManyKeys(2));

    assertThat(Set.copyOf(cluster.flushAndReadTotals().values())).containsExactly(3L);
  }

  @Test
  void aKeysFirstLateIdentifierBehindManyGapsPassesOnce() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));

    sendLines(IntStream.range(0, 300).mapToObj(index -> "7," + 2 * index).toArray(String[]::new));
    sendLines("7,1");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 301L));

    sendLines("7,1", "7,2");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 301L));
  }

  @Test
  void anIdentifierBehindTooManyGapsIsAnException() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));

    sendLines(IntStream.range(0, 3000).mapToObj(index -> "7," + 2 * index).toArray(String[]::new));
    sendLines("7,1");

    assertThat(cluster.getJob().toString()).contains("may be new or a repeat");
  }

  @Test
  void everyLateIdentifierIsCountedOrADeadLetter() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));
    cluster.awaitResult(cluster.upgradeJob(Map.of(DeadLetter.PARAMETER_PREFIX + "unique", "true")));

    for (int remainder : List.of(0, 1)) {
      sendLines(
          IntStream.range(-1500, 1500)
              .mapToObj(index -> "7," + (2 * index + remainder))
              .toArray(String[]::new));
    }
    sendLines("7,2000", "7,2001");

    Map<String, Long> totals = cluster.flushAndReadTotals();
    int deadLetterCount = cluster.readSink("unique-dead-letters", DeadLetter.class).size();
    assertThat(totals).isEqualTo(Map.of("7", 6000L - deadLetterCount));
    assertThat(deadLetterCount).isBetween(1, 1000);
  }

  @Test
  @KnownIssue(
      title = "Jobs of 0.1.0 keep some wiring mistakes",
      failurePattern = "may be new or a repeat, since")
  void aRepeatBehindTooManyGapsIsDropped() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));

    sendLines(IntStream.range(0, 3000).mapToObj(index -> "7," + 2 * index).toArray(String[]::new));
    sendLines("7,2");

    assertThat(cluster.getJob().toString()).doesNotContain("may be new or a repeat");
  }

  @Test
  void repeatsOfAscendingSparseIdentifiersAreDropped() {
    deployUnchecked(lines -> commitArrivalOrder(lines.unordered()).deduplicate("unique", Line::id));
    String[] lines =
        IntStream.range(0, 300).mapToObj(index -> "7," + 1000 * index).toArray(String[]::new);

    sendLines(lines);
    sendLines(lines);

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 300L));
  }

  @Test
  void aKeyOfAnotherSchemaMustKeepItsSender() {
    deployUnchecked(
        lines ->
            commitArrivalOrder(
                lines
                    .keyBy(NUMERIC_KEY, line -> Long.parseLong(line.key))
                    .deduplicate("unique", Line::id)
                    .unordered()));
    sendLines(SPELLINGS.get(1) + ",2");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 1L));
    List.of("a", "b", "c").forEach(cluster::restartNode);

    sendLines(SPELLINGS.get(0) + ",1");
    assertThat(cluster.getJob().toString()).contains("key 7 does not belong to partition");

    cluster.awaitResult(cluster.upgradeJob(Map.of(DeadLetter.PARAMETER_PREFIX + "unique", "true")));
    upgradeJob(lines -> commitArrivalOrder(lines.unordered()));
    sendLines(SPELLINGS.get(0) + ",1");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 2L));
  }

  @Test
  void mixedVersionsCarryNoRecordPastTheCheckOfItsSender() {
    deployUnchecked(lines -> commitArrivalOrder(lines).deduplicate("unique", Line::id));
    sendLines(SPELLINGS.get(1) + ",2");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 1L));
    sendLines(SPELLINGS.get(0) + ",1");
    versions.add(versions.get(1));

    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(
                    Map.of("version", "2", DeadLetter.PARAMETER_PREFIX + "arrival", "true"),
                    Map.of(),
                    false)
                .withMixedVersions()));

    cluster.flushAndReadTotals();
    assertThat(cluster.readSink("arrival-dead-letters", DeadLetter.class)).hasSize(1);
  }

  @Test
  void anUpgradeJoinsASplitFlowAndKeepsTheState() {
    deployUnchecked(EarlierReleaseJobTest::splitAndJoin);
    sendLines("7,1");

    upgradeJob(
        lines ->
            lines
                .keyBy(KEY, Line::key)
                .process("join", BY_KEY, context -> context.getEmitter(FORWARDED)::emit, FORWARDED)
                .get(FORWARDED));

    sendLines("7,2", "7,3", "7,4");
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("7", 4L));
    assertThat(cluster.readSink("copies", Line.class))
        .extracting(Line::id)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  @KnownIssue(
      title = "Jobs of 0.1.0 keep some wiring mistakes",
      failurePattern = "differences at these indexes")
  void aSplitFlowKeepsItsOrder() {
    deployUnchecked(EarlierReleaseJobTest::splitAndJoin);

    sendLines("7,1", "7,2", "7,3", "7,4");

    cluster.flushAndReadTotals();
    assertThat(cluster.readSink("copies", Line.class))
        .extracting(Line::id)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  @KnownIssue(
      title = "Jobs of 0.1.0 keep some wiring mistakes",
      failurePattern = "the new record is counted or refused")
  void aSecondSpellingBehindMergedPartitionsIsNotDropped() {
    deployUnchecked(
        lines -> lines.keyBy(KEY, Line::key).deduplicate("unique", Line::id),
        Map.of("lines", 3, "parse", 1));
    cluster.awaitResult(cluster.upgradeJob(Map.of(DeadLetter.PARAMETER_PREFIX + "unique", "true")));

    // The order in which the two partitions may deliver identifiers 1 and 2 to "parse".
    sendLines(SPELLINGS.get(1) + ",2");
    sendLines(SPELLINGS.get(0) + ",1");

    assertThat(
            cluster.flushAndReadTotals().getOrDefault("7", 0L)
                + cluster.readSink("unique-dead-letters", DeadLetter.class).size())
        .as("the new record is counted or refused")
        .isEqualTo(2);
  }

  @Test
  @KnownIssue(
      title = "Jobs of 0.1.0 keep some wiring mistakes",
      failurePattern = "each record is counted once")
  void aRepeatWithAnotherResultIsCountedOnce() {
    deployUnchecked(EarlierReleaseJobTest::renumberAndDeduplicate);

    // Some restart falls between the receiver's commit and the sender's record of that.
    for (int index = 0; index < 10; index++) {
      cluster.awaitResult(cluster.sendLines("7," + index));
      cluster.simulator.runFor(Duration.ofMillis(1L << index));
      List.of("a", "b", "c").forEach(cluster::restartNode);
      cluster.simulator.runFor(Duration.ofSeconds(20));
    }

    assertThat(cluster.flushAndReadTotals())
        .as("each record is counted once")
        .isEqualTo(Map.of("7", 10L));
  }

  private static Flow<Line, KeyOrdered, ExactlyOnce> renumberAndDeduplicate(
      Flow<Line, KeyOrdered, ExactlyOnce> lines) {
    return lines
        .atLeastOnce()
        .keyBy(KEY, Line::key)
        .process(
            "renumber",
            Guarantee.orderedBy(KEY).atLeastOnce(),
            context -> {
              ValueState<Long> lastId = context.getValueState("last-id", Codecs.LONG);
              Emitter<Line> emitter = context.getEmitter(FORWARDED);
              return line -> {
                lastId.set(lastId.getOrDefault(0L) + 1);
                emitter.emit(new Line(line.key, lastId.getOrDefault(0L)));
              };
            },
            FORWARDED)
        .get(FORWARDED)
        .keyBy(KEY, Line::key)
        .deduplicate("unique", Line::id);
  }

  private static Flow<Line, KeyOrdered, ExactlyOnce> splitAndJoin(
      Flow<Line, KeyOrdered, ExactlyOnce> lines) {
    record Forwarder(Emitter<Line> emitter) implements TwoInputOperator<Line, Line> {
      @Override
      public void processFirst(Line line) {
        emitter.emit(line);
      }

      @Override
      public void processSecond(Line line) {
        emitter.emit(line);
      }
    }
    return lines
        .filter("even", line -> line.id % 2 == 0)
        .keyBy(KEY, Line::key)
        .coProcess(
            "join",
            lines.filter("odd", line -> line.id % 2 != 0).keyBy(KEY, Line::key),
            BY_KEY,
            context -> new Forwarder(context.getEmitter(FORWARDED)),
            FORWARDED)
        .get(FORWARDED);
  }

  private static KeyedFlow<String, Line, KeyOrdered, ExactlyOnce> commitArrivalOrder(
      Flow<Line, ?, ExactlyOnce> lines) {
    return lines.keyBy(KEY, Line::key).commitArrivalOrder("arrival");
  }

  private static String[] createLinesOfManyKeys(long id) {
    return IntStream.rangeClosed(1, 5000).mapToObj(key -> key + "," + id).toArray(String[]::new);
  }

  private static String findOtherSpelling(String key) {
    Function<String, Integer> computePartition =
        text -> Partitioner.computePartition(Codecs.STRING.encode(text), 0, text.length(), 3);
    return Stream.iterate(key, "0"::concat)
        .filter(other -> !computePartition.apply(other).equals(computePartition.apply(key)))
        .findFirst()
        .orElseThrow();
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    var parsed =
        pipeline
            .readLines("lines", KEY, ',', 0)
            .map(
                "parse",
                LINES,
                text -> {
                  String[] fields = text.toString().split(",", -1);
                  return new Line(fields[0].replaceFirst("^0+", ""), Long.parseLong(fields[1]));
                });
    var lines = versions.get((int) parameters.getLong("version", 0)).apply(parsed);
    lines.writeTo("copies", BY_KEY);
    lines
        .keyBy(KEY, Line::key)
        .process(
            "count",
            BY_KEY,
            context -> {
              ValueState<Long> count = context.getValueState("count", Codecs.LONG);
              Emitter<Sum> emitter = context.getEmitter(COUNTS);
              return line -> {
                count.set(count.getOrDefault(0L) + 1);
                emitter.emit(new Sum(line.key, count.getOrDefault(0L)));
              };
            },
            COUNTS)
        .get(COUNTS)
        .writeTo("sums", BY_KEY);
  }

  private void deployUnchecked(Wiring wiring) {
    deployUnchecked(wiring, Map.of());
  }

  /** Replaces a job's definition by the unfused one that version 0.1.0 would have stored. */
  private void deployUnchecked(Wiring wiring, Map<String, Integer> partitionCounts) {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    versions.add(wiring);
    Map<String, String> parameters = Map.of("version", "1");
    JobGraph graph = Jobs.build(this::defineJob, parameters).graph();
    Node node = cluster.getNode("a");
    JobInfo job = node.getControl().getClusterView().findJob(AdminCluster.JOB).orElseThrow();
    JobDefinition deployed = JobDefinitions.decodeDefinition(job);
    PlanOptions options =
        new PlanOptions(
            3,
            partitionCounts,
            false,
            deployed.computeNextGroupId(),
            /* checksRecords= */ false,
            /* isAutomatic= */ false,
            List.of(),
            /* forwardsHashes= */ false);
    JobDefinition definition =
        new JobDefinition(
            deployed.formatVersion(),
            deployed.deploymentId() + 1,
            Planner.createPlan(graph, options, graph),
            parameters,
            Map.of(),
            deployed.artifact(),
            List.of(),
            Optional.empty(),
            List.of(),
            List.of(),
            deployed.sinkClock(),
            /* regroupingId= */ 0,
            0,
            0);
    List<TaskGroup> groups = new ArrayList<>(JobDefinitions.listChainGroups(definition.plan()));
    groups.addAll(ReconfigurationSteps.listUsedGroups(job, definition));
    JobInfo replacement =
        job.withContent(
            job.state(),
            groups,
            JobDefinitions.encodeDefinition(
                definition, node.getControl().getClusterView().getFeatureLevel()));
    cluster.awaitResult(
        CompletableFuture.supplyAsync(
                () -> node.getControl().getJobCatalog().updateJob(replacement, true),
                cluster.getProcess("a").getMainLoop())
            .thenCompose(update -> update));
  }

  /** Upgrades to a job without violations. */
  private void upgradeJob(Wiring wiring) {
    versions.add(wiring);
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(Map.of("version", "2"), Map.of(), true)
                .withDataLoss()
                .withUnchangedKeys()));
    assertThat(cluster.getJob().toString()).doesNotContain("would reject the job");
  }

  private void sendLines(String... lines) {
    cluster.awaitResult(cluster.sendLines(lines));
    cluster.simulator.runFor(Duration.ofSeconds(10));
  }
}
