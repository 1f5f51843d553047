package dev.gtflow.client;

import dev.gtflow.protocol.wire.WireFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The content of a group member's next request. An HTTP client holds it between requests.
 *
 * @param sequence see {@link SyncMember#sequence}
 * @param knownEpoch see {@link SyncMember#knownEpoch}
 * @param positions those to commit, in hash order
 */
public record MemberState(long memberId, long sequence, long knownEpoch, List<Position> positions) {
  private static final int FORMAT_VERSION = 1;

  /** A position in one slice; see {@link GroupSlice}. */
  public record Position(long leaseId, String cursor, int generationId) {}

  public static MemberState createNew(RandomGenerator random) {
    return new MemberState(random.nextLong(1, Long.MAX_VALUE), 0, 0, List.of());
  }

  /** Parses the result of {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static MemberState decode(String text) {
    MemberState state =
        TokenText.decode(
            MemberState.class,
            text,
            Map.of(FORMAT_VERSION, WireFormat.of(MemberState.class)::decode));
    state.positions.forEach(position -> Cursor.decode(position.cursor));
    return state;
  }

  public String encode() {
    return TokenText.encode(MemberState.class, FORMAT_VERSION, this);
  }

  public MemberState createNext(long epoch, List<Position> newPositions) {
    return new MemberState(memberId, sequence + 1, epoch, newPositions);
  }
}
