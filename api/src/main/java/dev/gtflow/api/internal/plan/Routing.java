package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.StageKind;

/** How a sender chooses the receiving partition of a record. */
public enum Routing {
  /** By {@link dev.gtflow.api.codec.Partitioner}, on the key of the receiving stage. */
  HASH,
  /**
   * By the hash that each record {@link OrderOrigins#carriesHash carries}, or else the sender's
   * partition modulo the receiver count. Either is a fixed route for every key.
   */
  FORWARD,
  /** Any receiver with credit. */
  ANY,
  /** Every receiver. */
  BROADCAST;

  /** Returns the routing that {@code channel} has whenever it is not fused. */
  public static Routing of(JobGraph graph, Channel channel) {
    if (graph.getStage(channel.toStage()).kind() == StageKind.BROADCAST_JOIN
        && channel.inputIndex() == 1) {
      return BROADCAST;
    }
    if (graph.getStage(channel.toStage()).key().isPresent()) {
      return HASH;
    }
    return channel.type().ordering().isOrdered() ? FORWARD : ANY;
  }
}
