package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The constants of health and placement. Those that follow the failure timeout are in Timeouts. */
final class Tuning {
  /** For how long a report of a symptom counts. */
  static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(5);

  /** Nodes that start or fail together do so within this time of one another. */
  static final long SETTLE_NANOS = SECONDS.toNanos(3);

  /** For this long after a move, a task may be late because it replays input on uncompiled code. */
  static final long RECOVERY_NANOS = SECONDS.toNanos(10);

  /** Healthy nodes finish a common backlog within this time of one another. */
  static final long MAX_BACKLOG_SPREAD_NANOS = SECONDS.toNanos(20);

  /** The penalty of a first incident, and the longest backoff of rebalancing and of tests. */
  static final long BASE_PENALTY_NANOS = MINUTES.toNanos(1);

  static final long MAX_QUARANTINE_NANOS = MINUTES.toNanos(10);

  /** The quarantine after a failure, as a multiple of the penalty that the node had before. */
  static final double FAILURE_FACTOR = 0.25;

  /** Higher after a symptom, because only a task that stalls again can show that it remains. */
  static final double SYMPTOM_FACTOR = 16;

  /** If more than one node, and more than one in this many, are penalized, the cause is common. */
  static final int NODES_PER_PENALIZED_NODE = 8;

  /** A machine is saturated from this utilization on. */
  static final int SATURATED_CPU_PERCENT = 75;

  /** Below this median, the machines' utilizations show their duties and not their speeds. */
  static final int MIN_COMPARABLE_CPU_PERCENT = 20;

  /** A machine regains its full capacity after it has had headroom for this long. */
  static final long MIN_HEADROOM_NANOS = SECONDS.toNanos(15);

  /** A task that works for more of the time causes its backlog itself. */
  static final int HEAVY_TASK_PERMILLE = 500;

  /** Smaller differences of measured load are noise. */
  static final int BUSY_STEP_PERMILLE = 100;

  /**
   * A node is preferred for its health or affinity only up to this multiple of an even share of the
   * tasks. With two shares each, any majority of the nodes can take all tasks.
   */
  static final int MAX_PREFERRED_SHARES = 2;

  /** A task with this multiple of the mean load needs an idle node more than compiled code. */
  static final int HEAVY_LOAD_FACTOR = 3;

  /** Among many servers, a node that is not loaded keeps this many tasks while others have none. */
  static final int MAX_KEPT_LIGHT_TASK_COUNT = 4;

  /** The least number of peers that probe a silent node, or test a slow one. */
  static final int OBSERVER_COUNT = 3;

  /** The longest failure timeout among starved nodes, as a multiple of the configured one. */
  static final int STARVED_TIMEOUT_FACTOR = 4;

  /** The confirmations in {@link #RECOVERY_NANOS}, in the smallest cluster. */
  static final int MIN_CONFIRMATION_LIMIT = 4;

  /** This many nodes add one to the limits on confirmations and on simultaneous moves. */
  static final int NODES_PER_MOVE = 16;

  /** Among many servers each move opens hundreds of connections, which slows running tasks. */
  static final int MAX_SPARSE_MOVE_COUNT = 8;

  private Tuning() {}
}
