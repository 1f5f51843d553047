package dev.gtflow.protocol.admin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How many records a stage has treated specially.
 *
 * @param kind such as {@code dropped} or {@code late}, in all, or {@code held}, at present
 */
public record RecordCount(String stage, String kind, long count) {
  public static final String PENDING_CALLS = "pending-calls";

  /** Adds the counts of each stage and kind, and omits the sums of 0. */
  public static List<RecordCount> sumCounts(Stream<RecordCount> counts) {
    Map<List<String>, Long> sums = new LinkedHashMap<>();
    counts.forEach(part -> sums.merge(List.of(part.stage, part.kind), part.count, Long::sum));
    return sums.entrySet().stream()
        .filter(sum -> sum.getValue() != 0)
        .map(sum -> new RecordCount(sum.getKey().get(0), sum.getKey().get(1), sum.getValue()))
        .toList();
  }

  @Override
  public String toString() {
    return "Stage \"%s\": %d %s records".formatted(stage, count, kind);
  }
}
