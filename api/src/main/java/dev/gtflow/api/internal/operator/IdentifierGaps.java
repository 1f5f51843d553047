package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ValueState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The identifiers below a key's highest that have not arrived. Behind an order of arrival, which
 * earlier releases accepted before {@code deduplicate}, they tell a new record from a repeat.
 */
final class IdentifierGaps {
  private static final int MAX_GAP_COUNT = 256;
  private static final int MAX_RECENT_COUNT = 16;

  /** The identifiers from {@code first} to {@code last}, both included. */
  private record Range(long first, long last) {
    boolean contains(long id) {
      return first <= id && id <= last;
    }
  }

  /**
   * The ascending gaps of one key.
   *
   * @param bounds two fixed-width numbers for each, which a repeat searches without decoding
   * @param forgotten covers the gaps that exceeded the limit
   * @param isUnordered whether a record has ever filled a gap
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record History(byte[] bounds, Optional<Range> forgotten, boolean isUnordered) {
    boolean hasGapAt(long id) {
      for (ByteBuffer buffer = ByteBuffer.wrap(bounds);
          buffer.hasRemaining() && buffer.getLong() <= id; ) {
        if (id <= buffer.getLong()) {
          return true;
        }
      }
      return false;
    }
  }

  private static final History EMPTY = new History(new byte[0], Optional.empty(), false);

  private final ValueState<History> history;

  /** The gaps that follow {@link #history}. With sparse identifiers, every record adds one. */
  private final ValueState<List<Range>> recentGaps;

  IdentifierGaps(InternalStates states) {
    history = states.getInternalValueWithFallback("gaps", Codecs.ofRecord(History.class));
    recentGaps =
        states.getInternalValueWithFallback(
            "recent-gaps", Codecs.ofList(Codecs.ofRecord(Range.class)));
  }

  /** Records that the identifiers from {@code first} to before {@code end} have not arrived. */
  void addGap(long first, long end) {
    if (first < end) {
      List<Range> gaps = new ArrayList<>(recentGaps.getOrDefault(List.of()));
      gaps.add(new Range(first, end - 1));
      recentGaps.set(gaps);
      if (gaps.size() == MAX_RECENT_COUNT) {
        History current = history.getOrDefault(EMPTY);
        storeGaps(listGaps(current), current.forgotten, current.isUnordered);
      }
    }
  }

  /**
   * Returns whether {@code id} arrives for the first time. Among forgotten gaps, it is a repeat if
   * the key's identifiers have always ascended, and otherwise an exception.
   */
  boolean tryFillGap(long id) {
    History current = history.getOrDefault(EMPTY);
    if (current.isUnordered && current.forgotten.filter(range -> range.contains(id)).isPresent()) {
      throw new IllegalStateException(
          "identifier %d is more than %d gaps behind its key's highest, and may be new or a repeat, since the input has the order of arrival; enable this stage's dead letters, and then correct the violation that status names"
              .formatted(id, MAX_GAP_COUNT));
    }
    if (!current.hasGapAt(id)
        && recentGaps.getOrDefault(List.of()).stream().noneMatch(gap -> gap.contains(id))) {
      return false;
    }
    List<Range> gaps = new ArrayList<>();
    for (Range gap : listGaps(current)) {
      if (gap.first < id) {
        gaps.add(new Range(gap.first, Math.min(gap.last, id - 1)));
      }
      if (gap.last > id) {
        gaps.add(new Range(Math.max(gap.first, id + 1), gap.last));
      }
    }
    storeGaps(gaps, current.forgotten, /* isUnordered= */ true);
    return true;
  }

  void clearGaps() {
    history.clear();
    recentGaps.clear();
  }

  private List<Range> listGaps(History current) {
    List<Range> gaps = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(current.bounds); buffer.hasRemaining(); ) {
      gaps.add(new Range(buffer.getLong(), buffer.getLong()));
    }
    gaps.addAll(recentGaps.getOrDefault(List.of()));
    return gaps;
  }

  private void storeGaps(List<Range> gaps, Optional<Range> forgotten, boolean isUnordered) {
    int excessCount = Math.max(0, gaps.size() - MAX_GAP_COUNT);
    ByteBuffer bounds = ByteBuffer.allocate((gaps.size() - excessCount) * 2 * Long.BYTES);
    gaps.subList(excessCount, gaps.size())
        .forEach(gap -> bounds.putLong(gap.first).putLong(gap.last));
    history.set(
        new History(
            bounds.array(),
            excessCount == 0
                ? forgotten
                : Optional.of(
                    new Range(forgotten.orElse(gaps.get(0)).first, gaps.get(excessCount - 1).last)),
            isUnordered));
    recentGaps.clear();
  }
}
