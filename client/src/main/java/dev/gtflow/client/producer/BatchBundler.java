package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of a small producer among many through one node, as one frame for each append.
 */
final class BatchBundler {
  /** With fewer producers, their frames cost less than forwarding would. */
  static final int MIN_SENDER_COUNT = 256;

  private static final int ITEM_HEADER_BYTES = 64;

  private static final class Builder {
    final Peer proxy;
    final TaskId firstTask;
    final List<Bytes> parts = new ArrayList<>();
    int byteCount;
    boolean isUrgent;
    long lagNanos;

    Builder(Peer proxy, TaskId firstTask) {
      this.proxy = proxy;
      this.firstTask = firstTask;
    }
  }

  private final ProducerSession session;
  private @Nullable Builder builder;
  private int peakSenderCount;
  private boolean isSmall;

  BatchBundler(ProducerSession session) {
    this.session = session;
  }

  void recordAppend(int appendedBytes) {
    // A restarted task counts few senders at first.
    peakSenderCount = Math.max(peakSenderCount, session.estimateProducerCount());
    isSmall =
        appendedBytes <= BatchBundle.MAX_RECORD_BYTES / 2 && peakSenderCount >= MIN_SENDER_COUNT;

    if (isSmall) {
      session.routes.useProxy(peakSenderCount);
    }
  }

  /** Returns the node through which to send now, or null to send to the owners. */
  @Nullable Peer findProxy() {
    return isSmall ? session.routes.findProxy() : null;
  }

  /** Adds a batch to the bundle that is sent after the loop's present action. */
  void addBatch(Peer proxy, ProduceBatch batch) {
    TaskId task = batch.partition().task();
    if (builder == null
        || builder.byteCount >= BatchBundle.MAX_RECORD_BYTES
        || !builder.proxy.equals(proxy)
        || builder.firstTask.groupId() != task.groupId()) {
      Builder next = new Builder(proxy, task);
      builder = next;
      session.connection.getLoop().execute(() -> sendBundle(next));
    }
    WireWriter item = new WireWriter(batch.batch().records().length() + ITEM_HEADER_BYTES);
    IngestItems.writeBatch(item, batch);
    WireWriter prefix = new WireWriter(2 * Long.BYTES);
    prefix.writeVarInt(task.partition());
    prefix.writeVarInt(item.getSize());
    builder.parts.add(prefix.toBytes());
    builder.parts.add(item.toBytes());
    builder.byteCount += prefix.getSize() + item.getSize();
    builder.isUrgent |= batch.isUrgent();
    builder.lagNanos = Math.max(builder.lagNanos, batch.lagNanos());
  }

  private void sendBundle(Builder bundle) {
    builder = null;
    session
        .connection
        .getMessenger()
        .send(
            bundle.proxy,
            new BatchBundle(
                new BatchBundle.SourceGeneration(
                    bundle.firstTask.jobId(), bundle.firstTask.groupId(), session.sourceName),
                session.instanceId,
                bundle.isUrgent,
                bundle.lagNanos,
                session.backlog.getBacklogNanos(session.connection.getLoop().nowNanos()),
                Bytes.concatenate(bundle.parts)));
  }
}
