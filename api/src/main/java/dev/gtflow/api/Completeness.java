package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.eventtime.EventTimes;
import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.eventtime.ProgressRule;
import dev.gtflow.api.internal.eventtime.Report;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.operator.Output;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Declares a record's event time, and the producers whose marks make a time complete. A mark states
 * that none of its producer's later records has an earlier time. Immutable.
 */
public final class Completeness<T> {
  private static final int MAX_DEVICE_COUNT = 100;
  private static final Pattern PARTITION_COUNT = Pattern.compile("([0-9]{1,4})( from .+|)");

  private final ProgressRule<T> rule;

  private Completeness(ProgressRule<T> rule) {
    this.rule = rule;
  }

  /**
   * Waits for each of {@code producers}. A producer that an upgrade adds is written as {@code NAME
   * from TIME}, with a time that is not yet complete; its earlier records are late.
   */
  public static <T> Completeness<T> of(
      Function<? super T, Instant> timeSelector, Collection<String> producers) {
    Map<String, Long> startMillis = new TreeMap<>();
    for (String producer : producers) {
      String[] parts = producer.strip().split(" from ", 2);
      startMillis.put(
          parts[0], parts.length == 1 ? Long.MIN_VALUE : parseStartMillis(parts[0], parts[1]));
    }
    if (startMillis.isEmpty()
        || startMillis.containsKey("")
        || startMillis.size() < producers.size()) {
      throw new IllegalArgumentException(
          "producers " + producers + " must be one or more different, non-empty names");
    }
    return new Completeness<>(
        new ProgressRule<>(
            timeSelector,
            Collections.unmodifiableMap(new LinkedHashMap<>(startMillis)),
            0,
            Optional.empty()));
  }

  /**
   * Waits for each partition of a binary source's input, such as a Kafka topic.
   *
   * @param partitionCounts their number, and then each larger one with the time from which the
   *     added partitions count, as in {@code 6, 8 from 2027-03-01T00:00:00Z}
   */
  public static <T> Completeness<T> ofPartitions(
      Function<? super T, Instant> timeSelector, String partitionCounts) {
    List<String> producers = new ArrayList<>();
    for (String step : partitionCounts.split(",", -1)) {
      Matcher matcher = PARTITION_COUNT.matcher(step.strip());
      if (!matcher.matches()
          || Integer.parseInt(matcher.group(1)) <= producers.size()
          || (matcher.group(2).isEmpty() && !producers.isEmpty())) {
        throw new IllegalArgumentException(
            "partitionCounts \"%s\" must be a number from 1 to 9999, or increasing numbers such as \"6, 8 from 2027-03-01T00:00:00Z\""
                .formatted(partitionCounts));
      }
      while (producers.size() < Integer.parseInt(matcher.group(1))) {
        producers.add(BinaryRecord.formatProducerName(producers.size()) + matcher.group(2));
      }
    }
    return of(timeSelector, producers);
  }

  /**
   * Also derives marks from each producer's records: once {@code deviceCount} different devices
   * have reached a time, the mark is {@code maxDisorder} before it, rounded down to a second. Fewer
   * devices with wrong clocks therefore close nothing.
   */
  public Completeness<T> withDerivedMarks(
      Duration maxDisorder, Function<? super T, String> deviceSelector, int deviceCount) {
    if (deviceCount < 1 || deviceCount > MAX_DEVICE_COUNT) {
      throw new IllegalArgumentException(
          "deviceCount " + deviceCount + " must be from 1 to " + MAX_DEVICE_COUNT);
    }
    return new Completeness<>(
        new ProgressRule<T>(
            rule.timeSelector(),
            rule.startMillisByProducer(),
            rule.graceMillis(),
            Optional.of(
                new ProgressRule.Derivation<T>(
                    EventTimes.toMillis("maxDisorder", maxDisorder, 0),
                    deviceSelector,
                    deviceCount))));
  }

  /**
   * Accepts records up to {@code gracePeriod} before their producer's mark, and closes windows that
   * much later.
   */
  public Completeness<T> withGracePeriod(Duration gracePeriod) {
    return new Completeness<>(
        new ProgressRule<T>(
            rule.timeSelector(),
            rule.startMillisByProducer(),
            EventTimes.toMillis("gracePeriod", gracePeriod, 0),
            rule.derivation()));
  }

  /**
   * Adds the stage that follows the producers of {@code reports}, which are ordered by {@code key}.
   */
  EventFlow<T, Unordered> addStage(
      String name,
      Flow<Report<T>, ?, ?> reports,
      Key<String> key,
      Codec<T> codec,
      Consumer<Flow<T, KeyOrdered, ExactlyOnce>> wireLate) {
    Output<Event<T>> events = new Output<>(StageBuilder.DEFAULT_OUTPUT, new EventCodec<>(codec));
    Output<T> late = new Output<>("late", codec);
    StageOutputs<KeyOrdered, ExactlyOnce> outputs =
        reports
            .createStage(name, StageKind.PROGRESS)
            .addKeyedInput(
                reports.keyBy(key, Report::producer),
                Guarantee.orderedBy(key)
                    .exactlyOnce()
                    .toChannelType(reports.getCodec().getSchema()))
            .<String, KeyOrdered, ExactlyOnce>buildOperator(
                List.of(events, late),
                new ProgressOperator.Factory<>(key.codec(), rule, events, late));
    wireLate.accept(outputs.get(late));
    // A keyed stage that was fused with this one would follow only its own partition's producers.
    return new EventFlow<>(outputs.get(events).unordered(), codec);
  }

  /** Throws unless the producers are those of {@link #ofPartitions}. */
  int getPartitionCount() {
    Set<String> producers = rule.startMillisByProducer().keySet();
    if (!IntStream.range(0, producers.size())
        .mapToObj(BinaryRecord::formatProducerName)
        .allMatch(producers::contains)) {
      throw new IllegalArgumentException(
          "a binary source waits for partitions, not for producers "
              + producers
              + "; use Completeness.ofPartitions");
    }
    return producers.size();
  }

  private static long parseStartMillis(String producer, String time) {
    try {
      return EventTimes.toMarkMillis(Instant.parse(time));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "start \"%s\" of producer \"%s\" is not a time such as 2027-02-01T00:00:00Z"
              .formatted(time, producer),
          e);
    }
  }
}
