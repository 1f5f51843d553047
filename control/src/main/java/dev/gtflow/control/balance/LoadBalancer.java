package dev.gtflow.control.balance;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.RangeStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Relieves the nodes whose tasks use more than their share of the cluster's load: by moves, or else
 * by naming the part of a task that a split should separate. See journal/load-placement.md.
 */
public final class LoadBalancer {
  /** A lighter task is placed by counts alone, since moving it changes no load noticeably. */
  private static final int MIN_TASK_PERMILLE = 20;

  /** Among many servers a move stalls its keys for seconds, so lighter tasks stay. */
  private static final int MIN_SPARSE_TASK_PERMILLE = 50;

  private static final int MIN_SPARSE_SURPLUS_PERMILLE = 100;

  /** For the same reason, such a node is relieved only if its tasks use this much of it. */
  private static final double LOADED_UTILIZATION = 0.5;

  /** After a move, its target must be below this multiple of the source's former utilization. */
  private static final double MAX_TARGET_FACTOR = 0.95;

  /** A node may keep or get this much more than its share, if that saves a piece. */
  private static final double SLACK_FACTOR = 0.07;

  private static final int PRESSURE_PERCENT = 75;
  private static final int MIN_HEADROOM_PERCENT = 10;
  private static final int BUSY_PERCENT = 30;

  /** A node with less than this multiple of its share is unused. */
  private static final double UNUSED_FACTOR = 0.25;

  /** For this long after a node was unused, the others spread their load, and it compiles code. */
  private static final long SPREADING_NANOS = MINUTES.toNanos(1);

  private static final long MIN_PIN_NANOS = MINUTES.toNanos(1);
  private static final long MAX_PIN_NANOS = HOURS.toNanos(1);
  private static final int PIN_FACTOR = 4;

  private static final long STORED_BYTES_PER_COLD_SECOND = 12 << 20;
  private static final long MAX_COLD_SECONDS = 300;

  /** When a node is relieved. The less its excess harms, the larger and longer that must be. */
  private enum Urgency {
    /** Its CPU is nearly saturated, and another node has headroom. */
    PRESSURE(1.08, 25, SECONDS.toNanos(4)),
    /** Another node is unused, or was a moment ago. */
    SPREADING(1.15, 25, SECONDS.toNanos(4)),
    /** Its CPU is busy. The delay outlasts a hot set that keeps changing. */
    IMBALANCE(1.4, 100, MINUTES.toNanos(1));

    final double maxShareFactor;
    final int minSurplusPermille;
    final long delayNanos;

    Urgency(double maxShareFactor, int minSurplusPermille, long delayNanos) {
      this.maxShareFactor = maxShareFactor;
      this.minSurplusPermille = minSurplusPermille;
      this.delayNanos = delayNanos;
    }
  }

  /** The outcome of one step. A task has a move or a surplus, never both. */
  public record Plan(Map<TaskId, String> moves, Map<TaskId, Surplus> surpluses) {}

  private record Move(TaskId task, int permille, LoadedNode target, double maxUtilization) {}

  /** The first and the last step that found a node unused. */
  private record UnusedPeriod(long startNanos, long endNanos) {}

  /** Keeps a task that has moved on its node, and longer each time. */
  private record Pin(long endNanos, long durationNanos) {}

  private final Map<String, UnusedPeriod> unusedPeriodsByNodeId = new HashMap<>();
  private final Map<TaskId, Pin> pins = new HashMap<>();
  private Map<String, Long> excessStartNanosByNodeId = Map.of();

  /** Returns the load from which a task is placed by its load. */
  public static int getMinTaskPermille(boolean isSparse) {
    return isSparse ? MIN_SPARSE_TASK_PERMILLE : MIN_TASK_PERMILLE;
  }

  /**
   * Returns whether a node among many servers needs relief, if that is its measured utilization.
   */
  public static boolean isLoaded(double utilization) {
    return utilization >= LOADED_UTILIZATION;
  }

  /**
   * Returns how much longer the cause of a move or split must last for a task with this much state.
   * Its successors start with cold caches, and meanwhile seem to be overloaded themselves. See
   * journal/large-target.md.
   */
  public static Duration computeColdCacheTime(long storedBytes) {
    return Duration.ofSeconds(
        Math.min(MAX_COLD_SECONDS, storedBytes / STORED_BYTES_PER_COLD_SECOND));
  }

  /** Returns whether a node with this utilization needs no relief while the load spreads. */
  public static boolean isWithinShare(double utilization, double meanUtilization) {
    return utilization <= Urgency.SPREADING.maxShareFactor * meanUtilization;
  }

  /**
   * Observes {@code nodes}, and applies up to {@code maxMoveCount} moves to them.
   *
   * @param canMove whether a task may move to the node with an identifier
   */
  public Plan planStep(
      List<LoadedNode> nodes,
      BiPredicate<TaskId, String> canMove,
      int maxMoveCount,
      boolean isSparse,
      long nowNanos) {
    pins.values().removeIf(pin -> nowNanos - pin.endNanos() > MAX_PIN_NANOS);
    return new Step(nodes, canMove, isSparse, nowNanos).createPlan(maxMoveCount);
  }

  private final class Step {
    private final List<LoadedNode> nodes;
    private final List<LoadedNode> targets;
    private final BiPredicate<TaskId, String> canMove;
    private final boolean isSparse;
    private final long nowNanos;
    private final double meanUtilization;
    private final int minTargetPercent;
    private final Map<String, Double> promisedPermilleByNodeId = new HashMap<>();

    Step(
        List<LoadedNode> allNodes,
        BiPredicate<TaskId, String> canMove,
        boolean isSparse,
        long nowNanos) {
      this.canMove = canMove;
      this.isSparse = isSparse;
      this.nowNanos = nowNanos;
      nodes = allNodes.stream().filter(node -> node.isTarget || node.loadPermille > 0).toList();
      targets = nodes.stream().filter(node -> node.isTarget).toList();
      meanUtilization =
          nodes.stream().mapToDouble(node -> node.loadPermille).sum()
              / Math.max(1, nodes.stream().mapToDouble(node -> node.capacityMillicores).sum());
      minTargetPercent = targets.stream().mapToInt(node -> node.cpuPercent).min().orElse(100);
    }

    Plan createPlan(int maxMoveCount) {
      updateUnusedNodes();
      Plan plan = new Plan(new LinkedHashMap<>(), new LinkedHashMap<>());
      Map<String, Long> startNanosByNodeId = new HashMap<>();
      List<LoadedNode> fullestFirst =
          nodes.stream()
              .sorted(Comparator.comparingDouble(node -> -node.computeUtilization(0)))
              .toList();
      for (LoadedNode source : fullestFirst) {
        Optional<Urgency> urgency = findUrgency(source).filter(each -> hasExcess(source, each));
        if (urgency.isEmpty()) {
          continue;
        }
        long startNanos = excessStartNanosByNodeId.getOrDefault(source.id, nowNanos);
        startNanosByNodeId.put(source.id, startNanos);
        long overdueNanos = nowNanos - startNanos - urgency.get().delayNanos;
        if (overdueNanos >= 0 && plan.moves().size() < maxMoveCount) {
          relieveNode(source, overdueNanos, plan);
        }
      }
      excessStartNanosByNodeId = startNanosByNodeId;
      return plan;
    }

    /** When tasks or their load start, a node that has not reported it yet only seems unused. */
    private void updateUnusedNodes() {
      if (nodes.stream().noneMatch(node -> node.isWarmingUp)) {
        targets.stream()
            .filter(node -> node.computeUtilization(0) < UNUSED_FACTOR * meanUtilization)
            .filter(node -> -computeExcessPermille(node) >= getMinTaskPermille(isSparse) / 2.0)
            .forEach(
                node ->
                    unusedPeriodsByNodeId.merge(
                        node.id,
                        new UnusedPeriod(nowNanos, nowNanos),
                        (old, unused) -> new UnusedPeriod(old.startNanos(), nowNanos)));
      }
      unusedPeriodsByNodeId
          .values()
          .removeIf(
              period ->
                  nowNanos - period.endNanos()
                      > (period.endNanos() - period.startNanos() < Urgency.SPREADING.delayNanos
                          ? 0
                          : SPREADING_NANOS));
    }

    private Optional<Urgency> findUrgency(LoadedNode source) {
      if (source.isWarmingUp
          || (isSparse && !isLoaded(source.computeUtilization(0)))
          || minTargetPercent >= LoadedNode.SATURATED_PERCENT) {
        return Optional.empty();
      } else if (source.cpuPercent >= PRESSURE_PERCENT
          && source.cpuPercent >= minTargetPercent + MIN_HEADROOM_PERCENT) {
        return Optional.of(Urgency.PRESSURE);
      } else if (!unusedPeriodsByNodeId.isEmpty()
          && !unusedPeriodsByNodeId.containsKey(source.id)) {
        return Optional.of(Urgency.SPREADING);
      }
      // Virtual machines differ that much by chance.
      return source.cpuPercent >= BUSY_PERCENT && !isSparse
          ? Optional.of(Urgency.IMBALANCE)
          : Optional.empty();
    }

    private boolean hasExcess(LoadedNode source, Urgency urgency) {
      return source.computeUtilization(0) > urgency.maxShareFactor * meanUtilization
          && computeExcessPermille(source)
              >= (isSparse ? MIN_SPARSE_SURPLUS_PERMILLE : urgency.minSurplusPermille);
    }

    private double computeExcessPermille(LoadedNode node) {
      return node.loadPermille - meanUtilization * node.capacityMillicores;
    }

    /** A move that must wait still prevents a split, whose pieces would have to wait as well. */
    private void relieveNode(LoadedNode source, long overdueNanos, Plan plan) {
      List<LoadedNode> receivers =
          targets.stream()
              .filter(node -> node != source && node.cpuPercent < LoadedNode.SATURATED_PERCENT)
              .toList();
      List<Move> moves = listMoves(source, receivers);
      if (moves.isEmpty()) {
        addSurplus(source, receivers, plan.surpluses());
        return;
      }
      moves.stream()
          .filter(move -> overdueNanos >= computeExtraDelayNanos(source, move))
          .filter(move -> !isPinned(move.task()) && canMove.test(move.task(), move.target().id))
          .min(
              Comparator.comparingDouble(Move::maxUtilization)
                  .thenComparingDouble(move -> move.target().computeUtilization(move.permille())))
          .ifPresent(
              move -> {
                source.removeTask(move.task(), move.permille());
                move.target().addTask(move.task(), move.permille(), /* isTaskWarmingUp= */ true);
                plan.moves().put(move.task(), move.target().id);
                pinTask(move.task());
              });
    }

    /** A node that is unused will stay so, and need not wait for its share. */
    private long computeExtraDelayNanos(LoadedNode source, Move move) {
      return unusedPeriodsByNodeId.containsKey(move.target().id)
          ? 0
          : computeColdCacheTime(source.storedBytesByTask.getOrDefault(move.task(), 0L)).toNanos();
    }

    private List<Move> listMoves(LoadedNode source, List<LoadedNode> receivers) {
      return source.permilleByTask.entrySet().stream()
          .filter(entry -> entry.getValue() >= getMinTaskPermille(isSparse))
          .flatMap(
              entry ->
                  receivers.stream()
                      .map(target -> createMove(source, entry.getKey(), entry.getValue(), target)))
          .filter(
              move ->
                  move.target().computeUtilization(move.permille())
                      < MAX_TARGET_FACTOR * source.computeUtilization(0))
          .toList();
    }

    private Move createMove(LoadedNode source, TaskId task, int permille, LoadedNode target) {
      return new Move(
          task,
          permille,
          target,
          Math.max(source.computeUtilization(-permille), target.computeUtilization(permille)));
    }

    /** Cuts the pieces to the receivers' deficits, since a second split would need a warm-up. */
    private void addSurplus(
        LoadedNode source, List<LoadedNode> receivers, Map<TaskId, Surplus> surpluses) {
      Map.Entry<TaskId, Integer> heaviest =
          Collections.max(source.permilleByTask.entrySet(), Map.Entry.comparingByValue());
      int minPiecePermille = getMinTaskPermille(isSparse);
      double remainingPermille =
          Math.min(computeExcessPermille(source), heaviest.getValue() - minPiecePermille);
      List<Double> shares = new ArrayList<>();
      for (LoadedNode receiver :
          receivers.stream()
              .sorted(Comparator.comparingDouble(node -> -computeDeficitPermille(node)))
              .toList()) {
        double deficitPermille = computeDeficitPermille(receiver);
        double slackPermille = SLACK_FACTOR * meanUtilization * receiver.capacityMillicores;
        double piecePermille =
            remainingPermille <= deficitPermille + slackPermille
                ? remainingPermille
                : deficitPermille;
        if (piecePermille >= minPiecePermille && shares.size() + 1 < RangeStep.MAX_FAN_OUT) {
          shares.add(piecePermille / heaviest.getValue());
          promisedPermilleByNodeId.merge(receiver.id, piecePermille, Double::sum);
          remainingPermille -= piecePermille;
        }
        if (remainingPermille <= SLACK_FACTOR * meanUtilization * source.capacityMillicores) {
          break;
        }
      }
      if (!shares.isEmpty()) {
        surpluses.put(heaviest.getKey(), new Surplus(List.copyOf(shares)));
      }
    }

    private double computeDeficitPermille(LoadedNode node) {
      return -computeExcessPermille(node) - promisedPermilleByNodeId.getOrDefault(node.id, 0.0);
    }

    private boolean isPinned(TaskId task) {
      Pin pin = pins.get(task);
      return pin != null && nowNanos < pin.endNanos();
    }

    private void pinTask(TaskId task) {
      Pin previous = pins.get(task);
      long durationNanos =
          previous == null
              ? MIN_PIN_NANOS
              : Math.min(MAX_PIN_NANOS, PIN_FACTOR * previous.durationNanos());
      pins.put(task, new Pin(nowNanos + durationNanos, durationNanos));
    }
  }
}
