package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.LoadClock;
import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** Repeats a fault at a fixed interval during the measured part of a benchmark. */
public final class FaultSchedule {
  /** The time before the first fault, in which the normal p99 is measured. */
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Spreads the faults over a second, since a stall depends on the time since the last tick. */
  private static final long PHASE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(404);

  /** What happens to the chosen nodes. */
  public enum Kind {
    NONE,
    /** SIGKILL, and a start after the fault's duration. */
    KILL,
    /** SIGSTOP, and SIGCONT after the fault's duration. */
    PAUSE,
    /** SIGSTOP for 450 ms at a time with 20 ms in between, for the fault's duration. */
    SLOW,
    /** SIGKILL and an immediate start. */
    RESTART,
    /** One of the faults above each time, with a random part of the duration. */
    RANDOM,
    /** SIGTERM, which drains the node, and a start after the fault's duration. */
    TERMINATE,
    /** Once: a pause for the duration, SIGKILL, and SIGKILL of the next owner during the replay. */
    STORM,
    /** Once: a sender of the target is paused with a full buffer, replaced, and resumed. */
    ZOMBIE,
    /** No fault: a task of the target is split, and the next time its children are merged. */
    SPLIT
  }

  @Option(names = "--fault", description = "One of ${COMPLETION-CANDIDATES}.")
  public Kind kind = Kind.NONE;

  @Option(names = "--fault-target", description = "One of ${COMPLETION-CANDIDATES}.")
  public FaultTarget target = FaultTarget.ANY;

  @Option(names = "--fault-nodes", description = "Nodes that fail at once.")
  public int nodeCount = 1;

  @Option(names = "--fault-duration", description = "Seconds until a failed node is restored.")
  public int durationSeconds = 10;

  @Option(names = "--fault-interval", description = "Seconds from one fault to the next.")
  public int intervalSeconds = 30;

  public void checkOptions() {
    if ((needsBacklog() || kind == Kind.SPLIT) && !target.isStage()) {
      throw new IllegalArgumentException(
          "--fault " + kind + " needs --fault-target JOIN, WINDOW or LEDGER, got " + target);
    }
  }

  /** Injects faults until {@code endNanos}, and returns additional lines for the report. */
  public List<String> injectFaults(
      FaultInjector injector, Random random, LoadClock clock, long endNanos)
      throws IOException, InterruptedException {
    long durationNanos = TimeUnit.SECONDS.toNanos(durationSeconds);
    long faultNanos = clock.getElapsedNanos() + STEADY_NANOS;
    if (needsBacklog()) {
      clock.sleepUntil(faultNanos);
      BacklogFaults faults = injector.createBacklogFaults();
      return kind == Kind.STORM
          ? faults.injectReplayStorm(target, Duration.ofNanos(durationNanos))
          : faults.injectZombie(target, Duration.ofNanos(durationNanos));
    }
    RangeChanges rangeChanges = injector.createRangeChanges(target);
    for (int count = 0; kind != Kind.NONE && faultNanos + durationNanos < endNanos; count++) {
      long phaseNanos =
          intervalSeconds == 0 ? 0 : (count * PHASE_STEP_NANOS) % TimeUnit.SECONDS.toNanos(1);
      clock.sleepUntil(faultNanos + phaseNanos);
      if (kind == Kind.SPLIT) {
        rangeChanges.changeRange();
      } else if (kind == Kind.RANDOM) {
        Kind chosenKind = List.of(Kind.KILL, Kind.PAUSE, Kind.RESTART).get(random.nextInt(3));
        injectFault(injector, chosenKind, random.nextLong(durationNanos + 1));
      } else {
        injectFault(injector, kind, durationNanos);
      }
      faultNanos =
          Math.max(faultNanos + TimeUnit.SECONDS.toNanos(intervalSeconds), clock.getElapsedNanos());
    }
    return List.of();
  }

  private boolean needsBacklog() {
    return kind == Kind.STORM || kind == Kind.ZOMBIE;
  }

  private void injectFault(FaultInjector injector, Kind chosenKind, long durationNanos)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = injector.selectNodes(target, nodeCount);
    if (chosenKind == Kind.PAUSE) {
      injector.pauseNodes(nodes);
      TimeUnit.NANOSECONDS.sleep(durationNanos);
      injector.resumeNodes(nodes);
    } else if (chosenKind == Kind.SLOW) {
      injector.slowDownNodes(nodes, durationNanos);
    } else if (chosenKind == Kind.RESTART) {
      injector.restartNodes(nodes);
    } else {
      if (chosenKind == Kind.TERMINATE) {
        injector.terminateNodes(nodes);
      } else {
        injector.killNodes(nodes);
      }
      TimeUnit.NANOSECONDS.sleep(durationNanos);
      injector.startNodes(nodes);
    }
  }
}
