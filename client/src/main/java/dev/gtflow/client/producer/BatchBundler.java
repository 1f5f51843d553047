package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.net.Peer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of a small producer among many through one node, as one frame for each append.
 */
final class BatchBundler {
  /** With fewer producers, their frames cost less than forwarding would. */
  static final int MIN_SENDER_COUNT = 256;

  private final ProducerSession session;
  private List<ProduceBatch> batches = new ArrayList<>();

  private int byteCount;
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
    if (batches.isEmpty()) {
      session.connection.getLoop().execute(() -> sendBundle(proxy));
    }
    batches.add(batch);
    byteCount += batch.batch().records().length();
    if (byteCount >= BatchBundle.MAX_RECORD_BYTES) {
      sendBundle(proxy);
    }
  }

  private void sendBundle(Peer proxy) {
    if (!batches.isEmpty()) {
      session.connection.getMessenger().send(proxy, new BatchBundle(batches));
      batches = new ArrayList<>();
      byteCount = 0;
    }
  }
}
