package dev.gtflow.testkit;

import static dev.gtflow.testkit.TestJobs.BY_KEY;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.KEY;
import static dev.gtflow.testkit.TestJobs.createJob;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.testkit.TestJobs.Item;
import org.junit.jupiter.api.Test;

/** Different codecs with one schema give the same results whether or not stages are fused. */
class EqualSchemaTest {
  @Test
  void mergedFlowsKeepTheirOwnCodecs() {
    Codec<Long> negated = Codecs.ofConverted(Codecs.LONG, value -> -value, value -> -value);
    Job job =
        (pipeline, parameters) -> {
          var lines = pipeline.readLines("in", KEY, ',', 0);
          lines
              .map("first", Codecs.LONG, line -> 1L)
              .merge(lines.map("second", negated, line -> 2L))
              .map("format", Codecs.STRING, String::valueOf)
              .writeTo("out", Guarantee.unordered().exactlyOnce());
        };
    JobTester.forEachSeed(
        job,
        tester -> {
          sendValues(tester, 0);
          assertThat(tester.readSink("out", Codecs.STRING)).containsExactlyInAnyOrder("1", "2");
        });
  }

  @Test
  void eachStageGetsTheKeyInItsOwnType() {
    JobTester.forEachSeed(
        createJob(
            items ->
                items
                    .deduplicate("unique", Item::value)
                    .keyBy(Key.ofText(KEY.name()), item -> Text.of(item.key()))
                    .process("measure", BY_KEY, EqualSchemaTest::createKeyLengthOperator, ITEMS)
                    .get(ITEMS)),
        tester -> {
          sendValues(tester, 7);
          assertThat(tester.readSink("out", Item.class)).containsExactly(new Item("a", 1));
        });
  }

  private static OneInputOperator<Item> createKeyLengthOperator(KeyedContext<Text> context) {
    Emitter<Item> emitter = context.getEmitter(ITEMS);
    return item -> emitter.emit(new Item(item.key(), context.getKey().getLength()));
  }
}
