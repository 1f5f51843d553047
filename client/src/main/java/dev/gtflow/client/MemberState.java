package dev.gtflow.client;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The content of a group member's next request.
 *
 * @param sequence see {@code SyncMember.sequence}
 * @param knownEpoch see {@code SyncMember.knownEpoch}
 * @param positions those to commit, in hash order
 */
public record MemberState(long memberId, long sequence, long knownEpoch, List<Position> positions) {
  /** A position in one slice; see {@code GroupSlice}. */
  public record Position(long leaseId, String cursor, int generationId) {}

  public static MemberState createNew(RandomGenerator random) {
    return new MemberState(random.nextLong(1, Long.MAX_VALUE), 0, 0, List.of());
  }

  public MemberState createNext(long epoch, List<Position> newPositions) {
    return new MemberState(memberId, sequence + 1, epoch, newPositions);
  }
}
