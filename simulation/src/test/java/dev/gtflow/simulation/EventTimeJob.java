package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A random graph of event-time operators, with a batch computation of each one's output. */
final class EventTimeJob implements Job {
  record Line(String gateway, String device, Instant time, long value) {}

  record Item(String key, long value) {}

  record TimedItem(long timeMillis, Item item) {}

  /** Computes a flow from the records that each source has accepted. */
  interface Model extends Function<Map<String, List<Line>>, List<TimedItem>> {}

  private record Node(EventFlow<Item, ?> flow, Model model, Key<String> key) {
    KeyedEventFlow<String, Item, ?> keyFlow(Key<String> stageKey) {
      // After a map has changed the items' key, their order by the former key is no longer usable.
      return (stageKey.equals(key) ? flow : flow.unordered()).keyBy(stageKey, Item::key);
    }
  }

  static final List<String> SOURCES = List.of("stated", "derived");
  static final List<String> GATEWAYS = List.of("g0", "g1", "g2");
  static final Duration GRACE_PERIOD = Duration.ofHours(1);
  static final Duration MAX_DISORDER = Duration.ofHours(5);
  static final Codec<Item> ITEMS = Codecs.ofRecord(Item.class);

  private static final long HOUR_MILLIS = 3_600_000;
  private static final int STEP_COUNT = 7;
  private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
  private static final Key<String> DEVICE = Key.ofString("device");
  private static final Comparator<TimedItem> ORDER =
      Comparator.comparingLong(TimedItem::timeMillis)
          .thenComparing(timed -> ITEMS.encode(timed.item), Arrays::compareUnsigned);

  private final long seed;
  private final Map<String, Model> modelsBySink = new TreeMap<>();

  EventTimeJob(long seed) {
    this.seed = seed;
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    parameters.getLong("version", 0);
    RandomGenerator random = new SplittableRandom(seed);
    Completeness<Line> completeness = Completeness.of(Line::time, GATEWAYS);
    List<Node> nodes = new ArrayList<>();
    nodes.add(addSource(pipeline, "stated", completeness.withGracePeriod(GRACE_PERIOD)));
    nodes.add(
        addSource(
            pipeline, "derived", completeness.withDerivedMarks(MAX_DISORDER, Line::device, 2)));
    for (int step = 0; step < STEP_COUNT; step++) {
      Node first = nodes.get(random.nextInt(nodes.size() - 2, nodes.size()));
      Node node =
          addStep(
              "step" + step, random.nextInt(11), first, nodes.get(random.nextInt(nodes.size())));
      node.flow.writeTo("sink" + step, Guarantee.unordered().exactlyOnce());
      modelsBySink.put("sink" + step, node.model);
      nodes.add(node);
    }
  }

  /** Requires every result before {@code completeMillis}, and nothing that the batch lacks. */
  void verifySinks(
      Map<String, List<Line>> input, long completeMillis, Function<String, List<Item>> sinkReader) {
    Map.copyOf(modelsBySink).keySet().stream()
        .sorted()
        .forEach(
            sink -> {
              List<TimedItem> expected = modelsBySink.get(sink).apply(input);
              Map<Item, Long> actual = countItems(sinkReader.apply(sink).stream());
              Map<Item, Long> allowed = countItems(expected.stream().map(TimedItem::item));
              actual.forEach(
                  (item, count) ->
                      assertThat(count)
                          .as("%s in %s", item, sink)
                          .isLessThanOrEqualTo(allowed.getOrDefault(item, 0L)));
              countItems(
                      expected.stream()
                          .filter(timed -> timed.timeMillis < completeMillis)
                          .map(TimedItem::item))
                  .forEach(
                      (item, count) ->
                          assertThat(actual.getOrDefault(item, 0L))
                              .as("%s in %s", item, sink)
                              .isGreaterThanOrEqualTo(count));
            });
  }

  private static Map<Item, Long> countItems(Stream<Item> items) {
    return items.collect(Collectors.groupingBy(item -> item, Collectors.counting()));
  }

  private static Node addSource(Pipeline pipeline, String name, Completeness<Line> completeness) {
    return new Node(
        pipeline
            .readEvents(name, RecordFormat.ofJson(Line.class), "gateway", completeness)
            .map(name + "-items", ITEMS, line -> new Item(line.device, line.value)),
        input ->
            input.get(name).stream()
                .map(
                    line ->
                        new TimedItem(line.time.toEpochMilli(), new Item(line.device, line.value)))
                .toList(),
        DEVICE);
  }

  private static Node addStep(String name, int kind, Node first, Node second) {
    Key<String> key = first.key;
    KeyedEventFlow<String, Item, ?> keyed = first.keyFlow(key);
    UnaryOperator<Item> regroup = item -> new Item("d" + Math.floorMod(item.value, 3), item.value);
    return switch (kind) {
      case 0 ->
          new Node(
              first.flow.map(name, ITEMS, regroup),
              input ->
                  first.model.apply(input).stream()
                      .map(timed -> new TimedItem(timed.timeMillis, regroup.apply(timed.item)))
                      .toList(),
              Key.ofString(name));
      case 1 ->
          new Node(
              first.flow.merge(second.flow).filter(name, item -> item.value % 3 != 0),
              input ->
                  Stream.of(first, second)
                      .flatMap(node -> node.model.apply(input).stream())
                      .filter(timed -> timed.item.value % 3 != 0)
                      .toList(),
              key);
      case 2 ->
          modelEachKey(
              first,
              keyed.aggregateWindows(
                  name, EventWindows.ofTumbling(Duration.ofHours(3)), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> listHops(time, 3, 3)));
      case 3 ->
          modelEachKey(
              first,
              keyed.aggregateWindows(
                  name,
                  EventWindows.ofHopping(Duration.ofHours(5), Duration.ofHours(2)),
                  createAggregate(Long::sum)),
              items -> sumWindows(items, time -> listHops(time, 5, 2)));
      case 4 ->
          modelEachKey(
              first,
              keyed.aggregateWindows(name, EventWindows.ofDays(ZONE), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> findPeriod(time, ChronoUnit.DAYS)));
      case 5 ->
          modelEachKey(
              first,
              keyed
                  .sortByTime(name + "-sort")
                  .aggregateWindows(name, EventWindows.ofMonths(ZONE), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> findPeriod(time, ChronoUnit.MONTHS)));
      case 6 ->
          modelEachKey(
              first,
              keyed.aggregateSessions(
                  name, Duration.ofHours(2), createAggregate((hash, value) -> 31 * hash + value)),
              EventTimeJob::hashSessions);
      case 7 ->
          modelEachKey(
              first,
              keyed.deduplicate(name, Codecs.LONG, item -> item.value % 4, Duration.ofHours(3)),
              EventTimeJob::removeRepeats);
      case 8 ->
          new Node(
              keyed.joinAsOf(name, second.keyFlow(key), ITEMS, EventTimeJob::joinItems),
              modelJoin(first, second, Item::key),
              key);
      default ->
          new Node(
              keyed.joinBroadcast(
                  name,
                  second.keyFlow(key),
                  item -> regroup.apply(item).key,
                  ITEMS,
                  EventTimeJob::joinItems),
              modelJoin(first, second, item -> regroup.apply(item).key),
              key);
    };
  }

  private static Node modelEachKey(
      Node input, EventFlow<Item, ?> flow, UnaryOperator<List<TimedItem>> function) {
    return new Node(
        flow,
        lines ->
            input.model.apply(lines).stream()
                .sorted(ORDER)
                .collect(Collectors.groupingBy(timed -> timed.item.key))
                .values()
                .stream()
                .flatMap(items -> function.apply(items).stream())
                .toList(),
        input.key);
  }

  private static WindowAggregate<String, Item, Long, Item> createAggregate(
      BinaryOperator<Long> function) {
    return new WindowAggregate<>(
        Codecs.LONG,
        0L,
        (total, item) -> function.apply(total, item.value),
        ITEMS,
        (key, window, total) -> createResult(key, window, total).item);
  }

  private static TimedItem createResult(String key, Window window, long total) {
    return new TimedItem(
        window.endMillis() - 1,
        new Item(key, total + 7 * window.startMillis() + window.endMillis()));
  }

  private static Window createWindow(long startMillis, long endMillis) {
    return new Window(startMillis, endMillis, Window.Trigger.COMPLETE);
  }

  private static List<Window> listHops(long timeMillis, int sizeHours, int hopHours) {
    long hour = timeMillis / HOUR_MILLIS;
    return LongStream.rangeClosed(hour - sizeHours + 1, hour)
        .filter(start -> start % hopHours == 0)
        .mapToObj(start -> createWindow(start * HOUR_MILLIS, (start + sizeHours) * HOUR_MILLIS))
        .toList();
  }

  private static List<Window> findPeriod(long timeMillis, ChronoUnit unit) {
    var day = Instant.ofEpochMilli(timeMillis).atZone(ZONE).truncatedTo(ChronoUnit.DAYS);
    var start = unit == ChronoUnit.DAYS ? day : day.withDayOfMonth(1);
    return List.of(
        createWindow(start.toEpochSecond() * 1000, start.plus(1, unit).toEpochSecond() * 1000));
  }

  private static List<TimedItem> sumWindows(
      List<TimedItem> items, LongFunction<List<Window>> assigner) {
    Map<Window, Long> sums = new HashMap<>();
    items.forEach(
        timed ->
            assigner
                .apply(timed.timeMillis)
                .forEach(window -> sums.merge(window, timed.item.value, Long::sum)));
    return sums.entrySet().stream()
        .map(sum -> createResult(items.get(0).item.key, sum.getKey(), sum.getValue()))
        .toList();
  }

  private static List<TimedItem> hashSessions(List<TimedItem> items) {
    List<TimedItem> results = new ArrayList<>();
    for (int start = 0, end = 1; end <= items.size(); end++) {
      long endMillis = items.get(end - 1).timeMillis + 2 * HOUR_MILLIS;
      if (end == items.size() || items.get(end).timeMillis >= endMillis) {
        long hash =
            items.subList(start, end).stream()
                .mapToLong(timed -> timed.item.value)
                .reduce(0, (total, value) -> 31 * total + value);
        results.add(
            createResult(
                items.get(0).item.key, createWindow(items.get(start).timeMillis, endMillis), hash));
        start = end;
      }
    }
    return results;
  }

  private static List<TimedItem> removeRepeats(List<TimedItem> items) {
    List<TimedItem> results = new ArrayList<>();
    for (TimedItem next : items) {
      if (results.stream()
          .noneMatch(
              kept ->
                  kept.item.value % 4 == next.item.value % 4
                      && next.timeMillis - kept.timeMillis <= 3 * HOUR_MILLIS)) {
        results.add(next);
      }
    }
    return results;
  }

  private static Item joinItems(Item item, Optional<Item> version) {
    return new Item(item.key, 5 * item.value + version.map(Item::value).orElse(-1L));
  }

  private static Model modelJoin(Node first, Node second, Function<Item, String> keySelector) {
    return input -> {
      List<TimedItem> versions = second.model.apply(input);
      return first.model.apply(input).stream()
          .map(
              timed ->
                  new TimedItem(
                      timed.timeMillis,
                      joinItems(
                          timed.item,
                          versions.stream()
                              .filter(
                                  version ->
                                      version.timeMillis <= timed.timeMillis
                                          && version.item.key.equals(keySelector.apply(timed.item)))
                              .max(ORDER)
                              .map(TimedItem::item))))
          .toList();
    };
  }
}
