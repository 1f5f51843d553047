package dev.gtflow.server.status;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.ClusterStatus.FaultTolerance;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.storage.Tolerance;
import dev.gtflow.storage.node.Storage;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Computes how many more machines may fail without loss of data or of the controller. */
final class ToleranceCalculator {
  private final ControlPlane control;
  private final Storage storage;

  ToleranceCalculator(ControlPlane control, Storage storage) {
    this.control = control;
    this.storage = storage;
  }

  /**
   * Counts nodes that are down, suspected or faulty as failed, and those that fail {@code
   * isResponsive}.
   */
  FaultTolerance computeTolerance(Predicate<NodeInfo> isResponsive, Consumer<String> warnings) {
    List<NodeInfo> healthyServers =
        control.getClusterView().getServers().stream()
            .filter(
                node -> !node.hasFault() && !control.getFailureReporter().isSuspected(node.id()))
            .filter(isResponsive)
            .toList();
    Set<String> healthyIds = healthyServers.stream().map(NodeInfo::id).collect(Collectors.toSet());
    Tolerance logs = storage.getTolerance(nodeId -> !healthyIds.contains(nodeId));
    int spareVoterCount = control.getVoters().countSpareVoters(healthyServers);
    int present = control.isConnected() ? Math.min(logs.present(), spareVoterCount) : 0;
    if (!control.isConnected()) {
      warnings.accept(
          "no controller is reachable, so this status may be stale: a majority of machines is down or cut off");
    } else if (spareVoterCount < 0) {
      warnings.accept(
          "fault tolerance is 0: a majority of machines is down, cut off or without a working disk");
    } else if (logs.present() < 0) {
      warnings.accept(
          "too many machines are down to recover every log; tasks wait for them to return");
    } else if (logs.configured() == 0) {
      warnings.accept(
          "fault tolerance is 0: one failed machine stops the cluster and may lose data");
    } else if (present < logs.configured()) {
      warnings.accept(
          "fault tolerance is %d instead of %d until all machines are up and repair is complete"
              .formatted(present, logs.configured()));
    }
    StateCapacity capacity = new StateCapacity(control.getClusterView());
    int machineTolerance = countToleratedMachines(healthyServers, present);
    int stateTolerance = capacity.countToleratedFailures(machineTolerance);
    if (stateTolerance < machineTolerance) {
      warnings.accept(
          "fault tolerance is %d instead of %d, because the other nodes could not hold or restore the keyed state; add nodes or raise the heap size"
              .formatted(stateTolerance, logs.configured()));
    }
    capacity.listWarnings().forEach(warnings);
    return new FaultTolerance(logs.configured(), stateTolerance);
  }

  /**
   * Returns how many machines, whichever they are, run at most {@code spareServerCount} servers.
   */
  private static int countToleratedMachines(List<NodeInfo> servers, int spareServerCount) {
    List<Long> serverCounts =
        servers.stream()
            .collect(Collectors.groupingBy(NodeInfo::machine, Collectors.counting()))
            .values()
            .stream()
            .sorted(Comparator.reverseOrder())
            .toList();
    int machineCount = 0;
    long failedServerCount = 0;
    for (long serverCount : serverCounts) {
      failedServerCount += serverCount;
      if (failedServerCount <= spareServerCount) {
        machineCount++;
      }
    }
    return machineCount;
  }
}
