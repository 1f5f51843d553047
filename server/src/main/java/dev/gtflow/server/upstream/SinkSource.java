package dev.gtflow.server.upstream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.client.FetchedChunk;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.runtime.source.SourceParents;
import dev.gtflow.runtime.task.InputQueue;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One task's part of a source that reads the sink of another job. Task loop only. */
final class SinkSource implements RangeInput.Source {
  /** The sink that the source reads. Call it on the main loop. */
  interface Upstream {
    RangeFollower createFollower(SourcePositions.Position start, RangeFollower.Listener listener);

    /** See {@link PositionJoiner#joinPositions}. */
    List<SourcePositions.Position> joinPositions(List<SourcePositions.Position> positions);
  }

  /** The sink's commits have set the pace, so their records wait only for this part of a tick. */
  private static final int CHECKPOINTS_PER_TICK = 8;

  private static final long JOIN_INTERVAL_NANOS = MILLISECONDS.toNanos(700);
  private static final long LAG_REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long REOPEN_DELAY_NANOS = SECONDS.toNanos(1);

  private final TaskContext context;
  private final EventLoop mainLoop;
  private final Stage stage;
  private final SourcePositions positions;
  private final InputQueue queue;
  private final Upstream upstream;
  private final List<RangeInput> inputs = new ArrayList<>();

  /** Null unless the source is reading. */
  private @Nullable RecordSelector selector;

  private boolean isCheckpointScheduled;

  SinkSource(TaskContext context, EventLoop mainLoop, Stage stage, Upstream upstream) {
    this.context = context;
    this.mainLoop = mainLoop;
    this.stage = stage;
    this.upstream = upstream;
    positions = new SourcePositions(SourceParents.getRange(context));
    context.addParticipant(SourcePositions.getSectionName(stage.name()), positions);
    queue = context.getSourceQueue(stage.name());
    queue.setUnreportedWait(this::computeWaitNanos);
  }

  SourcePositions getPositions() {
    return positions;
  }

  void startReading(LoadedJob code, DecodedChunks cache) {
    selector = new RecordSelector(context.getJob(), stage, code.getCode(stage.name()), cache);
    queue.advanceMark(positions.computeMarkMillis());
    openInputs();
    scheduleJoin();
    scheduleLagReport(context.getLoop().nowNanos());
  }

  void stopReading() {
    selector = null;
    closeInputs();
  }

  /** Suspends the task if it is reading. */
  void suspendTask(String cause) {
    if (selector != null) {
      stopReading();
      context.suspend(cause);
    }
  }

  @Override
  public InputQueue getQueue() {
    return queue;
  }

  @Override
  public RecordSelector.Selection selectRecords(FetchedChunk chunk, HashRange range) {
    try {
      return requireNonNull(selector).selectRecords(chunk, range);
    } catch (RequestException | OutOfMemoryError e) {
      throw e;
    } catch (RuntimeException | Error e) {
      // A conversion or the job's key selector has failed, which must not end the node.
      throw new RequestException(AdminErrors.TASK_SUSPENDED, e.toString());
    }
  }

  @Override
  public void setPosition(SourcePositions.Position position) {
    positions.setPosition(position);
    if (stage.isCompleteEndpoint()) {
      queue.advanceMark(positions.computeMarkMillis());
    }
  }

  @Override
  public void onRecordsPassed(FetchedChunk chunk, int recordCount, HashRange range) {
    if (RecordSelector.needsKeySelector(stage, chunk, range)) {
      positions.advanceSelectorEnd(
          new SelectorEnd(
              chunk.task().groupId(),
              chunk.task().partition(),
              chunk.range(),
              chunk.chunk().firstOffset() + recordCount));
    }
  }

  @Override
  public void onIdle() {
    if (!isCheckpointScheduled) {
      isCheckpointScheduled = true;
      context
          .getLoop()
          .schedule(
              context.getCheckpointIntervalNanos() / CHECKPOINTS_PER_TICK,
              () -> {
                isCheckpointScheduled = false;
                if (positions.hasChanges()) {
                  context.requestCheckpoint();
                }
              });
    }
  }

  /** The metadata, which the plugin follows, decides whether the job or its sink is gone. */
  @Override
  public void onFailure(RequestException failure) {
    closeInputs();
    if (failure.isTransient()
        || Set.of(AdminErrors.UNKNOWN_JOB, ReadRequest.UNKNOWN_SINK).contains(failure.getCode())) {
      scheduleReopening();
      return;
    }
    String cause =
        "source \"%s\" cannot continue to read %s: %s"
            .formatted(stage.name(), stage.getLink(), failure.getMessage());
    // The sink may have deleted what the successor of a superseded task has processed.
    Futures.reportFailure(context.confirmOwnership().thenRun(() -> suspendTask(cause)));
  }

  private void openInputs() {
    for (SourcePositions.Position start : positions.listPositions()) {
      RangeInput input = new RangeInput(context, this, start);
      inputs.add(input);
      input.start(listener -> upstream.createFollower(start, listener), mainLoop);
    }
  }

  private void closeInputs() {
    inputs.forEach(input -> input.close(mainLoop));
    inputs.clear();
  }

  private long computeWaitNanos() {
    return inputs.stream()
        .mapToLong(RangeInput::getWaitNanos)
        .max()
        .orElse(selector == null ? 0 : RangeFollower.UNKNOWN_WAIT_NANOS);
  }

  /** Reports the sink as a lagging producer. An older backlog counts from {@code startNanos}. */
  private void scheduleLagReport(long startNanos) {
    context
        .getLoop()
        .schedule(
            LAG_REPORT_INTERVAL_NANOS,
            () -> {
              if (selector != null) {
                long lagNanos =
                    Math.min(computeWaitNanos(), context.getLoop().nowNanos() - startNanos);
                context.reportProducerLag(
                    stage.name(),
                    stage.getLink().formatPath(),
                    NANOSECONDS.toMillis(lagNanos),
                    queue.getQueuedBytes());
                scheduleLagReport(startNanos);
              }
            });
  }

  private void scheduleJoin() {
    if (selector != null && positions.listPositions().size() > 1) {
      context.getLoop().schedule(JOIN_INTERVAL_NANOS, this::requestJoin);
    }
  }

  private void requestJoin() {
    List<SourcePositions.Position> separate = positions.listPositions();
    CompletableFuture<List<SourcePositions.Position>> join =
        CompletableFuture.supplyAsync(
            () -> upstream.joinPositions(separate), context::executeOnMainLoop);
    Futures.reportFailure(
        join.thenAcceptAsync(
            joined -> {
              // No inputs are open after a failure.
              if (joined.size() < separate.size()
                  && separate.equals(positions.listPositions())
                  && queue.getQueuedBytes() == 0
                  && !inputs.isEmpty()) {
                closeInputs();
                joined.forEach(positions::setPosition);
                openInputs();
              }
              scheduleJoin();
            },
            context.getLoop()));
  }

  private void scheduleReopening() {
    context.getLoop().schedule(REOPEN_DELAY_NANOS, this::reopenInputs);
  }

  /** New readers start at the positions, which must therefore cover every queued record. */
  private void reopenInputs() {
    if (selector != null && queue.getQueuedBytes() > 0) {
      scheduleReopening();
    } else if (selector != null) {
      openInputs();
    }
  }
}
