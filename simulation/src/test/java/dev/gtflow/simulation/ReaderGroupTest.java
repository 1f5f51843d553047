package dev.gtflow.simulation;

import static dev.gtflow.simulation.RangeTestJob.KEY_COUNT;
import static dev.gtflow.simulation.RangeTestJob.assertCounts;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncGroupReader;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GroupOptions;
import dev.gtflow.client.GroupStart;
import dev.gtflow.client.ReaderGroups;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The promises of reader groups that the random simulation does not time or reach. */
class ReaderGroupTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  private final RangeTestJob job = new RangeTestJob(2, Map.of());
  private final AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
  private final TestGroup group = new TestGroup(job);

  @Test
  void moreMembersThanPartitionsShareTheKeysAndTheirSlicesJoinAgain() {
    List<TestGroup.Member> members = group.addFollowers(5);
    job.simulator.runFor(SETTLING_TIME);
    job.sendLines(producer);
    job.mergeRanges(0);
    job.sendLines(producer);
    job.splitRange(0);
    job.sendLines(producer);

    group.consumeRecords(members, 3 * KEY_COUNT);

    assertCounts(group.records, 1, 3);
    assertThat(members).allSatisfy(member -> assertThat(member.recordCount).isBetween(12, 75));
    members.subList(1, 5).forEach(member -> job.await(member.reader.close()));
    job.simulator.runFor(SETTLING_TIME);
    assertThat(job.await(group.connectAdmin().listCursors(TestGroup.ID))).hasSize(1);
    job.sendLines(producer);
    group.consumeRecords(members.subList(0, 1), 4 * KEY_COUNT);
    assertCounts(group.records, 1, 4);
  }

  @Test
  void keysOfAKilledMemberMoveWithinTenSecondsAndOnlyItsUncommittedRecordsRepeat() {
    List<TestGroup.Member> members = group.addFollowers(3);
    job.sendLines(producer);
    group.consumeRecords(members, KEY_COUNT);
    job.simulator.runFor(SETTLING_TIME);
    job.sendLines(producer);
    assertThat(members.get(1).pollRecords(SETTLING_TIME)).isNotEmpty();

    members.get(1).process.kill();
    long killNanos = job.simulator.nowNanos();
    group.consumeRecords(List.of(members.get(0), members.get(2)), 2 * KEY_COUNT);

    assertThat(job.simulator.nowNanos() - killNanos).isLessThan(SECONDS.toNanos(10));
    assertCounts(group.records, 1, 2);
  }

  @Test
  void supersededMemberCannotCommitAndContinuesFromTheCommittedCursor() {
    TestGroup.Member paused = group.addMember(GroupOptions.FOLLOW);
    job.sendLines(producer);
    assertThat(paused.pollRecords(SETTLING_TIME)).isNotEmpty();
    paused.process.pause();
    job.simulator.runFor(Duration.ofSeconds(8));
    paused.process.resume();

    assertErrorCode(paused.reader.commit(), GroupErrors.SUPERSEDED);

    assertThat(group.fetchSummary().lagRecords()).isEqualTo(KEY_COUNT);
    group.consumeRecords(List.of(paused), KEY_COUNT);
    assertCounts(group.records, 1, 1);
  }

  @Test
  void memberKeepsItsKeysWhileItProcessesUntilItsProcessingTimeout() {
    TestGroup.Member slow =
        group.addMember(GroupOptions.FOLLOW.withProcessingTimeout(Duration.ofSeconds(30)));
    job.sendLines(producer);
    assertThat(slow.pollRecords(SETTLING_TIME)).isNotEmpty();
    TestGroup.Member other = group.addMember(GroupOptions.FOLLOW);

    assertThat(other.pollRecords(Duration.ofSeconds(29))).isEmpty();
    group.consumeRecords(List.of(other), KEY_COUNT);

    assertCounts(group.records, 1, 1);
    assertErrorCode(slow.reader.commit(), GroupErrors.SUPERSEDED);
  }

  @Test
  void pollsOfABacklogFollowTheSpeedOfTheMember() {
    producer.append(Collections.nCopies(20_000, Bytes.encodeUtf8("k0")));
    job.await(producer.flush());
    AsyncGroupReader reader = group.addMember(GroupOptions.FOLLOW).reader;
    List<Integer> recordCounts = new ArrayList<>();

    for (int recordMillis : List.of(1, 1, 1, 4, 4, 100, 100)) {
      int recordCount =
          job.await(reader.poll(SECONDS.toNanos(5))).stream()
              .mapToInt(SinkBatch::recordCount)
              .sum();
      recordCounts.add(recordCount);
      job.simulator.runFor(Duration.ofMillis((long) recordCount * recordMillis));
      job.await(reader.commit());
    }

    assertThat(recordCounts).containsExactly(100, 800, 1_000, 1_000, 250, 250, 100);
  }

  @Test
  void memberKeepsItsUncommittedRecordsThroughTheLossOfEveryNode() {
    TestGroup.Member member = group.addMember(GroupOptions.FOLLOW);
    job.sendLines(producer);
    member.consumeBatch();
    group.records.addAll(member.pollRecords(SETTLING_TIME));

    job.cluster.getNodes().forEach(node -> node.getProcess().losePower());
    job.simulator.runFor(Duration.ofSeconds(20));
    job.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    job.await(member.reader.commit());
    job.await(member.reader.close());
    group.readToEnd();

    assertCounts(group.records, 1, 1);
  }

  @Test
  void restartedMemberEndsOnlyAfterTheKeysOfAKilledOne() {
    List<TestGroup.Member> members = group.addFollowers(3);
    job.simulator.runFor(SETTLING_TIME);
    members.get(0).process.kill();
    job.await(members.get(2).reader.close());
    job.simulator.runFor(Duration.ofSeconds(1));
    job.await(members.get(1).reader.close());
    job.sendLines(producer);

    assertCounts(group.readToEnd(), 1, 1);
  }

  @Test
  void statusAndMetricsShowTheLagAlsoAfterARestart() {
    job.sendLines(producer);
    group.readToEnd();
    job.sendLines(producer);
    job.cluster.getNodes().forEach(node -> node.getProcess().losePower());
    job.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    job.sendLines(producer);

    job.simulator.runFor(Duration.ofSeconds(10));

    assertThat(job.job.getSummary().readerGroups())
        .containsExactly(new GroupSummary("out", "group", 0, 2 * KEY_COUNT, false));
    assertThat(
            job.cluster.getNodes().stream()
                .flatMap(node -> node.getNode().getMetrics().collectSamples().stream()))
        .filteredOn(sample -> sample.name().equals("gtflow_reader_group_lag_records"))
        .extracting(Metrics.Sample::value)
        .containsExactly(2.0 * KEY_COUNT);
  }

  @Test
  void commitsOfAStoppedJobAreDurable() {
    job.sendLines(producer);
    job.await(job.job.startChange(ChangeJob.Action.STOP));
    assertCounts(group.readToEnd(), 1, 1);

    job.await(job.job.startChange(ChangeJob.Action.RESUME));
    job.sendLines(producer);

    assertCounts(group.readToEnd(), 2, 2);
  }

  @Test
  void resetsAndDeletesOnlyAGroupWithoutMembers() {
    ReaderGroups admin = group.connectAdmin();
    job.sendLines(producer);
    job.splitRange(0);
    job.await(admin.resetGroup(TestGroup.ID, GroupStart.END));
    job.sendLines(producer);
    assertThat(group.fetchSummary())
        .isEqualTo(new GroupSummary("out", "group", 0, KEY_COUNT, false));
    assertCounts(group.readToEnd(), 2, 2);
    assertThat(group.fetchSummary().lagRecords()).isZero();

    TestGroup.Member member = group.addMember(GroupOptions.FOLLOW);
    assertErrorCode(admin.resetGroup(TestGroup.ID, GroupStart.OLDEST), GroupErrors.GROUP_ACTIVE);
    assertErrorCode(admin.deleteGroup(TestGroup.ID), GroupErrors.GROUP_ACTIVE);
    job.await(member.reader.close());
    job.await(admin.resetGroup(TestGroup.ID, GroupStart.OLDEST));
    assertCounts(group.readToEnd(), 1, 2);

    job.await(admin.deleteGroup(TestGroup.ID));
    assertErrorCode(admin.deleteGroup(TestGroup.ID), GroupErrors.UNKNOWN_GROUP);
    assertErrorCode(
        admin.resetGroup(new GroupId("out", "a/b"), GroupStart.OLDEST),
        GroupErrors.INVALID_REQUEST);
    job.cluster.getNodes().forEach(node -> node.getProcess().losePower());
    job.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    assertThat(job.await(admin.listGroups("out"))).isEmpty();
  }

  @Test
  void deletedRecordsStopTheGroupUntilItIsReset() {
    job.sendLines(producer);
    group.readToEnd();
    job.sendLines(producer);
    job.trimSink(job.readToEnd(ReaderOptions.TO_END).cursor());
    job.sendLines(producer);

    TestGroup.Member member = group.addMember(GroupOptions.FOLLOW);
    assertErrorCode(member.reader.poll(SETTLING_TIME.toNanos(), 1), ReadRequest.CURSOR_TRIMMED);
    job.await(member.reader.close());
    assertThat(group.fetchSummary())
        .isEqualTo(new GroupSummary("out", "group", 0, KEY_COUNT, true));

    job.await(group.connectAdmin().resetGroup(TestGroup.ID, GroupStart.OLDEST));
    assertCounts(group.readToEnd(), 3, 3);
  }

  @Test
  void trimKeepsWhatAnySliceOfASharedPartitionStillNeeds() {
    List<TestGroup.Member> members = group.addFollowers(3);
    job.simulator.runFor(SETTLING_TIME);
    job.sendLines(producer);
    group.consumeRecords(members, KEY_COUNT);
    job.sendLines(producer);
    members.get(0).consumeBatch();
    members.get(2).consumeBatch();

    List<Cursor> cursors = job.await(group.connectAdmin().listCursors(TestGroup.ID));
    job.await(new SinkTrimmer(job.watchRoutes(), RangeTestJob.SINK, cursors).trimRecords());

    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 2, 2);
  }

  @Test
  void restoredJobContinuesTheGroupFromItsBackup() {
    List<TestGroup.Member> members = group.addFollowers(3);
    job.splitRange(0);
    job.sendLines(producer);
    group.consumeRecords(members, KEY_COUNT);
    job.sendLines(producer);
    BackupRepository repository = new BackupRepository(new MemoryStore());
    job.await(job.cluster.startBackupClient(repository).backUpJob(RangeTestJob.NAME));
    job.sendLines(producer);
    group.consumeRecords(members, 3 * KEY_COUNT);
    job.await(job.job.startChange(ChangeJob.Action.DELETE));

    job.await(
        job.cluster
            .startBackupClient(repository)
            .restoreJob(Optional.empty(), RangeTestJob.NAME, false));

    assertErrorCode(members.get(0).reader.poll(SECONDS.toNanos(30), 1), RouteRequest.UNKNOWN_JOB);
    assertThat(group.fetchSummary().lagRecords()).isEqualTo(KEY_COUNT);
    assertCounts(group.readToEnd(), 2, 2);
  }

  @Test
  void recordsWithoutKeysStayInOrderThroughSplitsAndMerges() {
    RangeTestJob keyless = SinkShape.SUPPLIED_KEY.deployJob(2);
    TestGroup keylessGroup = new TestGroup(keyless);
    List<TestGroup.Member> members = new ArrayList<>(keylessGroup.addFollowers(4));
    keyless.simulator.runFor(SETTLING_TIME);
    AsyncProducer sender = keyless.job.openProducer(RangeTestJob.SOURCE);
    List<Runnable> changes =
        List.of(
            () -> keyless.mergeRanges(0),
            () -> keyless.splitRange(0),
            () -> keyless.splitRange(1),
            () -> keyless.mergeRanges(0));
    for (int round = 1; round <= changes.size(); round++) {
      SinkShape.SUPPLIED_KEY.sendRound(keyless, sender, round);
      changes.get(round - 1).run();
    }
    SinkShape.SUPPLIED_KEY.sendRound(keyless, sender, 5);

    // Each member in turn runs alone, as far ahead of the others as it may.
    for (int turn = 0; turn < 40; turn++) {
      for (int pollCount = 0; pollCount < 10; pollCount++) {
        members.get(turn % members.size()).consumeBatch();
      }
    }

    assertCounts(keylessGroup.records, 1, 5);
  }

  @Test
  void keysStayInOrderWhenANewGenerationMovesThemToOtherPartitions() {
    RangeTestJob unfused = SinkShape.SUPPLIED_KEY.deployJob(2, /* isFused= */ false);
    TestGroup unfusedGroup = new TestGroup(unfused);
    List<TestGroup.Member> members = unfusedGroup.addFollowers(2);
    unfused.simulator.runFor(SETTLING_TIME);
    AsyncProducer sender = unfused.job.openProducer(RangeTestJob.SOURCE);
    SinkShape.SUPPLIED_KEY.sendRound(unfused, sender, 1);
    unfused.repartitionJob(1);
    assertThat(unfused.watchRoutes().getSink(RangeTestJob.SINK).generations()).hasSize(2);
    SinkShape.SUPPLIED_KEY.sendRound(unfused, sender, 2);

    for (int pollCount = 0; pollCount < 40; pollCount++) {
      members.get(0).consumeBatch();
    }
    unfusedGroup.consumeRecords(members, 2 * KEY_COUNT);

    assertCounts(unfusedGroup.records, 1, 2);
  }

  private void assertErrorCode(CompletableFuture<?> call, String expectedCode) {
    String code =
        job.await(
            call.handle(
                (value, cause) -> cause == null ? "" : RequestException.from(cause).getCode()));
    assertThat(code).isEqualTo(expectedCode);
  }
}
