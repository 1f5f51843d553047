package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.gtflow.control.follower.LeaderInput.Load;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the busiest task of a saturated machine to one that has the CPU time for it. */
final class LoadBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(LoadBalancer.class);
  private static final int SATURATED_PERCENT = 97;
  private static final int MAX_TARGET_PERCENT = 97;
  private static final long MEMORY_NANOS = MINUTES.toNanos(10);

  /** The rest of a machine's load, such as storing shards, does not grow with its tasks. */
  private static final double MARGINAL_COST_FRACTION = 0.7;

  private record History(Load previous, Load latest) {}

  private final Map<String, Load> latestLoads = new HashMap<>();
  private final Map<String, History> histories = new TreeMap<>();
  private final Map<String, Long> reliefNanos = new HashMap<>();

  /** Returns whether the report may make a move due. */
  boolean addReport(Load load) {
    Load previous = latestLoads.put(load.nodeId(), load);
    if (previous != null) {
      histories.put(load.nodeId(), new History(previous, load));
    }
    return load.cpuPercent() >= SATURATED_PERCENT;
  }

  /** Returns whether rebalancing by task count would undo a recent move off the node. */
  boolean wasRelieved(String nodeId, long nowNanos) {
    reliefNanos.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
    return reliefNanos.containsKey(nodeId);
  }

  Map<TaskId, String> planMoves(Predicate<String> isTarget, long nowNanos) {
    Map<TaskId, String> moves = new LinkedHashMap<>();
    for (History history : new ArrayList<>(histories.values())) {
      Load source = history.latest();
      if (Math.min(history.previous().cpuPercent(), source.cpuPercent()) < SATURATED_PERCENT) {
        continue;
      }
      histories.values().stream()
          .filter(
              target ->
                  isTarget.test(target.latest().nodeId())
                      && predictPercent(target, source) < MAX_TARGET_PERCENT)
          .min(Comparator.comparingDouble(target -> predictPercent(target, source)))
          .map(History::latest)
          .ifPresent(
              target -> {
                LOG.info("relieving {} onto {}", source, target);
                moves.put(source.busiestTask(), target.nodeId());
                reliefNanos.put(source.nodeId(), nowNanos);
                for (String nodeId : List.of(source.nodeId(), target.nodeId())) {
                  latestLoads.remove(nodeId);
                  histories.remove(nodeId);
                }
              });
    }
    return moves;
  }

  private static double predictPercent(History target, Load source) {
    double percent = (target.previous().cpuPercent() + target.latest().cpuPercent()) / 2.0;
    double recordCount = (target.previous().recordCount() + target.latest().recordCount()) / 2.0;
    return percent * (1 + MARGINAL_COST_FRACTION * source.busiestRecordCount() / recordCount);
  }
}
