package dev.gtflow.protocol.group;

import dev.gtflow.protocol.range.HashRange;

/**
 * A group's committed position in one hash range. A group's slices divide all hashes.
 *
 * @param cursor an encoded cursor of this range or a wider one; empty for the oldest records
 * @param generationId the cursor has finished all generations before this task group
 * @param memberId the member that holds the slice, or {@link #NO_MEMBER}
 * @param leaseId random, and new whenever the slice is granted or its range changes
 */
public record GroupSlice(
    HashRange range, String cursor, int generationId, long memberId, long leaseId) {
  public static final long NO_MEMBER = 0;

  public static GroupSlice createFree(HashRange range, String cursor, int generationId) {
    return new GroupSlice(range, cursor, generationId, NO_MEMBER, 0);
  }

  public GroupSlice release() {
    return createFree(range, cursor, generationId);
  }

  public GroupSlice grantTo(long newMemberId, long newLeaseId) {
    return new GroupSlice(range, cursor, generationId, newMemberId, newLeaseId);
  }
}
