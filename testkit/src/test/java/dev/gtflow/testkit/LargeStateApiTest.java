package dev.gtflow.testkit;

import static dev.gtflow.testkit.TestJobs.BY_KEY;
import static dev.gtflow.testkit.TestJobs.ITEMS;
import static dev.gtflow.testkit.TestJobs.createKeyedJob;
import static dev.gtflow.testkit.TestJobs.readValues;
import static dev.gtflow.testkit.TestJobs.sendValues;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.testkit.TestJobs.Item;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Expiring values and map entries, and deduplication within a horizon. */
class LargeStateApiTest {
  @Test
  void aValueExpiresAfterItsLastWriteAndNotItsLastRead() {
    Job job =
        createKeyedJob(
            context -> {
              ValueState<Long> last =
                  new StateExpiry(ofMillis(100)).getValueState(context, "last", Codecs.LONG);
              Emitter<Item> emitter = context.getEmitter(ITEMS);
              return item -> {
                if (item.value() == 0) {
                  emitter.emit(new Item(item.key(), last.getOrDefault(0L)));
                } else {
                  last.set(item.value());
                }
              };
            });
    JobTester.forEachSeed(
        job,
        tester -> {
          sendValues(tester, 1);
          sendAfter(tester, 99, 0, 2);
          sendAfter(tester, 99, 0);
          sendAfter(tester, 1, 0);
          assertThat(readValues(tester)).containsExactly(1, 2, 0);
        });
  }

  @Test
  void eachMapEntryExpiresAfterItsOwnLastPut() {
    JobTester.forEachSeed(
        createMapJob(100),
        tester -> {
          sendValues(tester, 1, 2, 4);
          sendAfter(tester, 50, 2, -4, 8);
          sendAfter(tester, 10, 4);
          sendAfter(tester, 39, 0);
          sendAfter(tester, 1, 0);
          sendAfter(tester, 50, 0);
          sendAfter(tester, 10, 0);
          assertThat(readValues(tester)).containsExactly(15, 14, 4, 0);
        });
  }

  @Test
  void manyEntriesOfOneMillisecondExpire() {
    JobTester tester = new JobTester(createMapJob(100), Map.of(), 0);
    sendValues(tester, LongStream.rangeClosed(1, 1000).toArray());
    sendAfter(tester, 99, 0);
    sendAfter(tester, 1, 0);
    assertThat(readValues(tester)).containsExactly(500_500, 0);
  }

  @Test
  void aRaisedTimeToLiveAppliesToStoredEntries() {
    JobTester.forEachSeed(
        createMapJob(100),
        tester -> {
          sendValues(tester, 1);
          tester.upgradeJob(createMapJob(300), Map.of());
          sendAfter(tester, 299, 0);
          sendAfter(tester, 1, 0);
          assertThat(readValues(tester)).containsExactly(1, 0);
        });
  }

  @Test
  void aRecordIsUniqueADuplicateOrTooOld() {
    JobTester.forEachSeed(
        createDeduplicatingJob(10),
        tester -> {
          sendValues(tester, -51, -51, 201, 202, 201, 101, 101, 91, 301, 201, 191);
          assertThat(readValues(tester)).containsExactly(-51, 201, 202, 101, 301);
          assertThat(readSink(tester, "duplicates")).containsExactly(-51L, 201L, 101L, 201L);
          assertThat(readSink(tester, "too-old")).containsExactly(91L, 191L);
        });
  }

  @Test
  void aLongerHorizonDoesNotAcceptForgottenIdentifiers() {
    JobTester.forEachSeed(
        createDeduplicatingJob(10),
        tester -> {
          sendValues(tester, 101, 301);
          tester.upgradeJob(createDeduplicatingJob(100), Map.of());
          sendValues(tester, 101, 901, 301);
          assertThat(readValues(tester)).containsExactly(101, 301, 901);
          assertThat(readSink(tester, "duplicates")).containsExactly(301L);
          assertThat(readSink(tester, "too-old")).containsExactly(101L);
        });
  }

  /** A positive value is put, a negative one removed, and 0 emits the sum of the entries. */
  private static Job createMapJob(long timeToLiveMillis) {
    return createKeyedJob(
        context -> {
          MapState<Long, Boolean> map =
              new StateExpiry(ofMillis(timeToLiveMillis))
                  .getMapState(context, "map", Codecs.LONG, Codecs.BOOLEAN);
          Emitter<Item> emitter = context.getEmitter(ITEMS);
          return item -> {
            if (item.value() > 0) {
              map.put(item.value(), true);
            } else if (item.value() < 0) {
              map.remove(-item.value());
            } else {
              long[] sum = {0};
              map.forEach((mapKey, unused) -> sum[0] += mapKey);
              emitter.emit(new Item(item.key(), sum[0]));
            }
          };
        });
  }

  /** A value's last digit is its identifier, and the others are its time. */
  private static Job createDeduplicatingJob(long horizonMillis) {
    return (pipeline, parameters) -> {
      var outputs =
          TestJobs.readItems(pipeline, "in")
              .deduplicateWithin(
                  "deduplicate",
                  ofMillis(horizonMillis),
                  item -> item.value() / 10,
                  Codecs.LONG,
                  item -> item.value() % 10);
      outputs.unique().writeTo("out", BY_KEY);
      outputs.duplicates().writeTo("duplicates", BY_KEY);
      outputs.tooOld().writeTo("too-old", BY_KEY);
    };
  }

  private static void sendAfter(JobTester tester, long delayMillis, long... values) {
    tester.advanceTime(ofMillis(delayMillis));
    sendValues(tester, values);
  }

  private static List<Long> readSink(JobTester tester, String sinkName) {
    return tester.readSink(sinkName, Item.class).stream().map(Item::value).toList();
  }
}
