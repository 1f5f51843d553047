package dev.gtflow.runtime.chain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.StageOutputs;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.KeyPrefetcher;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a fused chain that splits the lines of two sources into words and counts each word. */
class OperatorChainTest {
  private static final Output<String> WORDS = new Output<>("words", Codecs.STRING);
  private static final Key<String> KEY = Key.ofString("word");
  private static final Guarantee<Unordered, ExactlyOnce> ANY_ORDER =
      Guarantee.unordered().exactlyOnce();

  private static final long TIMER_MILLIS = 50;

  private final Sink sink = new Sink();
  private Function<KeyedContext<String>, TwoInputOperator<String, String>> counterFactory =
      WordCounter::new;

  @Test
  void codeThatTurnsSlowAtAHighRateReturnsWithinTenSeconds() {
    long[] recordMillis = {0};
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("first")
                .filter("wait", line -> (sink.timeMillis += recordMillis[0]) < 0)
                .writeTo("lines", ANY_ORDER);
    ChainInput input = createChain(job, createStore()).getSourceInput("first");
    sendLines(input, Collections.nCopies(50_000, "line"));

    recordMillis[0] = 100;
    sendLines(input, Collections.nCopies(2000, "line"));

    assertThat(sink.timeMillis).isBetween(100L, 10_000L);
  }

  @Test
  void keepsOrderAndStateAcrossPrefetchBatchesAndTableGrowth() {
    List<String> words =
        IntStream.range(0, 3 * KeyPrefetcher.BATCH_SIZE + 7)
            .mapToObj(index -> "w".repeat(1 + index * index % 101))
            .toList();
    Map<String, Integer> counts = new HashMap<>();
    List<String> expected = new ArrayList<>();
    words.forEach(word -> expected.add(word + "=" + counts.merge(word, 1, Integer::sum)));

    sendLines(createChain(false).getSourceInput("first"), List.of(String.join(" ", words)));

    assertThat(sink.records).isEqualTo(expected);
  }

  @Test
  void aFailureNamesItsStageAndRecordEvenIfAnEarlierStageCatchesIt() {
    ChainInput input = createChain(false).getSourceInput("first");
    String line = "a invalid" + " b".repeat(KeyPrefetcher.BATCH_SIZE);

    assertThatThrownBy(() -> sendLines(input, List.of(line)))
        .isInstanceOf(StageFailure.class)
        .hasMessageStartingWith("stage \"count\"")
        .hasMessageEndingWith("on record invalid");
  }

  @Test
  void aDeadLetterReplacesTheInvocationsOutput() {
    sendLines(createChain(true).getSourceInput("first"), List.of("a invalid a invalid"));

    String error = "java.lang.IllegalArgumentException: count 1";
    assertThat(sink.records).containsExactly("a=1", error, "a=2", error);
  }

  @Test
  void slowCodeReturnsAfterAFewRecords() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("first")
                .filter("wait", line -> (sink.timeMillis += 2) > 0)
                .writeTo("lines", ANY_ORDER);
    ChainInput input = createChain(job, createStore()).getSourceInput("first");

    for (int call = 0; call < 20; call++) {
      long startMillis = sink.timeMillis;
      sendLines(input, Collections.nCopies(2000, "line"));
      assertThat(sink.timeMillis - startMillis).isBetween(2L, 30L);
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "50000, 2000"})
  void codeThatTurnsSlowReturnsWithinASecond(int linesPerBatch, int pauseMillis) {
    long[] recordMillis = {0};
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("first")
                .filter("wait", line -> (sink.timeMillis += recordMillis[0]) < 0)
                .writeTo("lines", ANY_ORDER);
    ChainInput input = createChain(job, createStore()).getSourceInput("first");
    for (int batch = 0; batch < 8; batch++) {
      sink.timeMillis += 250;
      sendLines(input, Collections.nCopies(linesPerBatch, "line"));
    }
    sink.timeMillis += pauseMillis;

    recordMillis[0] = 100;
    long startMillis = sink.timeMillis;
    sendLines(input, Collections.nCopies(2000, "line"));

    assertThat(sink.timeMillis - startMillis).isBetween(100L, 1000L);
  }

  @Test
  void linesAtALowRateShareLargeBatches() {
    int[] batchSize = {0};
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("first")
                .filter(
                    "measure",
                    line -> (batchSize[0] = ((TextBatch.Element) line).getBatch().getSize()) < 0)
                .writeTo("lines", ANY_ORDER);
    ChainInput input = createChain(job, createStore()).getSourceInput("first");

    for (int batch = 0; batch < 8; batch++) {
      sink.timeMillis += 250;
      sendLines(input, Collections.nCopies(500, "line"));
    }

    assertThat(batchSize[0]).isEqualTo(500);
  }

  @Test
  void aFullOutputPausesTheInput() {
    ChainInput input = createChain(false).getSourceInput("first");
    sink.capacity = 10;

    assertThat(sendLines(input, listDistinctWords())).isPositive();
    assertThat(input.isReady()).isFalse();
    assertThat(input.isBlockedByState()).isFalse();
  }

  @Test
  void theStateLimitPausesOnlyTheInputThatExceededIt() {
    OperatorChain chain = createChain(false);

    assertThat(sendLines(chain.getSourceInput("first"), listDistinctWords())).isPositive();

    assertThat(chain.getSourceInput("first").isBlockedByState()).isTrue();
    assertThat(sendLines(chain.getSourceInput("second"), List.of("word0"))).isZero();
    assertThat(sink.records).endsWith("word0=2");
  }

  @Test
  void yieldedKeysAlternateAfterARestore() {
    KeyedStore store = createStore();
    OperatorChain chain = createChain(false, store);
    sendLines(chain.getSourceInput("first"), List.of("repeat-a repeat-b"));
    chain.runResumptions();
    OperatorChain restoredChain = restoreChain(store);
    int previousCount = sink.records.size();

    restoredChain.runResumptions();

    assertThat(sink.records).hasSizeGreaterThan(previousCount + 2);
    for (int index = 0; index < sink.records.size(); index++) {
      String key = index % 2 == 0 ? "repeat-a" : "repeat-b";
      assertThat(sink.records.get(index)).isEqualTo(key + "=" + (index / 2 + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimerFromBeforeAnUpgradeToExpiryFires(boolean hasLaterRecord) {
    KeyedStore store = createStore();
    sendLines(createChain(false, store).getSourceInput("first"), List.of("timer"));
    counterFactory = new StateExpiry(Duration.ofMillis(10)).wrapTwoInput(counterFactory);
    OperatorChain chain = restoreChain(store);
    sendLines(chain.getSourceInput("first"), hasLaterRecord ? List.of("timer") : List.of());

    sink.timeMillis = TIMER_MILLIS;
    chain.runTimers();
    assertThat(sink.records).endsWith(hasLaterRecord ? "fired=2" : "fired=1");

    sink.timeMillis += 10;
    chain.runTimers();
    sendLines(chain.getSourceInput("first"), List.of("timer"));
    assertThat(sink.records).endsWith("timer=1");
  }

  @Test
  void aResumptionFromBeforeAnUpgradeToExpiryKeepsItsState() {
    KeyedStore store = createStore();
    sendLines(createChain(false, store).getSourceInput("first"), List.of("yield"));
    counterFactory = new StateExpiry(Duration.ofMillis(10)).wrapTwoInput(counterFactory);
    OperatorChain chain = restoreChain(store);

    chain.runResumptions();
    chain.runTimers();
    sendLines(chain.getSourceInput("first"), List.of("yield"));

    assertThat(sink.records).containsExactly("yield=1", "yield=2", "yield=3");
  }

  @Test
  void aResumptionThatALateTimerRequestsKeepsItsState() {
    counterFactory = new StateExpiry(Duration.ofMillis(10)).wrapTwoInput(counterFactory);
    OperatorChain chain = createChain(false);
    sendLines(chain.getSourceInput("first"), List.of("timer-yield"));

    sink.timeMillis = TIMER_MILLIS;
    chain.runTimers();
    chain.runResumptions();

    assertThat(sink.records).containsExactly("timer-yield=1", "fired=1", "timer-yield=2");
  }

  @Test
  void aShorterTimeToLiveAppliesFromTheNextRecord() {
    KeyedStore store = createStore();
    counterFactory = new StateExpiry(Duration.ofDays(30)).wrapTwoInput(WordCounter::new);
    sendLines(createChain(false, store).getSourceInput("first"), List.of("a"));
    counterFactory = new StateExpiry(Duration.ofMillis(10)).wrapTwoInput(WordCounter::new);
    OperatorChain chain = restoreChain(store);
    sendLines(chain.getSourceInput("first"), List.of("a"));

    sink.timeMillis = 10;
    chain.runTimers();
    sendLines(chain.getSourceInput("first"), List.of("a"));

    assertThat(sink.records).containsExactly("a=1", "a=2", "a=1");
  }

  @Test
  void aShorterIdleTimeoutAppliesFromTheNextRecord() {
    KeyedStore store = createStore();
    OperatorChain oldChain = createChain(createWindowJob(Duration.ofDays(30)), store);
    sendLines(oldChain.getSourceInput("first"), List.of("a"));
    OperatorChain chain = restoreChain(createWindowJob(Duration.ofMillis(10)), store);
    sendLines(chain.getSourceInput("first"), List.of("a"));

    sink.timeMillis = 10;
    chain.runTimers();

    assertThat(sink.records).containsExactly("a=2");
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 2, 3, 100})
  void aChangedFirstSequenceKeepsTheProgressOfExistingKeys(long firstSequence) {
    KeyedStore store = createStore();
    OperatorChain oldChain = createChain(createReorderJob(1), store);
    sendLines(oldChain.getSourceInput("first"), List.of("a,1", "a,2", "a,4"));
    OperatorChain chain = restoreChain(createReorderJob(firstSequence), store);

    sendLines(chain.getSourceInput("first"), List.of("a,2", "a,3", "b," + firstSequence));

    assertThat(sink.records).containsExactly("a,1", "a,2", "a,3", "a,4", "b," + firstSequence);
  }

  @Test
  void reorderContinuesFromNegativeToPositiveSequences() {
    ChainInput input = createChain(createReorderJob(-2), createStore()).getSourceInput("first");

    sendLines(input, List.of("a,1", "a,-2", "a,-2", "a,0", "a,-1", "a,-1"));

    assertThat(sink.records).containsExactly("a,-2", "a,-1", "a,0", "a,1");
  }

  @Test
  void deadLettersOfAKeySelectorAndItsOperatorStayInOrder() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("first", KEY, ',', 0)
                .keyBy(KEY, line -> line.toString().substring(0, line.toString().indexOf(',')))
                .process(
                    "parse",
                    Guarantee.orderedBy(KEY).exactlyOnce(),
                    context -> line -> Long.parseLong(line.toString()),
                    DeadLetter.OUTPUT)
                .get(DeadLetter.OUTPUT)
                .map("describe", Codecs.STRING, DeadLetter::record)
                .keyBy(KEY, line -> line.substring(0, 1))
                .commitArrivalOrder("commit")
                .writeTo("errors", Guarantee.orderedBy(KEY).exactlyOnce());
    List<String> lines = List.of("a,1", "a", "a,2", "a,3", "a", "a,4");

    sendLines(createChain(job, createStore()).getSourceInput("first"), lines);

    assertThat(sink.records).isEqualTo(lines);
  }

  @Test
  void aNullRecordFailsTheStageThatEmitsIt() {
    Job job =
        (pipeline, parameters) ->
            readWords(pipeline, "first")
                .map("erase", Codecs.STRING, word -> null)
                .map("trim", Codecs.STRING, String::trim)
                .writeTo("words", ANY_ORDER);
    ChainInput input = createChain(job, createStore()).getSourceInput("first");

    assertThatThrownBy(() -> sendLines(input, List.of("a")))
        .hasMessageStartingWith("stage \"erase\"")
        .hasMessageEndingWith("on record a");
  }

  private static Job createWindowJob(Duration idleTimeout) {
    WindowAggregate<String, String, Long, String> count =
        new WindowAggregate<>(
            Codecs.LONG,
            0L,
            (sum, word) -> sum + 1,
            Codecs.STRING,
            (key, window, sum) -> key + "=" + sum);
    return (pipeline, parameters) ->
        readWords(pipeline, "first")
            .aggregateWindows(
                "count", Windows.ofTumbling(word -> 0, Duration.ofDays(1), idleTimeout), count)
            .writeTo("counts", ANY_ORDER);
  }

  private static Job createReorderJob(long firstSequence) {
    return (pipeline, parameters) ->
        pipeline
            .readLines("first", KEY, ',', 0)
            .map("decode", Codecs.STRING, Text::toString)
            .keyBy(KEY, line -> line.substring(0, 1))
            .reorder("sort", line -> Long.parseLong(line.substring(2)), firstSequence, 100)
            .writeTo("sorted", ANY_ORDER);
  }

  private OperatorChain restoreChain(KeyedStore previousStore) {
    return restoreChain((pipeline, parameters) -> defineJob(pipeline, false), previousStore);
  }

  private OperatorChain restoreChain(Job job, KeyedStore previousStore) {
    KeyedStore store = createStore();
    OperatorChain chain = createChain(job, store);
    store.getLog().restoreSection(Bytes.concatenate(previousStore.getLog().writeSection().parts()));
    store.getLog().finishReplay();
    return chain;
  }

  private static List<String> listDistinctWords() {
    return IntStream.range(0, 100_000).mapToObj(index -> "word" + index).toList();
  }

  /** Returns the number of bytes that the input did not consume. */
  private static int sendLines(ChainInput input, List<String> lines) {
    Encoder batch = new Encoder();
    lines.forEach(line -> Codecs.STRING.write(batch, line));
    return batch.getLength() - input.processRecords(batch.getArray(), 0, batch.getLength());
  }

  private static KeyedStore createStore() {
    return KeyedStore.createInMemory(new StateMemory(2 << 20), 1);
  }

  private OperatorChain createChain(boolean hasDeadLetters) {
    return createChain(hasDeadLetters, createStore());
  }

  private OperatorChain createChain(boolean hasDeadLetters, KeyedStore store) {
    return createChain((pipeline, parameters) -> defineJob(pipeline, hasDeadLetters), store);
  }

  private OperatorChain createChain(Job job, KeyedStore store) {
    LoadedJob loaded = Jobs.build(job, Map.of());
    ExecutionPlan plan =
        assertDoesNotThrow(() -> Planner.createPlan(loaded.graph(), PlanOptions.of(1, true)));
    assertThat(plan.chains()).hasSize(1);
    return new OperatorChain(plan, plan.chains().get(0).groupId(), 0, loaded, sink, store);
  }

  private void defineJob(Pipeline pipeline, boolean hasDeadLetters) {
    Output<?>[] outputs =
        hasDeadLetters ? new Output<?>[] {WORDS, DeadLetter.OUTPUT} : new Output<?>[] {WORDS};
    StageOutputs<KeyOrdered, ExactlyOnce> count =
        readWords(pipeline, "first")
            .coProcess(
                "count",
                readWords(pipeline, "second"),
                Guarantee.orderedBy(KEY).exactlyOnce(),
                counterFactory,
                outputs);
    count.get(WORDS).writeTo("counts", ANY_ORDER);
    if (hasDeadLetters) {
      count
          .get(DeadLetter.OUTPUT)
          .map("describe", Codecs.STRING, DeadLetter::error)
          .writeTo("errors", ANY_ORDER);
    }
  }

  private static KeyedFlow<String, String, KeyOrdered, ExactlyOnce> readWords(
      Pipeline pipeline, String sourceName) {
    return pipeline
        .readLines(sourceName, KEY, ',', 0)
        .process("split-" + sourceName, OperatorChainTest::createSplitter, WORDS)
        .get(WORDS)
        .keyBy(KEY, word -> word);
  }

  /** Returns an operator that swallows whatever its emitter throws. */
  private static OneInputOperator<Text> createSplitter(StageContext context) {
    Emitter<String> words = context.getEmitter(WORDS);
    return line -> {
      for (String word : line.toString().split(" ", -1)) {
        try {
          words.emit(word);
        } catch (RuntimeException e) {
          return;
        }
      }
    };
  }

  private record WordCounter(
      KeyedContext<String> context, ValueState<Long> count, Emitter<String> output)
      implements TwoInputOperator<String, String> {
    WordCounter(KeyedContext<String> context) {
      this(context, context.getValueState("count", Codecs.LONG), context.getEmitter(WORDS));
    }

    @Override
    public void processFirst(String word) {
      count.set(count.getOrDefault(0L) + 1);
      output.emit(word + "=" + count.get());
      if (word.equals("invalid")) {
        throw new IllegalArgumentException("count " + count.get());
      }
      boolean isFirst = count.getOrDefault(0L) == 1;
      if (word.startsWith("repeat") || (word.equals("yield") && isFirst)) {
        context.resumeLater();
      }
      if (word.startsWith("timer") && isFirst) {
        context.setTimer(TIMER_MILLIS);
      }
    }

    @Override
    public void onTimer(long timeMillis) {
      output.emit("fired=" + count.get());
      if (context.getKey().equals("timer-yield")) {
        context.resumeLater();
      }
    }

    @Override
    public void onResume() {
      processFirst(context.getKey());
    }

    @Override
    public void processSecond(String word) {
      processFirst(word);
    }
  }

  /** An environment whose sinks all write to one list. */
  static final class Sink implements ChainEnvironment, ChainOutput {
    final List<String> records = new ArrayList<>();
    int capacity = Integer.MAX_VALUE;
    long timeMillis;

    @Override
    public ChainOutput getChannelOutput(ChannelPlan channel) {
      return this;
    }

    @Override
    public ChainOutput getSinkOutput(String sinkName) {
      return this;
    }

    @Override
    public long getCurrentTimeMillis() {
      return timeMillis;
    }

    @Override
    public long nowNanos() {
      return TimeUnit.MILLISECONDS.toNanos(timeMillis);
    }

    @Override
    public long requestIdleLimitMillis(long timeoutMillis) {
      return timeMillis;
    }

    @Override
    public MetricCounter getCounter(String stageName, String counterName) {
      return amount -> {};
    }

    @Override
    public void write(int partition, byte[] array, int offset, int length) {
      records.add(new String(array, offset, length, UTF_8));
    }

    @Override
    public boolean hasCapacity() {
      return records.size() < capacity;
    }
  }
}
