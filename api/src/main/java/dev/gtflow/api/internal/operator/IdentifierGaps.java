package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The identifiers below a key's highest that have not arrived. Behind an order of arrival, which
 * earlier releases accepted before {@code deduplicate}, they tell a new record from a repeat.
 */
final class IdentifierGaps {
  private static final int MAX_HISTORY_BYTES = 4096;
  private static final int MAX_RECENT_COUNT = 16;

  /** The identifiers from {@code first} to {@code last}, both included. */
  private record Range(long first, long last) {
    static Range readAfter(long previousId, Decoder decoder) {
      long first = previousId + decoder.readUnsigned();
      return new Range(first, first + decoder.readUnsigned());
    }

    void writeAfter(long previousId, Encoder encoder) {
      encoder.writeUnsigned(first - previousId);
      encoder.writeUnsigned(last - first);
    }

    boolean contains(long id) {
      return first <= id && id <= last;
    }
  }

  /**
   * The ascending gaps of one key.
   *
   * @param deltas each bound as its distance from the previous one
   * @param lastId the last bound
   * @param forgotten covers the gaps that exceeded the limit
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record History(byte[] deltas, long lastId, Optional<Range> forgotten) {
    long getBaseId() {
      return forgotten.map(Range::last).orElse(Long.MIN_VALUE);
    }

    boolean hasGapAt(long id) {
      Decoder decoder = new Decoder().reset(deltas, 0, deltas.length);
      for (long previousId = getBaseId(); id <= lastId && decoder.getRemaining() > 0; ) {
        Range gap = Range.readAfter(previousId, decoder);
        if (id <= gap.last) {
          return gap.contains(id);
        }
        previousId = gap.last;
      }
      return false;
    }

    List<Range> listGaps() {
      List<Range> gaps = new ArrayList<>();
      Decoder decoder = new Decoder().reset(deltas, 0, deltas.length);
      for (long previousId = getBaseId(); decoder.getRemaining() > 0; ) {
        Range gap = Range.readAfter(previousId, decoder);
        gaps.add(gap);
        previousId = gap.last;
      }
      return gaps;
    }

    History replaceGaps(List<Range> gaps) {
      return new History(new byte[0], getBaseId(), forgotten).appendGaps(gaps);
    }

    History appendGaps(List<Range> gaps) {
      Encoder encoder = new Encoder();
      encoder.writeRaw(deltas, 0, deltas.length);
      long previousId = lastId;
      for (Range gap : gaps) {
        gap.writeAfter(previousId, encoder);
        previousId = gap.last;
      }
      Decoder decoder = new Decoder().reset(encoder.getArray(), 0, encoder.getLength());
      Optional<Range> removed = forgotten;
      for (long baseId = getBaseId(); decoder.getRemaining() > MAX_HISTORY_BYTES; ) {
        Range oldest = Range.readAfter(baseId, decoder);
        baseId = oldest.last;
        removed = Optional.of(new Range(removed.orElse(oldest).first, baseId));
      }
      return new History(Codecs.BYTES.readRecord(decoder), previousId, removed);
    }
  }

  private static final History EMPTY = new History(new byte[0], Long.MIN_VALUE, Optional.empty());

  private final ValueState<History> history;

  /** The gaps that follow {@link #history}. With sparse identifiers, every record adds one. */
  private final ValueState<List<Range>> recentGaps;

  IdentifierGaps(InternalStates states) {
    history = states.getInternalValue("gaps", Codecs.ofRecord(History.class));
    recentGaps =
        states.getInternalValue("recent-gaps", Codecs.ofList(Codecs.ofRecord(Range.class)));
  }

  /** Records that the identifiers from {@code first} to before {@code end} have not arrived. */
  void addGap(long first, long end) {
    if (first < end) {
      List<Range> gaps = new ArrayList<>(recentGaps.getOrDefault(List.of()));
      gaps.add(new Range(first, end - 1));
      recentGaps.set(gaps);
      if (gaps.size() == MAX_RECENT_COUNT) {
        history.set(history.getOrDefault(EMPTY).appendGaps(gaps));
        recentGaps.clear();
      }
    }
  }

  /**
   * Returns whether {@code id} arrives for the first time.
   *
   * @throws IllegalStateException if {@code id} lies among forgotten gaps, where that is unknown
   */
  boolean tryFillGap(long id) {
    History current = history.getOrDefault(EMPTY);
    if (current.forgotten.filter(range -> range.contains(id)).isPresent()) {
      throw new IllegalStateException(
          "identifier %d precedes the %d bytes of gaps that its key stores, and may be new or a repeat, since the input has the order of arrival; enable this stage's dead letters, and then correct the violation that status names"
              .formatted(id, MAX_HISTORY_BYTES));
    }
    List<Range> recent = recentGaps.getOrDefault(List.of());
    if (!current.hasGapAt(id) && recent.stream().noneMatch(gap -> gap.contains(id))) {
      return false;
    }
    List<Range> oldGaps = current.listGaps();
    oldGaps.addAll(recent);
    List<Range> gaps = new ArrayList<>();
    for (Range gap : oldGaps) {
      if (gap.first < id) {
        gaps.add(new Range(gap.first, Math.min(gap.last, id - 1)));
      }
      if (gap.last > id) {
        gaps.add(new Range(Math.max(gap.first, id + 1), gap.last));
      }
    }
    history.set(current.replaceGaps(gaps));
    recentGaps.clear();
    return true;
  }

  void clearGaps() {
    history.clear();
    recentGaps.clear();
  }
}
