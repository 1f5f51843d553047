package dev.gtflow.server.identity;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.identity.SupersededException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Keeps a server from ending a registered server on evidence from a history that the cluster may
 * have abandoned. Main loop only.
 */
final class HistoryGuard {
  private final Environment environment;
  private final LocalIdentity identity;
  private final WitnessService witness;
  private final ControlPlane control;
  private final AbandonedData abandonedData;
  private final LongSupplier diskHistoryId;
  private final Map<String, Long> acceptedHistoryIds = new HashMap<>();
  private final Map<String, Long> revertedHistoryIds = new HashMap<>();

  HistoryGuard(
      Environment environment,
      LocalIdentity identity,
      WitnessService witness,
      ControlPlane control,
      AbandonedData abandonedData,
      LongSupplier diskHistoryId) {
    this.diskHistoryId = diskHistoryId;
    this.environment = environment;
    this.identity = identity;
    this.witness = witness;
    this.control = control;
    this.abandonedData = abandonedData;
  }

  /** Creates a refusal that does not end {@code remote}, in any release. */
  static Refusal createTemporaryRefusal(ProcessIdentity remote) {
    return new Refusal(
        Refusal.Kind.WRONG_NODE,
        "server "
            + remote.nodeId()
            + " is of another history, as after a restore from older copies");
  }

  void trackPeer(ProcessIdentity remote) {
    if (remote.isRegisteredServer()) {
      acceptedHistoryIds.put(remote.nodeId(), remote.historyId());
      revertedHistoryIds.remove(remote.nodeId());
    }
  }

  /**
   * Takes a peer that seems superseded. Returns a temporary refusal if this server may be the
   * outdated one, and ends this process if that is certain.
   */
  Optional<Refusal> checkSupersededPeer(ProcessIdentity remote) {
    ProcessIdentity local = identity.getProcess();
    if (!remote.isRegisteredServer() || !local.hasClaim()) {
      return Optional.empty();
    }
    boolean isReverted = local.isRegisteredServer() && witness.findLoss(remote).isPresent();
    if (remote.historyId() != diskHistoryId.getAsLong() && !control.isConnected()) {
      if (isReverted) {
        recordRevertedServer(remote);
      }
    } else if (isReverted && wasAdmittedWithoutThisServer(remote)) {
      abandonedData.markDisk(
          new SupersededException(
              "the cluster has continued with an old disk of server %s while this server was unreachable; start this server again"
                  .formatted(remote.nodeId()),
              /* isRestartable= */ false));
    } else {
      return Optional.empty();
    }
    return Optional.of(createTemporaryRefusal(remote));
  }

  private boolean wasAdmittedWithoutThisServer(ProcessIdentity remote) {
    return remote.historyId() == identity.getProcess().historyId()
        && remote.historyId()
            != acceptedHistoryIds.getOrDefault(remote.nodeId(), remote.historyId())
        && control
            .getClusterView()
            .findNode(remote.nodeId())
            .filter(node -> node.startId() == remote.startId())
            .isPresent();
  }

  private void recordRevertedServer(ProcessIdentity remote) {
    revertedHistoryIds.put(remote.nodeId(), remote.historyId());
    if (Collections.frequency(revertedHistoryIds.values(), remote.historyId())
        > identity.getMembership().servers().size() / 2) {
      environment.halt(
          new SupersededException(
              "a majority of the servers has been restored from older copies; start this server again",
              /* isRestartable= */ false));
    }
  }
}
