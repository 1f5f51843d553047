package dev.gtflow.control.raft;

import java.time.Instant;
import java.time.InstantSource;

/**
 * MicroRaft's clock. A follower refuses votes until its leader's last heartbeat is a timeout old by
 * this clock, which stands still until {@link ElectionTimer} gives the leader up.
 */
final class StickinessClock implements InstantSource {
  private Instant now = Instant.ofEpochSecond(RaftExecutor.DISABLED_TIMER_SECONDS);

  void expireLeader() {
    now = now.plusSeconds(RaftExecutor.DISABLED_TIMER_SECONDS);
  }

  @Override
  public Instant instant() {
    return now;
  }
}
