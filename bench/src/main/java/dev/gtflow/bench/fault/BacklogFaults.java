package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.JobSummary.ChannelSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.metrics.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Faults that need senders with a backlog. They build it by pausing the busiest task of a stage, so
 * the cluster's failure timeout must exceed that pause.
 */
final class BacklogFaults {
  private static final String REJECTIONS =
      Metrics.STALE_EPOCH_REJECTIONS + "{component=\"channel\"";
  private static final String DUPLICATE_BYTES = "gtflow_channel_duplicate_bytes_total";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SUSPENSION_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final long OUTPUT_POLL_MILLIS = 1;
  private static final long STATUS_POLL_MILLIS = 200;
  private static final long BACKLOG_POLL_MILLIS = 1000;

  /** How long a resumed process gets to send its backlog before rejections are counted. */
  private static final long ZOMBIE_SEND_MILLIS = 3000;

  private final FaultInjector injector;
  private final LocalCluster cluster;
  private final JobHandle job;
  private final LoadRun run;
  private final ProgressPoller poller;
  private ClusterStatus status;

  BacklogFaults(FaultInjector injector, LocalCluster cluster, JobHandle job, LoadRun run) {
    this.injector = injector;
    this.cluster = cluster;
    this.job = job;
    this.run = run;
    poller =
        new ProgressPoller(
            () -> injector.fetchStatus().findJob(job.getName()).orElseThrow().tasks(),
            SUSPENSION_CHECK_INTERVAL);
    status = injector.fetchStatus();
  }

  /**
   * Pauses a receiver for {@code pause} and kills it, kills its next owner as soon as that has
   * produced output, and checks the third owner's in-flight bytes. Returns the report lines.
   */
  List<String> injectReplayStorm(FaultTarget target, Duration pause)
      throws IOException, InterruptedException {
    TaskSummary receiver = selectBusiestTask(job.listTasks(status, target.getStageName()));
    String normalBacklog = describeBacklog(receiver);
    injector.pauseNodes(listOwner(receiver));
    Thread.sleep(pause.toMillis());
    checkNotReplaced(receiver);
    String firstBacklog = describeBacklog(receiver);
    long firstResumeMillis = awaitOutput(receiver, killOwner(receiver));
    long secondKillNanos = killOwner(receiver);
    String secondBacklog = describeBacklog(receiver);
    // Until the third owner has processed input, readers may still receive the second one's output.
    poller.pollUntilPresent(
        "input at the third owner of " + receiver.name(),
        RECOVERY_TIMEOUT,
        STATUS_POLL_MILLIS,
        () -> fetchSuccessor(receiver).filter(task -> task.processedRecordCount() > 0));
    long secondResumeMillis = awaitOutput(receiver, secondKillNanos);
    waitUntilReplayed();
    return List.of(
        "backlog before the pause of " + receiver.name() + ": " + normalBacklog,
        "backlog at the first kill: " + firstBacklog,
        "backlog after the second kill: " + secondBacklog,
        "output resumed %d ms after the first kill, and %d ms after the second"
            .formatted(firstResumeMillis, secondResumeMillis),
        checkInFlightBytes(findCurrentTask(receiver)));
  }

  /**
   * Pauses a receiver for up to {@code maxPause}, until a sender's buffer is full. Then pauses that
   * sender until it has been replaced, and resumes it. Returns the report lines.
   */
  List<String> injectZombie(FaultTarget target, Duration maxPause)
      throws IOException, InterruptedException {
    TaskSummary receiver = selectBusiestTask(job.listTasks(status, target.getStageName()));
    injector.pauseNodes(listOwner(receiver));
    TaskSummary sender =
        poller.pollUntilPresent(
            "a sender with a full buffer",
            maxPause,
            STATUS_POLL_MILLIS,
            () -> {
              checkNotReplaced(receiver);
              return listSenders(receiver).stream().filter(BacklogFaults::isFull).findFirst();
            });
    injector.pauseNodes(listOwner(sender));
    injector.resumeNodes(listOwner(receiver));
    poller.pollUntilPresent(
        "a new owner of " + sender.name(),
        RECOVERY_TIMEOUT,
        BACKLOG_POLL_MILLIS,
        () -> fetchSuccessor(sender).filter(task -> task.processedRecordCount() > 0));
    // From here on, any data of the zombie that passed the epoch check would count as a duplicate.
    waitUntilReplayed();
    NodeMetrics before = fetchMetrics(receiver);
    injector.resumeNodes(listOwner(sender));
    Thread.sleep(ZOMBIE_SEND_MILLIS);
    NodeMetrics after = fetchMetrics(receiver);
    return List.of(
        "zombie: %s resumed with a full buffer of %d bytes; %s rejected %d frames, and saw %d duplicate bytes"
            .formatted(
                sender.name(),
                sender.retainedOutputBytes(),
                receiver.name(),
                after.sumSamples(REJECTIONS) - before.sumSamples(REJECTIONS),
                after.sumSamples(DUPLICATE_BYTES) - before.sumSamples(DUPLICATE_BYTES)));
  }

  /** Kills the task's owner, waits until the task is reassigned, and returns the kill's time. */
  private long killOwner(TaskSummary task) throws IOException, InterruptedException {
    TaskSummary current = findCurrentTask(task);
    long killNanos = run.getClock().getElapsedNanos();
    injector.killNodes(listOwner(current), status);
    poller.pollUntilPresent(
        "a new owner of " + task.name(),
        RECOVERY_TIMEOUT,
        STATUS_POLL_MILLIS,
        () -> fetchSuccessor(current));
    return killNanos;
  }

  /** Returns the milliseconds from {@code killNanos} until the next billing line via the task. */
  private long awaitOutput(TaskSummary task, long killNanos) throws InterruptedException {
    CompletableFuture<Long> output =
        run.getLatencies().awaitBillingLine(new AffectedKeys(List.of(task)));
    long outputNanos =
        poller.pollUntilPresent(
            "output of " + task.name(),
            RECOVERY_TIMEOUT,
            OUTPUT_POLL_MILLIS,
            () -> Optional.ofNullable(output.getNow(null)));
    return TimeUnit.NANOSECONDS.toMillis(outputNanos - killNanos);
  }

  private String checkInFlightBytes(TaskSummary receiver) throws IOException {
    NodeMetrics metrics = fetchMetrics(receiver);
    long peakBytes = metrics.findMaxSample("gtflow_channel_peak_in_flight_bytes");
    long limitBytes = metrics.findMaxSample("gtflow_channel_in_flight_limit_bytes");
    String description =
        "receiver: at most %d bytes in flight, limit %d; %d deduplication entries; heap limit %d MiB"
            .formatted(
                peakBytes,
                limitBytes,
                metrics.findMaxSample("gtflow_channel_peak_sender_positions"),
                metrics.findMaxSample("gtflow_heap_limit_bytes") >> 20);
    if (peakBytes > limitBytes) {
      run.getChecker().getViolations().add(description);
    }
    return description;
  }

  private String describeBacklog(TaskSummary receiver) {
    List<TaskSummary> senders = listSenders(receiver);
    return "%d KiB at %d senders, %d of them full; at most %d KiB at one"
        .formatted(
            senders.stream().mapToLong(TaskSummary::retainedOutputBytes).sum() >> 10,
            senders.stream().filter(sender -> sender.retainedOutputBytes() > 0).count(),
            senders.stream().filter(BacklogFaults::isFull).count(),
            senders.stream().mapToLong(TaskSummary::retainedOutputBytes).max().orElse(0) >> 10);
  }

  private void checkNotReplaced(TaskSummary receiver) {
    if (fetchSuccessor(receiver).isPresent()) {
      throw new IllegalStateException(
          receiver.name()
              + " was replaced while paused; --set failure.timeout.ms above --fault-duration");
    }
  }

  /** Refreshes {@code status}, and returns the task if its epoch has risen. */
  private Optional<TaskSummary> fetchSuccessor(TaskSummary task) {
    status = injector.fetchStatus();
    return Optional.of(findCurrentTask(task)).filter(current -> current.epoch() > task.epoch());
  }

  private void waitUntilReplayed() throws InterruptedException {
    long nowNanos = run.getClock().getElapsedNanos();
    poller.pollUntilPresent(
        "the end of the replay",
        RECOVERY_TIMEOUT,
        BACKLOG_POLL_MILLIS,
        () -> Optional.of(nowNanos).filter(run.getChecker()::isCompleteUntil));
  }

  private NodeMetrics fetchMetrics(TaskSummary task) throws IOException {
    return NodeMetrics.fetchMetrics(cluster.getNode(task.node()), job.getConfig().token());
  }

  /** Prefers a worker's task, because a server's failure also affects every log. */
  private TaskSummary selectBusiestTask(List<TaskSummary> tasks) {
    return Collections.max(
        tasks,
        Comparator.<TaskSummary, Boolean>comparing(
                task -> cluster.getNode(task.node()).role() == NodeRole.WORKER)
            .thenComparingLong(TaskSummary::processedRecordCount));
  }

  private List<TaskSummary> listSenders(TaskSummary receiver) {
    return getJob().channels().stream()
        .filter(channel -> !channel.fused() && receiver.stages().contains(channel.to()))
        .map(ChannelSummary::from)
        .flatMap(stageName -> job.listTasks(status, stageName).stream())
        .toList();
  }

  private TaskSummary findCurrentTask(TaskSummary task) {
    return job.listTasks(status, task.stages().get(0)).stream()
        .filter(other -> other.partition() == task.partition())
        .findAny()
        .orElseThrow();
  }

  private List<LocalNode> listOwner(TaskSummary task) {
    return List.of(cluster.getNode(task.node()));
  }

  private JobSummary getJob() {
    return status.findJob(job.getName()).orElseThrow();
  }

  private static boolean isFull(TaskSummary sender) {
    return String.valueOf(sender.stallCause()).startsWith("backpressure");
  }
}
