package dev.gtflow.connectors.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Numbers the records of a Kafka partition for the job, which recognizes a repeat by its number.
 * That is the offset, plus a shift where a truncation has made Kafka use offsets again.
 *
 * @param shiftsByOffset each applies from its offset up to the next; offsets before the first have
 *     none
 */
record OffsetNumbering(NavigableMap<Long, Long> shiftsByOffset) {
  static final OffsetNumbering IDENTITY = new OffsetNumbering(Collections.emptyNavigableMap());

  static OffsetNumbering decode(List<String> fields) {
    NavigableMap<Long, Long> shifts = new TreeMap<>();
    for (int index = 0; index < fields.size(); index += 2) {
      shifts.put(Long.parseLong(fields.get(index)), Long.parseLong(fields.get(index + 1)));
    }
    return new OffsetNumbering(shifts);
  }

  /** Returns each offset and its shift, each after a space. */
  String encode() {
    return shiftsByOffset.entrySet().stream()
        .map(shift -> " " + shift.getKey() + " " + shift.getValue())
        .collect(Collectors.joining());
  }

  long computeSequence(long offset) {
    Map.Entry<Long, Long> shift = shiftsByOffset.floorEntry(offset);
    return offset + (shift == null ? 0 : shift.getValue());
  }

  /** Returns the offset after a record, given the number after it, unless that was truncated. */
  OptionalLong findEndOffset(long endSequence) {
    Map.Entry<Long, Long> last =
        shiftsByOffset.isEmpty() ? Map.entry(0L, 0L) : shiftsByOffset.lastEntry();
    long offset = endSequence - last.getValue();
    return offset > last.getKey() ? OptionalLong.of(offset) : OptionalLong.empty();
  }

  /**
   * Gives {@code offset} the number {@code sequence}, and drops shifts that end by {@code
   * firstOffset}.
   */
  OffsetNumbering renumberFrom(long offset, long sequence, long firstOffset) {
    NavigableMap<Long, Long> shifts = new TreeMap<>(shiftsByOffset.headMap(offset, false));
    shifts.put(offset, sequence - offset);
    shifts.headMap(Objects.requireNonNullElse(shifts.floorKey(firstOffset), 0L), false).clear();
    return new OffsetNumbering(shifts);
  }
}
