package dev.gtflow.simulation.jobs;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.simulation.jobs.GeneratedOperators.ITEMS;
import static dev.gtflow.simulation.jobs.GeneratedOperators.SIDE_ITEMS;

import dev.gtflow.api.AtLeastOnce;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.simulation.jobs.KeyModel.StepModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A random graph of steps, with a model of its output. Each step has a few stages, and emits one
 * item for each input line, in the order of each key's lines.
 */
public final class GeneratedJob implements Job {
  /**
   * What a sink must hold.
   *
   * @param stepIndexes the steps whose output it merges
   * @param awaitsIdleTimer whether output may wait for an idle timer, as a flush does not
   */
  public record SinkModel(
      List<Integer> stepIndexes,
      boolean isOrdered,
      boolean isExactlyOnce,
      boolean awaitsIdleTimer) {}

  /** A stage that runs a {@link StateProgram} on the output of one step. */
  public record ProgramStage(int inputStepIndex, boolean awaitsIdleTimer) {}

  /** A change to one step, which a boolean parameter enables. None changes the step's output. */
  public enum Variant {
    FILTER,
    DEFERRER,
    EXPIRY,
    SINK,
    BRANCH;

    public String getParameterName(int stepIndex) {
      return name() + "." + stepIndex;
    }
  }

  private enum Kind {
    MAP,
    DEDUPLICATE,
    REORDER,
    SPLIT,
    SELF_MERGE,
    SUM,
    SHUFFLE,
    COMMIT_ORDER,
    REDUCE_COMMUTATIVE,
    REDUCE_IDEMPOTENT,
    WINDOW,
    ZIP,
    LOOKUP,
    STATE_PROGRAM,
    ASYNC,
    UNORDERED_ASYNC,
    DEDUPLICATE_WITHIN
  }

  private record Step(
      Flow<Item, KeyOrdered, ExactlyOnce> flow, int index, List<String> sources, int windowDepth) {
    SinkModel createSinkModel(boolean isOrdered, boolean isExactlyOnce) {
      return new SinkModel(List.of(index), isOrdered, isExactlyOnce, windowDepth > 0);
    }
  }

  private record CompositeKey(Text text, Optional<Integer> length) {
    static CompositeKey of(Item item) {
      return new CompositeKey(Text.of(item.key()), Optional.of(item.key().length()));
    }
  }

  public static final List<String> SOURCES = List.of("first", "second");
  public static final int STEP_COUNT = 7;

  /** Changes the schemas of every state program. */
  private static final long HORIZON_MILLIS = 40;

  private static final String REORDERING_PARAMETER = "isStateReordered";

  private static final Codec<Item> CODEC = ITEMS.codec();
  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<Long> BUCKET = new Key<>("bucket", Codecs.LONG);
  private static final Key<CompositeKey> COMPOSITE =
      new Key<>("composite", Codecs.ofRecord(CompositeKey.class));
  private static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY = orderedBy(KEY).exactlyOnce();
  private static final StateExpiry EXPIRY = new StateExpiry(Duration.ofDays(1));
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(300);
  private static final WindowAggregate<String, Item, List<Item>, List<Item>> COLLECT =
      new WindowAggregate<>(
          Codecs.ofList(CODEC),
          List.of(),
          (items, item) -> concatenate(items, List.of(item)),
          Codecs.ofList(CODEC),
          (key, window, items) -> items);

  private final long seed;
  private final Runnable onFilteredRecord;
  private final CallService service;
  private final Map<String, SinkModel> sinkModels = new TreeMap<>();
  private final List<StepModel> stepModels = new ArrayList<>();
  private final Map<String, ProgramStage> programStages = new TreeMap<>();
  private int windowDepth;
  private SplittableRandom random = new SplittableRandom(0);
  private Predicate<Variant> isEnabled = variant -> false;
  private int stepIndex;
  private boolean isStateReordered;
  private boolean isFailing;

  public GeneratedJob(long seed, Runnable onFilteredRecord, CallService service) {
    this.service = service;
    this.seed = seed;
    this.onFilteredRecord = onFilteredRecord;
  }

  /** Returns the model of each sink that any call of {@link #define} has added. */
  public Map<String, SinkModel> getSinkModels() {
    return sinkModels;
  }

  /** Returns the stages by name. The job must have been defined. */
  public Map<String, ProgramStage> getProgramStages() {
    return programStages;
  }

  /** Returns the model of a key without input. The job must have been defined. */
  public KeyModel createKeyModel() {
    return new KeyModel(List.copyOf(stepModels));
  }

  /** Returns the greatest number of windows in series, each of which closes by an idle timer. */
  public int getWindowDepth() {
    return windowDepth;
  }

  /** Draws parameters from {@code variants}. A stage that has stored data is never removed. */
  public static Map<String, String> drawParameters(List<Variant> variants, RandomGenerator random) {
    Map<String, String> parameters = new TreeMap<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      Variant variant = variants.get(random.nextInt(variants.size()));
      parameters.put(
          variant.getParameterName(random.nextInt(STEP_COUNT)),
          Boolean.toString(variant != Variant.FILTER || random.nextBoolean()));
    }
    if (random.nextBoolean()) {
      parameters.put(REORDERING_PARAMETER, Boolean.toString(random.nextBoolean()));
    }
    return parameters;
  }

  /** Makes the filters throw on some items, like a failed external call. */
  public void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    random = new SplittableRandom(seed);
    isEnabled = variant -> parameters.getBoolean(variant.getParameterName(stepIndex), false);
    isStateReordered = parameters.getBoolean(REORDERING_PARAMETER, false);
    stepModels.clear();
    // A small subset gives long fused chains as often as many shuffles.
    List<Kind> kinds =
        Stream.generate(() -> choose(List.of(Kind.values()))).limit(random.nextInt(2, 8)).toList();
    int programIndex = random.nextInt(SOURCES.size(), STEP_COUNT);
    List<Step> steps = new ArrayList<>();
    for (stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
      Step step =
          addVariants(
              stepIndex < SOURCES.size()
                  ? addSource(pipeline, SOURCES.get(stepIndex))
                  : addStep(
                      stepIndex == programIndex ? Kind.STATE_PROGRAM : choose(kinds),
                      choose(steps),
                      choose(steps)));
      steps.add(step);
      windowDepth = Math.max(windowDepth, step.windowDepth());
      if (stepIndex >= SOURCES.size()) {
        addSink(step, choose(steps));
      }
    }
  }

  private Step addSource(Pipeline pipeline, String sourceName) {
    Function<Text, Item> parser = line -> Item.parseLine(line.toString());
    stepModels.add(new StepModel(stepIndex, stepIndex, () -> (item, other) -> item));
    return new Step(
        random.nextInt(4) == 0
            ? addReorder(pipeline.readLines(sourceName).map(qualifyName("parse"), CODEC, parser))
            : pipeline.readLines(sourceName, KEY, ',', 0).map(qualifyName("parse"), CODEC, parser),
        stepIndex,
        List.of(sourceName),
        0);
  }

  private Step addStep(Kind kind, Step input, Step other) {
    if (kind == Kind.LOOKUP && !Collections.disjoint(input.sources(), other.sources())) {
      return addStep(Kind.ZIP, input, other);
    }
    stepModels.add(new StepModel(input.index(), other.index(), () -> createFunction(kind)));
    if (kind == Kind.STATE_PROGRAM) {
      programStages.put(
          qualifyName(kind.name()), new ProgramStage(input.index(), input.windowDepth() > 0));
    }
    boolean hasTwoInputs = kind == Kind.ZIP || kind == Kind.LOOKUP;
    return new Step(
        addStages(kind, input.flow(), keyItems(other.flow())),
        stepIndex,
        concatenate(input.sources(), hasTwoInputs ? other.sources() : List.of()),
        Math.max(input.windowDepth(), kind == Kind.ZIP ? other.windowDepth() : 0)
            + (kind == Kind.WINDOW ? 1 : 0));
  }

  /** Returns the model of a step for one key. */
  private static BinaryOperator<Item> createFunction(Kind kind) {
    return switch (kind) {
      case MAP -> (item, other) -> item.mixDigest(1);
      case ASYNC, UNORDERED_ASYNC -> (item, other) -> item.mixDigest(2);
      case SUM, SHUFFLE, REDUCE_COMMUTATIVE -> {
        long[] sum = {0};
        yield (item, other) -> item.withDigest(sum[0] += item.digest());
      }
      case ZIP -> (item, other) -> item.mixDigest(other.digest());
      case STATE_PROGRAM -> {
        KeyStates states = KeyStates.createReference();
        yield (item, other) -> GeneratedOperators.runProgram(states, item);
      }
      default -> (item, other) -> item;
    };
  }

  private Flow<Item, KeyOrdered, ExactlyOnce> addStages(
      Kind kind,
      Flow<Item, KeyOrdered, ExactlyOnce> flow,
      KeyedFlow<String, Item, KeyOrdered, ExactlyOnce> other) {
    String name = qualifyName(kind.name());
    return switch (kind) {
      case MAP -> flow.map(name, CODEC, item -> item.mixDigest(1));
      case ASYNC -> addCalls(name, keyItems(flow));
      case UNORDERED_ASYNC -> addReorder(addCalls(name, flow.unordered()));
      case DEDUPLICATE ->
          keyItems(addFilters(flow.atLeastOnce())).deduplicate(name, Item::sequence);
      case DEDUPLICATE_WITHIN -> addRetransmissions(name, flow);
      case REORDER -> addReorder(addFilters(flow.unordered()));
      case SPLIT -> {
        var outputs =
            flow.process(
                name, GeneratedOperators::createSplitter, ITEMS, SIDE_ITEMS, DeadLetter.OUTPUT);
        var recovered =
            outputs
                .get(DeadLetter.OUTPUT)
                .map(qualifyName("recover"), CODEC, letter -> Item.parseLine(letter.record()));
        yield addReorder(
            addFilters(outputs.get(ITEMS).merge(outputs.get(SIDE_ITEMS)).merge(recovered)));
      }
      case SELF_MERGE -> addReorder(addFilters(flow.merge(flow)));
      case SUM -> addGuardedStage(name, flow, GeneratedOperators::createSummer);
      case STATE_PROGRAM -> {
        boolean isReordered = isStateReordered;
        Function<KeyedContext<String>, OneInputOperator<Item>> factory =
            context -> GeneratedOperators.createProgramRunner(context, isReordered);
        yield random.nextBoolean()
            ? addGuardedStage(name, flow, factory)
            : keyItems(flow).process(name, BY_KEY, factory, ITEMS).get(ITEMS);
      }
      case SHUFFLE ->
          addReorder(
              flow.keyBy(COMPOSITE, CompositeKey::of)
                  .process(
                      name,
                      orderedBy(KEY, COMPOSITE).exactlyOnce(),
                      GeneratedOperators::createSummer,
                      ITEMS)
                  .get(ITEMS));
      case COMMIT_ORDER ->
          addReorder(flow.keyBy(BUCKET, item -> item.sequence() % 5).commitArrivalOrder(name));
      case REDUCE_COMMUTATIVE -> keyItems(flow).reduceCommutative(name, Item::add);
      case REDUCE_IDEMPOTENT ->
          keyItems(addFilters(flow.atLeastOnce()))
              .reduceIdempotent(
                  name, BinaryOperator.maxBy(Comparator.comparingLong(Item::sequence)));
      case WINDOW ->
          keyItems(flow)
              .aggregateWindows(
                  name,
                  Windows.ofTumbling(Item::sequence, Duration.ofMillis(4), IDLE_TIMEOUT),
                  COLLECT)
              .flatMap(
                  qualifyName("flatten"), CODEC, (items, output) -> items.forEach(output::emit));
      case ZIP -> {
        Function<KeyedContext<String>, TwoInputOperator<Item, Item>> factory =
            GeneratedOperators.Zipper::new;
        yield keyItems(flow)
            .coProcessCommutative(
                name,
                other,
                BY_KEY,
                isEnabled.test(Variant.EXPIRY) ? EXPIRY.wrapTwoInput(factory) : factory,
                ITEMS)
            .get(ITEMS);
      }
      case LOOKUP ->
          keyItems(flow)
              .lookupJoin(
                  name,
                  other,
                  CODEC,
                  (item, row) ->
                      new Item(
                          row.orElse(item).key(), item.sequence(), item.digest(), item.isAudit()));
    };
  }

  private <O extends Unordered> Flow<Item, O, ExactlyOnce> addCalls(
      String name, Flow<Item, O, ExactlyOnce> flow) {
    return flow.mapAsync(
        name,
        CODEC,
        CallService.OPTIONS,
        (item, key) ->
            service
                .startAttempt(new CallService.Request(name, item, /* isUnique= */ true), key)
                .thenApply(ignored -> item.mixDigest(2)));
  }

  /** Follows each item by a repeat of an earlier one, which must be a duplicate or too old. */
  private Flow<Item, KeyOrdered, ExactlyOnce> addRetransmissions(
      String name, Flow<Item, KeyOrdered, ExactlyOnce> flow) {
    var repeated =
        flow.flatMap(
            qualifyName("retransmit"),
            CODEC,
            (item, output) -> {
              output.emit(item);
              long age =
                  Math.floorMod(item.digest(), Math.min(item.sequence(), 2 * HORIZON_MILLIS));
              output.emit(new Item(item.key(), item.sequence() - age, age, false));
            });
    var outputs =
        keyItems(repeated)
            .deduplicateWithin(
                name,
                Duration.ofMillis(HORIZON_MILLIS),
                Item::sequence,
                Codecs.LONG,
                item -> item.sequence() % 3);
    outputs
        .duplicates()
        .filter(
            qualifyName("check-duplicates"), item -> dropIf(item.digest() <= HORIZON_MILLIS, item));
    outputs
        .tooOld()
        .filter(qualifyName("check-too-old"), item -> dropIf(item.digest() > HORIZON_MILLIS, item));
    return outputs.unique();
  }

  private static boolean dropIf(boolean isExpected, Item item) {
    if (!isExpected) {
      throw new IllegalStateException("the repeat " + item + " is in the wrong output");
    }
    return false;
  }

  /** Precedes each item by an invalid one, whose effects the dead-letter guard must roll back. */
  private Flow<Item, KeyOrdered, ExactlyOnce> addGuardedStage(
      String name,
      Flow<Item, KeyOrdered, ExactlyOnce> flow,
      Function<KeyedContext<String>, OneInputOperator<Item>> factory) {
    var doubled =
        flow.flatMap(
            qualifyName("add-invalid"),
            CODEC,
            (item, output) -> {
              output.emit(new Item(item.key(), -item.sequence() - 1, ~item.digest(), false));
              output.emit(item);
            });
    var outputs =
        keyItems(doubled)
            .process(
                name,
                BY_KEY,
                isEnabled.test(Variant.EXPIRY) ? EXPIRY.wrapOneInput(factory) : factory,
                ITEMS,
                DeadLetter.OUTPUT);
    outputs.get(DeadLetter.OUTPUT).filter(qualifyName("discard"), letter -> false);
    return outputs.get(ITEMS);
  }

  private Step addVariants(Step step) {
    var flow = step.flow();
    if (isEnabled.test(Variant.FILTER)) {
      flow = flow.filter(qualifyName("added-filter"), this::passOrFail);
    }
    Function<KeyedContext<String>, OneInputOperator<Item>> deferrer =
        context -> new Deferrer<>(context, ITEMS);
    if (isEnabled.test(Variant.EXPIRY)) {
      deferrer = new StateExpiry(IDLE_TIMEOUT).wrapOneInput(deferrer);
    }
    if (isEnabled.test(Variant.DEFERRER)) {
      flow = keyItems(flow).process(qualifyName("defer"), BY_KEY, deferrer, ITEMS).get(ITEMS);
    }
    SinkModel model = step.createSinkModel(/* isOrdered= */ true, /* isExactlyOnce= */ true);
    if (isEnabled.test(Variant.SINK)) {
      flow.writeTo(registerSink("added-sink", model), BY_KEY);
    }
    if (isEnabled.test(Variant.BRANCH)) {
      flow.keyBy(COMPOSITE, CompositeKey::of)
          .commitArrivalOrder(qualifyName("branch"))
          .writeTo(registerSink("branch-sink", model), orderedBy(COMPOSITE).exactlyOnce());
    }
    return new Step(flow, step.index(), step.sources(), step.windowDepth());
  }

  private void addSink(Step step, Step other) {
    if (random.nextInt(4) == 0) {
      SinkModel model =
          new SinkModel(
              List.of(step.index(), other.index()),
              /* isOrdered= */ false,
              /* isExactlyOnce= */ true,
              step.windowDepth() + other.windowDepth() > 0);
      step.flow()
          .merge(other.flow())
          .writeTo(registerSink("sink", model), unordered().exactlyOnce());
      return;
    }
    SinkModel model = step.createSinkModel(random.nextBoolean(), random.nextBoolean());
    String name = registerSink("sink", model);
    if (model.isOrdered()) {
      step.flow().writeTo(name, model.isExactlyOnce() ? BY_KEY : orderedBy(KEY).atLeastOnce());
    } else {
      step.flow()
          .writeTo(
              name, model.isExactlyOnce() ? unordered().exactlyOnce() : unordered().atLeastOnce());
    }
  }

  private String registerSink(String name, SinkModel model) {
    sinkModels.put(qualifyName(name), model);
    return qualifyName(name);
  }

  private <O extends Unordered, D extends AtLeastOnce> Flow<Item, O, D> addFilters(
      Flow<Item, O, D> flow) {
    Flow<Item, O, D> result = flow;
    for (int index = random.nextInt(3); index > 0; index--) {
      result = result.filter(qualifyName("filter" + index), this::passOrFail);
    }
    return result;
  }

  private Flow<Item, KeyOrdered, ExactlyOnce> addReorder(Flow<Item, ?, ?> flow) {
    return keyItems(flow).reorder(qualifyName("reorder"), Item::sequence, 1, 100_000);
  }

  private boolean passOrFail(Item item) {
    onFilteredRecord.run();
    if (isFailing && item.digest() % 4 == 0) {
      // Unlike an exception, this never becomes a dead letter.
      throw new AssertionError("the job is set to fail");
    }
    return true;
  }

  private String qualifyName(String name) {
    return stepIndex + "-" + name;
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static <O extends Unordered, D extends AtLeastOnce>
      KeyedFlow<String, Item, O, D> keyItems(Flow<Item, O, D> flow) {
    return flow.keyBy(KEY, Item::key);
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
