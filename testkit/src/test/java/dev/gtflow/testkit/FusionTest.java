package dev.gtflow.testkit;

import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.testkit.TestJobs.BY_KEY;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.KEY;
import static dev.gtflow.testkit.TestJobs.createJob;
import static dev.gtflow.testkit.TestJobs.readValues;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.testkit.TestJobs.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose results once depended on fusion. Every fourth seed fuses its stages. */
class FusionTest {
  private record Values(String key, List<Long> values) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReusedListIsCopiedWhenItIsEmitted(boolean hasDeadLetters) {
    Job job =
        createJob(
            items ->
                items
                    .flatMap(
                        "collect",
                        Codecs.ofRecord(Values.class),
                        (item, emitter) -> {
                          List<Long> values = new ArrayList<>(List.of(0L));
                          for (long value = 1; value <= item.value(); value++) {
                            values.set(0, value);
                            emitter.emit(new Values(item.key(), values));
                          }
                        })
                    .keyBy(KEY, Values::key)
                    .commitArrivalOrder("commit")
                    .map(
                        "first",
                        ITEMS.codec(),
                        values -> new Item(values.key(), values.values().get(0))));
    JobTester.forEachSeed(
        job,
        Map.of(DeadLetter.PARAMETER_PREFIX + "collect", "" + hasDeadLetters),
        tester -> {
          sendValues(tester, 5);
          assertThat(readValues(tester)).containsExactly(1, 2, 3, 4, 5);
        });
  }

  @Test
  void deduplicateBehindAnArrivalOrderOfAnotherKeySchemaIsRejected() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 0)
                .keyBy(new Key<>(KEY.name(), Codecs.LONG), line -> Long.parseLong(line.toString()))
                .commitArrivalOrder("commit")
                .deduplicate("forward", line -> 0)
                .writeTo("out", BY_KEY);

    assertThatThrownBy(() -> new JobTester(job, Map.of(), 0))
        .hasMessageContaining("stage \"commit\" provides the order of arrival");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangedKeyFailsInAnArrivalOrderBeforeDeduplicate(boolean isFused) {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 1)
                .keyBy(KEY, line -> Item.parseLine(line).key())
                .commitArrivalOrder("commit")
                .deduplicate("forward", line -> Item.parseLine(line).value())
                .writeTo("out", BY_KEY);
    PlanOptions options = new PlanOptions(3, Map.of("in", isFused ? 3 : 2), isFused, 0);
    JobTester tester = new JobTester(Jobs.build(job, Map.of()), options, 0);

    assertThatThrownBy(() -> sendValues(tester, LongStream.range(0, 20).toArray()))
        .hasMessageStartingWith("stage \"commit\" threw")
        .hasMessageContaining("key a does not belong to partition");
  }

  @Test
  void twoSpellingsFailBehindMergedPartitions() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 1)
                .map("parse", ITEMS.codec(), Item::parseLine)
                .keyBy(KEY, Item::key)
                .commitArrivalOrder("commit")
                .deduplicate("forward", Item::value)
                .writeTo("out", BY_KEY);
    PlanOptions options = new PlanOptions(2, Map.of("in", 16, "parse", 1), false, 0);
    // Some seeds restart the sender between the two records.
    for (int seed = 0; seed < 12; seed++) {
      JobTester tester = new JobTester(Jobs.build(job, Map.of()), options, seed);
      sendValues(tester, 2);

      assertThatThrownBy(() -> sendValues(tester, 1))
          .hasMessageContaining("key a does not belong to partition");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2, 1})
  void aKeyThatChangesOneToOnePassesAnUnfusedArrivalOrder(int parserCount) {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 0)
                .map("parse", ITEMS.codec(), line -> new Item("truck-" + line, 1))
                .keyBy(KEY, Item::key)
                .commitArrivalOrder("commit")
                .deduplicate("forward", Item::value)
                .writeTo("out", BY_KEY);
    PlanOptions options = new PlanOptions(3, Map.of("in", 3, "parse", parserCount), false, 0);
    JobTester tester = new JobTester(Jobs.build(job, Map.of()), options, 0);

    LongStream.range(0, 20).forEach(index -> tester.sendLines("in", Long.toString(index)));
    tester.flush();

    assertThat(tester.readSink("out", Item.class)).hasSize(20);
  }

  @Test
  void aConsumerThatModifiesItsRecordAffectsNoOther() {
    Codec<AtomicLong> codec = Codecs.ofConverted(Codecs.LONG, AtomicLong::new, AtomicLong::get);
    Job job =
        (pipeline, parameters) -> {
          var numbers = pipeline.readRecords("in", codec);
          numbers
              .map("first", Codecs.LONG, AtomicLong::incrementAndGet)
              .merge(numbers.map("second", Codecs.LONG, AtomicLong::incrementAndGet))
              .writeTo("out", unordered().exactlyOnce());
        };
    JobTester.forEachSeed(
        job,
        tester -> {
          tester.sendRecord("in", Codecs.LONG, 1L);
          tester.flush();
          assertThat(tester.readSink("out", Codecs.LONG)).containsExactly(2L, 2L);
        });
  }

  @Test
  void aRecordThatCannotBeEncodedIsADeadLetter() {
    Job job =
        createJob(
            items ->
                items
                    .map(
                        "cut",
                        Codecs.STRING,
                        item -> Character.toString(0x1F69A).substring(0, (int) item.value()))
                    .map("measure", ITEMS.codec(), text -> new Item("a", text.length())));
    JobTester.forEachSeed(
        job,
        Map.of(DeadLetter.PARAMETER_PREFIX + "cut", "true"),
        tester -> {
          sendValues(tester, 0, 1, 2);
          assertThat(readValues(tester)).containsExactly(0, 2);
          assertThat(tester.readSink("cut-dead-letters", DeadLetter.class)).hasSize(1);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "0,cannot encode null in Values",
    "1,unpaired surrogate",
    "2,cannot encode null in Values",
    "3,the limit is 1048576"
  })
  void aRecordThatCannotBeEncodedFailsItsSender(int index, String message) {
    List<Values> records =
        Arrays.asList(
            null,
            new Values("\uD83D", List.of()),
            new Values("a", Collections.singletonList(null)),
            new Values("a".repeat(1 << 20), List.of()),
            new Values("a".repeat(1_000_000), List.of(1L)));
    Job job =
        createJob(
            items ->
                items
                    .map(
                        "create",
                        Codecs.ofRecord(Values.class),
                        item -> records.get((int) item.value()))
                    .map("consume", ITEMS.codec(), values -> new Item("a", 1)));

    for (boolean isFused : new boolean[] {false, true}) {
      JobTester tester = new JobTester(Jobs.build(job, Map.of()), PlanOptions.of(1, isFused), 0);
      sendValues(tester, 4);
      assertThat(readValues(tester)).containsExactly(1);
      assertThatThrownBy(() -> sendValues(tester, index))
          .hasMessageStartingWith("stage \"create\" threw")
          .hasMessageContaining(message);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,1,true", "1,3,false", "3,1,true", "2,1,false"})
  void aKeyFromAnotherFieldFailsBehindMergedPartitions(
      int firstCount, int secondCount, boolean isFused) {
    PlanOptions options =
        new PlanOptions(3, Map.of("in", 3, "first", firstCount, "second", secondCount), isFused, 0);
    long[] values = LongStream.range(0, 20).toArray();

    JobTester correct = new JobTester(Jobs.build(createForwardingJob(0), Map.of()), options, 0);
    sendValues(correct, values);
    assertThat(readValues(correct)).containsExactly(values);

    JobTester wrong = new JobTester(Jobs.build(createForwardingJob(1), Map.of()), options, 0);
    assertThatThrownBy(() -> sendValues(wrong, values))
        .hasMessageStartingWith("stage \"forward\" threw")
        .hasMessageContaining("key a does not belong to partition");
  }

  private static Job createForwardingJob(int sourceKeyIndex) {
    return (pipeline, parameters) ->
        pipeline
            .readLines("in", KEY, ',', sourceKeyIndex)
            .map("first", ITEMS.codec(), Item::parseLine)
            .filter("second", item -> true)
            .keyBy(KEY, Item::key)
            .deduplicate("forward", Item::value)
            .writeTo("out", BY_KEY);
  }

  @Test
  void aKeyNameWithTwoSchemasIsRejected() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 0)
                .keyBy(new Key<>(KEY.name(), Codecs.LONG), line -> Long.parseLong(line.toString()))
                .deduplicate("forward", line -> 0)
                .writeTo("out", BY_KEY);

    assertThatThrownBy(() -> JobTester.forEachSeed(job, tester -> {}))
        .hasMessageContaining("stage \"in\" partitions by a key of that name with another schema");
  }

  @Test
  void aKeyFromAnotherFieldThanTheSourcesFails() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("in", KEY, ',', 1)
                .keyBy(KEY, line -> Item.parseLine(line).key())
                .deduplicate("forward", line -> Item.parseLine(line).value())
                .writeTo("out", BY_KEY);
    for (boolean isFused : new boolean[] {false, true}) {
      PlanOptions options = new PlanOptions(3, Map.of("in", isFused ? 3 : 2), isFused, 0);
      JobTester tester = new JobTester(Jobs.build(job, Map.of()), options, 0);
      assertThatThrownBy(() -> sendValues(tester, LongStream.range(0, 20).toArray()))
          .hasMessageStartingWith("stage \"forward\" threw")
          .hasMessageContaining("key a does not belong to partition");
    }
  }

  @Test
  void aThrowingKeySelectorDoesNotRollBackTheUpstreamStage() {
    Job job =
        createJob(
            items ->
                items
                    .reduceCommutative("total", Item::add)
                    .keyBy(KEY, item -> item.key().repeat(Long.signum(item.value())))
                    .commitArrivalOrder("audit"));
    JobTester.forEachSeed(
        job,
        Map.of(
            DeadLetter.PARAMETER_PREFIX + "total",
            "true",
            DeadLetter.PARAMETER_PREFIX + "audit",
            "true"),
        tester -> {
          sendValues(tester, 10, -30, 50);
          assertThat(readValues(tester)).containsExactly(10, 30);
          assertThat(tester.readSink("total-dead-letters", DeadLetter.class)).isEmpty();
          assertThat(tester.readSink("audit-dead-letters", DeadLetter.class))
              .extracting(DeadLetter::record)
              .containsExactly(new Item("a", -20).toString());
        });
  }
}
