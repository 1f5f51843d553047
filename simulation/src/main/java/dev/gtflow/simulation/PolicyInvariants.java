package dev.gtflow.simulation;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What must hold for the splits and merges that nobody has requested. */
final class PolicyInvariants {
  private final Set<HashRange> requestedRanges = new HashSet<>();
  private Optional<JobInfo> previous = Optional.empty();

  void addRequestedRanges(List<HashRange> ranges) {
    requestedRanges.addAll(ranges);
  }

  static boolean isRepartitioning(JobInfo job) {
    return JobDefinitions.decodeDefinition(job)
        .reconfiguration()
        .filter(change -> !change.plan().chains().isEmpty())
        .isPresent();
  }

  /** Checks the tasks that are new since the last call, if the job is otherwise the same. */
  void checkJob(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    boolean isRepartitioning = isRepartitioning(job);
    Optional<JobInfo> comparable =
        previous.filter(
            old -> old.id() == job.id() && old.version() == job.version() && !isRepartitioning);
    previous = Optional.of(job);
    for (ChainPlan chain : definition.plan().chains()) {
      comparable
          .flatMap(old -> old.findGroup(chain.groupId()))
          .map(TaskGroup::getLayout)
          .ifPresent(
              old ->
                  checkNewTasks(
                      definition.plan(), chain, old, job.getGroup(chain.groupId()).getLayout()));
    }
  }

  private void checkNewTasks(
      ExecutionPlan plan, ChainPlan chain, RangeLayout old, RangeLayout layout) {
    List<HashRange> newRanges =
        layout.listTaskEntries().stream()
            .filter(entry -> entry.partition() >= old.nextPartition())
            .map(RangeMap.Entry::range)
            .toList();
    // A requested change may have had a child that has already ended again.
    if (newRanges.isEmpty()
        || newRanges.size() < layout.nextPartition() - old.nextPartition()
        || newRanges.stream().anyMatch(requestedRanges::contains)) {
      return;
    }
    if (!plan.isAutomatic(chain)) {
      throw new Violation(
          "stages " + chain.getStageNames() + " have a fixed count, but got " + newRanges);
    }
    for (RangeMap.Entry initial : RangeMap.createEqual(chain.partitionCount()).entries()) {
      long boundary = initial.range().start();
      if (newRanges.stream().anyMatch(range -> crossesBoundary(range, boundary))
          && old.listTaskEntries().stream()
              .noneMatch(entry -> crossesBoundary(entry.range(), boundary))) {
        throw new Violation(
            "a merge of stages %s joins the keys of two readers of partitions: %s"
                .formatted(chain.getStageNames(), newRanges));
      }
    }
  }

  private static boolean crossesBoundary(HashRange range, long boundary) {
    return range.start() < boundary && boundary < range.end();
  }
}
