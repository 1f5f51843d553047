package dev.gtflow.server.status;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.ClusterStatus.FaultTolerance;
import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.storage.Tolerance;
import dev.gtflow.storage.node.Storage;
import java.util.List;
import java.util.Map;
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
  FaultTolerance computeTolerance(
      Predicate<NodeInfo> isResponsive,
      Map<String, StatusCollector.NodeReport> reports,
      Consumer<String> warnings) {
    List<NodeInfo> healthyServers =
        control.getClusterView().getServers().stream()
            .filter(
                node -> !node.hasFault() && !control.getFailureReporter().isSuspected(node.id()))
            .filter(isResponsive)
            .toList();
    Set<String> healthyIds = healthyServers.stream().map(NodeInfo::id).collect(Collectors.toSet());
    Predicate<String> isFailed = nodeId -> !healthyIds.contains(nodeId);
    Tolerance logs = storage.getTolerance(isFailed);
    int spareVoterCount = control.getVoters().countSpareVoters(healthyServers);
    int present = control.isConnected() ? Math.min(logs.present(), spareVoterCount) : 0;
    int machineTolerance =
        Math.max(
            0,
            Math.min(present, countToleratedMachines(healthyServers, isFailed, spareVoterCount)));
    int configured = logs.configured();
    int minorityCount = MachineQuota.countMinorityMachines(control.getClusterView().getServers());
    // On one or two machines, the warnings count processes.
    if (minorityCount > 0) {
      configured = Math.min(configured, minorityCount);
      present = machineTolerance;
    }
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
    } else if (present < configured) {
      warnings.accept(
          "fault tolerance is %d instead of %d until all machines are up and repair is complete"
              .formatted(present, configured));
    }
    StateCapacity capacity = new StateCapacity(control.getClusterView());
    int stateTolerance = capacity.countToleratedFailures(machineTolerance);
    if (stateTolerance < machineTolerance) {
      warnings.accept(
          "fault tolerance is %d instead of %d, because the other nodes could not hold or restore the keyed state; add nodes, or raise the heap size"
              .formatted(stateTolerance, configured));
    }
    capacity.listWarnings().forEach(warnings);
    return new FaultTolerance(configured, stateTolerance);
  }

  /** Returns the bound on failed machines that results from those with several servers. */
  private int countToleratedMachines(
      List<NodeInfo> servers, Predicate<String> isFailed, int spareVoterCount) {
    if (servers.stream().map(NodeInfo::machine).distinct().count() == servers.size()) {
      return Integer.MAX_VALUE;
    }
    List<String> nonVoterIds = control.getVoters().nonVoterIds();
    List<NodeInfo> voters =
        servers.stream().filter(server -> !nonVoterIds.contains(server.id())).toList();
    return Math.min(
        MachineQuota.countMachinesWithin(voters, spareVoterCount),
        storage.getLogService().countToleratedMachines(isFailed).orElse(Integer.MAX_VALUE));
  }
}
