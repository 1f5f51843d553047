package dev.gtflow.testkit;

import static dev.gtflow.testkit.TestJobs.BY_KEY;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.KEY;
import static dev.gtflow.testkit.TestJobs.createJob;
import static dev.gtflow.testkit.TestJobs.createKeyedJob;
import static dev.gtflow.testkit.TestJobs.readValues;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.testkit.TestJobs.Item;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each defective job here would compute the right running sums on a run without faults. */
class JobTesterTest {
  @Test
  void findsStateInAFunctionsField() {
    Job job = TestJobs.createJob(items -> items.filter("first", new HashSet<Item>()::add));

    assertThatThrownBy(
            () ->
                JobTester.forEachSeed(
                    job,
                    tester -> {
                      TestJobs.sendValues(tester, new long[50]);
                      assertThat(TestJobs.readValues(tester)).hasSize(1);
                    }))
        .hasMessageStartingWith("failed with seed");
  }

  @Test
  void deliversAnEmptyLineLikeAProducer() {
    Job job =
        (pipeline, parameters) ->
            pipeline.readLines("in", TestJobs.KEY, ',', 0).writeTo("out", TestJobs.BY_KEY);
    JobTester tester = new JobTester(job, Map.of(), 0);
    tester.sendLines("in", "");
    tester.flush();
    assertThat(tester.readSink("out", Codecs.STRING)).containsExactly("");
  }

  @Test
  void acceptsACorrectJob() {
    checkRunningSums(createJob(items -> items.reduceCommutative("sum", Item::add)));
  }

  @Test
  void exposesADependenceOnOrder() {
    assertExposed(
        createJob(
            items -> items.unordered().keyBy(KEY, Item::key).reduceCommutative("sum", Item::add)));
  }

  @Test
  void exposesAReducerThatIsNotIdempotent() {
    assertExposed(createJob(items -> items.reduceIdempotent("sum", Item::add)));
  }

  @Test
  void exposesStateOutsideCheckpoints() {
    assertExposed(
        createKeyedJob(
            context -> {
              Map<String, Item> sums = new HashMap<>();
              Emitter<Item> emitter = context.getEmitter(ITEMS);
              return item -> emitter.emit(sums.merge(item.key(), item, Item::add));
            }));
  }

  @Test
  void exposesAStageThatChangesItsKey() {
    assertExposed(
        createJob(
            items ->
                items
                    .map("rename", ITEMS.codec(), item -> new Item("b", item.value()))
                    .keyBy(KEY, Item::key)
                    .reduceCommutative("sum", Item::add)));
  }

  @Test
  void repeatsARunFromItsSeed() {
    Job job =
        createJob(items -> items.unordered().keyBy(KEY, Item::key).commitArrivalOrder("commit"));
    IntFunction<long[]> run =
        seed -> {
          JobTester tester = new JobTester(job, Map.of(), seed);
          sendValues(tester, LongStream.range(0, 50).toArray());
          return readValues(tester);
        };
    assertThat(run.apply(1)).isEqualTo(run.apply(1)).isNotEqualTo(run.apply(2));
  }

  @Test
  void passesTypedRecordsAndRefusesOtherSchemas() {
    Job job =
        (pipeline, parameters) ->
            pipeline.readRecords("in", ITEMS.codec(), KEY).writeTo("out", BY_KEY);
    JobTester tester = new JobTester(job, Map.of(), 1);
    tester.sendRecord("in", KEY, "a", ITEMS.codec(), new Item("a", 5));
    tester.flush();

    assertThat(readValues(tester)).containsExactly(5);
    assertThatThrownBy(() -> tester.sendLines("in", "a,5"))
        .hasMessageContaining("Item(key: string, value: long), not string");
    assertThatThrownBy(() -> tester.readSink("out", Codecs.LONG)).hasMessageContaining("not long");
    assertThatThrownBy(() -> tester.readSink("in", Item.class)).hasMessageContaining("not a SINK");
  }

  private static void assertExposed(Job job) {
    assertThatThrownBy(() -> checkRunningSums(job))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("seed");
  }

  private static void checkRunningSums(Job job) {
    JobTester.forEachSeed(
        job,
        tester -> {
          sendValues(tester, 1, 10);
          assertThat(readValues(tester)).containsExactly(1, 11);
        });
  }
}
