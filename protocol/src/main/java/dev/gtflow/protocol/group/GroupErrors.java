package dev.gtflow.protocol.group;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Set;

/** The error codes of reader groups. */
public final class GroupErrors {
  /** The member has lost its keys, so the records since its last commit are delivered again. */
  public static final String SUPERSEDED = "member_superseded";

  public static final String UNKNOWN_GROUP = "unknown_group";

  /** A group with members cannot be reset or deleted. */
  public static final String GROUP_ACTIVE = "group_active";

  /** The job has too many groups, or the group too many members. */
  public static final String LIMIT_EXCEEDED = "group_limit_exceeded";

  public static final String INVALID_REQUEST = "invalid_group_request";

  private GroupErrors() {}

  public static RequestException createSupersededError(GroupId group) {
    return new RequestException(
        SUPERSEDED,
        "this member of %s exceeded its timeout and lost its keys; the records since its last commit are delivered again"
            .formatted(group));
  }

  public static RequestException createUnknownGroupError(GroupId group) {
    return new RequestException(UNKNOWN_GROUP, "there is no " + group);
  }

  /** A member has no cursor of its own that it could omit or replace. */
  public static RequestException addRemedy(RequestException failure, GroupId group) {
    return Set.of(ReadRequest.CURSOR_TRIMMED, ReadRequest.INVALID_CURSOR)
            .contains(failure.getCode())
        ? new RequestException(
            failure.getCode(),
            "%s cannot continue until \"gtflow group reset\" moves it: %s"
                .formatted(group, failure.getMessage()))
        : failure;
  }
}
