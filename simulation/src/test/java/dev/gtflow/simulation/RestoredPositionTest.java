package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.producer.StreamCoverage;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors and resume tokens of unusual kinds, in a job that is restored from a backup. */
class RestoredPositionTest {
  private final Simulator simulator = new Simulator(1);
  private final CopyJobDriver job = new CopyJobDriver(simulator, "");
  private final BackupRepository repository = new BackupRepository(new MemoryStore());
  private final ResumeToken tokenAtCut;
  private final Cursor cursorAtCut;

  RestoredPositionTest() {
    job.deployJob(Map.of());
    tokenAtCut = job.sendLines(List.of("before")).getResumeToken();
    cursorAtCut = job.findEndCursor();
    job.backUpJob(repository);
  }

  @Test
  void refusesATimeCursorAfterTheCut() {
    job.sendLines(List.of("lost"));
    simulator.runFor(Duration.ofMillis(ClusterClock.MAX_CLOCK_ERROR_MILLIS + 1000));
    Cursor cursor = job.findCursor(simulator.getWallClockMillis());
    replaceJob();
    job.sendLines(List.of("first", "second"));

    assertThatThrownBy(() -> job.readLinesAfter(cursor))
        .hasMessageContaining("written after backup");
  }

  @Test
  void positionsAtTheCutContinueInASecondRestore() {
    replaceJob();
    ResumeToken token =
        job.openProducer(ProducerOptions.DEFAULT.withResumeToken(tokenAtCut)).getResumeToken();
    Cursor cursor = job.findEndCursor();
    job.sendLines(List.of("lost"));
    Cursor laterCursor = job.findEndCursor();
    replaceJob();
    continueProducer(token);

    assertThat(job.readLinesAfter(cursor)).containsExactly("after");
    assertThatThrownBy(() -> job.readLinesAfter(laterCursor))
        .hasMessageContaining("written after backup");
  }

  @Test
  void aTokenThatARestoredJobCreatedAtTheCutContinuesInASecondRestore() {
    replaceJob();
    AsyncProducer producer =
        job.openProducer(ProducerOptions.DEFAULT.withProducerId(tokenAtCut.producerId()));
    producer.append(List.of(Bytes.encodeUtf8("before")));
    job.awaitResult(producer.flush());
    ResumeToken token = producer.getResumeToken();
    replaceJob();
    continueProducer(token);

    assertThat(job.readLines()).containsExactly("before", "after");
  }

  @Test
  void aSecondRestoreRefusesATokenWithRecordsThatOnlyTheFirstHas() {
    replaceJob();
    AsyncProducer producer = job.openProducer(ProducerOptions.DEFAULT.withResumeToken(tokenAtCut));
    producer.append(List.of(Bytes.encodeUtf8("lost")));
    job.awaitResult(producer.flush());
    ResumeToken token = producer.getResumeToken();
    replaceJob();

    assertThatThrownBy(() -> continueProducer(token))
        .hasMessageContaining("the resume token is for");
    continueProducer(tokenAtCut);
    assertThatThrownBy(() -> continueProducer(token))
        .hasMessageContaining("the resume token is for");
    assertThat(job.readLines()).containsExactly("before", "after");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anUnrelatedTokenDoesNotFenceTheRunningProducer(long recordCount) {
    replaceJob();
    AsyncProducer producer = job.openProducer(ProducerOptions.DEFAULT.withResumeToken(tokenAtCut));
    producer.append(List.of(Bytes.encodeUtf8("before")));
    job.awaitResult(producer.flush());
    StreamCoverage coverage = tokenAtCut.coverage().orElseThrow();
    ResumeToken unrelated =
        new ResumeToken(
            tokenAtCut.clusterId(),
            99,
            tokenAtCut.sourceName(),
            tokenAtCut.producerId(),
            recordCount,
            Map.of(),
            Optional.of(new StreamCoverage(coverage.sourceGroupId(), 1, coverage.sequences())));

    assertThatThrownBy(() -> job.openProducer(ProducerOptions.DEFAULT.withResumeToken(unrelated)))
        .hasMessageContaining("of job 99");
    producer.append(List.of(Bytes.encodeUtf8("after")));
    job.awaitResult(producer.flush());
  }

  @Test
  void continuesATokenWithoutAClusterId() {
    replaceJob();
    continueProducer(
        new ResumeToken(
            0,
            tokenAtCut.jobId(),
            tokenAtCut.sourceName(),
            tokenAtCut.producerId(),
            tokenAtCut.recordCount(),
            tokenAtCut.positions(),
            tokenAtCut.coverage()));

    assertThat(job.readLines()).containsExactly("before", "after");
  }

  @Test
  void trimsToACursorOfTheOriginalJob() {
    replaceJob();
    job.sendLines(List.of("after"));
    job.awaitResult(
        new SinkTrimmer(job.watchRoutes(), CopyJobDriver.SINK, cursorAtCut).trimRecords());

    assertThat(job.readLines()).containsExactly("after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfirmedBookmarkSurvivesARestart(boolean isJobStopped) {
    if (isJobStopped) {
      job.changeJob(ChangeJob.Action.STOP);
    }
    exchangeBookmark(Optional.of("position"));
    job.restartServers();

    assertThat(exchangeBookmark(Optional.empty())).contains("position");
  }

  private Optional<String> exchangeBookmark(Optional<String> bookmark) {
    RouteWatcher routes = job.watchRoutes();
    return job.awaitResult(
        new ProducerIds(routes, routes.getSource("in")).exchangeBookmark("producer", bookmark));
  }

  private void continueProducer(ResumeToken token) {
    AsyncProducer producer = job.openProducer(ProducerOptions.DEFAULT.withResumeToken(token));
    producer.append(List.of(Bytes.encodeUtf8("after")));
    job.awaitResult(producer.flush());
  }

  private void replaceJob() {
    job.changeJob(ChangeJob.Action.DELETE);
    job.restoreJob(repository, false);
  }
}
