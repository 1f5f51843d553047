package dev.gtflow.connectors.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one reader saw of the sink {@code segments}. In round N each truck sends one event with seq
 * N that closes a segment, so any loss, repeat or reordering makes a segment's two numbers differ
 * or leave their sequence.
 */
final class SegmentHistory {
  static final int TRUCKS_PER_INPUT = 250;
  static final int TRUCK_COUNT = 2 * TRUCKS_PER_INPUT;

  private final Map<String, Integer> countsByTruck = new HashMap<>();

  /** Returns one input's lines of a round, counted from 1. */
  static List<String> createRound(String truckPrefix, int round) {
    return IntStream.range(0, TRUCKS_PER_INPUT)
        .mapToObj(truck -> truckPrefix + truck + "," + round + ",0,41.0,-87.0,0,0,0,0,,0")
        .toList();
  }

  void checkSegment(JsonNode segment) {
    int expected = countsByTruck.merge(segment.get("truckId").asText(), 1, Integer::sum);
    assertThat(List.of(segment.get("segmentNo").asInt(), segment.get("firstSeq").asInt()))
        .as(segment::toString)
        .containsOnly(expected);
  }

  /** Returns how many rounds have arrived for every truck. */
  int countCompleteRounds() {
    return countsByTruck.size() < TRUCK_COUNT ? 0 : Collections.min(countsByTruck.values());
  }
}
