package dev.gtflow.server.group;

import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSlice;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.group.SliceCommit;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The members and slices of one group. The member at index i of n gets the i-th of n equal hash
 * ranges. A slice moves only when its holder is idle or has timed out, so a key has one holder.
 */
final class ReaderGroup {
  static final int MAX_MEMBER_COUNT = 128;

  /** Members join slices only where they agree on the position, and each one costs a reader. */
  private static final int SPARE_SLICE_COUNT = 16;

  /**
   * The stored form.
   *
   * @param firstGenerationId tells the sink from a later one of the same name
   */
  record State(GroupId id, int firstGenerationId, List<Member> members, List<GroupSlice> slices) {}

  /** A member, with the sequence of its last request, and whether that one's commits applied. */
  record Member(long id, int timeoutMillis, long sequence, boolean isCommitted) {}

  /** What this epoch has heard from a member. The numbers count the group's requests. */
  private static final class Contact {
    long joinNumber;
    long lastNumber;
    long silentMillis;
    long gapMillis;
  }

  private final GroupId id;
  private final int firstGenerationId;
  private final RandomGenerator random;
  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final Map<Long, Contact> contacts = new HashMap<>();
  private List<GroupSlice> slices;
  private long requestCount;

  ReaderGroup(State state, RandomGenerator random) {
    this.random = random;
    id = state.id;
    firstGenerationId = state.firstGenerationId;
    slices = state.slices;
    state.members.forEach(member -> members.put(member.id, member));
  }

  static State createState(GroupId id, int firstGenerationId, String cursor) {
    return new State(
        id,
        firstGenerationId,
        List.of(),
        List.of(GroupSlice.createFree(HashRange.FULL, cursor, 0)));
  }

  State getState() {
    return new State(id, firstGenerationId, List.copyOf(members.values()), slices);
  }

  ListGroups.Group describeGroup() {
    return new ListGroups.Group(id, members.size(), slices);
  }

  int getMemberCount() {
    return members.size();
  }

  List<GroupSlice> getSlices() {
    return slices;
  }

  /** See {@link SyncMember.Response#gapMillis}. */
  long getGapMillis(long memberId) {
    return members.containsKey(memberId) ? getContact(memberId).gapMillis : 0;
  }

  /** Applies a request, and returns whether its commits have applied, now or before. */
  boolean syncMember(SyncMember request, long epoch) {
    long memberId = request.memberId();
    Member member = members.get(memberId);
    if (member == null && request.mode() == SyncMember.Mode.LEAVING) {
      return request.commits().isEmpty();
    }
    if (member == null && members.size() >= MAX_MEMBER_COUNT) {
      throw new RequestException(
          GroupErrors.LIMIT_EXCEEDED, "%s already has %d members".formatted(id, MAX_MEMBER_COUNT));
    }
    Contact contact = getContact(memberId);
    contact.lastNumber = ++requestCount;
    long silentMillis = contact.silentMillis;
    contact.silentMillis = 0;
    if (member == null) {
      contact.joinNumber = requestCount;
    }
    if (member == null || request.sequence() > member.sequence) {
      member =
          new Member(memberId, request.timeoutMillis(), request.sequence(), tryCommit(request));
      members.put(memberId, member);
      contact.gapMillis = silentMillis;
      if (request.mode() == SyncMember.Mode.LEAVING) {
        removeMember(memberId);
        return member.isCommitted;
      }
      if (request.mode() == SyncMember.Mode.IDLE && request.knownEpoch() == epoch) {
        revokeSlices(memberId);
      }
    }
    grantSlices(memberId);
    return member.isCommitted && request.sequence() == member.sequence;
  }

  /** See {@link SyncMember.Response#isSettled}. */
  boolean isSettled(long memberId) {
    if (!members.containsKey(memberId)) {
      return false;
    }
    HashRange share = computeShare(memberId);
    long joinNumber = getContact(memberId).joinNumber;
    return slices.stream()
            .allMatch(
                slice ->
                    (slice.memberId() == memberId) == startsIn(slice, share)
                        && !(slice.range().overlaps(share) && needsCut(slice, share)))
        && members.keySet().stream()
            .allMatch(other -> other == memberId || getContact(other).lastNumber > joinNumber);
  }

  /** Removes the members that have been silent for their timeouts, and returns their number. */
  int advanceTime(long elapsedMillis) {
    int memberCount = members.size();
    for (Member member : List.copyOf(members.values())) {
      Contact contact = getContact(member.id);
      // The member's request may have arrived just before the end of the first step.
      if (contact.silentMillis >= member.timeoutMillis) {
        removeMember(member.id);
      }
      contact.silentMillis += elapsedMillis;
    }
    return memberCount - members.size();
  }

  private Contact getContact(long memberId) {
    return contacts.computeIfAbsent(memberId, unused -> new Contact());
  }

  private void removeMember(long memberId) {
    members.remove(memberId);
    contacts.remove(memberId);
    updateSlices(slice -> slice.memberId() == memberId ? slice.release() : slice);
  }

  private boolean tryCommit(SyncMember request) {
    List<GroupSlice> updated = new ArrayList<>(slices);
    for (SliceCommit commit : request.commits()) {
      List<Long> leaseIds =
          updated.stream()
              .map(slice -> slice.memberId() == request.memberId() ? slice.leaseId() : 0)
              .toList();
      int index = Collections.indexOfSubList(leaseIds, commit.leaseIds());
      if (index < 0) {
        return false;
      }
      List<GroupSlice> parts = updated.subList(index, index + commit.leaseIds().size());
      GroupSlice committed =
          new GroupSlice(
              new HashRange(
                  parts.get(0).range().start(), parts.get(parts.size() - 1).range().end()),
              commit.cursor(),
              commit.generationId(),
              request.memberId(),
              parts.size() == 1 ? parts.get(0).leaseId() : drawLeaseId());
      parts.clear();
      parts.add(committed);
    }
    slices = List.copyOf(updated);
    return true;
  }

  private void revokeSlices(long memberId) {
    HashRange share = computeShare(memberId);
    updateSlices(
        slice ->
            slice.memberId() == memberId && (!startsIn(slice, share) || needsCut(slice, share))
                ? slice.release()
                : slice);
  }

  private void grantSlices(long memberId) {
    HashRange share = computeShare(memberId);
    cutFreeSlice(share.start());
    cutFreeSlice(share.end());
    updateSlices(
        slice ->
            slice.memberId() == GroupSlice.NO_MEMBER && startsIn(slice, share)
                ? slice.grantTo(memberId, drawLeaseId())
                : slice);
  }

  /** Both parts keep the cursor, which is valid for any part of its range. */
  private void cutFreeSlice(long hash) {
    List<GroupSlice> updated = new ArrayList<>();
    for (GroupSlice slice : slices) {
      HashRange range = slice.range();
      if (slice.memberId() == GroupSlice.NO_MEMBER
          && range.start() < hash
          && hash < range.end()
          && mayCut()) {
        Stream.of(new HashRange(range.start(), hash), new HashRange(hash, range.end()))
            .map(part -> GroupSlice.createFree(part, slice.cursor(), slice.generationId()))
            .forEach(updated::add);
      } else {
        updated.add(slice);
      }
    }
    slices = List.copyOf(updated);
  }

  private boolean mayCut() {
    return slices.size() < 2 * members.size() + SPARE_SLICE_COUNT;
  }

  private boolean needsCut(GroupSlice slice, HashRange share) {
    return mayCut() && !share.containsRange(slice.range());
  }

  private static boolean startsIn(GroupSlice slice, HashRange share) {
    return share.containsHash((int) slice.range().start());
  }

  private HashRange computeShare(long memberId) {
    return HashRange.createEqual(List.copyOf(members.keySet()).indexOf(memberId), members.size());
  }

  private void updateSlices(UnaryOperator<GroupSlice> update) {
    slices = slices.stream().map(update).toList();
  }

  /** A counter could repeat an id after a restore of older disks. */
  private long drawLeaseId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
