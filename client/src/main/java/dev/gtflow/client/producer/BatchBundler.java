package dev.gtflow.client.producer;

import dev.gtflow.api.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.route.JobRoutes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of a small producer among many through one node, as one frame for each append.
 * That node is the owner of one of its partitions, so it changes when that node fails.
 */
final class BatchBundler {
  /** With fewer producers, their frames cost less than forwarding would. */
  static final int MIN_SENDER_COUNT = 256;

  private final ProducerSession session;
  private List<ProduceBatch> batches = new ArrayList<>();
  private @Nullable TaskId proxyTask;
  private boolean isSmall;

  BatchBundler(ProducerSession session) {
    this.session = session;
  }

  void recordAppend(JobEndpoints.Generation generation, int appendedBytes) {
    isSmall =
        appendedBytes <= BatchBundle.MAX_RECORD_BYTES / 2
            && generation.partitionCount() > 1
            && session.fanIn.getSenderCount() >= MIN_SENDER_COUNT;
    proxyTask =
        new TaskId(
            session.routes.getJobId(),
            generation.groupId(),
            Math.floorMod(session.instanceId, generation.partitionCount()));
  }

  /** Returns the node through which to send now, or null to send to the owners. */
  @Nullable Peer findProxy() {
    JobRoutes.Owner owner =
        (isSmall && proxyTask != null) ? session.routes.findOwner(proxyTask) : null;
    return owner == null ? null : owner.address();
  }

  /** Adds a batch to the bundle that is sent after the loop's present action. */
  void addBatch(Peer proxy, ProduceBatch batch) {
    if (batches.isEmpty()) {
      session.connection.getLoop().execute(() -> sendBundle(proxy));
    }
    batches.add(batch);
  }

  private void sendBundle(Peer proxy) {
    session.connection.getMessenger().send(proxy, new BatchBundle(batches));
    batches = new ArrayList<>();
  }
}
