package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import java.util.ArrayList;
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

  private static final int EVENT_OVERHEAD_BYTES = 80;

  /** A merge rewrites the sorted list, so a run that is shorter by more than this is kept apart. */
  private static final int MAX_MERGE_RATIO = 16;

  /** Counts the bytes of one step's events, and tells whether it may take another. */
  private static final class StepBudget implements Predicate<EncodedEvent> {
    private long byteCount;

    @Override
    public boolean test(EncodedEvent event) {
      byteCount += EVENT_OVERHEAD_BYTES + event.value().getLength();
      return byteCount < STEP_BYTES;
    }
  }

  private final Codec<T> codec;

  /** Whether values sort by a record form that lacks the length of their field form. */
  private final boolean hasLengthPrefix;

  private final Encoder encoder = new Encoder();
  private final RowState<Field> row;
  private final ListState<EncodedEvent> sorted;
  private final ListState<EncodedEvent> unsorted;
  private final SortedRuns runs;

  /** Format level 2 kept some events in a binary heap, by their index. It is only emptied. */
  private final MapState<Long, Event<T>> heap;

  private final RowState<Heap.Field> heapRow;

  EventQueue(KeyedContext<?> context, String name, Codec<T> codec) {
    this.codec = codec;
    Schema.Kind kind = codec.getSchema().kind();
    hasLengthPrefix = kind == Schema.Kind.STRING || kind == Schema.Kind.BYTES;
    Codec<EncodedEvent> listCodec = EncodedEvent.createCodec(codec);
    row = context.getRowState(name + "-bounds", Field.class);
    sorted = context.getListState(name, listCodec);
    unsorted = context.getListState(name + "-unsorted", listCodec);
    heapRow = context.getRowState(name + "-heap-size", Heap.Field.class);
    heap = context.getMapState(name + "-heap", Codecs.LONG, new EventCodec<>(codec));
    runs = new SortedRuns((InternalStates) context, name, listCodec, this::compareEvents);
  }

  void addEvent(Event<T> decoded) {
    EncodedEvent event = EncodedEvent.encodeEvent(decoded, codec, encoder);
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
      List<EncodedEvent> run = new ArrayList<>();
      takeEvents(unsorted, run);
      if (unsorted.isEmpty() && sorted.size() <= (long) MAX_MERGE_RATIO * run.size()) {
        takeEvents(sorted, run);
      }
      run.sort(this::compareEvents);
      if (sorted.isEmpty()) {
        run.forEach(this::appendSorted);
      } else {
        runs.addEvents(run);
      }
    }
    return true;
  }

  boolean hasUnexposedEvents() {
    return runs.peekFirst() != null;
  }

  /** Empties the runs into a declared list, or fills that beyond what the state tools accept. */
  void exposeEvents() {
    long byteCount = 0;
    for (EncodedEvent event = runs.peekFirst();
        event != null && byteCount <= StateEditHandler.MAX_STATE_BYTES;
        event = runs.peekFirst()) {
      runs.removeFirst();
      appendUnsorted(event);
      byteCount += 1 + event.value().getLength();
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
    EncodedEvent event = takeFirst();
    return new Event<>(event.timeMillis(), event.decodeValue(codec));
  }

  private EncodedEvent takeFirst() {
    EncodedEvent listed = sorted.peekFirst();
    EncodedEvent merged = runs.peekFirst();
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
      appendUnsorted(EncodedEvent.encodeEvent(requireNonNull(heap.get(index)), codec, encoder));
    }
    heap.clear();
    heapRow.clear();
  }

  private void takeEvents(ListState<EncodedEvent> list, List<EncodedEvent> target) {
    StepBudget budget = new StepBudget();
    for (boolean continues = true; continues && !list.isEmpty(); ) {
      EncodedEvent event = requireNonNull(list.peekFirst());
      list.removeFirst();
      target.add(event);
      continues = budget.test(event);
    }
  }

  private void appendSorted(EncodedEvent event) {
    row.set(Field.LAST_SORTED_MILLIS, event.timeMillis());
    sorted.add(event);
  }

  private void appendUnsorted(EncodedEvent event) {
    row.set(Field.FIRST_UNSORTED_MILLIS, Math.min(getFirstUnsortedMillis(), event.timeMillis()));
    unsorted.add(event);
  }

  private long getFirstSortedMillis() {
    return Math.min(getTimeMillis(runs.peekFirst()), getTimeMillis(sorted.peekFirst()));
  }

  private int compareEvents(EncodedEvent first, EncodedEvent second) {
    int order = Long.compare(first.timeMillis(), second.timeMillis());
    return order != 0 ? order : getRecordForm(first).compareTo(getRecordForm(second));
  }

  private Text getRecordForm(EncodedEvent event) {
    if (!hasLengthPrefix) {
      return event.value();
    }
    byte[] bytes = codec.encode(event.decodeValue(codec));
    return Text.wrap(bytes, 0, bytes.length);
  }

  private long getFirstUnsortedMillis() {
    return unsorted.isEmpty() ? Long.MAX_VALUE : row.get(Field.FIRST_UNSORTED_MILLIS);
  }

  private static long getTimeMillis(@Nullable EncodedEvent event) {
    return event == null ? Long.MAX_VALUE : event.timeMillis();
  }
}
