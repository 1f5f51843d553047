package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The jobs, the owners of their tasks, and the segment lists of the tasks' logs. */
public final class JobTable {
  /** The limit on the tasks of all jobs. */
  public static final int MAX_TASK_COUNT = 32_768;

  /** The limit on the definitions of all jobs, so that a snapshot fits in one frame. */
  public static final int MAX_DEFINITION_BYTES = 4 << 20;

  /** Only release 0.1.0 added to {@code deletedGroupIds}. */
  record JobRecord(
      JobInfo info,
      List<Integer> deletedGroupIds,
      @Since(FormatLevel.V2) List<DeletedGroups> deletedGroups) {
    boolean isDeleted(int groupId) {
      return (deletedGroupIds.contains(groupId)
              || deletedGroups.stream().anyMatch(range -> range.contains(groupId)))
          && info.groups().stream().noneMatch(group -> group.id() == groupId);
    }
  }

  record Snapshot(
      long nextJobId,
      List<JobRecord> jobs,
      List<TaskAssignment> assignments,
      SegmentTable.Snapshot segmentLists,
      @Since(FormatLevel.V2) Optional<ClockReading> recordedTime) {}

  private final NavigableMap<Long, JobRecord> jobs = new TreeMap<>();
  private final Map<TaskId, TaskAssignment> assignments = new LinkedHashMap<>();
  private final SegmentTable segmentLists;
  private long nextJobId;
  private Optional<ClockReading> recordedTime;

  JobTable(Snapshot snapshot) {
    nextJobId = snapshot.nextJobId();
    recordedTime = snapshot.recordedTime();
    snapshot.jobs().forEach(job -> jobs.put(job.info().id(), job));
    snapshot.assignments().forEach(assignment -> assignments.put(assignment.task(), assignment));
    segmentLists = new SegmentTable(snapshot.segmentLists());
  }

  JobTable(JobTable original) {
    nextJobId = original.nextJobId;
    recordedTime = original.recordedTime;
    jobs.putAll(original.jobs);
    assignments.putAll(original.assignments);
    segmentLists = new SegmentTable(original.segmentLists);
  }

  Snapshot toSnapshot() {
    return new Snapshot(
        nextJobId,
        List.copyOf(jobs.values()),
        List.copyOf(assignments.values()),
        segmentLists.toSnapshot(),
        recordedTime);
  }

  public long getNextJobId() {
    return nextJobId;
  }

  public Optional<ClockReading> findRecordedTime() {
    return recordedTime;
  }

  public List<JobInfo> getJobs() {
    return jobs.values().stream().map(JobRecord::info).toList();
  }

  public Optional<JobInfo> findJob(long jobId) {
    return Optional.ofNullable(jobs.get(jobId)).map(JobRecord::info);
  }

  public Optional<JobInfo> findJob(String name) {
    return getJobs().stream().filter(job -> job.name().equals(name)).findFirst();
  }

  public Collection<TaskAssignment> getAssignments() {
    return Collections.unmodifiableCollection(assignments.values());
  }

  /** Returns the owner of a task, or that of a finished task's logs. */
  public Optional<TaskAssignment> findAssignment(TaskId task) {
    TaskAssignment assignment = assignments.get(task);
    return assignment != null
        ? Optional.of(assignment)
        : findJob(task.jobId()).flatMap(job -> findSealedAssignment(job, task));
  }

  private Optional<TaskAssignment> findSealedAssignment(JobInfo job, TaskId task) {
    TaskAssignment owner = assignments.get(job.getSealedLogTask());
    return owner == null
        ? Optional.empty()
        : job.findSealedRange(task)
            .map(
                range ->
                    new TaskAssignment(
                        task, owner.nodeId(), owner.startId(), range.computeEpoch(owner.epoch())));
  }

  /** Counts the tasks assigned to any run of the node. */
  List<TaskId> listTasks(String nodeId) {
    return assignments.values().stream()
        .filter(owner -> owner.nodeId().equals(nodeId))
        .map(TaskAssignment::task)
        .toList();
  }

  public int countTasks(String nodeId) {
    return (int)
        assignments.values().stream().filter(owner -> owner.nodeId().equals(nodeId)).count();
  }

  public Map<LogId, SegmentList> getSegmentLists() {
    return segmentLists.getSegmentLists();
  }

  /** Returns whether the task once existed, and was deleted with its logs. */
  public boolean isDeleted(TaskId task) {
    JobRecord job = jobs.get(task.jobId());
    if (job == null) {
      return task.jobId() < nextJobId;
    }
    return job.isDeleted(task.groupId())
        || job.info()
            .findGroup(task.groupId())
            .flatMap(TaskGroup::changedLayout)
            .filter(layout -> layout.isDeleted(task.partition()))
            .isPresent();
  }

  /** Returns whether the task has finished or was deleted. */
  public boolean hasEnded(TaskId task) {
    return isDeleted(task)
        || findJob(task.jobId()).flatMap(job -> job.findSealedRange(task)).isPresent();
  }

  void assignTask(TaskId task, NodeInfo owner) {
    TaskAssignment previous = assignments.get(task);
    if (!hasEnded(task)) {
      long epoch = previous == null ? 1 : previous.epoch() + 1;
      assignments.put(task, new TaskAssignment(task, owner.id(), owner.startId(), epoch));
    }
  }

  Outcome createJob(Change.CreateJob change) {
    return createJob(
        new JobInfo(
            nextJobId, change.name(), 1, change.state(), change.groups(), change.definition()));
  }

  private Outcome createJob(JobInfo job) {
    if (job.id() != nextJobId) {
      return refuseJob(
          job, "was not created, because another job was created meanwhile; try again");
    }
    Outcome outcome = putJob(new JobRecord(job, List.of(), List.of()));
    return outcome.isSuccess() ? new Outcome("", "", nextJobId++) : outcome;
  }

  Outcome updateJob(Change.UpdateJob change) {
    JobInfo job = change.job();
    if (job.version() == 0) {
      return createJob(job.withNextVersion());
    }
    JobRecord current = jobs.get(job.id());
    if (current == null) {
      return refuseJob(job, "no longer exists");
    }
    if (current.info().version() != job.version()) {
      return refuseJob(
          job, "has version " + current.info().version() + ", expected " + job.version());
    }
    if (change
        .expectedEpochSum()
        .filter(sum -> sum != current.info().sumEpochs(this::findAssignment))
        .isPresent()) {
      return Outcome.createFailure(
          JobCatalog.TASK_MOVED, "a task of job \"" + job.name() + "\" has a new epoch");
    }
    if (job.state() != JobState.RUNNING && current.info().isChangingRanges()) {
      return Outcome.createFailure(
          JobCatalog.RANGES_CHANGING, "job \"" + job.name() + "\" is splitting or merging tasks");
    }
    JobInfo updated = keepLayouts(job, current.info()).withNextVersion();
    List<DeletedGroups> deletedGroups = current.deletedGroups();
    for (TaskGroup group : current.info().groups()) {
      if (!updated.groups().contains(group)) {
        deletedGroups = DeletedGroups.addGroup(deletedGroups, group);
      }
    }
    Outcome outcome = putJob(new JobRecord(updated, current.deletedGroupIds(), deletedGroups));
    if (outcome.isSuccess()) {
      dropDeletedTasks();
      if (change.restartTasks()) {
        updated.listTasks().forEach(this::raiseEpoch);
      }
    }
    return outcome;
  }

  /** Layouts change without the job's version, so those of an update may be outdated. */
  private static JobInfo keepLayouts(JobInfo update, JobInfo stored) {
    List<TaskGroup> groups = new ArrayList<>(update.groups());
    groups.replaceAll(
        group ->
            stored
                .findGroup(group.id())
                .filter(old -> old.changedLayout().isPresent())
                .orElse(group));
    if (stored.groups().contains(TaskGroup.SEALED_LOGS)
        && !groups.contains(TaskGroup.SEALED_LOGS)) {
      groups.add(TaskGroup.SEALED_LOGS);
    }
    return update.withContent(update.state(), List.copyOf(groups), update.definition());
  }

  Outcome changeRanges(Change.ChangeRanges change) {
    JobRecord current = jobs.get(change.jobId());
    TaskGroup group =
        current == null ? null : current.info().findGroup(change.groupId()).orElse(null);
    if (current == null || group == null || group.kind() != TaskGroup.Kind.CHAIN) {
      return refuseStep(change, "the group does not exist, or is no chain");
    }
    JobInfo job = current.info();
    if (change.jobVersion().filter(version -> version != job.version()).isPresent()) {
      return refuseStep(change, "the job has version " + job.version());
    }
    // A drain detects restarts by the sum of the epochs, which a removed task would lower.
    if ((change.step() instanceof RangeStep.Begin && job.state() != JobState.RUNNING)
        || (change.step() instanceof RangeStep.FinishParent && job.state().isReconfiguring())) {
      return refuseStep(change, "the job is " + job.state());
    }
    RangeLayout layout;
    try {
      layout =
          group
              .getLayout()
              .applyStep(
                  change.step(),
                  partition ->
                      findAssignment(new TaskId(job.id(), group.id(), partition))
                          .map(TaskAssignment::epoch)
                          .orElse(0L));
    } catch (IllegalArgumentException e) {
      return refuseStep(change, String.valueOf(e.getMessage()));
    }
    List<TaskGroup> groups = new ArrayList<>(job.groups());
    groups.set(groups.indexOf(group), group.withLayout(layout));
    if (!layout.sealedRanges().isEmpty() && !groups.contains(TaskGroup.SEALED_LOGS)) {
      groups.add(TaskGroup.SEALED_LOGS);
    }
    JobRecord changed =
        new JobRecord(
            job.withContent(job.state(), List.copyOf(groups), job.definition()),
            current.deletedGroupIds(),
            current.deletedGroups());
    if (change.step() instanceof RangeStep.Begin) {
      return putJob(changed);
    }
    // No limit may refuse the later steps, since a closed parent cannot resume.
    jobs.put(job.id(), changed);
    dropDeletedTasks();
    return Outcome.SUCCESS;
  }

  private static Outcome refuseStep(Change.ChangeRanges change, String reason) {
    return Outcome.createFailure(JobCatalog.RANGE_CONFLICT, change + " is refused: " + reason);
  }

  Outcome deleteJob(Change.DeleteJob change) {
    jobs.remove(change.jobId());
    dropDeletedTasks();
    return Outcome.SUCCESS;
  }

  Outcome restartTask(Change.RestartTask change) {
    if (isCurrentEpoch(change.task(), change.epoch())) {
      raiseEpoch(change.task());
    }
    return Outcome.SUCCESS;
  }

  Outcome raiseEpochs(Change.RaiseEpochs change) {
    assignments.replaceAll(
        (task, owner) ->
            task.jobId() == change.jobId() && owner.epoch() < change.minEpoch()
                ? new TaskAssignment(task, owner.nodeId(), owner.startId(), change.minEpoch())
                : owner);
    return Outcome.SUCCESS;
  }

  Outcome recordTime(Change.RecordTime change) {
    recordedTime = Optional.of(change.reading());
    return Outcome.SUCCESS;
  }

  Outcome publishSegments(Change.PublishEncodedSegments change) {
    TaskId task = change.log().task();
    if (!isCurrentEpoch(task, change.epoch())) {
      return Outcome.createFailure(
          LogCatalog.STALE_EPOCH,
          "epoch " + change.epoch() + " of task " + task + " is superseded");
    }
    return segmentLists.publishSegments(change);
  }

  public boolean isCurrentEpoch(TaskId task, long epoch) {
    return findAssignment(task).filter(assignment -> assignment.epoch() == epoch).isPresent();
  }

  private void raiseEpoch(TaskId task) {
    assignments.computeIfPresent(
        task,
        (key, owner) ->
            new TaskAssignment(task, owner.nodeId(), owner.startId(), owner.epoch() + 1));
  }

  private void dropDeletedTasks() {
    assignments.keySet().removeIf(this::hasEnded);
    segmentLists.removeLogs(log -> isDeleted(log.task()));
  }

  /** Stores the job unless it conflicts with another or exceeds a limit. */
  private Outcome putJob(JobRecord candidate) {
    JobInfo job = candidate.info();
    if (findJob(job.name()).filter(other -> other.id() != job.id()).isPresent()) {
      return refuseJob(job, "already exists");
    }
    Set<Integer> usedGroupIds = new HashSet<>(candidate.deletedGroupIds());
    List<TaskGroup> oldGroups = findJob(job.id()).map(JobInfo::groups).orElse(List.of());
    for (TaskGroup group : job.groups()) {
      boolean isReused =
          !oldGroups.contains(group)
              && group.changedLayout().isEmpty()
              && candidate.deletedGroups().stream().anyMatch(range -> range.contains(group.id()));
      if (isReused || !usedGroupIds.add(group.id()) || group.partitionCount() < 1) {
        return refuseJob(job, "needs an unused identifier and at least 1 partition for " + group);
      }
    }
    Map<Long, JobRecord> resulting = new TreeMap<>(jobs);
    resulting.put(job.id(), candidate);
    long taskCount = 0;
    long definitionBytes = 0;
    for (JobRecord other : resulting.values()) {
      taskCount += other.info().groups().stream().mapToLong(TaskGroup::countTasks).sum();
      // An unfinished change at most doubles a definition, and must not be refused for that.
      definitionBytes +=
          other.info().definition().length() / (other.info().state().isReconfiguring() ? 2 : 1);
    }
    if (taskCount > MAX_TASK_COUNT) {
      return refuseJob(
          job,
          "would bring the cluster to "
              + taskCount
              + " tasks; the limit is "
              + MAX_TASK_COUNT
              + ", so use fewer partitions or delete a job");
    }
    boolean isChangeAccepted =
        findJob(job.id()).filter(old -> old.state().isReconfiguring()).isPresent();
    if (definitionBytes > MAX_DEFINITION_BYTES && !isChangeAccepted) {
      return refuseJob(
          job,
          "would bring all plans and parameters to "
              + definitionBytes
              + " bytes; the limit is "
              + MAX_DEFINITION_BYTES
              + ", so delete a job");
    }
    jobs.put(job.id(), candidate);
    return Outcome.SUCCESS;
  }

  private static Outcome refuseJob(JobInfo job, String reason) {
    return Outcome.createFailure(JobCatalog.JOB_CONFLICT, "job \"" + job.name() + "\" " + reason);
  }
}
