package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.window.WindowSpec;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A stage through which a {@link MarkTracker} passes marks. */
final class MarkVertex {
  final Stage stage;

  /** Null for a source or a sink. */
  private final @Nullable StageRunner runner;

  final boolean hasCompleteOutput;
  final long outputDelayMillis;
  private final boolean hasFixedWindows;
  final List<MarkVertex> fusedSenders = new ArrayList<>();
  final List<SenderMarks> marksByChannel = new ArrayList<>();
  final List<LongConsumer> markWriters = new ArrayList<>();

  /** The mark of the sink that a source reads. */
  LongSupplier sourceMark = () -> Long.MAX_VALUE;

  long inputMillis = Long.MIN_VALUE;
  long outputMillis = Long.MIN_VALUE;
  long sentMillis = Long.MIN_VALUE;

  /** The end of the earliest open window, or the greatest long. Any thread may read it. */
  volatile long windowEndMillis = Long.MAX_VALUE;

  /** The stored final times of this task, or of those whose keys it has imported. */
  final LongSummaryStatistics storedFinalMillis = new LongSummaryStatistics();

  /** The event-time stages of this task that get this stage's marks, directly or not. */
  final Set<MarkVertex> fusedSuccessors = new LinkedHashSet<>();

  final List<Receivers> receivers = new ArrayList<>();

  /** Null unless this is a {@code mapAsync} stage. */
  @Nullable AsyncCalls calls;

  /** Whether this stage or a fused one before it has a due timer. */
  boolean isAdvancing;

  /** The number of timers that the task had fired when the last mark was sent. */
  long sentTimerCount;

  /** Each epoch sends its first mark even if unchanged, since its receivers may be new. */
  boolean hasSentMark;

  MarkVertex(Stage stage, @Nullable StageRunner runner, boolean hasCompleteOutput) {
    this.hasCompleteOutput = hasCompleteOutput;
    this.stage = stage;
    this.runner = runner;
    outputDelayMillis = stage.windows().map(WindowSpec::getOutputDelayMillis).orElse(0L);
    hasFixedWindows =
        runner != null
            && stage
                .windows()
                .map(WindowSpec::kind)
                .filter(
                    kind -> kind != WindowSpec.Kind.SESSIONS && kind != WindowSpec.Kind.INTERVAL)
                .isPresent();
  }

  StageRunner getRunner() {
    return requireNonNull(runner);
  }

  @Nullable Object findOperator() {
    return runner == null ? null : runner.getOperator();
  }

  boolean hasEventTimer(long millis) {
    return runner != null && runner.hasEventTimer(millis);
  }

  void updateEventTimeWait() {
    if (runner != null) {
      runner.updateEventTimeWait(inputMillis);
    }
  }

  /** The timer of a stage with sessions or an interval may also stand for a waiting record. */
  void updateWindowEnd() {
    if (hasFixedWindows) {
      windowEndMillis = getRunner().getNextEventTimerMillis();
    }
  }

  int countReceivers() {
    int count = 0;
    for (Receivers channelReceivers : receivers) {
      count += channelReceivers.getCount();
    }
    return count;
  }

  /** The least and the greatest long stand for no mark and the end of the input. */
  long delayMark(long millis) {
    return millis == Long.MAX_VALUE
        ? millis
        : Math.max(millis, Long.MIN_VALUE + outputDelayMillis) - outputDelayMillis;
  }
}
