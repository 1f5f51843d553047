package dev.gtflow.bench.check;

import dev.gtflow.bench.workload.EventFunction;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * The specification's deduplication for one truck, which compares all fields without hashing.
 *
 * <p>Consecutive events that equal those of the {@link EventFunction} are held as a range of
 * indexes, and computed again when a line may repeat one. Any other event is stored. So the result
 * is exact for all input, and generated input needs constant memory for each truck.
 */
final class RememberedEvents {
  private static final Comparator<InputEvent> EVENT_ORDER =
      Comparator.comparingLong(InputEvent::timeMs)
          .thenComparingLong(InputEvent::seq)
          .thenComparingLong(InputEvent::latitude)
          .thenComparingLong(InputEvent::longitude)
          .thenComparingLong(InputEvent::odometerM)
          .thenComparingLong(InputEvent::fuelMl)
          .thenComparingLong(InputEvent::speedTenths)
          .thenComparing(InputEvent::isIgnitionOn)
          .thenComparingLong(InputEvent::temperatureTenths)
          .thenComparingLong(InputEvent::planId);

  /** Keeps the event function's arithmetic from overflowing. */
  private static final long MAX_INDEX = Integer.MAX_VALUE;

  private final long dedupMillis;
  private final EventFunction events;
  private final long truckSeed;
  private final TreeSet<InputEvent> storedEvents = new TreeSet<>(EVENT_ORDER);
  private int storedCount;
  private long oldestStoredMs = Long.MAX_VALUE;
  private long newestMs;
  private long startIndex;
  private long endIndex;

  RememberedEvents(JobSettings settings, String truckId) {
    dedupMillis = settings.dedupMillis();
    events = settings.events();
    truckSeed = events.computeTruckSeed(truckId);
  }

  /** Returns the number of distinct accepted events within the window. */
  long getEventCount() {
    return endIndex - startIndex + storedCount;
  }

  /** Returns how many of those take memory. */
  int getStoredCount() {
    return storedCount;
  }

  /** Returns false if {@code event} is a duplicate. */
  boolean tryAcceptEvent(InputEvent event) {
    if (event.timeMs() < newestMs - dedupMillis) {
      return true;
    }
    long index = event.seq() - events.getFirstSeq(truckSeed);
    boolean isComputable =
        index >= 0 && index <= MAX_INDEX && event.hasValues(events.computeEvent(truckSeed, index));
    if (event.timeMs() <= newestMs
        && ((isComputable && index >= startIndex && index < endIndex)
            || storedEvents.contains(event))) {
      return false;
    }
    if (isComputable && (index == endIndex || startIndex == endIndex)) {
      startIndex = startIndex == endIndex ? index : startIndex;
      endIndex = index + 1;
    } else {
      storedEvents.add(event);
      storedCount++;
      oldestStoredMs = Math.min(oldestStoredMs, event.timeMs());
    }
    newestMs = Math.max(newestMs, event.timeMs());
    expireBefore(newestMs - dedupMillis);
    return true;
  }

  private void expireBefore(long minTimeMs) {
    while (startIndex < endIndex && events.computeTimeMillis(truckSeed, startIndex) < minTimeMs) {
      startIndex++;
    }
    while (oldestStoredMs < minTimeMs) {
      storedEvents.pollFirst();
      storedCount--;
      oldestStoredMs = storedCount == 0 ? Long.MAX_VALUE : storedEvents.first().timeMs();
    }
  }
}
