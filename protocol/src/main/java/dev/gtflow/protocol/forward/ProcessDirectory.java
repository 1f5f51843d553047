package dev.gtflow.protocol.forward;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.net.Peer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The running processes in one version of the metadata. A superseded process is not among them. */
final class ProcessDirectory {
  /** With fewer workers on a machine, too few frames are combined to pay for another hop. */
  static final int MIN_WORKER_COUNT = 4;

  private final Map<Long, NodeInfo> nodesByStartId = new HashMap<>();
  private final Map<Peer, NodeInfo> nodesByAddress = new HashMap<>();
  private final @Nullable NodeInfo forwarder;

  ProcessDirectory(ClusterView view) {
    NodeInfo localNode = view.findNode(view.getLocalNodeId()).orElse(null);
    boolean isWorker = localNode != null && localNode.role() == NodeRole.WORKER;
    NodeInfo localServer = null;
    int workerCount = 0;
    for (NodeInfo node : view.getNodes()) {
      if (!node.isRunning()) {
        continue;
      }
      nodesByStartId.put(node.startId(), node);
      nodesByAddress.put(node.address(), node);
      if (localNode != null && node.machine().equals(localNode.machine())) {
        if (node.role() == NodeRole.WORKER) {
          workerCount++;
        } else if (!view.getSlowNodes().containsKey(node.id())) {
          localServer = node;
        }
      }
    }
    boolean isRegistered = nodesByStartId.containsKey(view.getLocalStartId());
    forwarder = isWorker && isRegistered && workerCount >= MIN_WORKER_COUNT ? localServer : null;
  }

  @Nullable NodeInfo findNode(long startId) {
    return nodesByStartId.get(startId);
  }

  @Nullable NodeInfo findNode(Peer address) {
    return nodesByAddress.get(address);
  }

  /** Returns the server through which the local node should send, if any. */
  @Nullable NodeInfo findForwarder() {
    return forwarder;
  }
}
