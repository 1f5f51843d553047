package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.RecordAttributes;
import java.util.Optional;

/**
 * Follows a hash range of a sink for a source of another job. It returns whole chunks of the
 * partitions that overlap the range, still compressed, and follows their marks. Main loop only.
 */
public final class JobReader {
  private final AsyncReader reader;
  private final HashRange range;

  /** A key's mark stays valid in later partitions, whose own may start lower. */
  private final RangeTable<Long> marks = new RangeTable<>(RecordAttributes.NO_MARK);

  /**
   * Starts to read for version {@code consumer.version()} of that job.
   *
   * @param progressListener runs when there may be a chunk, a failure, or another cursor or mark
   */
  public JobReader(
      ClusterConnection connection,
      JobInfo consumer,
      SinkLink link,
      ReaderOptions options,
      Runnable progressListener) {
    range = options.hashRange();
    reader = new AsyncReader(connection, link.jobName(), link.sinkName(), options);
    reader.disableFirstRequestWait();
    reader.hooks =
        new ReadHooks() {
          @Override
          public boolean takesWholeChunks() {
            return true;
          }

          @Override
          public ReadRequest adaptRequest(PartitionFetch partition, ReadRequest request) {
            long knownMarkMillis = link.isComplete() ? partition.markMillis : Long.MAX_VALUE;
            return request.withConsumer(
                new ReadRequest.Consumer(consumer.id(), consumer.version(), knownMarkMillis));
          }

          @Override
          public void onEndReached(PartitionFetch partition) {
            advanceMark(partition.range, partition.markMillis);
          }

          @Override
          public void onProgress() {
            progressListener.run();
          }
        };
  }

  /** Returns a fetched chunk and moves the cursor past it, or throws the reader's failure. */
  public Optional<FetchedChunk> pollChunk() {
    reader.compactPositions();
    return reader.pollChunk(
        (partition, chunk) -> {
          advanceMark(partition.range, chunk.attributes().getMarkMillis());
          return new FetchedChunk(
              partition.task,
              partition.range,
              chunk,
              requireNonNull(reader.conversion),
              reader.getCursor(),
              reader.history.copyRuns(partition.task, chunk.firstOffset()));
        });
  }

  /** Returns the position after the chunks returned so far. */
  public Cursor getCursor() {
    return reader.getCursor();
  }

  /** Returns an event time that no later record of the range precedes. */
  public long computeMarkMillis() {
    return marks.listPieces(range).stream().mapToLong(RangeTable.Piece::value).min().orElseThrow();
  }

  /** Returns whether the sink may have records that have not been returned. */
  public boolean isCatchingUp() {
    return reader.isCatchingUp() || !reader.haveAllPartitionsResponded();
  }

  /** Bounds the fetched chunks that wait, which one block of each partition may exceed. */
  public void setPrefetchBytes(int byteCount) {
    reader.budget.setPrefetchBytes(byteCount);
  }

  public void close() {
    reader.close();
  }

  private void advanceMark(HashRange partitionRange, long markMillis) {
    if (markMillis != RecordAttributes.NO_MARK) {
      marks.updateValues(partitionRange, known -> Math.max(known, markMillis));
    }
  }
}
