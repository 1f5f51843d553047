package dev.gtflow.testkit;

import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.api.library.Window.Trigger.IDLE_TIMEOUT;
import static dev.gtflow.api.library.Window.Trigger.LATER_RECORD;
import static dev.gtflow.api.library.Window.Trigger.LATE_RECORD;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.KEY;
import static dev.gtflow.testkit.TestJobs.createJob;
import static dev.gtflow.testkit.TestJobs.createKeyedJob;
import static dev.gtflow.testkit.TestJobs.readValues;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.LookupJoinOperator;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.testkit.TestJobs.Item;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LibraryOperatorsTest {
  private record Count(long startMillis, long endMillis, Window.Trigger trigger, long count) {}

  @Test
  void reorderMeasuresItsLookaheadFromTheFirstMissingSequence() {
    Job job = createJob(items -> items.reorder("sort", Item::value, 0, 10));
    JobTester tester = new JobTester(Jobs.build(job, Map.of()), PlanOptions.of(1, true), 0);
    long[] values =
        LongStream.range(0, 11_000).map(index -> index / 11 * 11 + 10 - index % 11).toArray();
    sendValues(tester, values);
    assertThat(readValues(tester)).containsExactly(LongStream.range(0, 11_000).toArray());
  }

  @Test
  void reorderReleasesRecordsWhoseGapAnUpgradeCloses() {
    JobTester.forEachSeed(
        createJob(items -> items.reorder("sort", Item::value, 0, 2000)),
        tester -> {
          long[] values = LongStream.range(1, 600).toArray();
          sendValues(tester, values);
          assertThat(readValues(tester)).isEmpty();

          tester.upgradeJob(
              createJob(items -> items.reorder("sort", Item::value, 1, 2000)), Map.of());
          tester.flush();

          assertThat(readValues(tester)).isEqualTo(values);
        });
  }

  @Test
  void deduplicateDropsRepeats() {
    JobTester.forEachSeed(
        createJob(items -> items.deduplicate("unique", Item::value)),
        tester -> {
          sendValues(tester, -5, 0, 3, 0, 3, 9);
          assertThat(readValues(tester)).containsExactly(-5, 0, 3, 9);
        });
  }

  @Test
  void reorderWaitsForAGapAndThenEmitsInSequence() {
    JobTester.forEachSeed(
        createJob(
            items -> items.unordered().keyBy(KEY, Item::key).reorder("sort", Item::value, 1, 2000)),
        tester -> {
          sendValues(tester, LongStream.range(1, 1500).filter(value -> value != 3).toArray());
          assertThat(readValues(tester)).containsExactly(1, 2);
          sendValues(tester, 3);
          assertThat(readValues(tester)).isEqualTo(LongStream.range(1, 1500).toArray());
          assertThatThrownBy(() -> sendValues(tester, 3501))
              .hasStackTraceContaining("missing sequence 1500");
        });
  }

  @Test
  void tumblingWindowsCountEveryRecordOnce() {
    JobTester.forEachSeed(
        createCountJob(Windows.ofTumbling(Item::value, ofMillis(10), ofMillis(100))),
        tester -> {
          sendValues(tester, -1, 9, 0, 10, 9);
          tester.advanceTime(ofMillis(99));
          sendValues(tester, 19);
          tester.advanceTime(ofMillis(99));
          assertThat(tester.readSink("out", Count.class))
              .containsExactly(
                  new Count(-10, 0, LATER_RECORD, 1),
                  new Count(0, 10, LATER_RECORD, 2),
                  new Count(0, 10, LATE_RECORD, 1));
          tester.advanceTime(ofMillis(1));
          sendValues(tester, 15);
          tester.advanceTime(ofMillis(100));
          assertThat(tester.readSink("out", Count.class))
              .hasSize(5)
              .endsWith(new Count(10, 20, IDLE_TIMEOUT, 2), new Count(10, 20, IDLE_TIMEOUT, 1));
        });
  }

  @Test
  void aTimeInTheFutureSplitsOnlyTheOpenWindow() {
    long future = Duration.ofDays(365).toMillis();
    JobTester.forEachSeed(
        createCountJob(Windows.ofTumbling(Item::value, ofMillis(10), ofMillis(100))),
        tester -> {
          sendValues(tester, future, 1, 2, 2 * future, 3, 4, 5, 10, 11, 20);
          assertThat(tester.readSink("out", Count.class))
              .containsExactly(
                  new Count(future, future + 10, LATE_RECORD, 1),
                  new Count(0, 10, LATER_RECORD, 2),
                  new Count(2 * future, 2 * future + 10, LATE_RECORD, 1),
                  new Count(0, 10, LATER_RECORD, 3),
                  new Count(10, 20, LATER_RECORD, 2));
        });
  }

  @Test
  void keysShareNoAccumulator() {
    var aggregate =
        new WindowAggregate<String, Item, byte[], Item>(
            Codecs.BYTES,
            new byte[1],
            (counts, item) -> {
              counts[0]++;
              return counts;
            },
            ITEMS.codec(),
            (key, window, counts) -> new Item(key, counts[0]));
    Windows<Item> windows = Windows.ofTumbling(Item::value, ofMillis(10), ofMillis(100));
    JobTester.forEachSeed(
        createJob(items -> items.aggregateWindows("count", windows, aggregate)),
        tester -> {
          tester.sendLines("in", "a,1", "b,1", "b,2");
          tester.advanceTime(ofMillis(100));
          assertThat(tester.readSink("out", Item.class))
              .containsExactlyInAnyOrder(new Item("a", 1), new Item("b", 2));
        });
  }

  @Test
  void droppedAndHeldRecordsCanBeWired() {
    var anyOrder = unordered().atLeastOnce();
    Job job =
        createJob(
            items ->
                items
                    .deduplicate(
                        "unique", Item::value, dropped -> dropped.writeTo("dropped", anyOrder))
                    .reorder(
                        "sort",
                        Item::value,
                        1,
                        10,
                        held -> held.writeTo("held", anyOrder),
                        dropped -> {}));
    JobTester tester = new JobTester(job, Map.of(), 0);

    sendValues(tester, 1, 3, 4, 2);

    assertThat(readValues(tester)).containsExactly(1);
    assertThat(tester.readSink("dropped", Item.class)).containsExactly(new Item("a", 2));
    assertThat(tester.readSink("held", Item.class)).extracting(Item::value).containsExactly(3L, 4L);
  }

  @Test
  void namedTimersFireIndependentlyInTheOrderOfTheirDeadlines() {
    Job job =
        createKeyedJob(
            context -> {
              Emitter<Item> emitter = context.getEmitter(ITEMS);
              KeyedTimer slow =
                  context.getTimer("slow", time -> emitter.emit(new Item(context.getKey(), 30)));
              KeyedTimer fast =
                  context.getTimer("fast", time -> emitter.emit(new Item(context.getKey(), 10)));
              IdleTimer idle =
                  context.getIdleTimer(
                      "idle", ofMillis(20), () -> emitter.emit(new Item(context.getKey(), 20)));
              return item -> {
                slow.set(context.getCurrentTimeMillis() + item.value() + 30);
                fast.set(context.getCurrentTimeMillis() + item.value() + 10);
                idle.restart();
              };
            });
    JobTester.forEachSeed(
        job,
        tester -> {
          sendValues(tester, -100);
          sendValues(tester, 0);
          tester.advanceTime(ofMillis(100));
          assertThat(readValues(tester)).containsExactly(10, 30, 10, 20, 30);
        });
  }

  @Test
  void sessionsGrowInBothDirections() {
    JobTester.forEachSeed(
        createCountJob(Windows.ofSessions(Item::value, ofMillis(10), ofMillis(100))),
        tester -> {
          sendValues(tester, 50, 59, 41, 31, 69);
          assertThat(tester.readSink("out", Count.class))
              .containsExactly(
                  new Count(31, 41, LATE_RECORD, 1), new Count(41, 69, LATER_RECORD, 3));
        });
  }

  @Test
  void aWindowWhoseResultThrowsIsOneDeadLetter() {
    WindowAggregate<String, Item, Long, Long> aggregate =
        WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count / (count - 1));
    Windows<Item> windows = Windows.ofTumbling(Item::value, ofMillis(10), ofMillis(100));
    JobTester.forEachSeed(
        createJob(items -> items.aggregateWindows("count", windows, aggregate)),
        Map.of(DeadLetter.PARAMETER_PREFIX + "count", "true"),
        tester -> {
          sendValues(tester, 1, 11, 12, 21);
          tester.advanceTime(ofMillis(100));
          sendValues(tester, 22, 23, 24);
          tester.advanceTime(ofMillis(100));
          assertThat(tester.readSink("count-dead-letters", DeadLetter.class))
              .extracting(DeadLetter::record)
              .containsExactly(
                  "key a, " + new Window(0, 10, LATER_RECORD) + ", accumulator 1",
                  "key a, " + new Window(20, 30, IDLE_TIMEOUT) + ", accumulator 1");
          assertThat(tester.readSink("out", Codecs.LONG)).containsExactly(2L, 1L);
        });
  }

  @Test
  void stateExpiresAfterTheLastRecord() {
    JobTester.forEachSeed(
        createExpiringSum(),
        tester -> {
          for (long idleMillis : new long[] {99, 99, 100, 0}) {
            sendValues(tester, 1);
            tester.advanceTime(ofMillis(idleMillis));
          }
          assertThat(readValues(tester)).containsExactly(1, 2, 3, 1);
        });
  }

  @Test
  void aPendingTimerDefersExpiry() {
    JobTester.forEachSeed(
        createExpiringSum(),
        tester -> {
          sendValues(tester, 7, 0);
          tester.advanceTime(ofMillis(499));
          assertThat(readValues(tester)).containsExactly(7, 7);
          tester.advanceTime(ofMillis(1));
          sendValues(tester, 1);
          assertThat(readValues(tester)).containsExactly(7, 7, -7, 1);
        });
  }

  @Test
  void stateStillExpiresAfterItsTimerWasDeadLettered() {
    Function<KeyedContext<String>, OneInputOperator<Item>> withoutOnTimer =
        context -> new SumOperator(context)::process;
    JobTester.forEachSeed(
        createKeyedJob(new StateExpiry(ofMillis(1000)).wrapOneInput(withoutOnTimer)),
        Map.of(DeadLetter.PARAMETER_PREFIX + "operator", "true"),
        tester -> {
          sendValues(tester, 7, 0);
          tester.advanceTime(ofMillis(999));
          sendValues(tester, 0);
          tester.advanceTime(ofMillis(1000));
          sendValues(tester, 1);
          assertThat(tester.readSink("operator-dead-letters", DeadLetter.class)).hasSize(2);
          assertThat(readValues(tester)).containsExactly(7, 7, 7, 1);
        });
  }

  @Test
  void theLongestDurationNeverElapses() {
    Duration longest = ofMillis(Long.MAX_VALUE);
    Job sumJob = createKeyedJob(new StateExpiry(longest).wrapOneInput(SumOperator::new));
    Job countJob = createCountJob(Windows.ofTumbling(Item::value, ofMillis(10), longest));
    JobTester sums = new JobTester(sumJob, Map.of(), 0);
    JobTester counts = new JobTester(countJob, Map.of(), 0);
    for (JobTester tester : List.of(sums, counts)) {
      sendValues(tester, 1);
      tester.advanceTime(Duration.ofDays(1_000_000));
      sendValues(tester, 10);
    }
    assertThat(readValues(sums)).containsExactly(1, 11);
    assertThat(counts.readSink("out", Count.class))
        .containsExactly(new Count(0, 10, LATER_RECORD, 1));
  }

  @Test
  void aTimeWhoseWindowOverflowsFailsWithItsValue() {
    Job job = createCountJob(Windows.ofTumbling(Item::value, ofMillis(10), ofMillis(100)));
    for (long timeMillis : new long[] {Long.MIN_VALUE, Long.MAX_VALUE}) {
      assertThatThrownBy(() -> sendValues(new JobTester(job, Map.of(), 0), timeMillis))
          .hasMessageContaining("the window of time " + timeMillis);
    }
  }

  @Test
  void aLookupTableExpiresUnlessEitherInputRenewsIt() {
    Function<KeyedContext<String>, TwoInputOperator<Item, Item>> join =
        context ->
            new LookupJoinOperator<>(
                context,
                context.getEmitter(ITEMS),
                ITEMS.codec(),
                (Item query, Optional<Item> row) -> row.orElse(query));
    Job job =
        (pipeline, parameters) ->
            TestJobs.readItems(pipeline, "in")
                .coProcess(
                    "join",
                    TestJobs.readItems(pipeline, "rows"),
                    TestJobs.BY_KEY,
                    new StateExpiry(ofMillis(100)).wrapTwoInput(join),
                    ITEMS)
                .get(ITEMS)
                .writeTo("out", TestJobs.BY_KEY);
    JobTester.forEachSeed(
        job,
        tester -> {
          tester.sendLines("rows", "a,7");
          for (long idleMillis : new long[] {99, 99, 100}) {
            tester.advanceTime(ofMillis(idleMillis));
            sendValues(tester, 0);
          }
          assertThat(readValues(tester)).containsExactly(7, 7, 0);
        });
  }

  private static Job createCountJob(Windows<Item> windows) {
    WindowAggregate<String, Item, Long, Count> count =
        WindowAggregate.ofCount(
            Codecs.ofRecord(Count.class),
            (key, window, total) ->
                new Count(window.startMillis(), window.endMillis(), window.trigger(), total));
    return createJob(items -> items.aggregateWindows("count", windows, count));
  }

  private static Job createExpiringSum() {
    return createKeyedJob(new StateExpiry(ofMillis(100)).wrapOneInput(SumOperator::new));
  }

  /** Emits running sums, and the negated sum 500 ms after a value of 0. */
  private record SumOperator(
      KeyedContext<String> context, ValueState<Long> sum, Emitter<Item> emitter)
      implements OneInputOperator<Item> {
    SumOperator(KeyedContext<String> context) {
      this(context, context.getValueState("sum", Codecs.LONG), context.getEmitter(ITEMS));
    }

    @Override
    public void process(Item item) {
      sum.set(sum.getOrDefault(0L) + item.value());
      emitter.emit(new Item(item.key(), sum.get()));
      if (item.value() == 0) {
        context.setTimer(context.getCurrentTimeMillis() + 500);
      }
    }

    @Override
    public void onTimer(long timeMillis) {
      emitter.emit(new Item(context.getKey(), -sum.get()));
    }
  }
}
