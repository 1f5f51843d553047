package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The type rules between two jobs, and their records, order and marks through upgrades. */
class ChainedJobTest {
  record Item(String key, int number) {}

  record WideItem(Optional<String> note, String key, int number) {}

  record PricedItem(String key, int number, long price) {}

  private static final Key<String> KEY = Key.ofString("key");
  private static final Guarantee<KeyOrdered, ExactlyOnce> BY_KEY =
      Guarantee.orderedBy(KEY).exactlyOnce();
  private static final Guarantee<Unordered, ExactlyOnce> UNORDERED =
      Guarantee.unordered().exactlyOnce();
  private static final Codec<Item> ITEMS = Codecs.ofRecord(Item.class);

  private static final Job UPSTREAM =
      (pipeline, parameters) -> readItems(pipeline).writeTo("out", BY_KEY);
  private static final Job CONSUMER =
      (pipeline, parameters) -> readSink(pipeline).writeTo("copy", BY_KEY);

  @Test
  void keepsEachKeysOrderThroughUpgradesOfBothJobs() {
    JobTester.forEachSeed(
        CONSUMER,
        tester -> {
          JobTester upstream = tester.addUpstreamJob("up", UPSTREAM, Map.of());
          upstream.sendLines("in", "a,0", "b,0", "a,1");
          tester.flush();
          upstream.sendLines("in", "a,2");
          upstream.upgradeJob(
              (pipeline, parameters) ->
                  readItems(pipeline)
                      .map(
                          "widen",
                          Codecs.ofRecord(WideItem.class),
                          item -> new WideItem(Optional.of("note"), item.key, item.number))
                      .writeTo("out", BY_KEY),
              Map.of());
          tester.upgradeJob(CONSUMER, Map.of());
          upstream.sendLines("in", "a,3", "b,1");
          tester.flush();

          assertThat(
                  tester.readSink("copy", ITEMS).stream()
                      .collect(
                          Collectors.groupingBy(
                              Item::key, Collectors.mapping(Item::number, Collectors.toList()))))
              .isEqualTo(Map.of("a", List.of(0, 1, 2, 3), "b", List.of(0, 1)));
        });
  }

  @Test
  void windowOfTheConsumerClosesWithTheUpstreamMark() {
    Job upstreamJob =
        (pipeline, parameters) ->
            readItems(pipeline)
                .completeBy(
                    "progress",
                    KEY,
                    Item::key,
                    item ->
                        Optional.of(Instant.ofEpochMilli(-item.number))
                            .filter(time -> item.number < 0),
                    Completeness.of(item -> Instant.ofEpochMilli(item.number), List.of("a", "b")),
                    late -> late.writeTo("late", BY_KEY))
                .map("keys", Codecs.STRING, Item::key)
                .keyBy(KEY, key -> key)
                .sortByTime("sort")
                .writeEventsTo("out", KEY);
    Job consumer =
        (pipeline, parameters) ->
            pipeline
                .readSinkEvents("up", "out", Codecs.STRING, KEY, key -> key)
                .aggregateWindows(
                    "count",
                    EventWindows.ofTumbling(Duration.ofMillis(10)),
                    WindowAggregate.ofCount(
                        Codecs.STRING,
                        (key, window, count) -> key + window.startMillis() + "=" + count))
                .writeTo("counts", BY_KEY);
    JobTester.forEachSeed(
        consumer,
        tester -> {
          JobTester upstream = tester.addUpstreamJob("up", upstreamJob, Map.of());
          upstream.sendLines("in", "a,3", "a,12", "a,1", "b,4", "a,-20", "b,-9");
          tester.flush();
          assertThat(upstream.readSink("out", Codecs.STRING))
              .containsExactlyInAnyOrder("a", "a", "b");
          assertThat(tester.readSink("counts", Codecs.STRING)).isEmpty();

          upstream.sendLines("in", "b,-10");
          tester.flush();

          assertThat(tester.readSink("counts", Codecs.STRING))
              .containsExactlyInAnyOrder("a0=2", "b0=1");
        });
  }

  @Test
  void atLeastOnceSinkNeedsAConsumerThatAcceptsRepeats() {
    Job upstream =
        (pipeline, parameters) ->
            readItems(pipeline).writeTo("out", Guarantee.orderedBy(KEY).atLeastOnce());
    assertRejected(
        upstream,
        CONSUMER,
        "the sink is <Item, key-ordered(key), at-least-once>; make it exactly-once");

    JobTester.forEachSeed(
        (pipeline, parameters) ->
            readSink(pipeline).deduplicate("unique", Item::number).writeTo("copy", BY_KEY),
        tester -> {
          tester.addUpstreamJob("up", upstream, Map.of()).sendLines("in", "a,1", "a,2", "a,3");
          tester.flush();
          assertThat(tester.readSink("copy", ITEMS))
              .extracting(Item::number)
              .containsExactly(1, 2, 3);
        });
  }

  @Test
  void rejectsASinkThatLacksWhatTheSourceNeeds() {
    assertRejected(
        (pipeline, parameters) -> readItems(pipeline).writeTo("out", UNORDERED),
        CONSUMER,
        "not ordered by key");
    assertRejected(
        (pipeline, parameters) -> readItems(pipeline).writeTo("other", BY_KEY),
        CONSUMER,
        "has no such sink");
    assertRejected(
        UPSTREAM,
        (pipeline, parameters) ->
            pipeline.readSinkEvents("up", "out", ITEMS, KEY, Item::key).writeTo("copy", BY_KEY),
        "write it with writeEventsTo");
    assertRejected(
        UPSTREAM,
        (pipeline, parameters) ->
            pipeline
                .readSink("up", "out", Codecs.ofRecord(PricedItem.class))
                .writeTo("copy", UNORDERED),
        "cannot be read as");
    assertRejected(
        UPSTREAM,
        (pipeline, parameters) ->
            pipeline
                .readSink("up", "out", ITEMS, new Key<>("key", Codecs.INT), Item::number)
                .writeTo("copy", UNORDERED),
        "use one Key in both jobs");
  }

  @Test
  void rulesThatLookUpstreamCrossJobs() {
    assertRejected(
        (pipeline, parameters) ->
            readItems(pipeline)
                .unordered()
                .keyBy(KEY, Item::key)
                .commitArrivalOrder("arrival")
                .writeTo("out", BY_KEY),
        (pipeline, parameters) ->
            readSink(pipeline).deduplicate("unique", Item::number).writeTo("copy", BY_KEY),
        "stage \"up/arrival\" provides the order of arrival");
  }

  @Test
  void rejectsACycleOfJobs() {
    JobTester tester = new JobTester(CONSUMER, Map.of(), 0);
    tester.addUpstreamJob("up", createCopyJob("other"), Map.of());

    assertThatThrownBy(() -> tester.addUpstreamJob("other", createCopyJob("up"), Map.of()))
        .hasMessageContaining("form a cycle");
  }

  @Test
  void rejectsAnUpgradeOfTheUpstreamJobThatWeakensItsSink() {
    JobTester upstream =
        new JobTester(CONSUMER, Map.of(), 0).addUpstreamJob("up", UPSTREAM, Map.of());

    assertThatThrownBy(
            () ->
                upstream.upgradeJob(
                    (pipeline, parameters) -> readItems(pipeline).writeTo("out", UNORDERED),
                    Map.of()))
        .hasMessageContaining("not ordered by key");
  }

  private static Job createCopyJob(String upstreamName) {
    return (pipeline, parameters) ->
        pipeline.readSink(upstreamName, "out", ITEMS, KEY, Item::key).writeTo("out", BY_KEY);
  }

  private static void assertRejected(Job upstream, Job consumer, String message) {
    JobTester tester = new JobTester(consumer, Map.of(), 0);
    assertThatThrownBy(() -> tester.addUpstreamJob("up", upstream, Map.of()))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContaining(message);
  }

  private static Flow<Item, KeyOrdered, ExactlyOnce> readItems(Pipeline pipeline) {
    return pipeline
        .readLines("in", KEY, ',', 0)
        .map(
            "parse",
            ITEMS,
            line -> {
              String[] fields = line.toString().split(",", -1);
              return new Item(fields[0], Integer.parseInt(fields[1]));
            });
  }

  private static KeyedFlow<String, Item, KeyOrdered, ExactlyOnce> readSink(Pipeline pipeline) {
    return pipeline.readSink("up", "out", ITEMS, KEY, Item::key);
  }
}
