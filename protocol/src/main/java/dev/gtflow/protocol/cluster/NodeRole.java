package dev.gtflow.protocol.cluster;

/** What a node does besides running tasks and serving clients. */
public enum NodeRole {
  /** Stores log shards and votes. Each machine has one. */
  SERVER,
  /** Nothing else. */
  WORKER
}
