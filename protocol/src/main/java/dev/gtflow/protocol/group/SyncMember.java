package dev.gtflow.protocol.group;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;

/**
 * A member's only request: it joins the group, stays in it, commits, and gets its slices.
 *
 * @param sequence rises with each request of the member. A repeat neither commits nor revokes
 * @param knownEpoch that of the member's last response. Only then can the task tell a repeat, since
 *     it stores a sequence only with a change, so other requests revoke nothing
 * @param timeoutMillis how long the member may be silent before it loses its slices
 * @param commits all or none of them apply
 */
@MessageType(id = 440)
public record SyncMember(
    TaskId task,
    GroupId group,
    long memberId,
    long sequence,
    long knownEpoch,
    int timeoutMillis,
    Mode mode,
    List<SliceCommit> commits)
    implements Message {
  public static final int DEFAULT_TIMEOUT_MILLIS = 6_000;
  public static final int MIN_TIMEOUT_MILLIS = 2_000;
  public static final int MAX_TIMEOUT_MILLIS = 600_000;

  /** What may happen to the member's slices after its commits. */
  public enum Mode {
    /** It is processing records, and keeps its slices. */
    BUSY,
    /** It returns no record until the response, so other members may get its slices. */
    IDLE,
    LEAVING
  }

  /**
   * The group's durable state.
   *
   * @param isCommitted false if the member had lost a lease of its commits
   * @param isSettled whether the member holds exactly its share, and every other member has made a
   *     request since it joined
   * @param gapMillis about the time for which this epoch had not heard from the member before
   */
  public record Response(
      long taskEpoch,
      boolean isCommitted,
      boolean isSettled,
      long gapMillis,
      List<GroupSlice> slices)
      implements TaskResponse {}
}
