package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Raft's tuning. No timeout grows with the number of voters.
 *
 * @param electionTimeoutNanos the silence after which a follower gives up its leader
 * @param maxDirectCount the largest group in which a leader or candidate uses no relays
 * @param snapshotEntryCount the committed entries after which the log is compacted
 * @param maxAppendBytes the limit on the entries of one message, unless it has only one
 */
record RaftSettings(
    long electionTimeoutNanos, int maxDirectCount, int snapshotEntryCount, int maxAppendBytes) {
  /** How long a relay collects replies before it forwards them. */
  static final long RELAY_LINGER_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_HEARTBEAT_NANOS = MILLISECONDS.toNanos(500);
  private static final long DIRECT_SLOT_NANOS = MILLISECONDS.toNanos(90);
  private static final long RELAYED_SLOT_NANOS = MILLISECONDS.toNanos(250);

  static RaftSettings createDefault(Duration electionTimeout) {
    return new RaftSettings(electionTimeout.toNanos(), 63, 256, 4 << 20);
  }

  long getHeartbeatNanos() {
    return Math.min(MAX_HEARTBEAT_NANOS, electionTimeoutNanos / 4);
  }

  /** Returns the first candidate's lead over the second: about the duration of a broadcast. */
  long getElectionSlotNanos(int voterCount) {
    return voterCount > maxDirectCount ? RELAYED_SLOT_NANOS : DIRECT_SLOT_NANOS;
  }
}
