package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each key's events, sorted by time and then by encoding. They wait in two lists, which may exceed
 * memory: one for those that arrive in order, and one that is sorted when its earliest event is
 * needed. What one step cannot sort goes to {@link SortedRuns}, which may too.
 */
final class EventQueue<T> {
  private enum Field {
    LAST_SORTED_MILLIS,
    FIRST_UNSORTED_MILLIS
  }

  /** Deployed graphs have the simple name of each state's enum, so that name cannot change. */
  private interface Heap {
    enum Field {
      SIZE
    }
  }

  /** Bounds the events that one step takes from a list. */
  private static final int STEP_BYTES = 1 << 20;

  private static final int DECODED_OVERHEAD_BYTES = 32;

  /** A merge rewrites the sorted list, so a run that is shorter by more than this is kept apart. */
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

  /** Counts the bytes of one step's events, and tells whether it may take another. */
  private final class StepBudget implements Predicate<Event<T>> {
    private long byteCount;

    @Override
    public boolean test(Event<T> event) {
      byteCount += DECODED_OVERHEAD_BYTES + codec.checkValue(event.value());
      return byteCount < STEP_BYTES;
    }
  }

  private final Codec<T> codec;
  private final RowState<Field> row;
  private final ListState<Event<T>> sorted;
  private final ListState<Event<T>> unsorted;
  private final SortedRuns<T> runs;

  /** Format level 2 kept some events in a binary heap, by their index. It is only emptied. */
  private final MapState<Long, Event<T>> heap;

  private final RowState<Heap.Field> heapRow;

  EventQueue(KeyedContext<?> context, String name, Codec<T> codec) {
    this.codec = codec;
    row = context.getRowState(name + "-bounds", Field.class);
    sorted = context.getListState(name, new EventCodec<>(codec));
    unsorted = context.getListState(name + "-unsorted", new EventCodec<>(codec));
    heapRow = context.getRowState(name + "-heap-size", Heap.Field.class);
    heap = context.getMapState(name + "-heap", Codecs.LONG, new EventCodec<>(codec));
    runs =
        new SortedRuns<>(
            (InternalStates) context, name, new EventCodec<>(codec), this::compareEvents);
  }

  void addEvent(Event<T> event) {
    if (sorted.isEmpty() || event.timeMillis() > row.get(Field.LAST_SORTED_MILLIS)) {
      appendSorted(event);
    } else {
      appendUnsorted(event);
    }
  }

  /**
   * Returns the earliest time, or {@link Long#MAX_VALUE} if the queue is empty. Must precede {@link
   * #trySortStep}, since it converts the state of format level 2.
   */
  long getFirstTimeMillis() {
    if (heapRow.get(Heap.Field.SIZE) > 0) {
      convertHeap();
    }
    return Math.min(getFirstUnsortedMillis(), getFirstSortedMillis());
  }

  /** Returns an upper bound for the times, or {@link Long#MIN_VALUE} if the queue is empty. */
  long computeLastTimeMillis() {
    LongSummaryStatistics times = new LongSummaryStatistics();
    times.accept(runs.computeLastTimeMillis());
    if (!sorted.isEmpty()) {
      times.accept(row.get(Field.LAST_SORTED_MILLIS));
    }
    unsorted.forEach(event -> times.accept(event.timeMillis()));
    heap.forEach((index, event) -> times.accept(event.timeMillis()));
    return times.getMax();
  }

  /** Returns false if {@link #removeFirst} may be called, and otherwise sorts for one step. */
  boolean trySortStep() {
    if (unsorted.isEmpty() || getFirstUnsortedMillis() > getFirstSortedMillis()) {
      return false;
    }
    if (!runs.tryMergeRuns(new StepBudget())) {
      List<Entry> run = new ArrayList<>();
      takeEntries(unsorted, run);
      if (unsorted.isEmpty() && sorted.size() <= (long) MAX_MERGE_RATIO * run.size()) {
        takeEntries(sorted, run);
      }
      run.sort(Entry::compareWith);
      if (sorted.isEmpty()) {
        run.forEach(entry -> appendSorted(entry.event));
      } else {
        runs.addEvents(run.stream().map(entry -> entry.event).toList());
      }
    }
    return true;
  }

  /** Empties the runs into a declared list, or fills that beyond what the state tools accept. */
  void exposeEvents() {
    long byteCount = 0;
    for (Event<T> event = runs.peekFirst();
        event != null && byteCount <= StateEditHandler.MAX_STATE_BYTES;
        event = runs.peekFirst()) {
      runs.removeFirst();
      appendUnsorted(event);
      byteCount += 1 + codec.encode(event.value()).length;
    }
  }

  /** Removes what {@link #exposeEvents} left, which an edit replaces too, and returns its count. */
  long clearUnexposedEvents() {
    return runs.clearRuns();
  }

  long countExposedEvents() {
    return sorted.size() + unsorted.size() + heapRow.get(Heap.Field.SIZE);
  }

  Event<T> removeFirst() {
    Event<T> listed = sorted.peekFirst();

    Event<T> merged = runs.peekFirst();
    if (merged != null && (listed == null || compareEvents(merged, listed) < 0)) {
      runs.removeFirst();
      return merged;
    }
    sorted.removeFirst();
    if (sorted.isEmpty() && unsorted.isEmpty()) {
      row.clear();
    }
    return requireNonNull(listed);
  }

  private void convertHeap() {
    for (long index = heapRow.get(Heap.Field.SIZE) - 1; index >= 0; index--) {
      appendUnsorted(requireNonNull(heap.get(index)));
    }
    heap.clear();
    heapRow.clear();
  }

  private void takeEntries(ListState<Event<T>> list, List<Entry> target) {
    StepBudget budget = new StepBudget();
    for (boolean continues = true; continues && !list.isEmpty(); ) {
      Entry entry = takeEntry(list);
      target.add(entry);
      continues = budget.test(entry.event);
    }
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

  private void appendUnsorted(Event<T> event) {
    row.set(Field.FIRST_UNSORTED_MILLIS, Math.min(getFirstUnsortedMillis(), event.timeMillis()));
    unsorted.add(event);
  }

  private long getFirstSortedMillis() {
    return Math.min(getTimeMillis(runs.peekFirst()), getTimeMillis(sorted.peekFirst()));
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
