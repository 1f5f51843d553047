package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeStep;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;

/** Splits a random task of one stage, and merges its children again, in turn. */
final class RangeChanges {
  private final FaultInjector injector;
  private final JobHandle job;
  private final String stageName;
  private final Random random;
  private OptionalInt splitIndex = OptionalInt.empty();

  RangeChanges(FaultInjector injector, JobHandle job, String stageName, Random random) {
    this.injector = injector;
    this.job = job;
    this.stageName = stageName;
    this.random = random;
  }

  /** Returns when the children process input. */
  void changeRange() {
    ClusterStatus status = injector.fetchStatus();
    List<TaskSummary> tasks = job.listTasks(status, stageName);
    int index = splitIndex.orElseGet(() -> random.nextInt(tasks.size()));
    boolean isSplit = splitIndex.isEmpty();
    splitIndex = isSplit ? OptionalInt.of(index) : OptionalInt.empty();
    List<TaskSummary> parents = tasks.subList(index, index + (isSplit ? 1 : 2));
    long start = parents.get(0).range().start();
    long end = parents.get(parents.size() - 1).range().end();
    long middle = (start + end) / 2;
    List<HashRange> children =
        isSplit
            ? List.of(new HashRange(start, middle), new HashRange(middle, end))
            : List.of(new HashRange(start, end));
    injector.openWindow(
        isSplit ? "split" : "merge",
        parents.stream().map(TaskSummary::name).toList().toString(),
        new AffectedKeys(parents));
    job.getAdmin()
        .changeRange(
            job.getName(),
            stageName,
            new RangeStep.Begin(parents.stream().map(TaskSummary::partition).toList(), children))
        .join();
  }
}
