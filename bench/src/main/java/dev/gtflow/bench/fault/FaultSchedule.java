package dev.gtflow.bench.fault;

import dev.gtflow.bench.load.LoadClock;
import dev.gtflow.cli.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;

/** Repeats a fault at a fixed interval during the measured part of a benchmark. */
public final class FaultSchedule {
  /** The time before the first fault, in which the normal p99 is measured. */
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What happens to the chosen nodes. */
  public enum Kind {
    NONE,
    /** SIGKILL, and a start after the fault's duration. */
    KILL,
    /** SIGSTOP, and SIGCONT after the fault's duration. */
    PAUSE,
    /** SIGKILL and an immediate start. */
    RESTART,
    /** One of the other faults each time, with a random part of the duration. */
    RANDOM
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

  /** Injects faults until {@code endNanos}, and returns with every node restored. */
  public void injectFaults(FaultInjector injector, Random random, LoadClock clock, long endNanos)
      throws IOException, InterruptedException {
    long durationNanos = TimeUnit.SECONDS.toNanos(durationSeconds);
    long faultNanos = clock.getElapsedNanos() + STEADY_NANOS;
    while (kind != Kind.NONE && faultNanos + durationNanos < endNanos) {
      clock.sleepUntil(faultNanos);
      if (kind == Kind.RANDOM) {
        Kind chosenKind = List.of(Kind.KILL, Kind.PAUSE, Kind.RESTART).get(random.nextInt(3));
        injectFault(injector, chosenKind, random.nextLong(durationNanos + 1));
      } else {
        injectFault(injector, kind, durationNanos);
      }
      faultNanos =
          Math.max(faultNanos + TimeUnit.SECONDS.toNanos(intervalSeconds), clock.getElapsedNanos());
    }
  }

  private void injectFault(FaultInjector injector, Kind chosenKind, long durationNanos)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = injector.selectNodes(target, nodeCount);
    if (chosenKind == Kind.PAUSE) {
      injector.pauseNodes(nodes);
      TimeUnit.NANOSECONDS.sleep(durationNanos);
      injector.resumeNodes(nodes);
    } else if (chosenKind == Kind.RESTART) {
      injector.restartNodes(nodes);
    } else {
      injector.killNodes(nodes);
      TimeUnit.NANOSECONDS.sleep(durationNanos);
      injector.startNodes(nodes);
    }
  }
}
