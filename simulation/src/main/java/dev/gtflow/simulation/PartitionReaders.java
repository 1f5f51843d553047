package dev.gtflow.simulation;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.route.RouteService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Follows one sink with a reader for each of its initial partitions, through all splits and merges.
 * Together they must get each offset once, also when they restart from their cursors. Each gets a
 * partition's offsets in ascending order, and each key's order holds. The sinks store their keys'
 * hashes, so no reader may stop at a merge.
 */
final class PartitionReaders {
  /** In this many batches, a reader restarts once. */
  private static final int BATCHES_PER_RESTART = 20;

  private final ClusterConnection connection;
  private final JobHistory history;
  private final String sinkName;
  private final RandomGenerator random;
  private final Map<Position, Long> lastOffsets = new HashMap<>();
  private final GroupHistory deliveries;

  /** One transaction has the records of all readers, so none may be repeated. */
  private final GroupHistory.Transaction transaction;

  private long recordCount;

  private record Position(int readerNumber, int groupId, int partition) {}

  PartitionReaders(
      SimulatedCluster cluster,
      JobHistory history,
      String sinkName,
      JobInfo job,
      RandomGenerator random) {
    this.history = history;
    this.sinkName = sinkName;
    this.random = random;
    deliveries =
        new GroupHistory(
            "the partition readers of " + sinkName,
            batch -> history.listOrderKeys(sinkName, batch));
    transaction = deliveries.beginTransaction();
    connection = cluster.connect(cluster.startClient(Permission.READ));
    JobEndpoints.Generation first =
        RouteService.describeEndpoints(job).sinks().stream()
            .filter(sink -> sink.name().equals(sinkName))
            .findAny()
            .orElseThrow()
            .generations()
            .get(0);
    Cursor start =
        new Cursor(job.id(), sinkName, Map.of(new TaskId(job.id(), first.groupId(), 0), 0L));
    for (int number = 0;
        number < job.getGroup(first.groupId()).getLayout().initialPartitionCount();
        number++) {
      startReader(number, start);
    }
  }

  /** Describes records that other readers have seen, and these have not. */
  Optional<String> findMissingRecords() {
    long expectedCount = history.getRecordCount(sinkName);
    return recordCount >= expectedCount
        ? Optional.empty()
        : Optional.of(
            "the readers of single partitions of %s have %d of %d records"
                .formatted(sinkName, recordCount, expectedCount));
  }

  String getSinkName() {
    return sinkName;
  }

  /** Compares the deliveries with the order in which a reader of the whole sink gets each key. */
  void checkOrder(List<SinkBatch> wholeSink) {
    deliveries.checkOrder(wholeSink);
  }

  private void startReader(int number, Cursor cursor) {
    ReaderOptions options = ReaderOptions.FOLLOW.withPartitions(Set.of(number)).withCursor(cursor);
    readNext(number, new AsyncReader(connection, history.getJobName(), sinkName, options));
  }

  private void readNext(int number, AsyncReader reader) {
    // A separate action, because a future would swallow a violation.
    Futures.onCompletion(
        reader.readNext(),
        (batch, failure) ->
            connection
                .getLoop()
                .execute(
                    () -> {
                      if (failure == null) {
                        handleBatch(number, reader, batch.orElseThrow());
                      } else {
                        throw new Violation(
                            "the reader of partition %d of %s failed: %s"
                                .formatted(
                                    number, sinkName, RequestException.from(failure).getMessage()));
                      }
                    }));
  }

  private void handleBatch(int number, AsyncReader reader, SinkBatch batch) {
    Position position = new Position(number, batch.groupId(), batch.partition());
    for (long offset : batch.streamOffsets().toArray()) {
      Long previous = lastOffsets.put(position, offset);
      if (previous != null && previous >= offset) {
        throw new Violation(
            "%s of %s got offset %d after %d".formatted(position, sinkName, offset, previous));
      }
    }
    transaction.addBatches(List.of(batch));
    recordCount += batch.recordCount();
    if (random.nextInt(BATCHES_PER_RESTART) == 0) {
      Cursor cursor = Cursor.decode(reader.getCursor().encode());
      reader.close();
      startReader(number, cursor);
    } else {
      readNext(number, reader);
    }
  }
}
