package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted lists of one key's external merge sort. Every list is sorted between any two steps, so
 * a merge can be checkpointed, and events can be taken, at any point.
 */
final class SortedRuns {
  /**
   * @param lastTimes by the index of each run in use, the time of its last event
   * @param merge empty, or the indexes of two sources and the target of an unfinished merge
   */
  private record Layout(Map<Integer, Long> lastTimes, List<Integer> merge) {}

  private static final int RUN_COUNT = 16;

  /** Of the pairs of runs within this ratio, the shortest is merged. */
  private static final double SIMILAR_LENGTH_RATIO = 1.9;

  private static final Codec<Layout> LAYOUT_CODEC = Codecs.ofRecord(Layout.class);
  private static final Layout EMPTY_LAYOUT = new Layout(Map.of(), List.of());

  private final List<ListState<EncodedEvent>> runs = new ArrayList<>();
  private final ValueState<Layout> layout;

  /** Spares keys without runs a look at each list. */
  private final ValueState<Boolean> hasRuns;

  private final Comparator<EncodedEvent> order;

  SortedRuns(
      InternalStates states,
      String name,
      Codec<EncodedEvent> codec,
      Comparator<EncodedEvent> order) {
    this.order = order;
    layout = states.getInternalValue(name + "-run-layout", LAYOUT_CODEC);
    hasRuns = states.getInternalValue(name + "-has-runs", Codecs.BOOLEAN);
    for (int index = 0; index < RUN_COUNT; index++) {
      runs.add(states.getInternalList(name + "-run-" + index, codec));
    }
  }

  @Nullable EncodedEvent peekFirst() {
    ListState<EncodedEvent> run = hasRuns.get() == null ? null : findFirstRun(runs);
    return run == null ? null : run.peekFirst();
  }

  /** Returns an upper bound for the times, or {@link Long#MIN_VALUE} if there are no runs. */
  long computeLastTimeMillis() {
    return layout.getOrDefault(EMPTY_LAYOUT).lastTimes.values().stream()
        .reduce(Long.MIN_VALUE, Math::max);
  }

  void removeFirst() {
    ListState<EncodedEvent> run = requireNonNull(findFirstRun(runs));
    run.removeFirst();
    if (run.isEmpty() && listRuns(/* isEmpty= */ false).isEmpty()) {
      layout.clear();
      hasRuns.clear();
    }
  }

  /** Returns the number of events that it removes. */
  long clearRuns() {
    long eventCount = runs.stream().mapToLong(ListState::size).sum();
    listRuns(/* isEmpty= */ false).forEach(index -> runs.get(index).clear());
    layout.clear();
    hasRuns.clear();
    return eventCount;
  }

  /**
   * Returns false if {@link #addEvents} may be called. Otherwise it merges events until {@code
   * continuesAfter} refuses.
   */
  boolean tryMergeRuns(Predicate<EncodedEvent> continuesAfter) {
    if (hasRuns.get() == null) {
      return false;
    }
    Layout current = layout.getOrDefault(EMPTY_LAYOUT);
    List<Integer> merge = current.merge.isEmpty() ? planMerge() : current.merge;
    if (merge.isEmpty()) {
      return false;
    }
    List<ListState<EncodedEvent>> sources = List.of(runs.get(merge.get(0)), runs.get(merge.get(1)));
    Map<Integer, Long> lastTimes = new TreeMap<>(current.lastTimes);
    ListState<EncodedEvent> source = findFirstRun(sources);
    for (boolean continues = true; continues && source != null; source = findFirstRun(sources)) {
      EncodedEvent event = requireNonNull(source.peekFirst());
      source.removeFirst();
      runs.get(merge.get(2)).add(event);
      lastTimes.put(merge.get(2), event.timeMillis());
      continues = continuesAfter.test(event);
    }
    layout.set(new Layout(lastTimes, source == null ? List.of() : merge));
    return true;
  }

  /** Extends runs with the sorted {@code events} where it can, so near order needs no merges. */
  void addEvents(List<EncodedEvent> events) {
    Map<Integer, Long> lastTimes = new TreeMap<>(layout.getOrDefault(EMPTY_LAYOUT).lastTimes);
    List<Integer> indexes = new ArrayList<>(listRuns(/* isEmpty= */ false));
    lastTimes.keySet().retainAll(indexes);
    indexes.add(listRuns(/* isEmpty= */ true).get(0));
    ToLongFunction<Integer> getLastMillis = index -> lastTimes.getOrDefault(index, Long.MIN_VALUE);
    indexes.sort(Comparator.comparingLong(getLastMillis).reversed());
    int end = events.size();
    for (int index : indexes) {
      long lastMillis = getLastMillis.applyAsLong(index);
      int start = end;
      while (start > 0 && events.get(start - 1).timeMillis() > lastMillis) {
        start--;
      }
      if (start < end) {
        events.subList(start, end).forEach(runs.get(index)::add);
        lastTimes.put(index, events.get(end - 1).timeMillis());
      }
      end = start;
    }
    layout.set(new Layout(lastTimes, List.of()));
    hasRuns.set(true);
  }

  /** Chooses the runs of the most similar length, so that an event is merged O(log n) times. */
  private List<Integer> planMerge() {
    List<Integer> emptyIndexes = listRuns(/* isEmpty= */ true);
    if (emptyIndexes.size() > 1) {
      return List.of();
    }
    List<Integer> indexes = new ArrayList<>(listRuns(/* isEmpty= */ false));
    indexes.sort(Comparator.comparingLong(index -> runs.get(index).size()));
    double[] sizes =
        indexes.stream().mapToDouble(index -> (double) runs.get(index).size()).toArray();
    int rank =
        IntStream.range(1, sizes.length)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    next -> Math.max(SIMILAR_LENGTH_RATIO, sizes[next] / sizes[next - 1])))
            .orElseThrow();
    return List.of(indexes.get(rank - 1), indexes.get(rank), emptyIndexes.get(0));
  }

  private List<Integer> listRuns(boolean isEmpty) {
    return IntStream.range(0, RUN_COUNT)
        .filter(index -> runs.get(index).isEmpty() == isEmpty)
        .boxed()
        .toList();
  }

  private @Nullable ListState<EncodedEvent> findFirstRun(List<ListState<EncodedEvent>> candidates) {
    ListState<EncodedEvent> firstRun = null;
    EncodedEvent first = null;
    for (ListState<EncodedEvent> run : candidates) {
      EncodedEvent head = run.peekFirst();
      if (head != null && (first == null || order.compare(head, first) < 0)) {
        firstRun = run;
        first = head;
      }
    }
    return firstRun;
  }
}
