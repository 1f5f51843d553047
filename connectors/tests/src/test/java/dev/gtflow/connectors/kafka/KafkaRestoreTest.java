package dev.gtflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds jobs that were restored from a backup. */
class KafkaRestoreTest extends KafkaTestBase {
  @Test
  void newNameFeedsACloneFromItsCut() throws Exception {
    deployJob("production");
    createTopic("production", 1);
    sendValues("production", 0, "a", "b");
    runSource("production", "production", "", 0);
    cloneJob("production", "staging");
    sendValues("production", 0, "c");

    runSource("staging", "production", "staging", "", 0);
    assertEachWordOnce("staging", "a", "b", "c");

    assertThat(runSource("staging", "production", "renamed", "--continue-from=typo", 1))
        .contains("has not sent this topic");
    runSource("staging", "production", "renamed", "--continue-from=staging", 0);
    assertEachWordOnce("staging", "a", "b", "c");

    // Inherited producer ids outlast the state topic, also in a job that was never restored.
    runSource("production", "production", "successor", "--continue-from=production", 0);
    deleteTopic("gtflow-connector-successor");
    sendValues("production", 0, "d");
    runSource("production", "production", "successor", "", 0);
    assertEachWordOnce("production", "a", "b", "c", "d");
  }

  @Test
  void inheritedProducerIdsOutlastTheStateTopicBesideAnotherName() throws Exception {
    deployJob("twice");
    createTopic("twice", 1);
    sendValues("twice", 0, "a");
    runSource("twice", "twice", "", 0);
    runSource("twice", "twice", "twice-renamed", "--continue-from=twice", 0);
    runSource("twice", "twice", "twice-other", "", 0);
    deleteTopic("gtflow-connector-twice-renamed");

    runSource("twice", "twice", "twice-renamed", "", 0);

    cluster.executeCommand("flush", "twice");
    assertThat(readSink("twice", "counts")).as("one record for each producer name").hasSize(2);
  }

  @Test
  void successorWithAnotherNameEndsItsRunningPredecessor() throws Exception {
    deployJob("takeover");
    createTopic("takeover", 1);
    sendValues("takeover", 0, "a");
    try (ChildProcess predecessor =
        startConnector("kafka-source takeover lines --topic=takeover --name=takeover")) {
      predecessor.waitUntil(() -> readSink("takeover", "counts").size() == 1);
      runSource("takeover", "takeover", "takeover2", "--continue-from=takeover", 0);
      sendValues("takeover", 0, "b");
      broker.waitUntil(
          () -> !predecessor.process().isAlive() || readSink("takeover", "counts").size() == 2);

      assertEachWordOnce("takeover", "a");
      assertThat(predecessor.awaitExit(1)).contains("\"takeover2\" has taken over");
    }
    runSource("takeover", "takeover", "takeover2", "", 0);
    assertEachWordOnce("takeover", "a", "b");
  }

  @Test
  void sourceThatWasAddedAgainIsNotTakenForARestoredOne() throws Exception {
    deployJob("readded");
    createTopic("readded", 1);
    sendValues("readded", 0, "a");
    runSource("readded", "readded", "", 0);
    for (String example : List.of("fleet", "word-count")) {
      Path jar =
          Path.of(
              System.getProperty("gtflow.projectDirectory"),
              "examples",
              example,
              "target",
              example + ".jar");
      cluster.executeCommand(
          "job", "upgrade", jar.toString(), "--name=readded", "--allow-data-loss");
    }

    assertThat(runSource("readded", "readded", "", 1)).contains("removed and added again");
    runSource("readded", "readded", "readded2", "", 0);
    assertEachWordOnce("readded", "a");
  }

  @Test
  void recreatedTopicHidesNoDeletedRecord() throws Exception {
    deployJob("recreated");
    createTopic("recreated", 1);
    sendValues("recreated", 0, "a");
    runSource("recreated", "recreated", "", 0);
    cloneJob("recreated", "recreated2");
    recreateTopic("recreated");
    sendValues("recreated", 0, "b", "c");
    deleteRecords("recreated", 0, 1);

    assertAll(
        () -> assertThat(runSource("recreated", "recreated", "", 1)).contains("offsets 0 to 0"),
        () ->
            assertThat(runSource("recreated2", "recreated", "recreated2", "", 1))
                .contains("since the job's backup"));
    runSource("recreated2", "recreated", "recreated2", "--skip-deleted", 0);
    runSource("recreated2", "recreated", "recreated2", "", 0);
    assertEachWordOnce("recreated2", "a", "c");
  }

  @Test
  void recreatedTopicHidesNoDeletedRecordWithoutTheStateTopic() throws Exception {
    createTopic("rebuilt", 1);
    runSource("words", "rebuilt", "", 0);
    deleteTopic("gtflow-connector-rebuilt");
    recreateTopic("rebuilt");
    sendValues("rebuilt", 0, "b", "c");
    deleteRecords("rebuilt", 0, 1);

    assertThat(runSource("words", "rebuilt", "", 1)).contains("offsets 0 to 0");
  }

  @Test
  void nameOfTheOtherKindOfConnectorIsRefused() throws Exception {
    createTopic("input", 1);
    runSource("words", "input", "", 0);
    createTopic("output", 1);
    commitState("output", "cursor", "");

    assertThat(
            startConnector("kafka-sink words counts --until-end --topic=output --name=input")
                .awaitExit(1))
        .contains("is a kafka-source");
    assertThat(runSource("words", "output", "", 1)).contains("is a kafka-sink");
  }

  @Test
  void restoredJobRefusesTheConnectorOfAnotherJob() throws Exception {
    createTopic("foreign", 1);
    sendValues("foreign", 0, "a");
    runSource("words", "foreign", "", 0);
    deployJob("payroll");
    cloneJob("payroll", "payroll2");

    assertThat(runSource("payroll2", "foreign", "", 1)).contains("choose a new --name");
    assertEachWordOnce("payroll2");
  }

  @Test
  void rewindStopsAtCompactedRecords() throws Exception {
    deployJob("compacted");
    cloneJob("compacted", "compacted2");
    createTopic("compacted", 1);
    sendKeyedValues("compacted", "a", "b");
    runSource("compacted", "compacted", "", 0);
    compactValues("compacted", "a");

    assertThat(runSource("compacted2", "compacted", "", 1))
        .contains("at least 1 records of compacted-0");
    assertEachWordOnce("compacted2");
    runSource("compacted2", "compacted", "--skip-deleted", 0);
    assertEachWordOnce("compacted2", "b");
  }

  @Test
  void rewindRequiresTheRecordsOfTheEarlierTopic() throws Exception {
    deployJob("moved");
    cloneJob("moved", "moved2");
    Uuid earlierId = createTopic("earlier", 1);
    createTopic("later", 1);
    sendValues("earlier", 0, "a");
    sendValues("later", 0, "b");
    runSource("moved", "earlier", "moved", "", 0);
    runSource("moved", "later", "moved", "", 0);

    assertThat(runSource("moved2", "later", "moved", "", 1))
        .contains("earlier topic with id " + earlierId);
    runSource("moved2", "earlier", "moved", "", 0);
    runSource("moved2", "later", "moved", "", 0);
    assertEachWordOnce("moved2", "a", "b");
  }

  @Test
  void backupWithoutABookmarkContinuesAtItsCut() throws Exception {
    deployJob("legacy");
    String producerId = "legacy/" + createTopic("legacy", 1) + "/0";
    sendValues("legacy", 0, "a", "b", "c");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, "legacy", producerId)) {
      storeValues(producer, 0, "a", "b");
      commitState("legacy", producerId, formatPosition(2, producer));
    }
    cloneJob("legacy", "legacy2", "legacy3");

    runSource("legacy3", "legacy", "legacy3", "", 0);
    assertEachWordOnce("legacy3", "a", "b", "c");

    deleteRecords("legacy", 0, 1);
    runSource("legacy", "legacy", "", 0);
    assertThat(runSource("legacy2", "legacy", "", 0)).contains("rewinding to offset 2");
    assertEachWordOnce("legacy2", "a", "b", "c");
  }

  @ParameterizedTest
  @CsvSource({"true, 10", "true, 30", "false, 10"})
  void rewindFindsTheCutAmongExpiredRecords(boolean hasKey, int firstOffset) throws Exception {
    String name = "retention" + hasKey + firstOffset;
    cloneJobAtOffset20(name, hasKey);
    deleteRecords(name, 0, firstOffset);

    runSource(name + "-clone", name, "--skip-deleted", 0);

    assertCopiedOffsets(name + "-clone", offset -> offset < 20 || offset >= firstOffset);
  }

  @Test
  void rewindFindsTheCutBeforeAGap() throws Exception {
    cloneJobAtOffset20("gap", /* hasKey= */ true);
    compactValues("gap", "w30", "w31", "w32", "w33");
    deleteRecords("gap", 0, 10);

    runSource("gap-clone", "gap", "--skip-deleted", 0);

    assertCopiedOffsets("gap-clone", offset -> offset < 30 || offset > 33);
  }

  @Test
  void rewindDoesNotTakeATruncatedRecordForAnExpiredOne() throws Exception {
    cloneJobBeforeTruncation("hidden");

    runSource("hidden-clone", "hidden", "--skip-deleted", 0);

    assertCopiedOffsets("hidden-clone", offset -> offset == 0 || offset == 2 || offset == 3);
  }

  /**
   * Gives the clone offsets 0 and 2, accepts a truncation at 3, and deletes the offsets below 2.
   */
  private static void cloneJobBeforeTruncation(String name) throws Exception {
    deployLineJob(name, /* hasKey= */ false);
    Uuid topicId = createTopic(name, 1);
    sendValues(name, 0, "w0");
    Map<String, String> state = new HashMap<>();
    prepareFirstRecords(
        name,
        name,
        topicId,
        0,
        1,
        forwarder -> {
          forwarder.saveBookmark().join();
          // Like a transaction marker, offset 1 is not sent.
          forwardValue(forwarder, 2, "w2");
          cloneJob(name, name + "-clone");
          forwardValue(forwarder, 3, "truncated");
          forwarder.collectState(state);
          assertThat(forwarder.tryMoveToOffset(new OffsetAndMetadata(3))).isTrue();
          forwarder.collectState(state);
          forwardValue(forwarder, 3, "w3");
          forwarder.collectState(state);
        });
    String stateKey = name + "/" + topicId + "/0";
    commitState(name, stateKey, requireNonNull(state.get(stateKey)));
    sendValues(name, 0, "w1", "w2", "w3");
    deleteRecords(name, 0, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rewindFindsTheCutAfterCompactedRecords(boolean hasKey) throws Exception {
    String name = "checksum" + hasKey;
    cloneJobAtOffset20(name, hasKey);
    compactValues(name, "w5", "w19");

    runSource(name + "-clone", name, "--skip-deleted", 0);

    assertCopiedOffsets(name + "-clone", offset -> true);
  }

  @Test
  void skipDeletedSendsEveryRemainingRecordThatTheJobLacks() throws Exception {
    storeUnsavedRecords("inexact");

    runSource("inexact", "inexact", "--skip-deleted", 0);

    assertEachWordOnce("inexact", "a", "b", "c", "d", "e");
  }

  /** Revision 9acb93c8 wrote the backup, of a job that has "a" to "c" from producer "counted". */
  @ParameterizedTest
  @CsvSource({"0, 'a,b,c,d,e,f'", "1, 'a,b,c,e,f'", "5, 'a,b,c,f'"})
  void replayOfCountedRecordsSendsNoneTwice(int firstOffset, String expectedWords)
      throws Exception {
    String name = "counted" + firstOffset;
    restoreCountedBackup(name);
    createTopic(name, 1);
    sendValues(name, 0, "a", "b", "c", "d", "e");
    deleteRecords(name, 0, firstOffset);
    KafkaOptions options = createOptions(name);
    try (GtflowClient client = cluster.connectClient();
        PartitionScanner scanner =
            options.createScanner(new TopicPartition(name, 0), IsolationLevel.READ_COMMITTED)) {
      Function<KafkaSession, PartitionForwarder> forwarderFactory =
          session ->
              new PartitionForwarder(
                  session,
                  "counted",
                  0,
                  new PositionBookmark(client, name, "lines", "counted"),
                  producerOptions -> client.openProducer(name, "lines", producerOptions));
      new KafkaInstance()
          .runSession(
              options,
              name,
              session -> {
                PartitionForwarder forwarder = forwarderFactory.apply(session);
                assertThat(forwarder.needsReplay()).isTrue();
                assertThat(
                        forwarder.tryReplayRecords(
                            scanner, firstOffset, 5, /* skipsUnverified= */ false))
                    .isEqualTo(firstOffset == 0);
                if (firstOffset > 0) {
                  assertThat(
                          forwarder.tryReplayRecords(
                              scanner, firstOffset, 5, /* skipsUnverified= */ true))
                      .isTrue();
                }
                Map<String, String> state = new HashMap<>();
                forwarder.collectState(state);
                session.commitState(state);
                forwarder.abortProducer();
              });
      sendValues(name, 0, "f");
      new KafkaInstance()
          .runSession(
              options,
              name,
              session -> {
                PartitionForwarder forwarder = forwarderFactory.apply(session);
                assertThat(forwarder.needsReplay()).isFalse();
                scanner.scanRecords(
                    0,
                    6,
                    records -> {
                      forwarder.prepareRecords(records, forwarder.getNextOffset());
                      return true;
                    });
                forwarder.sendPreparedRecords();
                forwarder.flushRecords();
              });
    }

    assertEachWordOnce(name, expectedWords.split(","));
  }

  @Test
  void restartSendsTheUnkeyedRecordsBeforeAStoredOne() throws Exception {
    storeRecordAfterGap("unordered");

    runSource("unordered", "unordered", "", 0);

    assertEachWordOnce("unordered", listWords(0));
  }

  @Test
  void restartSendsNoUnkeyedRecordTwiceAfterADeletion() throws Exception {
    storeRecordAfterGap("expired");
    deleteRecords("expired", 0, 1);

    runSource("expired", "expired", "--skip-deleted", 0);

    assertEachWordOnce("expired", listWords(1));
  }

  /**
   * Creates a job and a topic as after a crash: only one record is stored, which is not the first.
   */
  private static void storeRecordAfterGap(String name) throws Exception {
    deployJob(name);
    Uuid topicId = createTopic(name, 1);
    String producerId = name + "/" + topicId + "/0";
    String[] words = listWords(0);
    sendValues(name, 0, words);
    prepareFirstRecords(name, name, topicId, 0, words.length, forwarder -> {});
    RangeLookup ranges = new RangeLookup(RangeMap.createEqual(2));
    IntUnaryOperator partitionOfOffset =
        offset ->
            ranges.selectPartition(RecordBuffer.computeUnkeyedHash(offset, producerId.hashCode()));
    int storedOffset =
        IntStream.range(0, words.length)
            .filter(
                offset -> partitionOfOffset.applyAsInt(offset) != partitionOfOffset.applyAsInt(0))
            .findFirst()
            .orElseThrow();
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, name, producerId)) {
      storeValues(producer, storedOffset, words[storedOffset]);
    }
  }

  /** As after a restore, the job has "a" to "c" after the saved position. Kafka has "b" to "e". */
  private static void storeUnsavedRecords(String name) throws Exception {
    deployJob(name);
    String producerId = name + "/" + createTopic(name, 1) + "/0";
    sendValues(name, 0, "a", "b", "c", "d", "e");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, name, producerId)) {
      commitState(name, producerId, formatPosition(0, producer));
      storeValues(producer, 0, "a", "b", "c");
    }
    deleteRecords(name, 0, 1);
  }

  /**
   * Creates a topic with 50 words, and the job NAME-clone with 20 of them and a bookmark at offset
   * 0. The saved position is at offset 40.
   */
  private static void cloneJobAtOffset20(String name, boolean hasKey) throws Exception {
    deployLineJob(name, hasKey);
    String producerId = name + "/" + createTopic(name, 1) + "/0";
    String[] words = listWords(0);
    sendKeyedValues(name, words);
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, name, producerId)) {
      client.saveBookmark(name, "lines", producerId, formatPosition(0, producer)).join();
      storeValues(producer, 0, Arrays.copyOf(words, 20));
      cloneJob(name, name + "-clone");
      storeValues(producer, 20, Arrays.copyOfRange(words, 20, 40));
      commitState(name, producerId, formatPosition(40, producer));
    }
  }

  private static void assertCopiedOffsets(String jobName, IntPredicate isExpected)
      throws IOException {
    String[] words = listWords(0);
    cluster.executeCommand("flush", jobName);
    assertThat(readSink(jobName, "copies"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, words.length)
                .filter(isExpected)
                .mapToObj(offset -> "\"" + words[offset] + "\"")
                .toList());
  }

  private static void forwardValue(PartitionForwarder forwarder, long offset, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    forwarder.prepareRecords(
        List.of(new ConsumerRecord<>("", 0, offset, value, bytes)),
        new OffsetAndMetadata(offset + 1));
    forwarder.sendPreparedRecords();
    forwarder.flushRecords();
  }

  /** Uses each value as its own key. */
  private static void sendKeyedValues(String topic, String... values) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value, value)).get();
      }
    }
  }

  private static String[] listWords(int firstIndex) {
    return IntStream.range(firstIndex, 50).mapToObj(index -> "w" + index).toArray(String[]::new);
  }

  private static void cloneJob(String jobName, String... cloneNames) {
    String location = directory.resolve("backup-" + jobName).toString();
    cluster.executeCommand("job", "backup", jobName, "--to=" + location);
    for (String cloneName : cloneNames) {
      cluster.executeCommand("job", "restore", location, "--name=" + cloneName);
    }
  }

  private static void restoreCountedBackup(String jobName) throws IOException {
    Path location = directory.resolve("backup-" + jobName);
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/resources/counted-backup.zip"));
        Stream<Path> paths = Files.walk(archive.getPath("/"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, location.resolve(path.toString().substring(1)));
      }
    }
    cluster.executeCommand("job", "restore", location.toString(), "--name=" + jobName);
  }
}
