package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.NetworkFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 3, 1);
  private final TestNode worker = cluster.getLastNode();
  private final JobCatalog jobs = worker.getControl().getJobCatalog();
  private final LogCatalog logs = worker.getControl().getLogCatalog();

  private void assertRefused(
      CompletableFuture<?> change, String expectedCode, String expectedText) {
    RequestException failure =
        RequestException.from(cluster.awaitResult(change.handle((result, thrown) -> thrown)));
    assertThat(failure.getCode()).isEqualTo(expectedCode);
    assertThat(failure.getMessage()).contains(expectedText);
  }

  @Test
  void appliesEachChangeOnceDespiteLossAndDuplication() {
    cluster
        .simulator
        .getNetwork()
        .setFaults(new NetworkFaults(0.1, 0.3, 0.2, Duration.ofMillis(500)));
    JobInfo job = cluster.createJob("job", 4);
    for (int update = 0; update < 30; update++) {
      job = cluster.awaitResult(jobs.updateJob(job, false));
      assertThat(worker.getView().findJob("job")).contains(job);
    }
    assertThat(job.version()).isEqualTo(31);
  }

  @Test
  void refusesConflictingAndOversizedJobs() {
    JobInfo job = cluster.createJob("job", 4);
    cluster.awaitResult(jobs.updateJob(job, true));
    List<TaskGroup> hugeGroups = List.of(new TaskGroup(0, TaskGroup.Kind.CHAIN, Integer.MAX_VALUE));

    assertThat(cluster.listEpochs(job)).containsOnly(2L);
    assertRefused(jobs.updateJob(job, false), JobCatalog.JOB_CONFLICT, "has version 2, expected 1");
    assertRefused(
        jobs.createJob("job", job.state(), job.groups(), Bytes.EMPTY),
        JobCatalog.JOB_CONFLICT,
        "already exists");
    assertRefused(
        jobs.createJob("huge", job.state(), hugeGroups, Bytes.EMPTY),
        JobCatalog.JOB_CONFLICT,
        "the limit is 32768");
    assertRefused(
        jobs.createJob("long", job.state(), job.groups(), Bytes.wrap(new byte[2 << 20])),
        JobCatalog.JOB_CONFLICT,
        "the limit is 1048576");
  }

  @Test
  void refusesACreationThatWasInFlightWhileAJobWasCreatedAndDeleted() {
    JobCatalog leaderJobs = cluster.getLeader().getControl().getJobCatalog();
    List<TaskGroup> groups = List.of(new TaskGroup(0, TaskGroup.Kind.ARTIFACT, 1));
    cluster.simulator.getNetwork().isolate(worker.address);
    CompletableFuture<JobInfo> delayed =
        jobs.createJob("job", JobState.DEPLOYING, groups, Bytes.EMPTY);
    JobInfo job =
        cluster.awaitResult(leaderJobs.createJob("job", JobState.DEPLOYING, groups, Bytes.EMPTY));
    cluster.awaitResult(leaderJobs.deleteJob(job.id()));

    cluster.simulator.getNetwork().heal();

    assertRefused(delayed, JobCatalog.JOB_CONFLICT, "another job was created meanwhile");
    assertThat(worker.getView().getJobs()).isEmpty();
  }

  @Test
  void publishesSegmentsOnlyWithCurrentEpochAndVersion() {
    cluster.createJob("job", 4);
    TaskAssignment assignment = worker.getView().getLocalAssignments().iterator().next();
    LogId log = new LogId(assignment.task(), LogId.Kind.CHECKPOINT);
    SegmentList segmentList =
        cluster.awaitResult(
            TestCluster.publishSegments(worker, assignment, cluster.nodes.subList(0, 3)));

    assertRefused(
        logs.publishSegments(log, 1, 0, List.of()), LogCatalog.VERSION_CONFLICT, "expected 0");
    cluster.awaitResult(jobs.restartTask(assignment.task(), 1));
    assertRefused(logs.publishSegments(log, 1, 1, List.of()), LogCatalog.STALE_EPOCH, "epoch 1");
    assertThat(logs.getSegmentList(log)).isEqualTo(segmentList);
    assertThat(cluster.getLeader().countStaleEpochs()).isEqualTo(1);
  }

  @Test
  void sealedLogTaskOwnsAndFencesTheLogsOfAFinishedParent() {
    JobInfo job = cluster.createJob("job", 4);
    TaskAssignment parent = worker.getView().getLocalAssignments().iterator().next();
    int partition = parent.task().partition();
    LogId log = new LogId(parent.task(), LogId.Kind.CHECKPOINT);
    cluster.awaitResult(TestCluster.publishSegments(worker, parent, cluster.nodes.subList(0, 3)));

    applySteps(
        job,
        createSplit(job, partition),
        new RangeStep.Switch(partition),
        new RangeStep.Start(partition),
        new RangeStep.FinishParent(partition));
    // The update has the layout from before the split.
    cluster.awaitResult(jobs.updateJob(job, true));

    JobInfo changed = worker.getView().findJob("job").orElseThrow();
    assertThat(changed.listTasks()).hasSize(6).doesNotContain(parent.task());
    assertThat(cluster.listEpochs(changed)).containsOnly(2L);
    assertThat(worker.getView().findAssignment(parent.task()).orElseThrow().epoch()).isEqualTo(3);
    assertRefused(logs.publishSegments(log, 2, 1, List.of()), LogCatalog.STALE_EPOCH, "epoch 2");
    cluster.awaitResult(logs.publishSegments(log, 3, 1, List.of()));
    assertThat(logs.isDeleted(log)).isFalse();

    applySteps(job, new RangeStep.DeleteSealed(partition, Map.of()));

    assertThat(logs.isDeleted(log)).isTrue();
    assertThat(logs.getSegmentLists()).isEmpty();
  }

  @Test
  void refusesRangeStepsWithoutTheirPreconditions() {
    JobInfo job = cluster.createJob("job", 4);
    RangeMap map = job.getRangeMap(0);
    assertStepRefused(
        job, RangeStep.Begin.createMerge(map.getEntry(0), map.getEntry(2)), "not adjacent");
    assertStepRefused(
        job, new RangeStep.Begin(List.of(0), List.of(HashRange.FULL)), "must start at");
    applySteps(job, createSplit(job, 0));
    assertStepRefused(job, createSplit(job, 0), "another change replaces");
    assertRefused(
        jobs.updateJob(job.withContent(JobState.QUIESCING, job.groups(), Bytes.EMPTY), false),
        JobCatalog.RANGES_CHANGING,
        "is splitting or merging");
    applySteps(job, new RangeStep.Abort(0), createSplit(job, 0), new RangeStep.Switch(0));
    assertThat(logs.isDeleted(new LogId(new TaskId(job.id(), 0, 4), LogId.Kind.CHECKPOINT)))
        .isTrue();
    assertStepRefused(job, new RangeStep.Abort(0), "no change in phase PREPARING");
    assertStepRefused(job, createSplit(job, 6), "has not started");
    applySteps(job, new RangeStep.Start(0));
    applySteps(job, createSplit(job, 6), new RangeStep.Switch(6), new RangeStep.Start(6));
    // A suspended sender may keep partition 0 for long.
    applySteps(job, new RangeStep.FinishParent(6));
  }

  @Test
  void refusesASplitThatWasChosenForAnEarlierVersion() {
    JobInfo job = cluster.createJob("job", 2);
    JobInfo updated = cluster.awaitResult(jobs.updateJob(job, false));

    assertRefused(
        jobs.beginRangeChange(job, 0, createSplit(job, 0)),
        JobCatalog.RANGE_CONFLICT,
        "has version 2");
    cluster.awaitResult(jobs.beginRangeChange(updated, 0, createSplit(job, 0)));
  }

  @Test
  void updateThatWaitsForASplitDefersFurtherOnes() {
    JobInfo job = cluster.createJob("job", 2);
    applySteps(job, createSplit(job, 0));
    assertRefused(
        jobs.updateJob(job.withContent(JobState.QUIESCING, job.groups(), Bytes.EMPTY), false),
        JobCatalog.RANGES_CHANGING,
        "is splitting or merging");

    CompletableFuture<Void> split = jobs.beginRangeChange(job, 0, createSplit(job, 1));
    applySteps(job, new RangeStep.Switch(0), new RangeStep.Start(0));

    assertThat(split).isNotDone();
    cluster.awaitResult(split);
  }

  private RangeStep.Begin createSplit(JobInfo job, int partition) {
    RangeMap.Entry parent =
        worker.getView().findJob(job.id()).orElseThrow().getRangeMap(0).getEntry(partition);
    return RangeStep.Begin.createSplit(parent, (parent.range().start() + parent.range().end()) / 2);
  }

  private void applySteps(JobInfo job, RangeStep... steps) {
    for (RangeStep step : steps) {
      cluster.awaitResult(jobs.changeRanges(job.id(), 0, step));
    }
  }

  private void assertStepRefused(JobInfo job, RangeStep step, String expectedText) {
    assertRefused(jobs.changeRanges(job.id(), 0, step), JobCatalog.RANGE_CONFLICT, expectedText);
  }

  @Test
  void reportsOnlyRemovedGroupsAndJobsAsDeleted() {
    JobInfo job = cluster.createJob("job", 2, 2);
    JobInfo reduced =
        cluster.awaitResult(
            jobs.updateJob(
                new JobInfo(
                    job.id(), "job", 1, job.state(), job.groups().subList(0, 1), Bytes.EMPTY),
                false));

    assertThat(isDeleted(job.id(), 0)).isFalse();
    assertThat(isDeleted(job.id(), 1)).isTrue();
    assertThat(isDeleted(job.id(), 2)).isFalse();
    assertThat(isDeleted(job.id() + 1, 0)).isFalse();
    assertRefused(
        jobs.updateJob(job.withNextVersion(), false), JobCatalog.JOB_CONFLICT, "unused identifier");
    cluster.awaitResult(jobs.deleteJob(reduced.id()));
    assertThat(isDeleted(job.id(), 0)).isTrue();
    assertThat(worker.getView().getLocalAssignments()).isEmpty();
  }

  private boolean isDeleted(long jobId, int groupId) {
    return logs.isDeleted(new LogId(new TaskId(jobId, groupId, 0), LogId.Kind.OUTPUT));
  }

  @Test
  void restoresSnapshotAfterLagAndPowerLoss() {
    TestNode lagging = cluster.listFollowers().get(0);
    lagging.getProcess().kill();
    cluster.createJob("job", 4);
    TaskAssignment assignment = worker.getView().getLocalAssignments().iterator().next();
    for (int publication = 0; publication < 600; publication++) {
      cluster.awaitResult(
          TestCluster.publishSegments(worker, assignment, cluster.nodes.subList(0, 3)));
    }
    Map<LogId, SegmentList> expectedLists = Map.copyOf(logs.getSegmentLists());
    lagging.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(3));
    TestNode leader = cluster.getLeader();

    cluster.nodes.forEach(node -> node.getProcess().losePower());
    cluster.nodes.stream().filter(node -> node != leader).forEach(TestNode::startProcess);
    cluster.waitUntilConnected();

    for (TestNode node : cluster.listActiveNodes()) {
      assertThat(node.getControl().getLogCatalog().getSegmentLists()).isEqualTo(expectedLists);
      assertThat(node.incarnation).isEqualTo(Member.FIRST_INCARNATION);
      assertThat(node.disk.getUsedBytes()).isLessThan(32 << 10);
    }
  }
}
