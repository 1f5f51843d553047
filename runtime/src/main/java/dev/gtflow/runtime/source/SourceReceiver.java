package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProduceStatus.Code;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.SequenceCursor;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.task.InputQueue;
import dev.gtflow.runtime.task.TaskContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of the producer protocol for one source of one task. It admits each record once
 * and in order, and acknowledges it when the checkpoint that reflects it is durable.
 */
final class SourceReceiver {

  private final TaskContext context;
  private final String sourceName;
  private final InputQueue queue;
  private final MemoryBudget memory;
  private final SourceWindows windows;
  private final Map<Peer, ReplyRoute> routesByProxy = new HashMap<>();
  private final RelayCheckpoints relayCheckpoints;
  private final ProducerTable table;
  private final ProducerRegistrar registrar;

  private final Counter staleEpochCounter;
  private final Counter recordCounter;
  private final Counter refusalCounter;

  SourceReceiver(
      TaskContext context,
      String sourceName,
      SourceSettings settings,
      Metrics metrics,
      MemoryBudget archiveMemory,
      MemoryBudget memory,
      RelayCheckpoints relayCheckpoints) {
    this.relayCheckpoints = relayCheckpoints;
    this.context = context;
    this.sourceName = sourceName;
    this.memory = memory;

    windows = new SourceWindows(settings, memory);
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
    table =
        new ProducerTable(
            settings.maxProducerCount(),
            archiveMemory,
            context::getFeatureLevel,
            PositionConverter.createForPartition(
                context.getTaskId(), context.getGroup().getLayout().initialPartitionCount()),
            entry -> sendStatus(entry, Code.PROGRESS, 0));
    registrar = new ProducerRegistrar(context, table, staleEpochCounter);
    context.addParticipant(getSectionName(sourceName), table);
  }

  static String getSectionName(String sourceName) {
    return "source/" + sourceName;
  }

  ProducerTable getTable() {
    return table;
  }

  ProducerRegistrar getRegistrar() {
    return registrar;
  }

  void close() {
    memory.close();
  }

  void handleDirectBatch(Peer producer, ProduceBatch message) {
    handleBatch(new ReplyRoute.Direct(context, producer), message, context.getLoop().nowNanos());
  }

  void handleForwardedBatches(Peer proxy, ForwardedBatches.Group group) {
    ReplyRoute route =
        routesByProxy.computeIfAbsent(
            proxy,
            unused ->
                new ReplyRoute.Proxied(context.getLoop(), message -> context.send(proxy, message)));
    long nowNanos = context.getLoop().nowNanos();
    group.forEachBatch(batch -> handleBatch(route, batch, nowNanos));
  }

  private void handleBatch(ReplyRoute sender, ProduceBatch message, long nowNanos) {
    ProducerEntry entry = table.findGrantHolder(message.grantId());
    reportLag(entry, message);
    if (message.grantId() == ProducerRequest.NO_GRANT) {
      // A probe that only reports the lag of a producer whose claim is pending.
      return;
    }
    // A superseded task does not know later grants, so it must not declare them fenced.
    if (!context.isProcessing() || message.grantId() >>> Integer.SIZE > context.getEpoch()) {

      refuseBatch(sender, message, Code.UNAVAILABLE);
      return;
    }
    if (entry == null || entry.registration.instanceId() != message.instanceId()) {
      staleEpochCounter.increment();
      refuseBatch(sender, message, Code.FENCED);
      return;
    }
    queue.reportBlockedProducer(message.blockedNanos());
    // Storing an equal route would promote a new object to the old generation for every batch.
    if (!sender.equals(entry.address)) {
      entry.address = sender;
    }
    queue.reportBacklog(message.backlogNanos());
    table.recordContact(entry);
    windows.recordDemand(entry, message.demandBytes(), nowNanos);
    relayCheckpoints.recordBatch(entry.isRelay, nowNanos);
    if (message.isFlush()) {
      context.requestCheckpoint();
    }
    admitBatch(entry, message.batch())
        .ifPresent(code -> sendStatus(entry, code, message.attempt()));
  }

  private void reportLag(@Nullable ProducerEntry entry, ProduceBatch message) {
    long lagMillis = NANOSECONDS.toMillis(message.lagNanos());
    boolean isLagging = lagMillis >= LaggingProducer.MIN_LAG_MILLIS;
    if (entry != null && (isLagging || entry.isLagging)) {
      context.reportProducerLag(sourceName, entry.id, lagMillis, message.demandBytes());
      entry.isLagging = isLagging;
    } else if (isLagging && !message.producerId().isEmpty()) {
      context.reportProducerLag(sourceName, message.producerId(), lagMillis, message.demandBytes());
    }
  }

  /** Queues the batch's new records, or returns the status to answer with. */
  private Optional<Code> admitBatch(ProducerEntry entry, StreamBatch batch) {
    ProducerPosition received = entry.received;
    // This is the lowest position of any subrange, so the batch leaves a gap in none.
    if (batch.start().sequence() > received.sequence()) {
      return Optional.of(Code.GAP);
    }
    if (batch.end().sequence() <= received.sequence()) {
      return Optional.of(Code.PROGRESS);
    }
    if (!windows.hasRoomFor(entry)) {
      refusalCounter.increment();
      return Optional.of(Code.QUEUE_FULL);
    }
    Bytes records;
    try {
      records = batch.decodeRecords();
    } catch (MalformedDataException e) {
      return Optional.of(Code.MISMATCH);
    }
    int repeatedCount = batch.countRecordsBelow(received.sequence());
    Bytes newRecords =
        repeatedCount == 0 ? records : RecordCursor.skipRecords(records, repeatedCount);
    if (newRecords.isEmpty()
        || (batch.start().sentCount() == received.sentCount()
            && batch.start().checksum() != received.checksum())) {
      return Optional.of(Code.MISMATCH);
    }
    entry.received = batch.end();
    memory.acquireBytes(newRecords.length());
    queue.submit(entry.id, entry.isBulk, newRecords, new QueuedBatch(entry, batch, repeatedCount));
    return Optional.empty();
  }

  private void recordProgress(
      ProducerEntry entry, int byteCount, int recordCount, boolean isBatchComplete) {
    table.markAdvanced(entry);
    recordCounter.add(recordCount);
    memory.releaseBytes(byteCount);
    entry.unreportedBytes += byteCount;
    if (isBatchComplete
        && entry.unreportedBytes
            >= Math.min(entry.windowBytes, windows.computeWindowBytes(entry)) / 2) {
      sendStatus(entry, Code.PROGRESS, 0);
    }
  }

  private void sendStatus(ProducerEntry entry, Code code, int attempt) {
    entry.unreportedBytes = 0;
    entry.windowBytes = windows.computeWindowBytes(entry);
    if (entry.address != null) {
      entry.address.sendStatus(
          new ProduceStatus(
              context.getTaskId(),
              context.getEpoch(),
              entry.registration.instanceId(),
              code,
              attempt,
              entry.received.sequence(),
              entry.processed.sequence(),
              entry.durable.sequence(),
              entry.windowBytes,
              windows.getSenderCount(),
              context.getCheckpointIntervalNanos()));
    }
  }

  private void refuseBatch(ReplyRoute sender, ProduceBatch message, Code code) {
    sender.sendStatus(ProduceStatus.createRefusal(message, context.getEpoch(), code));
  }

  /**
   * Moves a producer's position as its batch is processed. Most need no record's number for that.
   */
  private final class QueuedBatch implements InputQueue.ProgressListener {
    private final ProducerEntry entry;
    private final StreamBatch batch;
    private final int repeatedCount;

    /** At the first unprocessed record, once a slice has been processed. */
    private @Nullable SequenceCursor sequences;

    QueuedBatch(ProducerEntry entry, StreamBatch batch, int repeatedCount) {
      this.entry = entry;
      this.batch = batch;
      this.repeatedCount = repeatedCount;
    }

    @Override
    public void onProcessed(Bytes slice, int recordCount, boolean isBatchComplete) {
      entry.processed =
          isBatchComplete ? batch.end() : batch.end().withSequence(skipSequences(recordCount));
      recordProgress(entry, slice.length(), recordCount, isBatchComplete);
    }

    private long skipSequences(int count) {
      if (sequences == null) {
        sequences = new SequenceCursor(batch);
        sequences.skipSequences(repeatedCount + 1);
      }
      return sequences.skipSequences(count);
    }
  }
}
