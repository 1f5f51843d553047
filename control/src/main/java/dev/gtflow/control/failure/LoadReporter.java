package dev.gtflow.control.failure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.control.follower.LeaderChannel;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Samples this node's load and sends it to the leader: rarely while it keeps up, and often while
 * something is delayed. The intervals grow with the cluster, so that the leader receives at most
 * 500 reports a second.
 */
public final class LoadReporter {
  /** A shorter delay is never evidence against a node. */
  public static final long NOTICEABLE_DELAY_MILLIS = 200;

  /** Fewer long pauses in a minute may be one incident, such as a long collection. */
  public static final int MIN_RECURRING_PAUSE_COUNT = 4;

  /** On 400 virtual machines, the median was about 7, and the 90th percentile 30. */
  public static final int CONTENDED_STEAL_PERCENT = 18;

  private static final long PAUSE_HISTORY_NANOS = MINUTES.toNanos(1);

  /** Input normally waits at its producer for a checkpoint. */
  private static final long NORMAL_INPUT_LAG_MILLIS = 700;

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long REPORT_NANOS_PER_NODE = MILLISECONDS.toNanos(2);
  private static final int NORMAL_INTERVAL_FACTOR = 5;

  /** A client that cannot reach this node reports it after this time. */
  private static final long ACTIVE_CLIENT_NANOS = MILLISECONDS.toNanos(3000);

  private static final int COLLECTOR_SAMPLE_COUNT = 8;

  private record CollectorSample(long timeNanos, long pauseNanos) {}

  private final Deque<CollectorSample> collectorSamples = new ArrayDeque<>();
  private final ControlContext context;
  private final EventLoop loop;
  private final LeaderChannel channel;
  private final RandomGenerator random;

  /** One timer may fall between two pauses, so a report covers several. */
  private final long[] timerDelaysNanos = new long[3];

  /** Kept here and not by the leader, whose successor needs it for its first failover. */
  private final Deque<Long> longPauseNanos = new ArrayDeque<>();

  private Supplier<List<TaskLoad>> taskSampler = List::of;

  private int term;
  private int sampleIndex;
  private long reportNanos = Network.NEVER;
  private LeaderInput.Load report = new LeaderInput.Load("", 0, 0, 0, List.of(), 0, 0, 0, 0);

  public LoadReporter(ControlContext context, LeaderChannel channel) {
    this.context = context;
    this.channel = channel;
    loop = context.getLoop();
    random = new SplittableRandom(context.replica().getLocalStartId());
    context.replica().addListener(this::informNewLeader);
  }

  public void setTaskSampler(Supplier<List<TaskLoad>> sampler) {
    taskSampler = sampler;
  }

  /** Starts to sample, at random intervals so that periodic pauses cannot avoid the timer. */
  public void scheduleSample() {
    boolean hasJustPaused =
        NANOSECONDS.toMillis(timerDelaysNanos[sampleIndex]) > NOTICEABLE_DELAY_MILLIS / 4;
    long delayNanos =
        hasJustPaused
            ? SAMPLE_INTERVAL_NANOS / 10
            : SAMPLE_INTERVAL_NANOS / 2 + random.nextLong(SAMPLE_INTERVAL_NANOS);
    long dueNanos = loop.nowNanos() + delayNanos;
    loop.schedule(
        delayNanos,
        () -> {
          sampleIndex = (sampleIndex + 1) % timerDelaysNanos.length;
          timerDelaysNanos[sampleIndex] = loop.nowNanos() - dueNanos;
          if (NANOSECONDS.toMillis(timerDelaysNanos[sampleIndex]) > NOTICEABLE_DELAY_MILLIS) {
            longPauseNanos.add(loop.nowNanos());
          }
          longPauseNanos.removeIf(nanos -> loop.nowNanos() - nanos > PAUSE_HISTORY_NANOS);
          if (collectorSamples.size() == COLLECTOR_SAMPLE_COUNT) {
            collectorSamples.removeFirst();
          }
          collectorSamples.add(
              new CollectorSample(loop.nowNanos(), context.environment().getCollectorPauseNanos()));
          sendReportIfDue(
              NANOSECONDS.toMillis(Arrays.stream(timerDelaysNanos).sum()), taskSampler.get());
          scheduleSample();
        });
  }

  /** Its first failover, and in a small cluster its first move, may precede the next report. */
  private void informNewLeader() {
    int currentTerm = context.replica().getMetadata().getTerm();
    boolean isSparse = context.replica().getNodes().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT;
    if (currentTerm != term
        && (report.longPauseCount() >= MIN_RECURRING_PAUSE_COUNT
            || (!isSparse && !report.tasks().isEmpty()))) {
      channel.sendInput(report);
    }
    term = currentTerm;
  }

  private void sendReportIfDue(long pauseMillis, List<TaskLoad> tasks) {
    // The report that ends a delay is as urgent as those during it.
    boolean isUrgent =
        isDelayed(pauseMillis, tasks)
            || isDelayed(report.pauseMillis(), report.tasks())
            || longPauseNanos.size() >= MIN_RECURRING_PAUSE_COUNT;
    long minIntervalNanos = context.replica().getNodes().size() * REPORT_NANOS_PER_NODE;
    long intervalNanos =
        isUrgent
            ? minIntervalNanos
            : NORMAL_INTERVAL_FACTOR * Math.max(SAMPLE_INTERVAL_NANOS, minIntervalNanos);
    int stealPercent =
        context.messenger().getRerouteNanos() > 0 ? context.environment().sampleStealPercent() : 0;
    boolean isContended = stealPercent >= CONTENDED_STEAL_PERCENT;
    if ((isUrgent || isContended || !tasks.isEmpty() || reportNanos != Network.NEVER)
        && loop.nowNanos() - reportNanos >= intervalNanos) {
      reportNanos = loop.nowNanos();
      report =
          new LeaderInput.Load(
              context.replica().getLocalNodeId(),
              pauseMillis,
              longPauseNanos.size(),
              context.environment().sampleCpuPercent(),
              tasks,
              stealPercent,
              context.environment().readMillicores(),
              computeCollectorPercent(),
              context.messenger().countActiveClients(ACTIVE_CLIENT_NANOS));
      channel.sendInput(report);
    }
  }

  private int computeCollectorPercent() {
    CollectorSample first = collectorSamples.getFirst();
    CollectorSample last = collectorSamples.getLast();
    return (int)
        (100
            * (last.pauseNanos - first.pauseNanos)
            / Math.max(1, last.timeNanos - first.timeNanos));
  }

  private static boolean isDelayed(long pauseMillis, List<TaskLoad> tasks) {
    return pauseMillis > NOTICEABLE_DELAY_MILLIS
        || tasks.stream()
            .anyMatch(
                task ->
                    task.commitMillis() > NOTICEABLE_DELAY_MILLIS
                        || task.inputLagMillis() > NORMAL_INPUT_LAG_MILLIS);
  }
}
