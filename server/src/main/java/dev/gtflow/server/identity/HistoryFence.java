package dev.gtflow.server.identity;

import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * Separates a worker from every node with another history id. A worker may have outlived a restore
 * of the servers, and its tasks would then append to, trim and acknowledge from logs that have been
 * rolled back. It gets the new id only with metadata that continues its own and ends those tasks.
 */
final class HistoryFence {
  private final LocalIdentity identity;
  private final Map<Peer, ProcessIdentity> nodes = new HashMap<>();

  HistoryFence(LocalIdentity identity) {
    this.identity = identity;
  }

  void trackPeer(Peer address, ProcessIdentity remote) {
    if (!address.isClient()) {
      nodes.put(address, remote);
    }
  }

  /** Frames that a server forwards from this peer are then checked by that server alone. */
  void forgetPeer(Peer address) {
    nodes.remove(address);
  }

  boolean isOfOtherHistory(Peer address) {
    ProcessIdentity local = identity.getProcess();
    ProcessIdentity remote = nodes.get(address);
    // A node without metadata has no tasks and serves no shards.
    return remote != null
        && remote.historyId() != local.historyId()
        && remote.historyId() != 0
        && local.historyId() != 0
        && (isRegisteredWorker(local) || isRegisteredWorker(remote));
  }

  private static boolean isRegisteredWorker(ProcessIdentity process) {
    return process.registeredIndex() != 0 && !process.hasClaim();
  }
}
