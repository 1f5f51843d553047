package dev.gtflow.testkit;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;

/**
 * A job of random steps, wired without regard to their types. Run sequentially, each step would
 * pass on every record once and in order, so the input is the reference for every sink.
 */
final class RandomGraph implements Job {
  /** {@code stamp} differs between the results of repeats; {@code row} is what a lookup found. */
  record Event(String key, long sequence, long stamp, long row) {
    static Event parseLine(Text line) {
      TestJobs.Item item = TestJobs.Item.parseLine(line);
      return new Event(item.key(), item.value(), 0, item.value());
    }
  }

  private enum Step {
    UNORDERED,
    AT_LEAST_ONCE,
    FILTER,
    STAMP,
    SHUFFLE,
    SPLIT_AND_MERGE,
    SPLIT_AND_CO_PROCESS,
    LOOKUP_IN_SAME_SOURCE,
    LOOKUP_IN_OTHER_SOURCE,
    COMMIT_ORDER,
    DEDUPLICATE,
    REORDER,
    REDUCE_IDEMPOTENT
  }

  private record Forwarder(Emitter<Event> emitter)
      implements OneInputOperator<Event>, TwoInputOperator<Event, Event> {
    static Forwarder create(StageContext context) {
      return new Forwarder(context.getEmitter(EVENTS));
    }

    @Override
    public void process(Event event) {
      emitter.emit(event);
    }

    @Override
    public void processFirst(Event event) {
      process(event);
    }

    @Override
    public void processSecond(Event event) {
      process(event);
    }
  }

  private static final Output<Event> EVENTS = Output.of("events", Event.class);
  private static final Key<Long> SHARD = new Key<>("shard", Codecs.LONG);

  final boolean isOrdered;
  final boolean isExactlyOnce;

  /** Whether the job has asked for an order other than the source's. */
  boolean hasArrivalOrder;

  /** Whether a maximum over disordered records has skipped some. */
  boolean mayOmitRecords;

  /** Whether the job has given up the order between a lookup's records and its table. */
  boolean hasUnorderedLookup;

  private final List<Step> steps;
  private boolean isDisordered;
  private long nextStamp;

  RandomGraph(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    steps =
        random
            .ints(random.nextInt(1, 6), 0, Step.values().length)
            .mapToObj(index -> Step.values()[index])
            .toList();
    isOrdered = random.nextInt(3) > 0;
    isExactlyOnce = random.nextInt(3) > 0;
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var source = readEvents(pipeline, "in");
    var table = readEvents(pipeline, "table");
    Flow<Event, ?, ?> flow = source;
    for (int index = 0; index < steps.size(); index++) {
      flow = addStep(steps.get(index), "step" + index, assumeStrongest(flow), source, table);
      updateModel(steps.get(index));
    }
    Guarantee.Builder<? super KeyOrdered> ordering = unordered();
    if (isOrdered) {
      ordering = orderedBy(TestJobs.KEY);
    }
    if (isExactlyOnce) {
      assumeStrongest(flow).writeTo("out", ordering.exactlyOnce());
    } else {
      assumeStrongest(flow).writeTo("out", ordering.atLeastOnce());
    }
  }

  @Override
  public String toString() {
    return steps + ", isOrdered " + isOrdered + ", isExactlyOnce " + isExactlyOnce;
  }

  private Flow<Event, ?, ?> addStep(
      Step step,
      String name,
      KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> flow,
      KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> source,
      KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> table) {
    return switch (step) {
      case UNORDERED -> flow.unordered();
      case AT_LEAST_ONCE -> flow.atLeastOnce();
      case FILTER -> flow.filter(name, event -> true);
      case STAMP -> flow.process(name, this::createStamper, EVENTS).get(EVENTS);
      case SHUFFLE ->
          flow.keyBy(SHARD, event -> event.sequence() % 4)
              .process(
                  name, orderedBy(TestJobs.KEY, SHARD).exactlyOnce(), Forwarder::create, EVENTS)
              .get(EVENTS);
      case SPLIT_AND_MERGE -> selectParity(flow, name, 0).merge(selectParity(flow, name, 1));
      case SPLIT_AND_CO_PROCESS ->
          selectParity(flow, name, 0)
              .coProcess(
                  name, selectParity(flow, name, 1), TestJobs.BY_KEY, Forwarder::create, EVENTS)
              .get(EVENTS);
      case LOOKUP_IN_SAME_SOURCE ->
          flow.lookupJoin(
              name,
              source,
              EVENTS.codec(),
              (event, row) ->
                  new Event(
                      event.key(),
                      event.sequence(),
                      event.stamp(),
                      row.map(Event::sequence).orElse(-1L)));
      case LOOKUP_IN_OTHER_SOURCE ->
          flow.lookupJoin(
              name,
              table,
              EVENTS.codec(),
              (event, row) ->
                  new Event(
                      event.key(),
                      event.sequence(),
                      row.map(Event::sequence).orElse(-1L),
                      event.row()));
      case COMMIT_ORDER -> flow.commitArrivalOrder(name);
      case DEDUPLICATE -> flow.deduplicate(name, Event::sequence);
      case REORDER -> flow.reorder(name, Event::sequence, 0, 1000);
      case REDUCE_IDEMPOTENT ->
          flow.reduceIdempotent(
              name,
              BinaryOperator.maxBy(
                  Comparator.comparingLong(Event::sequence).thenComparingLong(Event::stamp)));
    };
  }

  private void updateModel(Step step) {
    switch (step) {
      case UNORDERED, SHUFFLE, SPLIT_AND_MERGE -> isDisordered = true;
      case COMMIT_ORDER -> hasArrivalOrder = isDisordered;
      case REDUCE_IDEMPOTENT -> mayOmitRecords |= isDisordered;
      case LOOKUP_IN_SAME_SOURCE -> hasUnorderedLookup = isDisordered;
      case REORDER -> {
        isDisordered = false;
        hasArrivalOrder = false;
      }
      default -> {}
    }
  }

  private OneInputOperator<Event> createStamper(StageContext context) {
    Emitter<Event> emitter = context.getEmitter(EVENTS);
    return event ->
        emitter.emit(new Event(event.key(), event.sequence(), nextStamp++, event.row()));
  }

  private static KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> readEvents(
      Pipeline pipeline, String sourceName) {
    return assumeStrongest(
        pipeline
            .readLines(sourceName, TestJobs.KEY, ',', 0)
            .map("parse-" + sourceName, EVENTS.codec(), Event::parseLine));
  }

  private static KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> selectParity(
      Flow<Event, ?, ?> flow, String name, int parity) {
    return assumeStrongest(
        flow.filter(name + "-" + parity, event -> event.sequence() % 2 == parity));
  }

  @SuppressWarnings("unchecked") // Bypasses javac, so that the type checker alone decides.
  private static KeyedFlow<String, Event, KeyOrdered, ExactlyOnce> assumeStrongest(
      Flow<Event, ?, ?> flow) {
    return ((Flow<Event, KeyOrdered, ExactlyOnce>) flow).keyBy(TestJobs.KEY, Event::key);
  }
}
