package dev.gtflow.connectors.common;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import picocli.CommandLine.Parameters;

/** A connector that commits a sink's records and its cursor in the same external transaction. */
public abstract class SinkCommand extends ConnectorCommand {
  private static final int MAX_TRANSACTION_BYTES = 2 << 20;
  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(1);

  @Parameters(index = "1", paramLabel = "SINK", description = "The sink's name.")
  protected String sinkName;

  /**
   * Passes batches and the cursor after them to {@code transaction}. Each call takes what arrived
   * during the previous one, so transactions grow with the load.
   */
  protected final void readTransactions(
      GtflowClient client,
      Optional<Cursor> start,
      BiConsumer<List<SinkBatch>, Cursor> transaction) {
    try (SinkReader reader =
        client.openReader(jobName, sinkName, new ReaderOptions(!isBounded, start))) {
      while (!reader.isAtEnd()) {
        List<SinkBatch> batches = pollBatches(reader);
        if (!batches.isEmpty()) {
          transaction.accept(batches, reader.getCursor());
        }
      }
    }
  }

  private static List<SinkBatch> pollBatches(SinkReader reader) {
    List<SinkBatch> batches = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < MAX_TRANSACTION_BYTES) {
      Optional<SinkBatch> batch = reader.poll(batches.isEmpty() ? POLL_TIMEOUT : Duration.ZERO);
      if (batch.isEmpty()) {
        break;
      }
      batches.add(batch.get());
      byteCount += batch.get().records().length();
    }
    return batches;
  }
}
