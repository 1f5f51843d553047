package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import java.time.Instant;

/**
 * Schedules the work of an event-time stage. Its default timer fires when the input is complete
 * before the deadline, and passes on how far it is complete. Its clock is the highest such time.
 */
public final class EventTimers {
  private EventTimers() {}

  static void setIfEarlier(KeyedContext<?> stage, long dueMillis) {
    KeyedTimer timer = stage.getDefaultTimer();
    if (!timer.isSet() || dueMillis < timer.getTimeMillis()) {
      timer.set(dueMillis);
    }
  }

  /** Returns whether to do the key's next work now, and otherwise sets the timer for it. */
  static boolean continueOrWait(KeyedContext<?> stage, long dueMillis, long completeMillis) {
    if (dueMillis == Long.MAX_VALUE) {
      return false;
    }
    if (dueMillis > completeMillis || stage.shouldYield()) {
      stage.setTimer(dueMillis);
      return false;
    }
    return true;
  }

  /** Throws if the stage may have emitted results that {@code event} would change. */
  public static void requireIncompleteTime(KeyedContext<?> stage, Event<?> event) {
    if (event.timeMillis() < stage.getCurrentTimeMillis()) {
      throw new IllegalStateException(
          "the results for event time %s are already final; a producer that an upgrade adds needs a start time that is not yet complete"
              .formatted(Instant.ofEpochMilli(event.timeMillis())));
    }
  }
}
