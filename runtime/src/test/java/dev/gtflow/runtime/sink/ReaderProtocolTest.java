package dev.gtflow.runtime.sink;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.runtime.route.CopyJobCluster;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReaderProtocolTest {
  private static final String SINK = "keyed-out";

  private final CopyJobCluster cluster = new CopyJobCluster(1, 1);
  private final AsyncProducer producer = cluster.openProducer(ProducerOptions.DEFAULT);
  private final CopyJobCluster.Client client = cluster.startClient();

  @Test
  void readsFromAnyOffsetAfterFailover() {
    cluster.sendLines(producer, createLines(0, 2_000));

    for (int offset : new int[] {1_234, 0, 1_999, 2_000, 1}) {
      cluster.restartNode(cluster.getOwner(0));
      assertThat(cluster.readToEnd(createReaderAt(offset))).isEqualTo(createLines(offset, 2_000));
    }
  }

  @Test
  void strictRequestGetsOnlyTheEndOffsetOfLargeBacklog() {
    cluster.sendLines(producer, createLines(0, 2_000));
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());
    ReadRequest request =
        new ReadRequest(cluster.getTask(0), SINK, 0, Optional.empty(), 100, true, 0, false);

    ReadRequest.Response response =
        cluster.await(
            TaskCall.start(routes, request.task(), request, ReadRequest.Response.class, 0));

    assertThat(response)
        .isEqualTo(
            new ReadRequest.Response(1, List.of(), 2_000, List.of(), false, 0, Long.MIN_VALUE));
  }

  @Test
  void newReaderFetchesLessThanAnHttpPage() {
    Random random = new Random(1);
    for (int index = 0; index < 40; index++) {
      byte[] content = new byte[100_000];
      random.nextBytes(content);
      cluster.sendLines(producer, List.of("key," + Base64.getEncoder().encodeToString(content)));
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));
    long initialByteCount = cluster.simulator.getNetwork().getByteCount();

    cluster.await(client.createReader(SINK, ReaderOptions.TO_END).readNext());

    assertThat(cluster.simulator.getNetwork().getByteCount() - initialByteCount)
        .isBetween(100_000L, 500_000L);
  }

  @Test
  void blocksWithoutCheckpointAreNeverVisible() {
    cluster.sendLines(producer, createLines(0, 100));
    CopyJobCluster.Client killed = cluster.startClient();
    AsyncProducer uncommitted = killed.createProducer("keyed", ProducerOptions.DEFAULT);
    cluster.await(uncommitted.whenOpen());
    // Sealing only the checkpoint log lets the owner go on writing blocks.
    SimulatedProcess owner = cluster.getOwner(0);
    cluster
        .logs
        .createService(owner.getMainLoop())
        .open(new LogId(cluster.getTask(0), LogId.Kind.CHECKPOINT), 2, () -> {});
    long blockCount = countBlocks();
    CopyJobCluster.appendLines(uncommitted, createLines(5_000, 5_200));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(countBlocks()).isGreaterThan(blockCount);

    killed.process().kill();
    cluster.restartNode(owner);
    cluster.sendLines(producer, createLines(100, 600));
    cluster.restartNode(cluster.getOwner(0));

    cluster.verifyOutput(createLines(0, 600));
  }

  @Test
  void supersededOwnerDoesNotConfirmItsEnd() {
    cluster.sendLines(producer, createLines(0, 10));
    SimulatedProcess superseded = cluster.getOwner(0);
    cluster.moveTasks(superseded);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    ReadRequest request =
        new ReadRequest(cluster.getTask(0), SINK, 10, Optional.empty(), 1_000, false, 0, true);
    CompletableFuture<?> call =
        client
            .connection()
            .getMessenger()
            .call(superseded.getAddress(), request, ReadRequest.Response.class, SECONDS.toNanos(5));

    assertThat(cluster.awaitErrorCode(call)).isEqualTo(RequestException.UNAVAILABLE);
  }

  @Test
  void idleFollowerSendsFewFramesAndGetsRecordsWithTheAcknowledgment() {
    CompletableFuture<Optional<SinkBatch>> next =
        client.createReader(SINK, ReaderOptions.FOLLOW).readNext();
    cluster.simulator.runFor(Duration.ofSeconds(62));
    assertThat(client.process().getFrameCount()).isLessThan(70);

    cluster.sendLines(producer, createLines(0, 3));

    assertThat(
            cluster.simulator.await(next, Duration.ofMillis(5)).orElseThrow().decode(Codecs.STRING))
        .isEqualTo(createLines(0, 3));
  }

  @Test
  void followersLeaveNodesThatHaveNoController() {
    List<CompletableFuture<Optional<SinkBatch>>> reads =
        Stream.generate(
                () -> cluster.startClient().createReader(SINK, ReaderOptions.FOLLOW).readNext())
            .limit(10)
            .toList();
    cluster.repartitionJob(3);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.isolateNode(cluster.getOwner(0));
    cluster.isolateNode(cluster.getOwner(1));
    cluster.moveTasks(cluster.getOwner(0));
    cluster.moveTasks(cluster.getOwner(1));

    CopyJobCluster.appendLines(producer, createLines(0, 1));
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(reads).allMatch(CompletableFuture::isDone);
  }

  @Test
  void manyClientsRetryLessOftenWhileNodesHaveNoController() {
    for (int index = 0; index < 1_500; index++) {
      cluster.startClient().connection().watchRoutes("job").addListener(() -> {});
    }
    client.connection().watchRoutes("job").addListener(() -> {});
    cluster.repartitionJob(3);
    cluster.simulator.runFor(Duration.ofSeconds(12));
    for (int partition = 0; partition < 3; partition++) {
      cluster.isolateNode(cluster.getOwner(partition));
    }
    long frameCount = client.process().getFrameCount();

    cluster.simulator.runFor(Duration.ofSeconds(6));

    // A single client sends 20 requests a second.
    assertThat(client.process().getFrameCount() - frameCount).isBetween(5L, 60L);
  }

  @Test
  void reportsAnUnknownSinkWhileOnlyOneServerAnswers() {
    cluster.repartitionJob(3);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.getOwner(0).kill();
    cluster.getOwner(1).kill();

    assertThat(
            cluster.awaitErrorCode(client.createReader("other", ReaderOptions.TO_END).whenOpen()))
        .isEqualTo(ReadRequest.UNKNOWN_SINK);
  }

  @Test
  void asksTheServersAgainForEachReaderOfAnUnknownSink() {
    for (int attempt = 0; attempt < 2; attempt++) {
      long frameCount = client.process().getFrameCount();

      assertThat(
              cluster.awaitErrorCode(client.createReader("other", ReaderOptions.TO_END).whenOpen()))
          .isEqualTo(ReadRequest.UNKNOWN_SINK);
      assertThat(client.process().getFrameCount() - frameCount).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void refusesACursorOfAnotherCluster() {
    cluster.sendLines(producer, createLines(0, 10));
    AsyncReader reader = createReaderAt(5);
    assertThat(cluster.readToEnd(reader)).isEqualTo(createLines(5, 10));
    Cursor cursor = Cursor.decode(reader.getCursor().encode());
    Cursor foreignCursor =
        new Cursor(cursor.clusterId() + 1, cursor.jobId(), SINK, cursor.offsets());

    assertThat(cursor.clusterId()).isNotZero();
    assertThat(
            cluster.awaitErrorCode(
                client
                    .createReader(SINK, ReaderOptions.TO_END.withCursor(foreignCursor))
                    .readNext()))
        .isEqualTo(ReadRequest.INVALID_CURSOR);
  }

  @Test
  void invalidCursorFailsOnlyItsReader() {
    cluster.sendLines(producer, createLines(0, 10));
    Cursor ofOtherSink =
        new Cursor(CopyJobCluster.JOB_ID, "unkeyed-out", Map.of(cluster.getTask(0), 1L));

    assertThat(cluster.awaitErrorCode(createReaderAt(11).readNext()))
        .isEqualTo(ReadRequest.INVALID_CURSOR);
    assertThat(
            cluster.awaitErrorCode(
                client.createReader(SINK, ReaderOptions.TO_END.withCursor(ofOtherSink)).readNext()))
        .isEqualTo(ReadRequest.INVALID_CURSOR);

    cluster.sendLines(producer, createLines(10, 20));
    cluster.verifyOutput(createLines(0, 20));
  }

  @Test
  void trimDeletesWholeBlocksBeforeTheOffset() {
    cluster.sendLines(producer, createLines(0, 2_000));
    // The successor must write the blocks that were in flight again, at their usual size.
    cluster.restartNode(cluster.getOwner(0));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());

    cluster.await(
        TaskCall.start(
            routes,
            cluster.getTask(0),
            new TrimRequest(cluster.getTask(0), SINK, 1_000, Optional.empty()),
            TrimRequest.Response.class,
            0));
    cluster.restartNode(cluster.getOwner(0));

    List<String> remaining = cluster.readSink(SINK);
    assertThat(remaining)
        .hasSizeBetween(1_000, 1_040)
        .isEqualTo(createLines(2_000 - remaining.size(), 2_000));
    assertThat(cluster.awaitErrorCode(createReaderAt(900).readNext()))
        .isEqualTo(ReadRequest.CURSOR_TRIMMED);
  }

  @Test
  void retentionDeletesOnlyOlderRecords() {
    cluster.setRetention(SINK, Duration.ofSeconds(60));
    cluster.sendLines(producer, createLines(0, 1_000));
    cluster.simulator.runFor(Duration.ofSeconds(40));
    cluster.sendLines(producer, createLines(1_000, 2_000));
    assertThat(cluster.readSink(SINK)).hasSize(2_000);

    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertThat(cluster.readSink(SINK)).hasSizeBetween(1_000, 1_040).endsWith("key19,1999");
  }

  @Test
  void cursorReportsDeletedRecordsOfLaterGeneration() {
    cluster.setRetention(SINK, Duration.ofSeconds(10));
    cluster.sendLines(producer, createLines(0, 10));
    AsyncReader first = client.createReader(SINK, ReaderOptions.TO_END);
    cluster.readToEnd(first);
    addExpiredGeneration();

    AsyncReader resumed =
        client.createReader(SINK, ReaderOptions.TO_END.withCursor(first.getCursor()));

    assertThatThrownBy(() -> cluster.readToEnd(resumed)).hasMessageContaining("were deleted");
  }

  @Test
  void pagedReadWithoutCursorSkipsDeletedRecordsOfEveryGeneration() {
    cluster.setRetention(SINK, Duration.ofSeconds(10));
    cluster.sendLines(producer, createLines(0, 10));
    addExpiredGeneration();
    AsyncReader first = client.createReader(SINK, ReaderOptions.TO_END);
    List<String> firstPage = cluster.await(first.readNext()).orElseThrow().decode(Codecs.STRING);
    Cursor saved = Cursor.decode(first.getCursor().encode());

    List<String> rest =
        cluster.readToEnd(client.createReader(SINK, ReaderOptions.TO_END.withCursor(saved)));

    List<String> stored = cluster.readSink(SINK);
    assertThat(rest).hasSizeLessThan(1_000);
    assertThat(Stream.concat(firstPage.stream(), rest.stream()))
        .containsExactlyInAnyOrderElementsOf(stored);
  }

  @Test
  void followerOfEmptyPartitionHasExactCursorAtOnce() {
    cluster.await(producer.whenOpen());
    AsyncReader reader = client.createReader(SINK, ReaderOptions.FOLLOW);

    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(reader.getCursor().offsets()).isEqualTo(Map.of(cluster.getTask(0), 0L));
  }

  @Test
  void firstFailureOfThousandsOfCallsEndsAllOfThem() {
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());
    TaskId laterTask = new TaskId(CopyJobCluster.JOB_ID, cluster.getTask(0).groupId() + 10, 0);
    List<TaskId> tasks = new ArrayList<>(Collections.nCopies(20_000, laterTask));
    tasks.add(cluster.getTask(0));
    CompletableFuture<?> calls =
        TaskCall.startAll(
            routes,
            tasks,
            task -> ReadRequest.createProbe(task, SINK, 1, Optional.empty()),
            ReadRequest.Response.class);
    assertThat(cluster.awaitErrorCode(calls)).isEqualTo(ReadRequest.INVALID_CURSOR);

    cluster.repartitionJob(1);
    cluster.await(routes.whenSatisfied(() -> routes.findOwner(laterTask) != null));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(client.process().getFrameCount()).isLessThan(100);
  }

  @Test
  void readersOfSinglePartitionsFollowTheirKeysIntoSmallerPartitions() {
    sendToNewGeneration(3, 0);
    Map<Integer, Cursor> cursors = new HashMap<>();
    List<String> lines = readEachPartition(3, cursors);
    List<AsyncReader> followers =
        IntStream.range(0, 3)
            .mapToObj(
                number ->
                    client.createReader(SINK, ReaderOptions.FOLLOW.withPartitions(Set.of(number))))
            .toList();
    followers.forEach(follower -> cluster.await(follower.whenOpen()));

    sendToNewGeneration(6, 100);
    lines.addAll(readEachPartition(3, cursors));
    sendToNewGeneration(3, 200);
    lines.addAll(readEachPartition(3, cursors));
    List<String> followedLines = new ArrayList<>();
    for (AsyncReader follower : followers) {
      for (int round = 0; round < 20; round++) {
        cluster.simulator.runFor(Duration.ofMillis(100));
        follower.pollBatch().ifPresent(batch -> followedLines.addAll(batch.decode(Codecs.STRING)));
      }
    }

    assertThat(lines).containsExactlyInAnyOrderElementsOf(createLines(0, 300));
    // One reader after another keeps a key's order only if the key never changes its reader.
    assertThat(CopyJobCluster.groupByKey(followedLines))
        .isEqualTo(CopyJobCluster.groupByKey(createLines(0, 300)));
  }

  @Test
  void readersOfMergedPartitionsKeepTheirKeys() {
    sendToNewGeneration(4, 0);
    Map<Integer, Cursor> cursors = new HashMap<>();
    List<String> lines = readEachPartition(4, cursors);
    cluster.sendLines(producer, createLines(100, 200));
    sendToNewGeneration(2, 200);
    sendToNewGeneration(3, 300);

    lines.addAll(readEachPartition(4, cursors));

    assertThat(CopyJobCluster.groupByKey(lines))
        .isEqualTo(CopyJobCluster.groupByKey(createLines(0, 400)));
  }

  @Test
  void newReadersOfSinglePartitionsShareThoseThatWereRemoved() {
    sendToNewGeneration(4, 0);
    sendToNewGeneration(2, 100);

    assertThat(CopyJobCluster.groupByKey(readEachPartition(2, new HashMap<>())))
        .isEqualTo(CopyJobCluster.groupByKey(createLines(0, 200)));
  }

  @Test
  void readerWithoutCursorGetsAllStoredRecordsIfOnlyALaterGenerationIsTrimmed() {
    cluster.sendLines(producer, createLines(0, 100));
    sendToNewGeneration(1, 100);
    trimCurrentPartition(50);

    assertThat(cluster.readSink(SINK))
        .isEqualTo(
            Stream.concat(createLines(0, 100).stream(), createLines(150, 200).stream()).toList());

    AsyncReader overtaken = client.createReader(SINK, ReaderOptions.TO_END);
    cluster.await(overtaken.readNext());
    trimCurrentPartition(60);
    assertThatThrownBy(
            () ->
                cluster.readToEnd(
                    client.createReader(
                        SINK, ReaderOptions.TO_END.withCursor(overtaken.getCursor()))))
        .hasMessageContaining("before offset 60 were deleted");
  }

  @Test
  void trimKeepsNewerRecordsWhileAnEarlierGenerationHasOlderOnes() {
    sendToNewGeneration(2, 0);
    sendToNewGeneration(3, 100);
    Map<Integer, Cursor> cursors = new HashMap<>();
    readEachPartition(3, cursors);
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());

    assertThat(cluster.awaitErrorCode(new SinkTrimmer(routes, SINK, cursors.get(1)).trimRecords()))
        .isEqualTo(SinkTrimmer.OLDER_RECORDS_REMAIN);
    assertThat(cluster.readSink(SINK)).containsAll(createLines(100, 200));

    cluster.await(new SinkTrimmer(routes, SINK, List.copyOf(cursors.values())).trimRecords());
    assertThat(cluster.readSink(SINK)).isEmpty();
  }

  private void trimCurrentPartition(long offset) {
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());
    TrimRequest request = new TrimRequest(cluster.getTask(0), SINK, offset, Optional.empty());
    cluster.await(TaskCall.start(routes, request.task(), request, TrimRequest.Response.class, 0));
  }

  private void sendToNewGeneration(int partitionCount, int firstLineIndex) {
    cluster.repartitionJob(partitionCount);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.sendLines(producer, createLines(firstLineIndex, firstLineIndex + 100));
  }

  /** Continues a reader of each partition number from {@code cursors}, and updates them. */
  private List<String> readEachPartition(int partitionCount, Map<Integer, Cursor> cursors) {
    List<String> lines = new ArrayList<>();
    for (int number = 0; number < partitionCount; number++) {
      AsyncReader reader =
          client.createReader(
              SINK,
              new ReaderOptions(false, Optional.ofNullable(cursors.get(number)), Set.of(number)));
      lines.addAll(cluster.readToEnd(reader));
      cursors.put(number, Cursor.decode(reader.getCursor().encode()));
    }
    return lines;
  }

  private void addExpiredGeneration() {
    cluster.repartitionJob(2);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.sendLines(producer, createLines(10, 2_000));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    cluster.sendLines(producer, createLines(2_000, 2_100));
  }

  private long countBlocks() {
    LogId log = new LogId(cluster.getTask(0), LogId.Kind.OUTPUT, SINK);
    return cluster
        .await(cluster.logs.createService(client.process().getMainLoop()).open(log, 1, () -> {}))
        .getEndIndex();
  }

  private AsyncReader createReaderAt(long offset) {
    return client.createReader(
        SINK,
        ReaderOptions.TO_END.withCursor(
            new Cursor(CopyJobCluster.JOB_ID, SINK, Map.of(cluster.getTask(0), offset))));
  }
}
