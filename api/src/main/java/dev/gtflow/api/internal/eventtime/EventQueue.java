package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.RowState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each key's events, sorted by time and then by encoding. They wait in two lists, which spill to
 * disk: one for those that arrive in order, and one that is sorted when its earliest event is
 * needed.
 */
final class EventQueue<T> {
  private enum Field {
    LAST_SORTED_MILLIS,
    FIRST_UNSORTED_MILLIS
  }

  /** Bounds the decoded events that one sort holds. */
  private static final int MAX_RUN_LENGTH = 1 << 16;

  /**
   * A merge rewrites the sorted list, so a run that is shorter by more than this goes to the heap.
   */
  private static final int MAX_MERGE_RATIO = 16;

  /** An event that is encoded at most once, however often it is compared. */
  private final class Entry {
    final Event<T> event;
    private byte @Nullable [] encoding;

    Entry(Event<T> event) {
      this.event = event;
    }

    int compareWith(Entry other) {
      int order = Long.compare(event.timeMillis(), other.event.timeMillis());
      return order != 0 ? order : Arrays.compareUnsigned(getEncoding(), other.getEncoding());
    }

    private byte[] getEncoding() {
      if (encoding == null) {
        encoding = codec.encode(event.value());
      }
      return encoding;
    }
  }

  private final Codec<T> codec;
  private final RowState<Field> row;
  private final ListState<Event<T>> sorted;
  private final ListState<Event<T>> unsorted;
  private final StateHeap<Event<T>> heap;

  EventQueue(KeyedContext<?> context, String name, Codec<T> codec) {
    this.codec = codec;
    row = context.getRowState(name + "-bounds", Field.class);
    sorted = context.getListState(name, new EventCodec<>(codec));
    unsorted = context.getListState(name + "-unsorted", new EventCodec<>(codec));
    heap = new StateHeap<>(context, name + "-heap", new EventCodec<>(codec), this::compareEvents);
  }

  void addEvent(Event<T> event) {
    if (sorted.isEmpty() || event.timeMillis() > row.get(Field.LAST_SORTED_MILLIS)) {
      appendSorted(event);
    } else {
      row.set(Field.FIRST_UNSORTED_MILLIS, Math.min(getFirstUnsortedMillis(), event.timeMillis()));
      unsorted.add(event);
    }
  }

  /** Returns the earliest time, or {@link Long#MAX_VALUE} if the queue is empty. */
  long getFirstTimeMillis() {
    return Math.min(
        getFirstUnsortedMillis(),
        Math.min(getTimeMillis(sorted.peekFirst()), getTimeMillis(heap.peekFirst())));
  }

  Event<T> removeFirst() {
    Event<T> listed = sorted.peekFirst();
    Event<T> other = heap.peekFirst();
    if (getFirstUnsortedMillis() <= Math.min(getTimeMillis(listed), getTimeMillis(other))) {
      while (!unsorted.isEmpty()) {
        sortRun();
      }
      listed = sorted.peekFirst();
      other = heap.peekFirst();
    }
    if (other != null && (listed == null || compareEvents(other, listed) < 0)) {
      heap.removeFirst();
      return other;
    }
    sorted.removeFirst();
    if (sorted.isEmpty() && unsorted.isEmpty()) {
      row.clear();
    }
    return requireNonNull(listed);
  }

  private void sortRun() {
    List<Entry> run = new ArrayList<>();
    while (!unsorted.isEmpty() && run.size() < MAX_RUN_LENGTH) {
      run.add(takeEntry(unsorted));
    }
    run.sort(Entry::compareWith);
    if (sorted.size() > (long) MAX_MERGE_RATIO * run.size()) {
      run.forEach(entry -> heap.addElement(entry.event));
      return;
    }
    int index = 0;
    for (long remaining = sorted.size(); remaining > 0; remaining--) {
      Entry next = takeEntry(sorted);
      for (; index < run.size() && run.get(index).compareWith(next) < 0; index++) {
        appendSorted(run.get(index).event);
      }
      appendSorted(next.event);
    }
    run.subList(index, run.size()).forEach(entry -> appendSorted(entry.event));
  }

  private Entry takeEntry(ListState<Event<T>> list) {
    Entry entry = new Entry(requireNonNull(list.peekFirst()));
    list.removeFirst();
    return entry;
  }

  private void appendSorted(Event<T> event) {
    row.set(Field.LAST_SORTED_MILLIS, event.timeMillis());
    sorted.add(event);
  }

  private int compareEvents(Event<T> first, Event<T> second) {
    return new Entry(first).compareWith(new Entry(second));
  }

  private long getFirstUnsortedMillis() {
    return unsorted.isEmpty() ? Long.MAX_VALUE : row.get(Field.FIRST_UNSORTED_MILLIS);
  }

  private static long getTimeMillis(@Nullable Event<?> event) {
    return event == null ? Long.MAX_VALUE : event.timeMillis();
  }
}
