package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.LoadClock;
import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** Injects faults in turn, at a fixed interval during the measured part of a benchmark. */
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
    SPLIT,
    /** SIGKILL, and a start with an empty disk after the fault's duration. */
    DISK_LOSS,
    /** SIGKILL of all nodes, and an immediate start with an empty page cache. */
    COLD_RESTART,
    /** No fault: the job is upgraded to the same code. */
    UPGRADE,
    /** No fault: every stage gets twice as many partitions as the target has. */
    DOUBLE
  }

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "KIND",
      description = "Faults in turn, of ${COMPLETION-CANDIDATES}.")
  public List<Kind> kinds = List.of(Kind.NONE);

  @Option(names = "--fault-target", description = "One of ${COMPLETION-CANDIDATES}.")
  public FaultTarget target = FaultTarget.ANY;

  @Option(names = "--fault-nodes", description = "Nodes that fail at once.")
  public int nodeCount = 1;

  @Option(names = "--fault-duration", description = "Seconds until a failed node is restored.")
  public int durationSeconds = 10;

  @Option(names = "--fault-interval", description = "Seconds from one fault to the next.")
  public int intervalSeconds = 30;

  public void checkOptions() {
    if (needsBacklog() && kinds.size() > 1) {
      throw new IllegalArgumentException(
          "--fault STORM and ZOMBIE cannot be combined, got " + kinds);
    }
    if ((needsBacklog() || kinds.contains(Kind.SPLIT) || kinds.contains(Kind.DOUBLE))
        && !target.isStage()) {
      throw new IllegalArgumentException(
          "--fault "
              + kinds.stream().map(Kind::name).collect(Collectors.joining(","))
              + " needs --fault-target JOIN, WINDOW or LEDGER, got "
              + target);
    }
  }

  public boolean hasFaults() {
    return kinds.stream().anyMatch(kind -> kind != Kind.NONE);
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
      return kinds.contains(Kind.STORM)
          ? faults.injectReplayStorm(target, Duration.ofNanos(durationNanos))
          : faults.injectZombie(target, Duration.ofNanos(durationNanos));
    }
    RangeChanges rangeChanges = injector.createRangeChanges(target);
    List<String> lines = new ArrayList<>();
    for (int count = 0; hasFaults() && faultNanos + durationNanos < endNanos; count++) {
      Kind kind = kinds.get(count % kinds.size());
      long phaseNanos =
          intervalSeconds == 0 ? 0 : (count * PHASE_STEP_NANOS) % TimeUnit.SECONDS.toNanos(1);
      clock.sleepUntil(faultNanos + phaseNanos);
      if (kind == Kind.SPLIT) {
        rangeChanges.changeRange();
      } else if (kind == Kind.DISK_LOSS) {
        List<LocalNode> nodes = injector.selectNodes(target, nodeCount);
        injector.destroyNodes(nodes);
        TimeUnit.NANOSECONDS.sleep(durationNanos);
        injector.startNodes(nodes);
        lines.add(injector.measureRepair(endNanos));
      } else if (kind == Kind.COLD_RESTART) {
        injector.restartWithoutPageCache();
      } else if (kind == Kind.UPGRADE) {
        injector.upgradeJob();
      } else if (kind == Kind.DOUBLE) {
        injector.doublePartitions(target);
      } else if (kind == Kind.RANDOM) {
        Kind chosenKind = List.of(Kind.KILL, Kind.PAUSE, Kind.RESTART).get(random.nextInt(3));
        injectFault(injector, chosenKind, random.nextLong(durationNanos + 1));
      } else if (kind != Kind.NONE) {
        injectFault(injector, kind, durationNanos);
      }
      faultNanos =
          Math.max(faultNanos + TimeUnit.SECONDS.toNanos(intervalSeconds), clock.getElapsedNanos());
    }
    return lines;
  }

  private boolean needsBacklog() {
    return kinds.contains(Kind.STORM) || kinds.contains(Kind.ZOMBIE);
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
