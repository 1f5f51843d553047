package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.simulation.JobHistory.SinkRead;
import dev.gtflow.simulator.SimulatedProcess;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Follows every sink, from a succession of client processes that pass on their cursors. */
final class ReaderClient {
  private static final class SinkState {
    final String name;
    final SinkRead read;
    Optional<Cursor> cursor = Optional.empty();
    long recordCount;
    boolean isAtEnd;

    SinkState(String name, SinkRead read) {
      this.name = name;
      this.read = read;
    }
  }

  private final SimulatedCluster cluster;
  private final JobHistory history;
  private final Map<String, SinkState> statesBySink = new LinkedHashMap<>();
  private final ReaderOptions options;
  private final Map<String, Long> minRecordCounts;
  private SimulatedProcess process;

  ReaderClient(SimulatedCluster cluster, JobHistory history, ReaderOptions options) {
    this(cluster, history, options, Map.of());
  }

  /** Starts reading. A sink must not end before its entry in {@code minRecordCounts}. */
  ReaderClient(
      SimulatedCluster cluster,
      JobHistory history,
      ReaderOptions options,
      Map<String, Long> minRecordCounts) {
    this.minRecordCounts = minRecordCounts;
    this.cluster = cluster;
    this.history = history;
    this.options = options;
    history.listSinks().forEach(this::resetSink);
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
    return statesBySink.values().stream().allMatch(sink -> sink.isAtEnd);
  }

  /** Returns the number of records read, and of those that the retention may have deleted. */
  long getRecordCount(String sinkName) {
    SinkState sink = requireNonNull(statesBySink.get(sinkName));
    return sink.read.countCoveredRecords().orElse(sink.recordCount);
  }

  Optional<String> findUnreadRecord(String sinkName) {
    return requireNonNull(statesBySink.get(sinkName)).read.findUnreadRecord();
  }

  private void resetSink(String sinkName) {
    statesBySink.put(sinkName, new SinkState(sinkName, history.startRead(sinkName)));
  }

  private void startProcess() {
    process = cluster.startClient(Permission.READ);
    ClusterConnection connection = cluster.connect(process);
    for (SinkState sink : statesBySink.values()) {
      readNext(
          connection.getLoop(),
          sink,
          new AsyncReader(
              connection,
              history.getJobName(),
              sink.name,
              sink.cursor.map(options::withCursor).orElse(options)));
    }
  }

  private void readNext(EventLoop loop, SinkState sink, AsyncReader reader) {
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

  private boolean isOvertakenByRetention(SinkState sink, Throwable failure) {
    return !options.isFollowing()
        && sink.read.countCoveredRecords().isPresent()
        && RequestException.from(failure).getCode().equals(ReadRequest.CURSOR_TRIMMED);
  }

  private void readAgain(SinkState sink) {
    resetSink(sink.name);
    replaceProcess();
  }

  /** Each partition of a frontier is the last begun or the last with a record for some hash. */
  private static void checkFrontier(SinkState sink, Cursor cursor) {
    Map<TaskId, HashRange> frontier = cursor.ranges().frontier();
    frontier.forEach(
        (task, range) -> {
          RangeTable<Boolean> isSuperseded = new RangeTable<>(false);
          frontier.forEach(
              (later, laterRange) -> {
                if (later.groupId() == task.groupId()
                    && later.partition() > task.partition()
                    && cursor.historyIds().containsKey(later)) {
                  isSuperseded.updateValues(laterRange, unused -> true);
                }
              });
          if (!isSuperseded.hasValue(range, value -> !value)) {
            throw new Violation("a cursor of " + sink.name + " keeps the finished task " + task);
          }
        });
  }

  private void handleBatch(
      EventLoop loop, SinkState sink, AsyncReader reader, Optional<SinkBatch> batch) {
    if (batch.isEmpty()) {
      long minRecordCount = minRecordCounts.getOrDefault(sink.name, 0L);
      if (getRecordCount(sink.name) < minRecordCount) {
        throw new Violation(
            "%s ends after %d of %d flushed records"
                .formatted(sink.name, getRecordCount(sink.name), minRecordCount));
      }
      sink.isAtEnd = true;
      return;
    }
    sink.read.addBatch(batch.get());
    sink.recordCount += batch.get().recordCount();
    if (sink.recordCount > history.getRecordCount(sink.name)) {
      throw new Violation("a reader of " + sink.name + " received a record twice");
    }
    Cursor cursor = Cursor.decode(reader.getCursor().encode());
    checkFrontier(sink, cursor);
    sink.cursor = Optional.of(cursor);
    readNext(loop, sink, reader);
  }
}
