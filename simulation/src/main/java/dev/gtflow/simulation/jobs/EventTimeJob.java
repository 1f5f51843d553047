package dev.gtflow.simulation.jobs;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.RecordDecoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.DeadLetter;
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
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A random graph of event-time operators, with a batch computation of each one's output. */
public final class EventTimeJob implements Job {
  public record Line(String gateway, String device, Instant time, long value) {}

  public record Item(String key, long value) {}

  /** The added field is last and always empty, so the order of the encodings stays the same. */
  record ExtendedItem(String key, long value, Optional<Long> note) {}

  record TimedItem(long timeMillis, Item item) {}

  /** The records that each source has accepted, and the flows computed from them so far. */
  private record Batch(Map<String, List<Line>> linesBySource, Map<Model, List<TimedItem>> flows) {
    List<TimedItem> computeFlow(Node node) {
      List<TimedItem> items = flows.get(node.model);
      if (items == null) {
        items = node.model.apply(this);
        flows.put(node.model, items);
      }
      return items;
    }
  }

  private enum Kind {
    REGROUP,
    MERGE,
    TUMBLING_WINDOWS,
    HOPPING_WINDOWS,
    DAYS,
    MONTHS,
    SESSIONS,
    DEDUPLICATE,
    JOIN_AS_OF,
    JOIN_BROADCAST,
    STATE_PROGRAM,
    JOIN_INTERVAL,
    ASYNC,
    UNORDERED_ASYNC,
    EXPIRY
  }

  private interface Model extends Function<Batch, List<TimedItem>> {}

  private record Node(EventFlow<Item, ?> flow, Model model, Key<String> key) {
    KeyedEventFlow<String, Item, ?> keyFlow(Key<String> stageKey) {
      // After a map has changed the items' key, their order by the former key is no longer usable.
      return (stageKey.equals(key) ? flow : flow.unordered()).keyBy(stageKey, Item::key);
    }
  }

  public static final List<String> SOURCES = List.of("stated", "derived");
  public static final List<String> GATEWAYS = List.of("g0", "g1", "g2");
  static final Duration GRACE_PERIOD = Duration.ofHours(1);
  static final Duration MAX_DISORDER = Duration.ofHours(5);
  public static final Codec<Item> ITEMS = Codecs.ofRecord(Item.class);

  /** A boolean that adds a field to every item, so that its change is a migration. */
  public static final String EXTENSION_PARAMETER = "isExtended";

  /** A boolean that makes the source "derived" binary, with a partition for each gateway. */
  public static final String BINARY_PARAMETER = "isBinary";

  private static final RecordFormat<Line> FORMAT = RecordFormat.ofJson(Line.class);
  private static final Codec<Item> EXTENDED_ITEMS =
      Codecs.ofConverted(
          Codecs.ofRecord(ExtendedItem.class),
          item -> new Item(item.key, item.value),
          item -> new ExtendedItem(item.key, item.value, Optional.empty()));
  private static final long HOUR_MILLIS = 3_600_000;

  /** Both bounds can fall on the time of a window's result, which is 1 ms before an hour. */
  private static final long JOIN_BEFORE_MILLIS = HOUR_MILLIS + 1;

  private static final long JOIN_AFTER_MILLIS = 2 * HOUR_MILLIS - 1;
  private static final int STEP_COUNT = 7;
  private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
  private static final Key<String> DEVICE = Key.ofString("device");
  private static final Comparator<TimedItem> ORDER =
      Comparator.comparingLong(TimedItem::timeMillis)
          .thenComparing(timed -> ITEMS.encode(timed.item), Arrays::compareUnsigned);

  /** The order in which a stage gets the items of a source's lines. */
  public static final Comparator<Line> LINE_ORDER =
      Comparator.comparing(EventTimeJob::createItem, ORDER);

  private final long seed;
  private final int tableDivisor;
  private final CallService service;
  private final List<Kind> stepKinds;
  private final Map<String, Node> nodesBySink = new TreeMap<>();
  private Codec<Item> codec = ITEMS;

  /** A broadcast table must fit in memory, so it has only one of {@code tableDivisor} records. */
  public EventTimeJob(long seed, int tableDivisor, CallService service) {
    this.service = service;
    this.seed = seed;
    this.tableDivisor = tableDivisor;
    stepKinds =
        new SplittableRandom(~seed)
            .ints(STEP_COUNT, 0, Kind.values().length)
            .mapToObj(index -> Kind.values()[index])
            .toList();
  }

  public String describeSteps() {
    return stepKinds.toString();
  }

  /** Returns the parameters of a deployment, which enable the state programs' dead letters. */
  public Map<String, String> createParameters() {
    return IntStream.range(0, STEP_COUNT)
        .filter(step -> stepKinds.get(step) == Kind.STATE_PROGRAM)
        .mapToObj(step -> DeadLetter.PARAMETER_PREFIX + "step" + step)
        .collect(Collectors.toMap(name -> name, name -> "true"));
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    parameters.getLong("version", 0);
    codec = parameters.getBoolean(EXTENSION_PARAMETER, false) ? EXTENDED_ITEMS : ITEMS;
    RandomGenerator random = new SplittableRandom(seed);
    Completeness<Line> completeness = Completeness.of(Line::time, GATEWAYS);
    List<Node> nodes = new ArrayList<>();
    nodes.add(
        addSource(
            "stated",
            pipeline.readEvents(
                "stated", FORMAT, "gateway", completeness.withGracePeriod(GRACE_PERIOD))));
    nodes.add(
        addSource(
            "derived",
            parameters.getBoolean(BINARY_PARAMETER, false)
                ? readBinaryLines(pipeline)
                : pipeline.readEvents("derived", FORMAT, "gateway", deriveMarks(completeness))));
    for (int step = 0; step < STEP_COUNT; step++) {
      Node first = nodes.get(random.nextInt(nodes.size() - 2, nodes.size()));
      Node node =
          addStep(
              "step" + step, stepKinds.get(step), first, nodes.get(random.nextInt(nodes.size())));
      node.flow.writeTo("sink" + step, Guarantee.unordered().exactlyOnce());
      nodesBySink.put("sink" + step, node);
      nodes.add(node);
    }
    DigestProgram.addStage(nodes.get(0).keyFlow(DEVICE), codec);
  }

  /** Returns the results of each sink for the records that each source has accepted. */
  public Map<String, ExpectedResults> computeResults(Map<String, List<Line>> linesBySource) {
    Batch batch = new Batch(linesBySource, new HashMap<>());
    Map<String, ExpectedResults> results = new TreeMap<>();
    long maxDelayMillis = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      maxDelayMillis += stepKinds.get(step) == Kind.JOIN_INTERVAL ? JOIN_AFTER_MILLIS : 0;
      String sink = "sink" + step;
      List<TimedItem> items = batch.computeFlow(requireNonNull(nodesBySink.get(sink)));
      results.put(sink, new ExpectedResults(sink, items, maxDelayMillis));
    }
    return results;
  }

  private static EventFlow<Line, Unordered> readBinaryLines(Pipeline pipeline) {
    // Simulated tasks never run at the same time, so they can share it.
    RecordDecoder<Line> decoder = FORMAT.createDecoder();
    return pipeline.readEvents(
        "derived",
        BinaryFormat.of(
            FORMAT.getCodec(),
            (key, value) -> decoder.decodeLine(Text.wrap(value, 0, value.length))),
        deriveMarks(Completeness.ofPartitions(Line::time, Integer.toString(GATEWAYS.size()))));
  }

  private static Completeness<Line> deriveMarks(Completeness<Line> completeness) {
    return completeness.withDerivedMarks(MAX_DISORDER, Line::device, 2);
  }

  private Node addSource(String name, EventFlow<Line, Unordered> lines) {
    return new Node(
        lines.map(name + "-items", codec, line -> new Item(line.device, line.value)),
        input ->
            input.linesBySource.getOrDefault(name, List.of()).stream()
                .map(EventTimeJob::createItem)
                .toList(),
        DEVICE);
  }

  private static TimedItem createItem(Line line) {
    return new TimedItem(line.time.toEpochMilli(), new Item(line.device, line.value));
  }

  private Node addStep(String name, Kind kind, Node first, Node second) {
    Key<String> key = first.key;
    KeyedEventFlow<String, Item, ?> keyed = first.keyFlow(key);
    UnaryOperator<Item> regroup = item -> new Item("d" + Math.floorMod(item.value, 3), item.value);
    return switch (kind) {
      case REGROUP ->
          new Node(
              first.flow.map(name, codec, regroup),
              input ->
                  input.computeFlow(first).stream()
                      .map(timed -> new TimedItem(timed.timeMillis, regroup.apply(timed.item)))
                      .toList(),
              Key.ofString(name));
      case MERGE ->
          new Node(
              first.flow.merge(second.flow).filter(name, item -> item.value % 3 != 0),
              input ->
                  Stream.of(first, second)
                      .flatMap(node -> input.computeFlow(node).stream())
                      .filter(timed -> timed.item.value % 3 != 0)
                      .toList(),
              key);
      case ASYNC -> addCalls(name, first, keyed);
      case UNORDERED_ASYNC -> addCalls(name, first, first.flow.unordered());
      case TUMBLING_WINDOWS ->
          modelEachKey(
              first,
              keyed.aggregateWindows(
                  name, EventWindows.ofTumbling(Duration.ofHours(3)), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> listHops(time, 3, 3)));
      case HOPPING_WINDOWS ->
          modelEachKey(
              first,
              keyed.aggregateWindows(
                  name,
                  EventWindows.ofHopping(Duration.ofHours(5), Duration.ofHours(2)),
                  createAggregate(Long::sum)),
              items -> sumWindows(items, time -> listHops(time, 5, 2)));
      case DAYS ->
          modelEachKey(
              first,
              keyed.aggregateWindows(name, EventWindows.ofDays(ZONE), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> findPeriod(time, ChronoUnit.DAYS)));
      case MONTHS ->
          modelEachKey(
              first,
              keyed
                  .sortByTime(name + "-sort")
                  .aggregateWindows(name, EventWindows.ofMonths(ZONE), createAggregate(Long::sum)),
              items -> sumWindows(items, time -> findPeriod(time, ChronoUnit.MONTHS)));
      case SESSIONS ->
          modelEachKey(
              first,
              keyed.aggregateSessions(
                  name, Duration.ofHours(2), createAggregate((hash, value) -> 31 * hash + value)),
              EventTimeJob::hashSessions);
      case DEDUPLICATE ->
          modelEachKey(
              first,
              keyed.deduplicate(name, Codecs.LONG, item -> item.value % 4, Duration.ofHours(3)),
              EventTimeJob::removeRepeats);
      case JOIN_AS_OF ->
          new Node(
              keyed.joinAsOf(name, second.keyFlow(key), codec, EventTimeJob::joinItems),
              modelJoin(first, second, version -> true, Item::key),
              key);
      case JOIN_BROADCAST -> {
        Predicate<Item> isInTable = item -> item.value % tableDivisor == 0;
        Node table =
            new Node(second.flow.filter(name + "-table", isInTable), second.model, second.key);
        yield new Node(
            keyed.joinBroadcast(
                name,
                table.keyFlow(key),
                item -> regroup.apply(item).key,
                codec,
                EventTimeJob::joinItems),
            modelJoin(first, second, isInTable, item -> regroup.apply(item).key),
            key);
      }
      case JOIN_INTERVAL -> {
        // Otherwise a chain of joins would multiply the records of a busy key.
        Node right =
            new Node(
                second
                    .flow
                    .unordered()
                    .keyBy(key, Item::key)
                    .aggregateWindows(
                        name + "-hours",
                        EventWindows.ofTumbling(Duration.ofHours(3)),
                        createAggregate(Long::sum)),
                modelEachKey(
                        second,
                        second.flow,
                        items -> sumWindows(items, time -> listHops(time, 3, 3)))
                    .model,
                key);
        yield new Node(
            keyed.leftJoinInterval(
                name,
                right.keyFlow(key),
                Duration.ofMillis(JOIN_BEFORE_MILLIS),
                Duration.ofMillis(JOIN_AFTER_MILLIS),
                codec,
                EventTimeJob::joinItems),
            modelIntervalJoin(first, right),
            key);
      }
      case EXPIRY ->
          modelEachKey(
              first,
              keyed.process(
                  name,
                  codec,
                  (context, output) -> {
                    ExpiryProgram program = new ExpiryProgram(context);
                    return item -> output.emit(new Item(item.key, program.applyValue(item.value)));
                  }),
              EventTimeJob::modelExpiry);
      case STATE_PROGRAM -> {
        boolean isReordered = codec.equals(EXTENDED_ITEMS);
        yield modelEachKey(
            first,
            keyed.process(
                name,
                codec,
                (context, output) -> {
                  KeyStates states = KeyStates.requestStates(context, isReordered);
                  return item -> {
                    output.emit(runProgram(states, item, context.getCurrentTimeMillis()));
                    requireValid(item);
                  };
                }),
            EventTimeJob::runPrograms);
      }
    };
  }

  /** The call for an invalid item fails for good, and becomes a dead letter. */
  private Node addCalls(String name, Node input, EventFlow<Item, ?> flow) {
    UnaryOperator<Item> answer = item -> new Item(item.key, 3 * item.value + 1);
    return new Node(
        flow.mapAsync(
            name,
            codec,
            CallService.OPTIONS
                .withRetryIf(failure -> !(failure instanceof IllegalArgumentException))
                .withDeadLetters(),
            (item, key) ->
                service
                    .startAttempt(new CallService.Request(name, item, /* isUnique= */ false), key)
                    .thenApply(ignored -> answer.apply(requireValid(item)))),
        batch ->
            batch.computeFlow(input).stream()
                .filter(timed -> !isInvalid(timed.item))
                .map(timed -> new TimedItem(timed.timeMillis, answer.apply(timed.item)))
                .toList(),
        input.key);
  }

  private static Item requireValid(Item item) {
    if (isInvalid(item)) {
      throw new IllegalArgumentException("the value is a multiple of 7");
    }
    return item;
  }

  private static List<TimedItem> modelExpiry(List<TimedItem> items) {
    ExpiryProgram.Model model = new ExpiryProgram.Model();
    return items.stream()
        .map(
            timed ->
                new TimedItem(
                    timed.timeMillis,
                    new Item(timed.item.key, model.applyValue(timed.item.value, timed.timeMillis))))
        .toList();
  }

  private static boolean isInvalid(Item item) {
    return item.value % 7 == 0;
  }

  private static Item runProgram(KeyStates states, Item item, long timeMillis) {
    return new Item(
        item.key,
        StateProgram.runProgram(states, item.value, timeMillis / HOUR_MILLIS, item.value % 5 == 0));
  }

  private static List<TimedItem> runPrograms(List<TimedItem> items) {
    KeyStates states = KeyStates.createReference();
    return items.stream()
        .filter(timed -> !isInvalid(timed.item))
        .map(
            timed ->
                new TimedItem(timed.timeMillis, runProgram(states, timed.item, timed.timeMillis)))
        .toList();
  }

  private static Node modelEachKey(
      Node input, EventFlow<Item, ?> flow, UnaryOperator<List<TimedItem>> function) {
    return new Node(
        flow,
        batch ->
            batch.computeFlow(input).stream()
                .sorted(ORDER)
                .collect(Collectors.groupingBy(timed -> timed.item.key))
                .values()
                .stream()
                .flatMap(items -> function.apply(items).stream())
                .toList(),
        input.key);
  }

  private WindowAggregate<String, Item, Long, Item> createAggregate(BinaryOperator<Long> function) {
    return new WindowAggregate<>(
        Codecs.LONG,
        0L,
        (total, item) -> function.apply(total, item.value),
        codec,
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
    Map<Long, Long> lastMillisById = new HashMap<>();
    for (TimedItem next : items) {
      Long lastMillis = lastMillisById.get(next.item.value % 4);
      if (lastMillis == null || next.timeMillis - lastMillis > 3 * HOUR_MILLIS) {
        lastMillisById.put(next.item.value % 4, next.timeMillis);
        results.add(next);
      }
    }
    return results;
  }

  private static Item joinItems(Item item, Optional<Item> version) {
    return new Item(item.key, 5 * item.value + version.map(Item::value).orElse(-1L));
  }

  private static Model modelIntervalJoin(Node left, Node right) {
    return input -> {
      Map<String, List<TimedItem>> rightsByKey =
          input.computeFlow(right).stream().collect(Collectors.groupingBy(timed -> timed.item.key));
      List<TimedItem> results = new ArrayList<>();
      for (TimedItem timed : input.computeFlow(left)) {
        List<Optional<Item>> matches =
            rightsByKey.getOrDefault(timed.item.key, List.of()).stream()
                .filter(other -> timed.timeMillis - other.timeMillis <= JOIN_BEFORE_MILLIS)
                .filter(other -> other.timeMillis - timed.timeMillis <= JOIN_AFTER_MILLIS)
                .map(other -> Optional.of(other.item))
                .toList();
        for (Optional<Item> match : matches.isEmpty() ? List.of(Optional.<Item>empty()) : matches) {
          results.add(new TimedItem(timed.timeMillis, joinItems(timed.item, match)));
        }
      }
      return results;
    };
  }

  private static Model modelJoin(
      Node first, Node second, Predicate<Item> isVersion, Function<Item, String> keySelector) {
    return input -> {
      Map<String, NavigableMap<Long, Item>> versionsByKey = new HashMap<>();
      Function<String, NavigableMap<Long, Item>> getVersions =
          key -> versionsByKey.computeIfAbsent(key, unused -> new TreeMap<>());
      input.computeFlow(second).stream()
          .filter(version -> isVersion.test(version.item))
          .sorted(ORDER)
          .forEach(
              version -> getVersions.apply(version.item.key).put(version.timeMillis, version.item));
      return input.computeFlow(first).stream()
          .map(
              timed -> {
                var version =
                    getVersions.apply(keySelector.apply(timed.item)).floorEntry(timed.timeMillis);
                return new TimedItem(
                    timed.timeMillis,
                    joinItems(timed.item, Optional.ofNullable(version).map(Map.Entry::getValue)));
              })
          .toList();
    };
  }
}
