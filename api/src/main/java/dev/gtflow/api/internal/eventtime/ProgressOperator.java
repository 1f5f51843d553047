package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.RestoreHandler;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Follows each producer's mark, and separates its late records. It sees a producer's whole sequence
 * in order, so both depend on that sequence alone.
 */
public final class ProgressOperator<T>
    implements OneInputOperator<Report<T>>, StateEditHandler, RestoreHandler {
  /** Exposes the rule to the tasks that do not run this operator. */
  public record Factory<T>(
      Codec<String> keyCodec, ProgressRule<T> rule, Output<Event<T>> events, Output<T> late)
      implements Function<KeyedContext<String>, Operator> {
    @Override
    public Operator apply(KeyedContext<String> context) {
      return new ProgressOperator<>(
          context, keyCodec, rule, context.getEmitter(events), context.getEmitter(late));
    }

    /** Returns the event that {@code report} gives unless it is late. A mark gives none. */
    @SuppressWarnings("unchecked") // The report comes from this stage's input.
    public Optional<Event<T>> convertReport(Report<?> report) {
      return ((Report<T>) report)
          .record()
          .map(record -> new Event<>(rule.timeSelector().apply(record).toEpochMilli(), record));
    }
  }

  /** Derived marks are multiples of this, which bounds their number on each link. */
  private static final long GRANULARITY_MILLIS = 1000;

  private final KeyedContext<String> context;
  private final Codec<String> keyCodec;
  private final ProgressRule<T> rule;
  private final Emitter<Event<T>> events;
  private final Emitter<T> lateRecords;
  private final MetricCounter lateCount;
  private final MetricCounter undeclaredCount;

  /** Less the grace period, so that an upgrade that extends that reopens nothing. */
  private final ValueState<Long> mark;

  /** The mark that each device's last record supports, the least recent device first. */
  private final ValueState<Map<String, Long>> candidates;

  private final Map<String, Long> marksByProducer = new HashMap<>();
  private final NavigableSet<Event<String>> sortedMarks =
      new TreeSet<>(
          Comparator.<Event<String>>comparingLong(Event::timeMillis).thenComparing(Event::value));

  public ProgressOperator(
      KeyedContext<String> context,
      Codec<String> keyCodec,
      ProgressRule<T> rule,
      Emitter<Event<T>> events,
      Emitter<T> lateRecords) {
    this.context = context;
    this.keyCodec = keyCodec;
    this.rule = rule;
    this.events = events;
    this.lateRecords = lateRecords;
    lateCount = context.getRecordCount("late");
    undeclaredCount = context.getRecordCount("undeclared-producer");
    mark = context.getValueState("mark", Codecs.LONG);
    candidates = context.getValueState("candidates", Codecs.ofMap(Codecs.STRING, Codecs.LONG));
  }

  public Set<String> getProducers() {
    return rule.startMillisByProducer().keySet();
  }

  /** The runtime calls this after a restore, with each of the task's producers as the key. */
  public void loadProducer() {
    indexMark(
        context.getKey(),
        getMarkMillis(requireNonNull(rule.startMillisByProducer().get(context.getKey()))));
  }

  /** Returns the task's producer with the least mark, and that mark. */
  public Optional<Event<String>> findSlowestProducer() {
    return sortedMarks.isEmpty() ? Optional.empty() : Optional.of(sortedMarks.first());
  }

  @Override
  public void process(Report<T> report) {
    Long startMillis = rule.startMillisByProducer().get(report.producer());
    if (startMillis == null) {
      undeclaredCount.add(1);
      report.record().ifPresent(lateRecords::emit);
      return;
    }
    long markMillis = getMarkMillis(startMillis);
    long newMarkMillis =
        report.record().isPresent()
            ? processRecord(report, markMillis)
            : subtractGrace(report.markMillis());
    if (newMarkMillis > markMillis) {
      mark.set(newMarkMillis);
      if (report.record().isEmpty()) {
        // While stated marks lead, no correct record would displace a wrong one.
        candidates.clear();
      }
      // A dead letter may still undo this invocation, which would not undo a change of the index.
      context.resumeLater();
    }
  }

  @Override
  public void onResume() {
    if (getProducers().contains(context.getKey())) {
      loadProducer();
    }
  }

  @Override
  public boolean needsUpdate(byte[] key) {
    return (mark.get() != null || candidates.get() != null)
        && !getProducers().contains(keyCodec.decode(key, 0, key.length));
  }

  /** Clears a removed producer's progress, so that it begins at its start time if it is added. */
  @Override
  public void updateRestoredKey() {
    mark.clear();
    candidates.clear();
  }

  /** Other tasks may already have acted on the mark of a declared producer. */
  @Override
  public void editState(byte[] key, Runnable edit) {
    String producer = keyCodec.decode(key, 0, key.length);
    long startMillis = rule.startMillisByProducer().getOrDefault(producer, Long.MAX_VALUE);
    long previousMillis = getMarkMillis(startMillis);
    edit.run();
    if (getMarkMillis(startMillis) < previousMillis) {
      throw new IllegalArgumentException(
          "the mark of producer \"%s\" cannot go back; remove the producer by an upgrade, and add it again as \"%s from TIME\""
              .formatted(producer, producer));
    }
    context.resumeLater();
  }

  /** Returns the producer's mark after the record of {@code report}. */
  private long processRecord(Report<T> report, long markMillis) {
    T record = report.record().orElseThrow();
    Instant time = rule.timeSelector().apply(record);
    if (!EventTimes.isInRange(time) || time.toEpochMilli() < markMillis) {
      lateCount.add(1);
      lateRecords.emit(record);
      return markMillis;
    }
    events.emit(new Event<>(time.toEpochMilli(), record));
    return rule.derivation().isEmpty() || report.markMillis() == Report.NO_DERIVED_MARK
        ? markMillis
        : deriveMark(rule.derivation().get(), record, time.toEpochMilli(), markMillis);
  }

  /**
   * Returns the least mark that the most recent devices support. A device's support ends with its
   * next record or when newer devices displace it, so wrong clocks do not accumulate.
   */
  private long deriveMark(
      ProgressRule.Derivation<T> derivation, T record, long timeMillis, long markMillis) {
    long boundMillis = timeMillis - derivation.maxDisorderMillis();
    long candidateMillis =
        subtractGrace(boundMillis - Math.floorMod(boundMillis, GRANULARITY_MILLIS));
    Map<String, Long> previous = Objects.requireNonNullElse(candidates.get(), Map.of());
    if (candidateMillis <= markMillis && previous.isEmpty()) {
      return markMillis;
    }
    String device = derivation.deviceSelector().apply(record);
    Map<String, Long> support = new LinkedHashMap<>(previous);
    support.remove(device);
    while (support.size() >= derivation.deviceCount()) {
      support.remove(support.keySet().iterator().next());
      support.values().removeIf(millis -> millis <= markMillis);
    }
    if (candidateMillis > markMillis) {
      support.put(device, candidateMillis);
    }
    if (support.isEmpty()) {
      candidates.clear();
    } else if (candidateMillis > markMillis || support.size() < previous.size()) {
      candidates.set(support);
    }
    return support.size() < derivation.deviceCount()
        ? markMillis
        : Math.max(markMillis, Collections.min(support.values()));
  }

  private long subtractGrace(long millis) {
    return millis == Long.MIN_VALUE || millis == Long.MAX_VALUE
        ? millis
        : millis - rule.graceMillis();
  }

  private long getMarkMillis(long startMillis) {
    Long stored = mark.get();
    return stored == null ? startMillis : Math.max(stored, startMillis);
  }

  private void indexMark(String producer, long markMillis) {
    Long previous = marksByProducer.put(producer, markMillis);
    if (previous != null) {
      sortedMarks.remove(new Event<>(previous, producer));
    }
    sortedMarks.add(new Event<>(markMillis, producer));
  }
}
