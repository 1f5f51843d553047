package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;

/** A producer's batches for one task's hash range. */
final class PartitionStream {
  final TaskId task;
  final HashRange range;
  final PartitionSender sender;

  /**
   * The number after the last record that was sent here and is in the acknowledged prefix, or 0.
   */
  long prefixSequence;

  /** Whether earlier instances are fenced: by a grant of this task, or by those of its parents. */
  boolean isExclusive;

  /** Where the next batch starts. */
  private ProducerPosition end;

  PartitionStream(
      ProducerSession session,
      TaskId task,
      HashRange range,
      long grantId,
      ProducerPosition stored) {
    this.task = task;
    this.range = range;
    sender = new PartitionSender(session, task, grantId, stored);
    end = stored;
    isExclusive = sender.hasGrant();
  }

  long getEndSequence() {
    return end.sequence();
  }

  void addBatch(ProducerPosition batchEnd, Bytes sequenceGaps, Bytes records) {
    sender.addBatch(new StreamBatch(end, batchEnd, sequenceGaps, records));
    end = batchEnd;
  }

  /** Starts again at the position of a late grant, after {@link PartitionSender#removeBatches}. */
  void acceptGrant(ProducerRequest.Response grant) {
    sender.acceptGrant(grant);
    end = grant.position();
    isExclusive = true;
  }
}
