package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A producer's unacknowledged records for one task, with what it needs to route them again. */
final class PartitionStream {

  /**
   * The task's records of one append, in one or more batches.
   *
   * @param end the stream after that append
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Part(Span span, StreamPosition end, long lastSequence, int[] routingHashes) {}

  final TaskId task;
  final HashRange range;
  final PartitionSender sender;
  private final ProducerSession session;
  private final Deque<Part> parts = new ArrayDeque<>(2);

  /** Where the next batch starts. */
  private ProducerPosition end;

  PartitionStream(
      ProducerSession session, TaskId task, HashRange range, ProducerRequest.Response state) {
    this.session = session;
    this.task = task;
    this.range = range;
    sender = new PartitionSender(session, task, state.grantId(), state.position());
    end = state.position();
  }

  long getEndSequence() {
    return end.sequence();
  }

  void addBatch(ProducerPosition batchEnd, Bytes sequenceGaps, Bytes records) {
    sender.addBatch(new StreamBatch(end, batchEnd, sequenceGaps, records));
    end = batchEnd;
  }

  /** Describes the batches that were added since the previous part. */
  void addPart(Part part) {
    parts.add(part);
    part.span().pendingCount++;
    session.batchBytes += computeCost(part);
  }

  void finishAcknowledgedParts() {
    while (!parts.isEmpty()
        && parts.element().end().recordCount() <= sender.getAcknowledgedSequence()) {
      Part part = parts.remove();
      part.span().recordStored(range, part.lastSequence() + 1);
      releasePart(part);
    }
  }

  /** Stops sending, and returns the unacknowledged records. */
  UnacknowledgedRecords removeRecords() {
    finishAcknowledgedParts();
    List<Part> removed = List.copyOf(parts);
    parts.clear();
    removed.forEach(this::releasePart);
    return new UnacknowledgedRecords(range, removed, sender.removeBatches());
  }

  /** Starts again at the position of a late grant, after {@link #removeRecords}. */
  void acceptGrant(ProducerRequest.Response grant) {
    sender.acceptGrant(grant);
    end = grant.position();
  }

  private void releasePart(Part part) {
    part.span().pendingCount--;
    session.batchBytes -= computeCost(part);
  }

  private static long computeCost(Part part) {
    return (long) Integer.BYTES * part.routingHashes().length;
  }
}
