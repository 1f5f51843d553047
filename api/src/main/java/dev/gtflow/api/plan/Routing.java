package dev.gtflow.api.plan;

/** How a sender chooses the receiving partition of a record. */
public enum Routing {
  /** By {@link dev.gtflow.api.codec.Partitioner}, on the key of the receiving stage. */
  HASH,
  /** The sender's partition modulo the receiver count, which is a fixed route for every key. */
  FORWARD,
  /** Any receiver with credit. */
  ANY
}
