package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.admin.EventTimeProgress;
import java.util.List;
import java.util.Map;

/**
 * What the event time of one task waits for.
 *
 * @param slowestProducers one for each stage that follows marks
 * @param windowEndMillisByStage the earliest end of each stage that has an open window
 */
public record EventTimeStatus(
    List<EventTimeProgress> slowestProducers, Map<String, Long> windowEndMillisByStage) {
  public static final EventTimeStatus NONE = new EventTimeStatus(List.of(), Map.of());
}
