package dev.gtflow.protocol.env;

import java.util.random.RandomGenerator;

/**
 * Every source of nondeterminism in one process. Protocol classes use nothing else, so they run
 * unchanged on a machine and in a seeded simulation.
 */
public interface Environment {
  /** Returns the loop that owns the network. It must never block. */
  EventLoop getMainLoop();

  /** Creates a loop with a thread of its own, for disk access or user code. */
  EventLoop createLoop(String name);

  /** Returns the time of day, which may jump. Safety must not depend on it. */
  long getWallClockMillis();

  /** Creates an unpredictably seeded generator for use on one loop. */
  RandomGenerator createRandom();

  /** Returns the budget from which all buffers of this process draw. */
  MemoryBudget getMemoryBudget();

  /** Returns the CPU that this process may use at present, in thousandths of a core. */
  default int readMillicores() {
    return 1000;
  }

  /** Returns the recent utilization of the CPU that it may use, or 0 if that is unknown. */
  default int sampleCpuPercent() {
    return 0;
  }

  /**
   * Returns the share of the machine's recent demand for CPU time that a hypervisor has withheld,
   * or 0 if it is unknown. Main loop only.
   */
  default int sampleStealPercent() {
    return 0;
  }

  /** Returns the total time for which the garbage collector has paused this process. */
  default long getCollectorPauseNanos() {
    return 0;
  }

  Disk getDisk();

  Network getNetwork();

  /** Stops the process at once, because continuing after {@code cause} would be unsafe. */
  void halt(Throwable cause);
}
