package dev.gtflow.simulation;

import static dev.gtflow.simulation.RangeTestJob.assertCounts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What many splits and merges leave behind, and clients that sleep through them. */
class RangeLeftoverTest {
  private static final Duration RETENTION = Duration.ofSeconds(20);

  /** The sizes that must not grow with the number of changes. */
  private record Sizes(
      int taskCount, int logCount, int layoutBytes, int cursorLength, int tokenLength) {}

  @Test
  void sizesStayBoundedThroughAHundredChanges() {
    checkSizes(100);
  }

  @Test
  @Tag("slow")
  void sizesStayBoundedThroughAThousandChanges() {
    checkSizes(1_000);
  }

  @Test
  @Tag("slow")
  void keepsTheRecordsOfAThousandRangesThroughAFailoverAndARestore() {
    RangeTestJob job = new RangeTestJob(4, Map.of());
    AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
    applyChanges(job, 1_000, () -> job.sendLines(producer));
    job.waitForLayout(layout -> layout.changes().isEmpty());
    String ownerId =
        job.cluster
            .findController()
            .orElseThrow()
            .getView()
            .findAssignment(job.getJob().getSealedLogTask())
            .orElseThrow()
            .nodeId();
    job.cluster.getNodes().stream()
        .filter(node -> node.getView().getLocalNodeId().equals(ownerId))
        .toList()
        .forEach(SimulatedNode::restartProcess);

    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, 1_000);
    BackupRepository repository = new BackupRepository(new MemoryStore());
    job.await(job.cluster.startBackupClient(repository).backUpJob(RangeTestJob.NAME));
    job.await(job.job.startChange(ChangeJob.Action.DELETE));
    job.await(
        job.cluster
            .startBackupClient(repository)
            .restoreJob(Optional.empty(), RangeTestJob.NAME, false));
    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, 1_000);
  }

  /** A call to the simulated repository takes 150 ms on average, and each range has a log. */
  @Test
  void backupAndRestoreOverlapTheCopiesOfSmallLogs() {
    RangeTestJob job = new RangeTestJob(4, Map.of());
    AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
    applyChanges(job, 150, () -> job.sendLines(producer));
    job.waitForLayout(layout -> layout.changes().isEmpty());
    BackupRepository repository = new BackupRepository(new MemoryStore());
    Duration timeout = Duration.ofSeconds(5);

    job.simulator.await(
        job.cluster.startBackupClient(repository).backUpJob(RangeTestJob.NAME), timeout);
    job.await(job.job.startChange(ChangeJob.Action.DELETE));
    job.simulator.await(
        job.cluster
            .startBackupClient(repository)
            .restoreJob(Optional.empty(), RangeTestJob.NAME, false),
        timeout);

    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, 150);
  }

  @Test
  void pausedProducerAndBookmarkContinueAfterManyChanges() {
    RangeTestJob job = new RangeTestJob(2, Map.of());
    SimulatedProcess process = job.cluster.startClient(Permission.PRODUCE);
    AsyncProducer producer =
        new AsyncProducer(
            job.cluster.connect(process),
            RangeTestJob.NAME,
            RangeTestJob.SOURCE,
            ProducerOptions.DEFAULT);
    job.await(producer.whenOpen());
    job.sendLines(producer);
    job.await(exchangeBookmark(job, Optional.of("position")));
    // The ranges store these lines, but the producer does not learn that.
    producer.append(RangeTestJob.createLines());
    job.simulator.runFor(Duration.ofMillis(2));
    process.pause();

    applyChanges(job, 60, () -> {});
    job.waitForLayout(layout -> layout.changes().isEmpty());
    process.resume();
    job.sendLines(producer);

    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, 3);
    assertThat(job.await(exchangeBookmark(job, Optional.empty()))).contains("position");
  }

  @Test
  void producersGetOneRouteUpdateForASplit() {
    RangeTestJob job = new RangeTestJob(2, Map.of());
    RouteWatcher routes =
        job.cluster
            .connect(job.cluster.startClient(Permission.PRODUCE))
            .watchProducerRoutes(RangeTestJob.NAME);
    int groupId = job.job.getPlan().getChainOf(RangeTestJob.SINK).groupId();
    List<RangeLayout> layouts = new ArrayList<>();
    routes.addListener(() -> layouts.add(routes.getLayout(groupId)));
    job.sendLines(job.job.openProducer(RangeTestJob.SOURCE));

    job.splitRange(0);
    job.waitForLayout(layout -> !layout.sealedRanges().isEmpty());
    job.simulator.runFor(Duration.ofMillis(200));

    assertThat(layouts).extracting(layout -> layout.map().version()).containsExactly(0L, 1L);
  }

  @Test
  void otherKeysContinueWhileAParentDelaysItsChildren() {
    RangeTestJob job = new RangeTestJob(2, Map.of());
    AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
    job.sendLines(producer);
    job.await(job.postLines());
    Bytes slowLine = Bytes.encodeUtf8(RangeTestJob.SLOW_KEY);
    int slowPartition = Partitioner.computePartition(slowLine.array(), 0, slowLine.length(), 2);
    ReaderOptions otherKeys = ReaderOptions.TO_END.withPartitions(Set.of(1 - slowPartition));
    RangeTestJob.Read before = job.readToEnd(otherKeys);
    CompletableFuture<Void> split = job.startSplit(slowPartition);
    // The parent flushes between two slow lines, so the switch falls into a later one.
    for (int step = 0; step < 2_000 && job.getLayout().map().version() == 0; step++) {
      if (step % 100 == 0) {
        producer.append(List.of(slowLine));
      }
      job.simulator.runFor(Duration.ofMillis(40));
    }
    assertThat(job.getLayout().map().version()).isEqualTo(1);
    job.simulator.runFor(Duration.ofMillis(200));

    producer.append(RangeTestJob.createLines());
    CompletableFuture<Long> post = job.postLines();
    job.simulator.runFor(Duration.ofSeconds(1));

    assertThat(job.readToEnd(otherKeys.withCursor(before.cursor())).records())
        .hasSameSizeAs(before.records());
    assertThat(split).isNotDone();
    job.await(post);
    job.await(producer.flush());
    assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, 4);
  }

  private static void checkSizes(int changeCount) {
    RangeTestJob job = new RangeTestJob(4, Map.of(RangeTestJob.SINK, RETENTION.toMillis()));
    AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
    AsyncReader follower = job.job.followSink(RangeTestJob.SINK);
    job.await(follower.whenOpen());
    List<String> records = new ArrayList<>();
    followSink(follower, records);
    Runnable sendRounds =
        () -> {
          producer.append(RangeTestJob.createLines());
          job.await(job.postLines());
        };
    applyChanges(job, 10, sendRounds);
    Sizes start = measureSizes(job, producer, follower);

    applyChanges(job, changeCount, sendRounds);
    Sizes end = measureSizes(job, producer, follower);

    System.out.println("sizes before and after: " + start + ", " + end);
    assertCounts(records, 1, 2 * (10 + changeCount) + 2);
    assertThat(end.taskCount()).isEqualTo(start.taskCount());
    assertThat(end.logCount()).isLessThanOrEqualTo(start.logCount());
    // Partition numbers and offsets take more digits.
    assertThat(end.layoutBytes()).isLessThan(start.layoutBytes() * 3 / 2);
    assertThat(end.cursorLength()).isLessThan(start.cursorLength() * 3 / 2);
    assertThat(end.tokenLength()).isLessThan(start.tokenLength() * 3 / 2);
  }

  /** Splits and merges in turn, at changing boundaries. {@code changeCount} must be even. */
  private static void applyChanges(RangeTestJob job, int changeCount, Runnable duringChange) {
    SplittableRandom random = new SplittableRandom(changeCount);
    for (int count = 0; count < changeCount; count++) {
      List<RangeMap.Entry> entries = job.getLayout().map().entries();
      if (count % 2 == 0) {
        CompletableFuture<Void> split =
            job.startSplit(
                entries.indexOf(
                    Collections.max(
                        entries,
                        Comparator.comparingLong(
                            entry -> entry.range().end() - entry.range().start()))));
        duringChange.run();
        job.await(split);
      } else {
        job.mergeRanges(random.nextInt(entries.size() - 1));
        duringChange.run();
      }
    }
  }

  private static Sizes measureSizes(
      RangeTestJob job, AsyncProducer producer, AsyncReader follower) {
    job.sendLines(producer);
    job.waitForLayout(layout -> layout.changes().isEmpty() && layout.sealedRanges().isEmpty());
    return new Sizes(
        job.getJob().listTasks().size(),
        job.cluster
            .findController()
            .orElseThrow()
            .getNode()
            .getControl()
            .getLogCatalog()
            .getSegmentLists()
            .size(),
        WireFormat.of(RangeLayout.class).encode(job.getLayout()).length(),
        follower.getCursor().encode().length(),
        producer.getResumeToken().encode().length());
  }

  private static void followSink(AsyncReader reader, List<String> records) {
    Futures.reportFailure(
        reader
            .readNext()
            .thenAccept(
                batch -> {
                  records.addAll(batch.orElseThrow().decode(Codecs.STRING));
                  followSink(reader, records);
                }));
  }

  private static CompletableFuture<Optional<String>> exchangeBookmark(
      RangeTestJob job, Optional<String> bookmark) {
    RouteWatcher routes = job.watchRoutes();
    return new ProducerIds(routes, routes.getSource(RangeTestJob.SOURCE))
        .exchangeBookmark("producer", bookmark);
  }
}
