package dev.gtflow.testkit;

import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Jobs from the source "in" to the sink "out", on lines of the form {@code key,value}. */
final class TestJobs {
  record Item(String key, long value) {
    static Item parseLine(Text line) {
      String[] fields = line.toString().split(",");
      return new Item(fields[0], Long.parseLong(fields[1]));
    }

    Item add(Item other) {
      return new Item(key, value + other.value);
    }
  }

  static final Key<String> KEY = Key.ofString("key");
  static final Output<Item> ITEMS = Output.of("items", Item.class);
  static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY = Guarantee.orderedBy(KEY).exactlyOnce();

  private TestJobs() {}

  static Job createJob(
      Function<KeyedFlow<String, Item, KeyOrdered, ExactlyOnce>, Flow<?, KeyOrdered, ExactlyOnce>>
          wiring) {
    return (pipeline, parameters) -> wiring.apply(readItems(pipeline, "in")).writeTo("out", BY_KEY);
  }

  static KeyedFlow<String, Item, KeyOrdered, ExactlyOnce> readItems(
      Pipeline pipeline, String sourceName) {
    return pipeline
        .readLines(sourceName, KEY, ',', 0)
        .map("parse-" + sourceName, ITEMS.codec(), Item::parseLine)
        .keyBy(KEY, Item::key);
  }

  static Job createKeyedJob(Function<KeyedContext<String>, OneInputOperator<Item>> factory) {
    return createJob(items -> items.process("operator", BY_KEY, factory, ITEMS).get(ITEMS));
  }

  /** Sends {@code values} under one key and flushes. */
  static void sendValues(JobTester tester, long... values) {
    LongStream.of(values).forEach(value -> tester.sendLines("in", "a," + value));
    tester.flush();
  }

  static long[] readValues(JobTester tester) {
    return tester.readSink("out", Item.class).stream().mapToLong(Item::value).toArray();
  }
}
