package dev.gtflow.simulation.jobs;

import dev.gtflow.simulation.jobs.EventTimeJob.Item;
import dev.gtflow.simulation.jobs.EventTimeJob.TimedItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The results that the batch computation of an {@link EventTimeJob} has for one sink. */
public final class ExpectedResults {
  private final String sinkName;
  private final long maxDelayMillis;
  private final List<TimedItem> results;

  /** Interval joins emit a result up to {@code maxDelayMillis} after its time is complete. */
  ExpectedResults(String sinkName, List<TimedItem> results, long maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
    this.sinkName = sinkName;
    this.results = results;
  }

  public long countResultsBefore(long completeMillis) {
    return results.stream()
        .filter(timed -> timed.timeMillis() + maxDelayMillis < completeMillis)
        .count();
  }

  /** Describes an item that {@code actualItems} has more often than the batch. */
  public Optional<String> findWrongResult(List<Item> actualItems) {
    return findExcess(actualItems, results.stream().map(TimedItem::item).toList())
        .map(item -> sinkName + " has " + item + " more often than the batch computation");
  }

  /** Describes a result before {@code completeMillis} that {@code actualItems} lacks. */
  public Optional<String> findMissingResult(List<Item> actualItems, long completeMillis) {
    List<Item> dueItems =
        results.stream()
            .filter(timed -> timed.timeMillis() + maxDelayMillis < completeMillis)
            .map(TimedItem::item)
            .toList();
    return findExcess(dueItems, actualItems).map(item -> sinkName + " lacks " + item);
  }

  /** Returns the first of {@code items} by which they exceed the multiset {@code allowedItems}. */
  public static <T> Optional<T> findExcess(List<T> items, List<T> allowedItems) {
    Map<T, Integer> counts = new HashMap<>();
    allowedItems.forEach(item -> counts.merge(item, 1, Integer::sum));
    for (T item : items) {
      if (counts.merge(item, -1, Integer::sum) < 0) {
        return Optional.of(item);
      }
    }
    return Optional.empty();
  }
}
