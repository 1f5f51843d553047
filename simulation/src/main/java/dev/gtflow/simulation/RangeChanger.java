package dev.gtflow.simulation;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits and merges random ranges, as an automatic policy would: several at a time, and regardless
 * of the operator's commands.
 */
final class RangeChanger {
  private static final Logger LOG = LoggerFactory.getLogger(RangeChanger.class);
  private static final int MAX_RANGE_COUNT = 5;
  private static final int MAX_LOOP_COUNT = 3;
  private static final Duration MAX_PAUSE = Duration.ofMillis(50);

  /** A step that is drawn from an outdated view, or during a command, is refused. */
  private static final Set<String> REFUSAL_CODES =
      Set.of(
          AdminErrors.CONCURRENT_CHANGE,
          AdminErrors.INVALID_REQUEST,
          AdminErrors.REPARTITION_FAILED,
          JobCatalog.RANGE_CONFLICT);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final String jobName;
  private final RandomGenerator random;
  private final AdminClient admin;
  private final PolicyInvariants invariants = new PolicyInvariants();
  private long endNanos;
  private int loopCount;
  private int changeCount;
  private Optional<RequestException> failure = Optional.empty();

  RangeChanger(Simulator simulator, SimulatedCluster cluster, String jobName) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.jobName = jobName;
    random = simulator.createRandom();
    admin = cluster.startAdminClient();
  }

  int getChangeCount() {
    return changeCount;
  }

  /** Begins changes for {@code duration}. */
  void changeRangesFor(Duration duration) {
    endNanos = simulator.nowNanos() + duration.toNanos();
    for (int count = random.nextInt(1, MAX_LOOP_COUNT + 1); loopCount < count; loopCount++) {
      simulator.schedule(0, this::beginChange);
    }
  }

  /** Throws a {@link Violation} if a change that was not requested breaks a rule of the policy. */
  void checkOtherChanges() {
    findJob().ifPresent(invariants::checkJob);
  }

  void stopChanges() {
    endNanos = 0;
  }

  /** Describes a task that is neither routed to nor removed, and throws if a change has failed. */
  Optional<String> findLeftover() {
    failure.ifPresent(
        cause -> {
          throw new Violation(
              "a split or merge failed with " + cause.getCode() + ": " + cause.getMessage());
        });
    return findJob().stream()
        .flatMap(job -> job.groups().stream())
        .flatMap(
            group ->
                group.getLayout().changes().stream()
                    .map(change -> "group " + group.id() + " still has " + change))
        .findAny()
        .or(
            () ->
                loopCount == 0 ? Optional.empty() : Optional.of("a split or merge is unfinished"));
  }

  Optional<JobInfo> findJob() {
    return cluster.findController().flatMap(node -> node.getView().findJob(jobName));
  }

  private void beginChange() {
    if (simulator.nowNanos() >= endNanos) {
      loopCount--;
      return;
    }
    findJob()
        .flatMap(this::requestChange)
        .orElse(CompletableFuture.completedFuture(null))
        .whenComplete(
            (result, cause) -> {
              if (cause != null
                  && !REFUSAL_CODES.contains(RequestException.from(cause).getCode())) {
                failure = Optional.of(RequestException.from(cause));
              }
              simulator.schedule(random.nextLong(1, MAX_PAUSE.toNanos()), this::beginChange);
            });
  }

  private Optional<CompletableFuture<Void>> requestChange(JobInfo job) {
    ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
    List<ChainPlan> chains = plan.chains().stream().filter(plan::canChangeRanges).toList();
    if (chains.isEmpty()) {
      return Optional.empty();
    }
    ChainPlan chain = chains.get(random.nextInt(chains.size()));
    RangeStep.Begin step = drawStep(job.getRangeMap(chain.groupId()).entries());
    invariants.addRequestedRanges(step.childRanges());
    LOG.info("requesting {} in group {}", step, chain.groupId());
    return Optional.of(
        admin
            .changeRange(jobName, chain.getStageNames().get(0), step)
            .thenRun(() -> changeCount++));
  }

  /**
   * Mostly draws a split in two or a merge of two, and otherwise any replacement of up to three.
   */
  private RangeStep.Begin drawStep(List<RangeMap.Entry> entries) {
    boolean isSplit = random.nextInt(1, MAX_RANGE_COUNT) >= entries.size();
    boolean isGeneral = random.nextInt(5) == 0 && entries.size() < MAX_RANGE_COUNT;
    int parentCount = Math.min(entries.size(), isGeneral ? random.nextInt(1, 4) : isSplit ? 1 : 2);
    int childCount = isGeneral ? random.nextInt(1, 4) : isSplit ? 2 : 1;
    int first = random.nextInt(entries.size() - parentCount + 1);
    List<RangeMap.Entry> parents = entries.subList(first, first + parentCount);
    long start = parents.get(0).range().start();
    long end = parents.get(parentCount - 1).range().end();
    NavigableSet<Long> ends = new TreeSet<>(Set.of(end));
    for (int child = 1; child < childCount; child++) {
      // The first hash of a range holds the task's own entries, so a range of one hash is special.
      ends.add(random.nextInt(20) == 0 ? start + 1 : random.nextLong(start, end) + 1);
    }
    List<HashRange> children = new ArrayList<>();
    for (long childEnd : ends) {
      children.add(new HashRange(start, childEnd));
      start = childEnd;
    }
    return new RangeStep.Begin(parents.stream().map(RangeMap.Entry::partition).toList(), children);
  }
}
