package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The identifiers below a key's highest that have not arrived. Behind an order of arrival, which
 * earlier releases accepted before {@code deduplicate}, they tell a new record from a repeat.
 */
final class IdentifierGaps {
  private static final int MAX_GAP_COUNT = 256;

  /** The identifiers from {@code first} to {@code last}, both included. */
  private record Range(long first, long last) {
    boolean contains(long id) {
      return first <= id && id <= last;
    }
  }

  /** The ascending gaps, and the range that covers those which exceeded the limit. */
  private record History(List<Range> gaps, Optional<Range> forgotten) {}

  private static final History EMPTY = new History(List.of(), Optional.empty());

  private final ValueState<History> history;

  IdentifierGaps(InternalStates states) {
    history = states.getInternalValueWithFallback("gaps", Codecs.ofRecord(History.class));
  }

  /** Records that the identifiers from {@code first} to before {@code end} have not arrived. */
  void addGap(long first, long end) {
    if (first < end) {
      History current = history.getOrDefault(EMPTY);
      List<Range> gaps = new ArrayList<>(current.gaps);
      gaps.add(new Range(first, end - 1));
      storeGaps(gaps, current.forgotten);
    }
  }

  /** Returns whether {@code id} arrives for the first time, or throws if that is unknown. */
  boolean tryFillGap(long id) {
    History current = history.getOrDefault(EMPTY);
    if (current.forgotten.filter(range -> range.contains(id)).isPresent()) {
      throw new IllegalStateException(
          "identifier %d is more than %d gaps behind its key's highest, and may be new or a repeat, since the input has the order of arrival; enable this stage's dead letters, and then correct the violation that status names"
              .formatted(id, MAX_GAP_COUNT));
    }
    if (current.gaps.stream().noneMatch(gap -> gap.contains(id))) {
      return false;
    }
    List<Range> gaps = new ArrayList<>();
    for (Range gap : current.gaps) {
      if (gap.first < id) {
        gaps.add(new Range(gap.first, Math.min(gap.last, id - 1)));
      }
      if (gap.last > id) {
        gaps.add(new Range(Math.max(gap.first, id + 1), gap.last));
      }
    }
    storeGaps(gaps, current.forgotten);
    return true;
  }

  void clearGaps() {
    history.clear();
  }

  private void storeGaps(List<Range> gaps, Optional<Range> forgotten) {
    if (gaps.size() <= MAX_GAP_COUNT) {
      history.set(new History(gaps, forgotten));
    } else {
      Range oldest = gaps.remove(0);
      history.set(
          new History(gaps, Optional.of(new Range(forgotten.orElse(oldest).first, oldest.last))));
    }
  }
}
