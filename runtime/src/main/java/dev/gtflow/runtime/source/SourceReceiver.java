package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProduceStatus.Code;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.task.InputQueue;
import dev.gtflow.runtime.task.TaskContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The receiving end of the producer protocol for one source of one task. It admits each record once
 * and in order, and acknowledges it when the checkpoint that reflects it is durable.
 *
 * <p>Windows keep the queue short in normal operation. The hard bound is the refusal of batches
 * while the queue is full, which holds for any number of producers.
 */
final class SourceReceiver {
  private static final int MIN_WINDOW_SHARES = 2;
  private static final int MAX_WINDOW_SHARES = 128;

  /**
   * Windows stay small for this long after the first batch. A replay fills any window, and a
   * garbage collection that copies the queue pauses every task of the node.
   */
  private static final long REPLAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TaskContext context;
  private final InputQueue queue;
  private final SourceSettings settings;
  private final ProducerTable table;
  private final ProducerRegistrar registrar;
  private final SenderCounter senders = new SenderCounter();
  private final Counter staleEpochCounter;
  private final Counter recordCounter;
  private final Counter refusalCounter;
  private long replayEndNanos = Long.MAX_VALUE;

  SourceReceiver(TaskContext context, String sourceName, SourceSettings settings, Metrics metrics) {
    this.context = context;
    this.settings = settings;
    queue = context.getSourceQueue(sourceName);
    String[] labels = {"job", context.getJob().name(), "source", sourceName};
    recordCounter =
        metrics.counter("gtflow_source_records_total", "Records processed from producers.", labels);
    refusalCounter =
        metrics.counter(
            "gtflow_source_refused_batches_total",
            "Batches refused by a full source queue.",
            labels);
    staleEpochCounter = metrics.getStaleEpochCounter("source");
    table = new ProducerTable(settings.maxProducerCount(), this::acknowledgeRecords);
    registrar = new ProducerRegistrar(context, table, staleEpochCounter);
    context.addParticipant("source/" + sourceName, table);
  }

  ProducerRegistrar getRegistrar() {
    return registrar;
  }

  void handleBatch(Peer sender, ProduceBatch message) {
    ProducerEntry entry = table.findEntry(message.producerId());
    // A superseded task does not know later grants, so it must not declare them fenced.
    if (!context.isProcessing() || message.grantId() >>> Integer.SIZE > context.getEpoch()) {

      refuseBatch(sender, message, Code.UNAVAILABLE);
      return;
    }
    if (entry == null
        || !entry.registration.hasGrant()
        || entry.registration.grantId() != message.grantId()) {
      staleEpochCounter.increment();
      refuseBatch(sender, message, Code.FENCED);
      return;
    }
    entry.address = sender;
    queue.reportBacklog(message.backlogNanos());
    table.recordContact(entry);
    replayEndNanos = Math.min(replayEndNanos, context.getLoop().nowNanos() + REPLAY_NANOS);
    senders.recordBatch(entry, context.getLoop().nowNanos());
    if (message.isFlush()) {
      context.requestCheckpoint();
    }
    admitBatch(entry, message.batch())
        .ifPresent(code -> sendStatus(entry, code, message.attempt()));
  }

  /** Queues the batch's new records, or returns the status to answer with. */
  private Optional<Code> admitBatch(ProducerEntry entry, StreamBatch batch) {
    long overlapCount = entry.received.recordCount() - batch.start().recordCount();
    if (overlapCount < 0) {
      return Optional.of(Code.GAP);
    }
    if (batch.end().recordCount() <= entry.received.recordCount()) {
      return Optional.of(Code.PROGRESS);
    }
    if (queue.getQueuedBytes() >= settings.getRefusalBytes()) {
      refusalCounter.increment();
      return Optional.of(Code.QUEUE_FULL);
    }
    Bytes records;
    try {
      records = batch.decodeRecords();
    } catch (MalformedDataException e) {
      return Optional.of(Code.MISMATCH);
    }
    Bytes newRecords = RecordCursor.skipRecords(records, overlapCount);
    Bytes overlap = records.slice(0, records.length() - newRecords.length());
    StreamPosition predecessor =
        overlapCount == 0 ? batch.start() : batch.start().advance(overlap, (int) overlapCount);
    if (!predecessor.equals(entry.received)) {
      return Optional.of(Code.MISMATCH);
    }
    StreamPosition end = batch.end();
    entry.received = end;
    queue.submit(
        newRecords,
        (slice, recordCount, isComplete) -> {
          entry.processed = isComplete ? end : entry.processed.advance(slice, recordCount);
          recordProgress(entry, slice.length(), recordCount, isComplete);
        });
    return Optional.empty();
  }

  private void recordProgress(
      ProducerEntry entry, int byteCount, int recordCount, boolean isBatchComplete) {
    table.markChanged(entry);
    recordCounter.add(recordCount);
    entry.unreportedBytes += byteCount;
    if (isBatchComplete
        && entry.unreportedBytes >= Math.min(entry.windowBytes, computeWindowBytes()) / 2) {
      sendStatus(entry, Code.PROGRESS, 0);
    }
  }

  private void acknowledgeRecords(ProducerEntry entry) {
    sendStatus(entry, Code.PROGRESS, 0);
    CompletableFuture<Void> durableFuture = entry.durableFuture;
    if (durableFuture != null && table.isDurable(entry)) {
      entry.durableFuture = null;
      durableFuture.complete(null);
    }
  }

  /** Divides only the free space, because a refused batch has cost a full transfer. */
  private int computeWindowBytes() {
    int queueBytes =
        context.getLoop().nowNanos() < replayEndNanos
            ? Math.min(settings.queueBytes(), SourceSettings.DEFAULT.queueBytes())
            : settings.queueBytes();
    long freeBytes = queueBytes - queue.getQueuedBytes();
    return (int) Math.max(0, freeBytes)
        / Math.min(Math.max(senders.getCount(), MIN_WINDOW_SHARES), MAX_WINDOW_SHARES);
  }

  private void sendStatus(ProducerEntry entry, Code code, int attempt) {
    entry.unreportedBytes = 0;
    entry.windowBytes = computeWindowBytes();
    if (entry.address != null) {
      context.send(
          entry.address,
          new ProduceStatus(
              context.getTaskId(),
              context.getEpoch(),
              entry.registration.instanceId(),
              code,
              attempt,
              entry.received.recordCount(),
              entry.processed.recordCount(),
              entry.durable.recordCount(),
              entry.windowBytes,
              senders.getCount(),
              context.getCheckpointIntervalNanos()));
    }
  }

  private void refuseBatch(Peer sender, ProduceBatch message, Code code) {
    context.send(sender, ProduceStatus.createRefusal(message, context.getEpoch(), code));
  }
}
