package dev.gtflow.connectors.common;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Replaces {@link #POLL_TIMEOUT} until every partition's first offset has been saved. */
  private static final Duration INITIAL_POLL_TIMEOUT = Duration.ofMillis(250);

  /** The fraction of the maximum size that a transaction may have. */
  private volatile double sizeFactor = 1;

  private volatile @Nullable SchemaVersion lastSchema;

  /** Where reading began, unless that was saved; a retry must not begin at a later record. */
  private volatile @Nullable Cursor initialCursor;

  /** Whether records precede {@link #initialCursor}, which a lost position needs again. */
  private boolean isResumed;

  @Parameters(index = "1", paramLabel = "SINK", description = "The sink's name.")
  protected String sinkName;

  @Option(
      names = "--continue-from",
      paramLabel = "NAME:ID",
      description =
          "Continues a position that was saved for this other table or topic, whose records are not copied again.")
  protected @Nullable String previousTarget;

  /** Encoded records and the cursor after them. */
  public interface Transaction {
    void commit();
  }

  /** An exchange of field names can leave {@code schema} unchanged. */
  private record SchemaVersion(Schema schema, int migrationCount) {}

  /** A transaction, and the offsets that are saved once it has committed; none without a cursor. */
  private record PendingCommit(Transaction transaction, Map<TaskId, Long> offsets) {}

  /**
   * Throws if this command cannot continue from {@code saved}. Call it before fencing the running
   * instance, which a refused start must not end.
   */
  protected final void checkStart(
      GtflowClient client, Optional<SinkPosition> saved, String target) {
    Optional<Cursor> cursor = saved.map(position -> checkPosition(position, target));
    client.openReader(jobName, sinkName, new ReaderOptions(!isBounded, cursor)).close();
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
   * another thread, while the previous transaction commits. Transactions grow with the load. One
   * without batches saves the first offsets, so that a later deletion of unread records is
   * detected.
   *
   * @param emptyTransaction is committed whenever no record has arrived for a few seconds
   */
  protected final void copyTransactions(
      GtflowClient client,
      Optional<Cursor> start,
      Transaction emptyTransaction,
      BiFunction<List<SinkBatch>, Cursor, Transaction> encoder) {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    if (initialCursor == null) {
      isResumed = start.isPresent();
    }
    Optional<Cursor> cursor =
        start
            .map(saved -> resolveOffsets(saved, initialCursor))
            .or(() -> Optional.ofNullable(isResumed ? null : initialCursor));
    // Closing the reader ends a poll that is in progress.
    try (SinkReader reader =
        client.openReader(jobName, sinkName, new ReaderOptions(!isBounded, cursor))) {
      Optional<PendingCommit> current =
          readTransaction(
              reader, start.map(Cursor::offsets).orElse(Map.of()), emptyTransaction, encoder);
      while (current.isPresent()) {
        PendingCommit pending = current.get();
        CompletableFuture<Optional<PendingCommit>> next =
            CompletableFuture.supplyAsync(
                () -> readTransaction(reader, pending.offsets(), emptyTransaction, encoder),
                executor);
        commitTransaction(pending.transaction());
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
      sizeFactor = Math.max(previousFactor / 2, 1.0 / MAX_TRANSACTION_BYTES);
      throw e;
    }
    sizeFactor = Math.min(1, previousFactor * 1.01);
    recordProgress();
  }

  /** Returns the next transaction, or empty at the end of the sink. */
  private Optional<PendingCommit> readTransaction(
      SinkReader reader,
      Map<TaskId, Long> savedOffsets,
      Transaction emptyTransaction,
      BiFunction<List<SinkBatch>, Cursor, Transaction> encoder) {
    boolean isStartSaved =
        !savedOffsets.isEmpty() && !savedOffsets.containsValue(ReadRequest.EARLIEST);
    if (!isStartSaved && initialCursor == null) {
      initialCursor = reader.getCursor();
    }
    boolean isAtEnd = reader.isAtEnd();
    List<SinkBatch> batches =
        isAtEnd
            ? List.of()
            : pollBatches(reader, isStartSaved ? POLL_TIMEOUT : INITIAL_POLL_TIMEOUT);
    Cursor cursor = reader.getCursor();
    if (!isStartSaved) {
      initialCursor = resolveOffsets(requireNonNull(initialCursor), rewindCursor(cursor, batches));
    }
    if (!batches.isEmpty() || (!isStartSaved && !cursor.offsets().equals(savedOffsets))) {
      return Optional.of(new PendingCommit(encoder.apply(batches, cursor), cursor.offsets()));
    }
    return isAtEnd
        ? Optional.empty()
        : Optional.of(new PendingCommit(emptyTransaction, savedOffsets));
  }

  /** Gives the partitions that {@code cursor} has not reached their offsets in {@code resolved}. */
  private static Cursor resolveOffsets(Cursor cursor, @Nullable Cursor resolved) {
    if (resolved == null) {
      return cursor;
    }
    Map<TaskId, Long> offsets = new HashMap<>(cursor.offsets());
    resolved
        .offsets()
        .forEach((task, offset) -> offsets.replace(task, ReadRequest.EARLIEST, offset));
    return cursor.withOffsets(offsets);
  }

  private static Cursor rewindCursor(Cursor cursor, List<SinkBatch> batches) {
    Map<TaskId, Long> offsets = new HashMap<>(cursor.offsets());
    for (SinkBatch batch : batches) {
      offsets.merge(
          new TaskId(cursor.jobId(), batch.groupId(), batch.partition()),
          batch.firstOffset(),
          Math::min);
    }
    return cursor.withOffsets(offsets);
  }

  private List<SinkBatch> pollBatches(SinkReader reader, Duration timeout) {
    List<SinkBatch> batches = new ArrayList<>();
    int byteCount = 0;
    long recordCount = 0;
    int maxBytes = (int) (MAX_TRANSACTION_BYTES * sizeFactor);
    while (byteCount < maxBytes && recordCount < MAX_TRANSACTION_RECORD_COUNT * sizeFactor) {
      Optional<SinkBatch> batch =
          reader.poll(batches.isEmpty() ? timeout : Duration.ZERO, maxBytes - byteCount);
      if (batch.isEmpty()) {
        break;
      }
      SchemaVersion previousSchema = lastSchema;
      lastSchema = new SchemaVersion(batch.get().schema(), batch.get().history().steps().size());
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
