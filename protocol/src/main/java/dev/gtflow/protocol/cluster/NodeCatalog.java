package dev.gtflow.protocol.cluster;

import java.util.concurrent.CompletableFuture;

/** Takes nodes out of service. Main loop only; each call retries until its outcome is known. */
public interface NodeCatalog {
  /** Error code: the node is unknown, or the cluster cannot run without it. */
  String NODE_CONFLICT = "node_conflict";

  /** Moves the node's tasks away, and completes when it has none. A restart ends the drain. */
  CompletableFuture<Void> drainNode(String nodeId);

  /**
   * Drains the node and drops it from {@link ClusterView#getServers}. Completes when repair has
   * replaced every segment that names it, and it has left the metadata.
   */
  CompletableFuture<Void> removeNode(String nodeId);

  /** Lets all nodes write the newest release's formats, unless a node last ran an older one. */
  CompletableFuture<Void> finalizeUpgrade();
}
