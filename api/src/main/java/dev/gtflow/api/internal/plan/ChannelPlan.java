package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;

/**
 * A channel between two chains.
 *
 * @param id the channel's index in the job graph
 * @param exactlyOnce whether the receiver keeps durable positions. It is false for an exactly-once
 *     channel into a chain without checkpoints, since that chain's outputs are all at-least-once.
 */
public record ChannelPlan(
    int id, Channel channel, int fromGroupId, int toGroupId, Routing routing, boolean exactlyOnce) {
  /** Returns whether the receiver must process each sender's records in sequence. */
  public boolean isOrdered() {
    return channel.type().ordering().isOrdered() || channel.type().isComplete();
  }
}
