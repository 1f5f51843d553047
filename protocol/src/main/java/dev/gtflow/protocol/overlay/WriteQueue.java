package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The links that wait to write one {@link Traffic}, and when they do. All write in one pass.
 *
 * <p>All tasks tick together, so frames reach a relay in waves, one bundle from each neighbor. A
 * pass follows as soon as most of the recently active neighbors have delivered, and a few late
 * frames wait longer for others. That needs no synchronized clocks. The pause after a pass grows
 * with its writes: more traffic makes bundles larger, and not more frequent.
 */
final class WriteQueue {
  /** A write costs a small machine 0.1 to 0.2 ms, and its reply as much again. */
  private static final long PAUSE_NANOS_PER_WRITE = MICROSECONDS.toNanos(500);

  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(40);

  /** A neighbor is active for one to two of these after its last frame. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** A wave that is still arriving delays a pass by at most this many idle timeouts. */
  private static final int MAX_EXTENSION_COUNT = 4;

  /** Something that holds frames until a pass. */
  abstract static class Output {
    private int queuedMask;

    /** Writes what is queued for {@code traffic}, and returns whether that took a socket write. */
    abstract boolean flush(Traffic traffic);
  }

  /** One neighbor, as a source of one queue's frames. */
  static final class Source {
    /** The first of its bundles that has a frame in the queue. A receipt must not cover that. */
    private long heldSequence = Long.MAX_VALUE;

    private long lastPass = -1;
    private long lastWindow = -1;

    long getHeldSequence() {
      return heldSequence;
    }
  }

  private final EventLoop loop;
  private final Traffic traffic;
  private final PhaseTimer delayTimer;
  private final List<Output> outputs = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();
  private long passNumber;
  private int arrivalCount;
  private long lastArrivalNanos = Network.NEVER;
  private long firstFrameNanos;
  private long deadlineNanos;
  private long pauseEndNanos;
  private long windowNumber;
  private int windowSourceCount;
  private int previousWindowSourceCount;
  private long timerNanos = Long.MAX_VALUE;
  private Cancellable timer = Cancellable.NONE;

  WriteQueue(EventLoop loop, Traffic traffic, Metrics metrics) {
    this.loop = loop;
    this.traffic = traffic;
    delayTimer = new PhaseTimer(metrics, "write queue", traffic.name().toLowerCase(Locale.ROOT));
  }

  /** {@code isTransit} says that the frame has come from another node. */
  void addOutput(Output output, boolean isTransit) {
    if ((output.queuedMask & getMask()) != 0) {
      return;
    }
    output.queuedMask |= getMask();
    outputs.add(output);
    if (outputs.size() == 1) {
      firstFrameNanos = loop.nowNanos();
      boolean isImmediate = traffic == Traffic.STANDARD && !isTransit;
      deadlineNanos = firstFrameNanos + (isImmediate ? 0 : traffic.maxDelayNanos);
      updateTimer();
    }
  }

  /**
   * Records that the queue holds a frame of the bundle {@code sequence} from {@code source}, which
   * counts towards a complete wave if {@code isAwaited}.
   */
  void addSource(Source source, long sequence, boolean isAwaited) {
    if (source.heldSequence == Long.MAX_VALUE) {
      sources.add(source);
    }
    source.heldSequence = Math.min(source.heldSequence, sequence);
    if (isAwaited && traffic != Traffic.STANDARD && source.lastPass != passNumber) {
      source.lastPass = passNumber;
      arrivalCount++;
      lastArrivalNanos = loop.nowNanos();
      countActiveSource(source);
      updateTimer();
    }
  }

  private int getMask() {
    return 1 << traffic.ordinal();
  }

  private void countActiveSource(Source source) {
    long window = lastArrivalNanos / WINDOW_NANOS;
    if (window != windowNumber) {
      previousWindowSourceCount = window == windowNumber + 1 ? windowSourceCount : 0;
      windowSourceCount = 0;
      windowNumber = window;
    }
    if (source.lastWindow != window) {
      source.lastWindow = window;
      windowSourceCount++;
    }
  }

  private long computeDueNanos() {
    if (traffic == Traffic.STANDARD) {
      return Math.max(pauseEndNanos, deadlineNanos);
    }
    int activeCount =
        firstFrameNanos / WINDOW_NANOS > windowNumber + 1
            ? 0
            : Math.max(windowSourceCount, previousWindowSourceCount);
    // After a silence, the first arrival is not yet the whole wave.
    if (arrivalCount >= activeCount && previousWindowSourceCount > 0) {
      return pauseEndNanos;
    }
    long idleNanos = Math.max(firstFrameNanos, lastArrivalNanos) + traffic.idleTimeoutNanos;
    boolean isWave = 100 * arrivalCount >= traffic.minSourcePercent * activeCount;
    long dueNanos = isWave ? idleNanos : Math.max(idleNanos, deadlineNanos);
    return Math.max(
        pauseEndNanos,
        Math.min(dueNanos, deadlineNanos + MAX_EXTENSION_COUNT * traffic.idleTimeoutNanos));
  }

  /** A timer that is too early stays, and checks again when it runs. */
  private void updateTimer() {
    long dueNanos = computeDueNanos();
    long delayNanos = dueNanos - loop.nowNanos();
    if (dueNanos >= timerNanos) {
      return;
    }
    timer.cancel();
    if (delayNanos > 0) {
      timerNanos = dueNanos;
      timer = loop.schedule(delayNanos, this::handleTimer);
    } else {
      timerNanos = Long.MIN_VALUE;
      timer = Cancellable.NONE;
      loop.execute(this::handleTimer);
    }
  }

  private void handleTimer() {
    timerNanos = Long.MAX_VALUE;
    timer = Cancellable.NONE;
    if (computeDueNanos() > loop.nowNanos()) {
      updateTimer();
    } else {
      flushOutputs();
    }
  }

  private void flushOutputs() {
    sources.forEach(source -> source.heldSequence = Long.MAX_VALUE);
    sources.clear();
    passNumber++;
    arrivalCount = 0;
    int writeCount = 0;
    for (Output output : outputs) {
      output.queuedMask &= ~getMask();
      writeCount += output.flush(traffic) ? 1 : 0;
    }
    outputs.clear();
    if (writeCount > 0) {
      delayTimer.recordNanos(loop.nowNanos() - firstFrameNanos);
    }
    pauseEndNanos =
        loop.nowNanos()
            + Math.max(
                MIN_PAUSE_NANOS, Math.min(MAX_PAUSE_NANOS, writeCount * PAUSE_NANOS_PER_WRITE));
  }
}
