package dev.gtflow.server.identity;

import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Separates a worker from every node with another history id. A worker may have outlived a restore
 * of the servers, and its tasks would then append to, trim and acknowledge from logs that have been
 * rolled back. It gets the new id only with metadata that continues its own and ends those tasks. A
 * server without a controller may have outlived a restore too, and is separated in the same way.
 */
final class HistoryFence {
  private final LocalIdentity identity;
  private final Predicate<ProcessIdentity> isUnverifiedServer;
  private final Map<Peer, ProcessIdentity> nodes = new HashMap<>();

  HistoryFence(LocalIdentity identity, Predicate<ProcessIdentity> isUnverifiedServer) {
    this.isUnverifiedServer = isUnverifiedServer;
    this.identity = identity;
  }

  void trackPeer(Peer address, ProcessIdentity remote) {
    if (!address.isClient()) {
      nodes.put(address, remote);
    }
  }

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
        && (isRegisteredWorker(local)
            || isRegisteredWorker(remote)
            || (local.isRegisteredServer()
                && remote.isRegisteredServer()
                && isUnverifiedServer.test(remote)));
  }

  private static boolean isRegisteredWorker(ProcessIdentity process) {
    return process.registeredIndex() != 0 && !process.hasClaim();
  }
}
