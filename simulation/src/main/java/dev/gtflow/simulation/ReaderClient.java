package dev.gtflow.simulation;

import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.simulator.SimulatedProcess;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Follows every sink, from a succession of client processes that pass on their cursors. */
final class ReaderClient {
  private final SimulatedCluster cluster;
  private final History history;
  private final Map<Sink, Cursor> cursors = new EnumMap<>(Sink.class);
  private final Map<Sink, Long> recordCounts = new EnumMap<>(Sink.class);
  private final Set<Sink> endedSinks = EnumSet.noneOf(Sink.class);
  private final ReaderOptions options;
  private final long minRecordCount;
  private RetainedRead retainedRead;
  private SimulatedProcess process;

  /** Starts reading. A sink must not end before {@code minRecordCount} records. */
  ReaderClient(
      SimulatedCluster cluster, History history, ReaderOptions options, long minRecordCount) {
    this.minRecordCount = minRecordCount;
    this.cluster = cluster;
    this.history = history;
    this.options = options;
    retainedRead = new RetainedRead(history);
    startProcess();
  }

  void replaceProcess() {
    process.kill();
    startProcess();
  }

  Peer getAddress() {
    return process.getAddress();
  }

  boolean isAtEnd() {
    return endedSinks.size() == Sink.values().length;
  }

  /** Returns the number of records read, and of those that the retention may have deleted. */
  long getRecordCount(Sink sink) {
    return history.hasExpiredRecords(sink)
        ? retainedRead.countCoveredRecords()
        : recordCounts.getOrDefault(sink, 0L);
  }

  private void startProcess() {
    process = cluster.startClient(Permission.READ);
    ClusterConnection connection = cluster.connect(process);
    for (Sink sink : Sink.values()) {
      Cursor cursor = cursors.get(sink);
      readNext(
          connection.getLoop(),
          sink,
          new AsyncReader(
              connection,
              ChannelTypesJob.NAME,
              sink.getName(),
              cursor == null ? options : options.withCursor(cursor)));
    }
  }

  private void readNext(EventLoop loop, Sink sink, AsyncReader reader) {
    CompletableFuture<Optional<SinkBatch>> result = reader.readNext();
    // A separate action, because a future would swallow a violation.
    Futures.onCompletion(
        result,
        (batch, failure) ->
            loop.execute(
                () -> {
                  if (failure != null && isOvertakenByRetention(sink, failure)) {
                    readAgain(sink);
                  } else {
                    handleBatch(loop, sink, reader, result.join());
                  }
                }));
  }

  private boolean isOvertakenByRetention(Sink sink, Throwable failure) {
    return !options.isFollowing()
        && history.hasExpiredRecords(sink)
        && RequestException.from(failure).getCode().equals(ReadRequest.CURSOR_TRIMMED);
  }

  private void readAgain(Sink sink) {
    cursors.remove(sink);
    recordCounts.remove(sink);
    retainedRead = new RetainedRead(history);
    replaceProcess();
  }

  private void handleBatch(
      EventLoop loop, Sink sink, AsyncReader reader, Optional<SinkBatch> batch) {
    if (batch.isEmpty()) {
      if (getRecordCount(sink) < minRecordCount && history.isCompleteAfterFlush(sink)) {
        throw new Violation(
            "%s ends after %d of %d flushed records"
                .formatted(sink, getRecordCount(sink), minRecordCount));
      }
      endedSinks.add(sink);
      return;
    }
    List<StampedEvent> events = history.recordRead(sink, batch.get());
    if (sink == RetainedRead.SINK) {
      events.forEach(retainedRead::checkEvent);
    }
    if (recordCounts.merge(sink, (long) batch.get().recordCount(), Long::sum)
        > history.getRecordCount(sink)) {
      throw new Violation("a reader of " + sink + " received a record twice");
    }
    cursors.put(sink, reader.getCursor());
    readNext(loop, sink, reader);
  }
}
