package dev.gtflow.server.status;

import dev.gtflow.protocol.admin.Bottleneck;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.HotKey;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.runtime.monitor.TaskBottleneck;
import dev.gtflow.runtime.monitor.TaskBottleneck.Cause;
import dev.gtflow.runtime.monitor.TaskStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** Selects the task whose limit holds up a job, and explains it. */
final class BottleneckFinder {
  private record Candidate(TaskSummary task, TaskStatus status, TaskBottleneck limit) {
    /** Saturated tasks rank equally, so that their lags decide. */
    int getRank() {
      TimeShares time = task.time();
      return limit.cause() == Cause.MARKS || limit.cause() == Cause.NETWORK
          ? 0
          : Math.min(
              TaskBottleneck.SATURATED_PERMILLE, time.computeOccupiedPermille() + time.commit());
    }
  }

  private static final long MIN_NETWORK_LAG_MILLIS = 2_000;
  private static final int MIN_NETWORK_WAIT_PERMILLE = 800;

  /** More partitions cannot relieve a task in which one key has this share of the records. */
  private static final int DOMINANT_KEY_PERCENT = 40;

  private final List<TaskSummary> tasks;
  private final Function<TaskSummary, TaskStatus> statusGetter;
  private final List<EventTimeProgress> progress;

  /** {@code tasks} are in topological order, and each running one has a status. */
  BottleneckFinder(
      List<TaskSummary> tasks,
      Function<TaskSummary, TaskStatus> statusGetter,
      List<EventTimeProgress> progress) {
    this.tasks = tasks;
    this.statusGetter = statusGetter;
    this.progress = progress;
  }

  /**
   * Returns nothing while a task does not run or is stuck, because that is the cause of all waits.
   */
  Optional<Bottleneck> findBottleneck() {
    if (!tasks.stream()
        .allMatch(
            task -> task.state().equals("running") && statusGetter.apply(task).isResponsive())) {
      return Optional.empty();
    }
    List<Candidate> limited = listCandidates(TaskBottleneck::findBottleneck);
    List<Candidate> candidates =
        limited.isEmpty() ? listCandidates(BottleneckFinder::findNetworkLimit) : limited;
    return candidates.stream()
        .max(
            Comparator.comparingInt(Candidate::getRank)
                .thenComparingLong(candidate -> candidate.task().lagMillis()))
        .map(worst -> createBottleneck(worst, candidates));
  }

  private List<Candidate> listCandidates(
      Function<TaskStatus, Optional<TaskBottleneck>> limitFinder) {
    List<Candidate> candidates = new ArrayList<>();
    for (TaskSummary task : tasks) {
      TaskStatus status = statusGetter.apply(task);
      limitFinder
          .apply(status)
          .ifPresent(limit -> candidates.add(new Candidate(task, status, limit)));
    }
    return candidates;
  }

  /** Applies only if no task is limited, so that neither a sender nor a receiver is the cause. */
  private static Optional<TaskBottleneck> findNetworkLimit(TaskStatus status) {
    TimeShares time = status.time();
    List<StageLoad> loads = status.stageLoads();
    if (loads.isEmpty()
        || status.computeSharedLagMillis() < MIN_NETWORK_LAG_MILLIS
        || time.idle() + time.backpressure() < MIN_NETWORK_WAIT_PERMILLE) {
      return Optional.empty();
    }
    StageLoad stage = loads.get(time.backpressure() > time.idle() ? loads.size() - 1 : 0);
    return Optional.of(
        new TaskBottleneck(
            stage.stage(), Cause.NETWORK, Math.max(time.idle(), time.backpressure())));
  }

  private Bottleneck createBottleneck(Candidate worst, List<Candidate> candidates) {
    TaskBottleneck limit = worst.limit();
    TaskSummary task = worst.task();
    long taskCount =
        candidates.stream()
            .map(Candidate::limit)
            .filter(other -> other.cause() == limit.cause() && other.stage().equals(limit.stage()))
            .count();
    long partitionCount = tasks.stream().filter(other -> other.group() == task.group()).count();
    // With several limited tasks, one task's key is not the cause.
    Optional<HotKey> hotKey =
        task.hotKeys().stream()
            .filter(key -> key.percent() >= DOMINANT_KEY_PERCENT && taskCount == 1)
            .filter(key -> limit.cause() == Cause.COMPUTE || limit.cause() == Cause.BLOCKED)
            .findFirst();
    String description =
        String.format(
            Locale.ROOT,
            "%s. Task %s on %s is %.1f s behind; %d of %d tasks have this limit%s",
            describeCause(worst),
            task.name(),
            task.node(),
            task.lagMillis() / 1e3,
            taskCount,
            partitionCount,
            hotKey
                .map(
                    key ->
                        "; key \"%s\" has %d%% of its records".formatted(key.key(), key.percent()))
                .orElse(""));
    return new Bottleneck(
        limit.stage(),
        task.name(),
        task.node(),
        limit.cause().getLabel(),
        (int) taskCount,
        task.lagMillis(),
        description,
        // With mapAsync, the calls of one key overlap too.
        hotKey.isPresent() && limit.cause() == Cause.COMPUTE
            ? "One key cannot be split over tasks. Use a finer key, aggregate before the shuffle, or make the stage faster"
            : describeRemedy(limit.cause()));
  }

  private String describeCause(Candidate candidate) {
    String share = (candidate.limit().permille() + 5) / 10 + "% of the time";
    TimeShares time = candidate.task().time();
    return switch (candidate.limit().cause()) {
      case COMPUTE -> "Its task computes " + share + describeWorkShare(candidate);
      case BLOCKED ->
          "Job code blocks on a call, a lock or a sleep " + share + describeWorkShare(candidate);
      case STATE -> "Its task waits for keyed state " + share + describeHitRate(candidate);
      case CALL -> "Its task waits for the service of its asynchronous calls " + share;
      case COMMIT -> "Its task waits for checkpoints to become durable " + share;
      case COLLECTOR -> "The garbage collector pauses its node " + share;
      case MARKS ->
          "It holds events until its event time advances"
              + progress.stream()
                  .min(Comparator.comparingLong(EventTimeProgress::completeBeforeMillis))
                  .map(slowest -> ", which producer \"" + slowest.producer() + "\" holds back")
                  .orElse("");
      case NETWORK ->
          time.backpressure() > time.idle()
              ? "Its task waits " + share + " for receivers that are not busy"
              : "Its input waits at producers, although its task is idle " + share;
    };
  }

  private static String describeWorkShare(Candidate candidate) {
    List<StageLoad> loads = candidate.status().stageLoads();
    int permille = loads.stream().mapToInt(StageLoad::workPermille).max().orElse(0);
    return ", and this stage takes %d%% of the work".formatted((permille + 5) / 10);
  }

  private static String describeHitRate(Candidate candidate) {
    return candidate.status().stageStates().stream()
        .filter(state -> state.missCount() > 0)
        .findFirst()
        .map(
            state ->
                ", and finds %d%% of its keys in memory"
                    .formatted(Math.round(100 * state.computeHitRate())))
        .orElse("");
  }

  private static String describeRemedy(Cause cause) {
    return switch (cause) {
      case COMPUTE ->
          "Make the stage faster, or add partitions with \"gtflow job repartition\", and cores for them";
      case BLOCKED -> "Make the call with mapAsync, which keeps many in flight, or add partitions";
      case STATE ->
          "Raise the heap size or add nodes, so that more state fits in memory, or use faster disks";
      case CALL -> "Speed up the service, or raise maxInFlight in the stage's AsyncOptions";
      case COMMIT -> "Check the servers' disks and the network between them";
      case COLLECTOR -> "Raise that node's heap size, or retain and allocate less in job code";
      case MARKS -> "Make that producer send marks, or remove it from the job's producers";
      case NETWORK -> "Check the links of that node, and the producers";
    };
  }
}
