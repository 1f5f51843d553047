package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.LoggerFactory;

/**
 * Forwards the bundles of small producers to their tasks' owners, so that each such producer costs
 * one frame, and each pair of nodes one for all of them. It keeps nothing beyond its outgoing
 * frames, and acknowledges nothing itself. Main loop only.
 */
final class BatchProxy {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** This much is forwarded at once, while it is still in the CPU's cache. */
  private static final int MAX_COLLECTED_BYTES = 512 << 10;

  private static final int GROUP_OVERHEAD_BYTES = 64;

  /** Beyond this, batches are dropped, and their producers send them again. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  private static final class GroupBuilder {
    final List<Bytes> items = new ArrayList<>();
    boolean isUrgent;
    double lagByteNanos;
    long backlogNanos = Long.MAX_VALUE;

    void addItem(BatchBundle bundle, Bytes item) {
      items.add(item);
      isUrgent |= bundle.isUrgent();
      lagByteNanos += (double) bundle.lagNanos() * item.length();
      backlogNanos = Math.min(backlogNanos, bundle.backlogNanos());
    }

    ForwardedBatches.Group buildGroup(SourcePartition partition) {
      Bytes joined = Bytes.concatenate(items);
      return new ForwardedBatches.Group(
          partition, isUrgent, (long) (lagByteNanos / joined.length()), backlogNanos, joined);
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView cluster;
  private final StatusProxy statuses;
  private final Map<BatchBundle.SourceGeneration, Int2ObjectHashMap<GroupBuilder>> groupsBySource =
      new LinkedHashMap<>();
  private int collectedBytes;

  BatchProxy(NodeServices services) {
    loop = services.environment().getMainLoop();
    messenger = services.messenger();
    cluster = services.cluster();
    statuses = new StatusProxy(loop, messenger);
  }

  void start() {
    messenger.subscribe(BatchBundle.class, Permission.PRODUCE, this::handleBundle);
    messenger.subscribe(
        ForwardedStatuses.class,
        Permission.NODE,
        (owner, message) -> statuses.addStatuses(message));
  }

  private void handleBundle(Peer producer, BatchBundle bundle) {
    statuses.recordBundle(producer, bundle);
    if (groupsBySource.isEmpty()) {
      loop.schedule(DELAY_NANOS, this::forwardGroups);
    }
    try {
      collectItems(bundle);
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(BatchProxy.class).debug("malformed bundle from {}", producer, e);
    }
  }

  private void collectItems(BatchBundle bundle) {
    Int2ObjectHashMap<GroupBuilder> groups =
        groupsBySource.computeIfAbsent(bundle.source(), unused -> new Int2ObjectHashMap<>());
    Bytes items = bundle.items();
    for (WireReader reader = new WireReader(items); reader.hasRemaining(); ) {
      int partition = reader.readVarInt();
      int start = items.end() - reader.getRemaining();
      Bytes item = new Bytes(items.array(), start, reader.readBytes().end() - start);
      GroupBuilder group = groups.get(partition);
      if (group == null) {
        group = new GroupBuilder();
        groups.put(partition, group);
        collectedBytes += GROUP_OVERHEAD_BYTES + bundle.source().sourceName().length();
      }
      group.addItem(bundle, item);
      collectedBytes += item.length();
      if (collectedBytes >= MAX_COLLECTED_BYTES) {
        sendGroups();
      }
    }
  }

  private void forwardGroups() {
    sendGroups();
    groupsBySource.clear();
  }

  private void sendGroups() {
    Map<Peer, List<ForwardedBatches.Group>> groupsByOwner = new LinkedHashMap<>();
    groupsBySource.forEach(
        (source, groups) ->
            groups.forEach(
                (partition, group) -> {
                  TaskId task = new TaskId(source.jobId(), source.groupId(), partition);
                  // This node refuses the batches of a task that has no owner.
                  Peer owner = cluster.findOwnerAddress(task).orElse(messenger.getLocalPeer());
                  groupsByOwner
                      .computeIfAbsent(owner, unused -> new ArrayList<>())
                      .add(group.buildGroup(new SourcePartition(task, source.sourceName())));
                }));
    groupsBySource.values().forEach(Map::clear);
    collectedBytes = 0;
    groupsByOwner.forEach(
        (owner, groups) -> {
          if (messenger.getQueuedBytes(owner) < MAX_QUEUED_BYTES) {
            messenger.send(owner, new ForwardedBatches(groups));
          }
        });
  }
}
