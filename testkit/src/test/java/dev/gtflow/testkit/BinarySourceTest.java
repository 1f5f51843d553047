package dev.gtflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.DeadLetter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinarySourceTest {
  private record Reading(String device, long value) {}

  private static final Key<String> DEVICE = Key.ofString("device");
  private static final BinaryFormat<Reading> FORMAT =
      BinaryFormat.of(
          Codecs.ofRecord(Reading.class),
          (key, value) ->
              new Reading(
                  Codecs.STRING.decode(key, 0, key.length).strip(),
                  Long.parseLong(new String(value, UTF_8))));

  /** Counts each device's readings in windows of 10 s. A value is a time in seconds. */
  private static final Job COUNTING_JOB =
      (pipeline, parameters) ->
          pipeline
              .readEvents(
                  "in",
                  FORMAT,
                  Completeness.<Reading>ofPartitions(
                          reading -> Instant.ofEpochSecond(reading.value),
                          parameters.getString("partitions", "2"))
                      .withDerivedMarks(Duration.ZERO, Reading::device, 1))
              .keyBy(DEVICE, Reading::device)
              .aggregateWindows(
                  "count",
                  EventWindows.ofTumbling(Duration.ofSeconds(10)),
                  WindowAggregate.<String, Reading, Reading>ofCount(
                      FORMAT.getCodec(), (device, window, count) -> new Reading(device, count)))
              .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());

  @Test
  void keepsAKeysOrderAndPassesDeclaredDeletions() {
    JobTester.forEachSeed(
        createCopyingJob(
            FORMAT.withDeletions(
                (key, time) -> new Reading(new String(key, UTF_8), -time.toEpochMilli()))),
        tester -> {
          for (String device : List.of("a", "b", "c")) {
            sendRecord(tester, 0, device, "1");
            sendRecord(tester, 0, device, null);
            sendRecord(tester, 0, device, "2");
          }
          tester.flush();

          assertThat(tester.readSink("out", Reading.class))
              .hasSize(9)
              .filteredOn(reading -> reading.device.equals("b"))
              .map(Reading::value)
              .containsExactly(1L, -77L, 2L);
        });
  }

  @Test
  void writesEachKindOfInvalidRecordAsADeadLetter() {
    JobTester.forEachSeed(
        createCopyingJob(FORMAT),
        tester -> {
          sendRecord(tester, 3, "a", "x");
          sendRecord(tester, 0, "a", null);
          sendRecord(tester, 0, null, "1");
          sendRecord(tester, 0, "a ", "1");
          sendRecord(tester, 0, "\udcff", "1");
          sendRecord(tester, 0, "a", "2");
          tester.flush();

          assertThat(tester.readSink("out", Reading.class)).containsExactly(new Reading("a", 2));
          assertThat(tester.readSink("in-dead-letters", DeadLetter.class))
              .map(letter -> letter.error() + " in " + letter.record())
              .satisfiesExactlyInAnyOrder(
                  text -> assertThat(text).contains("NumberFormat", "3, key 0x61, value 0x78"),
                  text -> assertThat(text).contains("withDeletions"),
                  text -> assertThat(text).contains("the key is null"),
                  text -> assertThat(text).contains("differs from its key"),
                  text -> assertThat(text).contains("not valid UTF-8"));
        });
  }

  @Test
  void aWindowWaitsForEveryPartitionAndAcceptsAStatedMark() {
    JobTester.forEachSeed(
        COUNTING_JOB,
        tester -> {
          sendRecord(tester, 0, "a", "1");
          sendRecord(tester, 0, "a", "500");
          tester.flush();
          sendRecord(tester, 1, "a", "2");
          sendRecord(tester, 1, BinaryRecord.MARK_KEY, "soon");
          tester.flush();
          assertThat(tester.readSink("out", Reading.class)).isEmpty();
          assertThat(tester.readSink("in-dead-letters", DeadLetter.class)).hasSize(1);

          sendRecord(tester, 1, BinaryRecord.MARK_KEY, "1970-01-01T00:00:10Z\n");
          sendRecord(tester, 1, "a", "3");
          tester.flush();
          assertThat(tester.readSink("out", Reading.class)).containsExactly(new Reading("a", 2));
          assertThat(tester.readSink("in-late", Reading.class))
              .containsExactly(new Reading("a", 3));
        });
  }

  @Test
  void anUpgradeAddsAPartitionOnlyFromAnIncompleteTime() {
    JobTester.forEachSeed(
        COUNTING_JOB,
        tester -> {
          sendRecord(tester, 0, "a", "21");
          sendRecord(tester, 1, "a", "22");
          tester.flush();
          assertThatThrownBy(() -> tester.upgradeJob(COUNTING_JOB, Map.of("partitions", "3")))
              .isInstanceOf(JobRejectedException.class)
              .hasMessageContaining("partition-2");

          tester.upgradeJob(COUNTING_JOB, Map.of("partitions", "2, 3 from 1970-01-01T00:00:25Z"));
          sendRecord(tester, 0, "a", "40");
          sendRecord(tester, 1, "a", "40");
          tester.flush();
          assertThat(tester.readSink("out", Reading.class)).isEmpty();

          sendRecord(tester, 2, "a", "26");
          sendRecord(tester, 2, "a", "40");
          tester.flush();
          assertThat(tester.readSink("out", Reading.class)).containsExactly(new Reading("a", 3));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "six", "6, 8", "6, 6 from 2027-03-01T00:00:00Z", "10000"})
  void refusesInvalidPartitionCounts(String counts) {
    assertThatThrownBy(() -> Completeness.<Instant>ofPartitions(time -> time, counts))
        .hasMessageContaining("partitionCounts \"" + counts + "\" must be");
  }

  private static Job createCopyingJob(BinaryFormat<Reading> format) {
    return (pipeline, parameters) ->
        pipeline
            .readRecords("in", format, DEVICE, Reading::device)
            .commitArrivalOrder("keyed")
            .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());
  }

  private static void sendRecord(
      JobTester tester, int partition, @Nullable String key, @Nullable String value) {
    tester.sendBinary(
        "in",
        new BinaryRecord(
            partition,
            Optional.ofNullable(key).map(Codecs.STRING::encode),
            77,
            Optional.ofNullable(value).map(Codecs.STRING::encode)));
  }
}
