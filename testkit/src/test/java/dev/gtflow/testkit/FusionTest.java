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
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.testkit.TestJobs.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
