package dev.gtflow.protocol.cluster;

/** The controller's committed opinion of a node. */
public enum NodeState {
  /** Listed but not yet running, or failed. */
  DOWN,
  UP,
  /** Running, but given no tasks. It still stores shards. */
  DRAINING
}
