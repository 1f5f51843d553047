package dev.gtflow.client;

import dev.gtflow.protocol.group.SyncMember;
import java.time.Duration;

/**
 * The settings of a member of a reader group.
 *
 * @param isFollowing whether to wait for new records instead of ending
 * @param timeout how long the member may be dead or cut off before its keys move; 2 s to 10 min
 * @param processingTimeout how long the caller may neither poll nor commit before its keys move
 * @param pollDuration how long the caller should take for the records of one poll, whose number
 *     follows its speed. Keys move to a new member only between two polls
 */
public record GroupOptions(
    boolean isFollowing, Duration timeout, Duration processingTimeout, Duration pollDuration) {
  /** Never ends. */
  public static final GroupOptions FOLLOW =
      new GroupOptions(
          true,
          Duration.ofMillis(SyncMember.DEFAULT_TIMEOUT_MILLIS),
          Duration.ofMinutes(5),
          Duration.ofSeconds(1));

  /** Ends once the member has read what its keys had when it got them. */
  public static final GroupOptions TO_END =
      new GroupOptions(false, FOLLOW.timeout, FOLLOW.processingTimeout, FOLLOW.pollDuration);

  public GroupOptions withTimeout(Duration newTimeout) {
    return new GroupOptions(isFollowing, newTimeout, processingTimeout, pollDuration);
  }

  public GroupOptions withProcessingTimeout(Duration newTimeout) {
    return new GroupOptions(isFollowing, timeout, newTimeout, pollDuration);
  }

  public GroupOptions withPollDuration(Duration duration) {
    return new GroupOptions(isFollowing, timeout, processingTimeout, duration);
  }
}
