package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.RangeCatalog;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.SealedRange;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The one task of a job that owns the logs of all its finished tasks. It serves their sinks, keeps
 * the logs open for repairs and backups, and deletes them once they hold neither a readable record
 * nor a shared run. See journal/sealed-logs.md. Call it on its task's loop.
 */
final class SealedLogService implements TaskComponent {
  private static final long POLL_NANOS = SECONDS.toNanos(1);

  /** A log may still hold the finished task's checkpoints, and a replay buffers pages of them. */
  private static final int MAX_REPLAY_COUNT = 8;

  private final NodeServices services;
  private final TaskContext context;
  private final SinkSettings settings;
  private final SealedLogFiles files;
  private final Map<TaskId, SealedTask> tasks = new TreeMap<>();
  private final Deque<SealedTask> unrestoredTasks = new ArrayDeque<>();
  private int replayCount;
  private Optional<String> stallCause = Optional.empty();

  SealedLogService(
      NodeServices services, TaskContext context, SinkSettings settings, RangeCatalog catalog) {
    this.services = services;
    this.context = context;
    this.settings = new SinkSettings(settings.blockBytes(), settings.bufferBytes(), 0);
    files = new SealedLogFiles(services, context.getJob().id(), catalog);
  }

  /** Until a change has committed, an abort must find the logs as they were. */
  static boolean isSettled(JobInfo job) {
    return job.state() == JobState.RUNNING || job.state() == JobState.STOPPED;
  }

  @Override
  public CompletableFuture<Void> finishRestore() {
    pollMetadata();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Optional<String> getStallCause() {
    return stallCause;
  }

  @Override
  public void close() {
    services.getMainLoop().execute(files::close);
  }

  /** A request may precede the poll that shows its task as sealed. */
  <R> CompletableFuture<R> callSinks(
      TaskId id, SealedRange range, Function<TaskSinks, CompletableFuture<R>> request) {
    SealedTask task = addTask(id, range);
    if (unrestoredTasks.remove(task)) {
      unrestoredTasks.addFirst(task);
    }
    return task.callSinks(request);
  }

  void applyRetention(String sinkName, Expiry expiry) {
    tasks.values().forEach(task -> task.applyRetention(sinkName, expiry));
  }

  private void pollMetadata() {
    EventLoop loop = context.getLoop();
    long jobId = context.getJob().id();
    context.executeOnMainLoop(
        () ->
            services
                .cluster()
                .findJob(jobId)
                .ifPresent(job -> loop.execute(() -> updateTasks(job))));
    loop.schedule(POLL_NANOS, this::pollMetadata);
  }

  private void updateTasks(JobInfo job) {
    for (SealedTask task : List.copyOf(tasks.values())) {
      if (job.findSealedRange(task.getTaskId()).isEmpty()) {
        tasks.remove(task.getTaskId());
        unrestoredTasks.remove(task);
        task.close();
      }
    }
    job.listSealedTasks().forEach(id -> addTask(id, job.findSealedRange(id).orElseThrow()));
    stallCause =
        tasks.values().stream().flatMap(task -> task.findRestoreFailure().stream()).findFirst();
    if (isSettled(job)) {
      tasks.values().forEach(SealedTask::maintainLogs);
    }
  }

  private SealedTask addTask(TaskId id, SealedRange range) {
    SealedTask task = tasks.get(id);
    if (task == null) {
      task =
          new SealedTask(
              services, context, files, id, range.computeEpoch(context.getEpoch()), settings);
      tasks.put(id, task);
      unrestoredTasks.add(task);
      startReplays();
    }
    return task;
  }

  private void startReplays() {
    while (replayCount < MAX_REPLAY_COUNT && !unrestoredTasks.isEmpty()) {
      replayCount++;
      Futures.onCompletion(
          unrestoredTasks.remove().restoreSinks(),
          (unused, failure) -> {
            replayCount--;
            startReplays();
          },
          context.getLoop());
    }
  }
}
