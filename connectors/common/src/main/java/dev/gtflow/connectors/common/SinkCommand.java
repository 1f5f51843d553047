package dev.gtflow.connectors.common;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.Retries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A connector that commits a sink's records and its cursor in the same external transaction. */
public abstract class SinkCommand extends ConnectorCommand {
  private static final int MAX_TRANSACTION_BYTES = 2 << 20;
  private static final int MAX_TRANSACTION_RECORD_COUNT = 100_000;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  /** The fraction of the maximum size that a transaction may have. */
  private volatile double sizeFactor = 1;

  private volatile @Nullable Schema lastSchema;

  @Parameters(index = "1", paramLabel = "SINK", description = "The sink's name.")
  protected String sinkName;

  @Option(
      names = "--continue-from",
      paramLabel = "NAME:ID",
      description =
          "Continues a position that was saved for this other table or topic, whose records are not copied again.")
  private @Nullable String previousTarget;

  /** Encoded records and the cursor after them. */
  public interface Transaction {
    void commit();
  }

  /** Returns the cursor of {@code saved}, unless {@code target} lacks the records before it. */
  protected final Cursor checkPosition(SinkPosition saved, String target) {
    if (!Arrays.asList("", target, previousTarget).contains(saved.target())) {
      throw new ConnectorException(
          ("connector \"%s\" has copied records to %s, not to %s. To copy all records, use a new --name;"
                  + " to copy only the remaining ones, add --continue-from '%2$s'")
              .formatted(connectorName, saved.target(), target));
    }
    return saved.cursor();
  }

  /**
   * Commits the sink's records in order. {@code encoder} gets batches and the cursor after them on
   * another thread, while the previous transaction commits. Transactions grow with the load.
   *
   * @param emptyTransaction is committed whenever no record has arrived for a few seconds
   */
  protected final void copyTransactions(
      GtflowClient client,
      Optional<Cursor> start,
      Transaction emptyTransaction,
      BiFunction<List<SinkBatch>, Cursor, Transaction> encoder) {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    // Closing the reader ends a poll that is in progress.
    try (SinkReader reader =
        client.openReader(jobName, sinkName, new ReaderOptions(!isBounded, start))) {
      Optional<Transaction> current = readTransaction(reader, emptyTransaction, encoder);
      while (current.isPresent()) {
        CompletableFuture<Optional<Transaction>> next =
            CompletableFuture.supplyAsync(
                () -> readTransaction(reader, emptyTransaction, encoder), executor);
        commitTransaction(current.get());
        current = next.join();
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdown();
    }
  }

  /** A failure may be a timeout of the other system, so it halves the size of transactions. */
  private void commitTransaction(Transaction transaction) {
    double previousFactor = sizeFactor;
    try {
      transaction.commit();
    } catch (RuntimeException e) {
      sizeFactor = Math.max(previousFactor / 2, 1.0 / MAX_TRANSACTION_RECORD_COUNT);
      throw e;
    }
    sizeFactor = Math.min(1, previousFactor * 1.01);
    recordProgress();
  }

  /** Returns the next transaction, or empty at the end of the sink. */
  private Optional<Transaction> readTransaction(
      SinkReader reader,
      Transaction emptyTransaction,
      BiFunction<List<SinkBatch>, Cursor, Transaction> encoder) {
    if (reader.isAtEnd()) {
      return Optional.empty();
    }
    List<SinkBatch> batches = pollBatches(reader);
    return Optional.of(
        batches.isEmpty() ? emptyTransaction : encoder.apply(batches, reader.getCursor()));
  }

  private List<SinkBatch> pollBatches(SinkReader reader) {
    List<SinkBatch> batches = new ArrayList<>();
    int byteCount = 0;
    long recordCount = 0;
    int maxBytes = (int) (MAX_TRANSACTION_BYTES * sizeFactor);
    while (byteCount < maxBytes && recordCount < MAX_TRANSACTION_RECORD_COUNT * sizeFactor) {
      Optional<SinkBatch> batch =
          reader.poll(batches.isEmpty() ? POLL_TIMEOUT : Duration.ZERO, maxBytes - byteCount);
      if (batch.isEmpty()) {
        break;
      }
      Schema previousSchema = lastSchema;
      lastSchema = batch.get().schema();
      if (previousSchema != null && !previousSchema.equals(lastSchema)) {
        // Starting again derives the target's mapping from the new schema.
        throw Retries.createUnavailable(
            "an upgrade has changed the schema of sink \"" + sinkName + "\"");
      }
      batches.add(batch.get());
      byteCount += batch.get().records().length();
      recordCount += batch.get().recordCount();
    }
    return batches;
  }
}
