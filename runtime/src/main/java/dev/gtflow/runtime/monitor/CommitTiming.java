package dev.gtflow.runtime.monitor;

import dev.gtflow.protocol.env.Network;

/** The last finished commit, and the start of the oldest one in flight or {@link Network#NEVER}. */
public record CommitTiming(long lastDurationNanos, long lastEndNanos, long pendingStartNanos) {
  public static final CommitTiming NONE = new CommitTiming(0, Network.NEVER, Network.NEVER);
}
