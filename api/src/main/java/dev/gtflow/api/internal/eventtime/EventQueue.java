package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.RowState;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Each key's events, sorted by time and then by encoding. Those that arrive in order take constant
 * time in a list, which spills to disk; only the others enter a heap.
 */
final class EventQueue<T> {
  private enum Field {
    LAST_TIME_MILLIS
  }

  private final Comparator<Event<T>> order;
  private final RowState<Field> row;
  private final ListState<Event<T>> orderedEvents;
  private final StateHeap<Event<T>> otherEvents;

  EventQueue(KeyedContext<?> context, String name, Codec<T> codec) {
    order =
        Comparator.<Event<T>>comparingLong(Event::timeMillis)
            .thenComparing(event -> codec.encode(event.value()), Arrays::compareUnsigned);
    row = context.getRowState(name + "-end", Field.class);
    orderedEvents = context.getListState(name, new EventCodec<>(codec));
    otherEvents = new StateHeap<>(context, name + "-heap", new EventCodec<>(codec), order);
  }

  void addEvent(Event<T> event) {
    if (orderedEvents.isEmpty() || event.timeMillis() > row.get(Field.LAST_TIME_MILLIS)) {
      row.set(Field.LAST_TIME_MILLIS, event.timeMillis());
      orderedEvents.add(event);
    } else {
      otherEvents.addElement(event);
    }
  }

  /** Returns the earliest time, or {@link Long#MAX_VALUE} if the queue is empty. */
  long getFirstTimeMillis() {
    return Math.min(
        getTimeMillis(orderedEvents.peekFirst()), getTimeMillis(otherEvents.peekFirst()));
  }

  Event<T> removeFirst() {
    Event<T> ordered = orderedEvents.peekFirst();
    Event<T> other = otherEvents.peekFirst();
    if (other != null && (ordered == null || order.compare(other, ordered) < 0)) {
      otherEvents.removeFirst();
      return other;
    }
    orderedEvents.removeFirst();
    if (orderedEvents.isEmpty()) {
      row.clear();
    }
    return requireNonNull(ordered);
  }

  private static long getTimeMillis(@Nullable Event<?> event) {
    return event == null ? Long.MAX_VALUE : event.timeMillis();
  }
}
