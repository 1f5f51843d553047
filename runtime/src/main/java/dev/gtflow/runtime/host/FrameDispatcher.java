package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.channel.AckFrame;
import dev.gtflow.runtime.channel.ChannelMetrics;
import dev.gtflow.runtime.channel.DataFrame;
import dev.gtflow.runtime.channel.EpochRejection;
import dev.gtflow.runtime.channel.LinkHeader;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Checks the epochs of arriving channel frames against the cluster metadata, and passes the valid
 * ones to their tasks. Main loop only.
 */
final class FrameDispatcher {
  private static final long MAX_EARLY_BYTES = 4 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 256;

  /** A frame for an epoch that its sender learned of before this node did. */
  private record EarlyFrame(Peer sender, DataFrame frame) {
    int getSize() {
      return frame.records().length() + FRAME_OVERHEAD_BYTES;
    }
  }

  private final NodeServices services;
  private final LocalTasks tasks;
  private final Counter rejectionCounter;
  private final Deque<EarlyFrame> earlyFrames = new ArrayDeque<>();
  private long earlyBytes;

  FrameDispatcher(NodeServices services, LocalTasks tasks) {
    this.services = services;
    this.tasks = tasks;
    rejectionCounter = services.metrics().getStaleEpochCounter(ChannelMetrics.COMPONENT);
  }

  void start() {
    Messenger messenger = services.messenger();
    messenger.subscribe(DataFrame.class, Permission.NODE, this::onData);
    messenger.subscribe(AckFrame.class, Permission.NODE, this::onAck);
    messenger.subscribe(EpochRejection.class, Permission.NODE, this::onRejection);
  }

  /** Dispatches again the frames that were ahead of the metadata, which has now changed. */
  void retryEarlyFrames() {
    for (int remaining = earlyFrames.size(); remaining > 0; remaining--) {
      EarlyFrame early = removeEarlyFrame();
      onData(early.sender(), early.frame());
    }
  }

  private void onData(Peer sender, DataFrame frame) {
    LinkHeader header = frame.header();
    if (rejectIfStale(sender, header)) {
      return;
    }
    TaskHandle receiver = findTask(header.receiver(), header.receiverEpoch());
    if (receiver == null || services.cluster().findAssignment(header.sender()).isEmpty()) {
      if (!hasEnded(header.sender()) && !hasEnded(header.receiver())) {
        holdEarlyFrame(new EarlyFrame(sender, frame));
      }
      return;
    }
    boolean isBatched = frame.isDeferrable() && receiver.getSpec().isCheckpointed();
    receiver.offer(
        task -> task.getChannels().onData(sender, frame), frame.records().length(), isBatched);
  }

  private void onAck(Peer receiver, AckFrame ack) {
    LinkHeader header = ack.header();
    TaskHandle sender = findTask(header.sender(), header.senderEpoch());
    if (!rejectIfStale(receiver, header) && sender != null) {
      sender.offer(task -> task.getChannels().onAck(ack), 0, ack.kind() == AckFrame.Kind.DELAYED);
    }
  }

  private void onRejection(Peer peer, EpochRejection rejection) {
    TaskHandle handle = tasks.findLive(rejection.task());
    if (handle != null && handle.getSpec().epoch() < rejection.currentEpoch()) {
      handle.stop(peer + " knows of epoch " + rejection.currentEpoch());
    }
  }

  private boolean hasEnded(TaskId task) {
    return services
        .cluster()
        .findJob(task.jobId())
        .flatMap(job -> job.findGroup(task.groupId()))
        .flatMap(TaskGroup::changedLayout)
        .filter(layout -> layout.hasEnded(task.partition()))
        .isPresent();
  }

  private @Nullable TaskHandle findTask(TaskId task, long epoch) {
    TaskHandle handle = tasks.findLive(task);
    return handle != null && handle.getSpec().epoch() == epoch ? handle : null;
  }

  private boolean rejectIfStale(Peer peer, LinkHeader header) {
    boolean isSenderStale = rejectIfStale(peer, header.sender(), header.senderEpoch());
    return rejectIfStale(peer, header.receiver(), header.receiverEpoch()) || isSenderStale;
  }

  private boolean rejectIfStale(Peer peer, TaskId task, long epoch) {
    long knownEpoch = services.cluster().findAssignment(task).map(TaskAssignment::epoch).orElse(0L);
    if (knownEpoch <= epoch) {
      return false;
    }
    rejectionCounter.increment();
    services.messenger().send(peer, new EpochRejection(task, knownEpoch), Route.SECONDARY);
    return true;
  }

  /** At the bound the oldest frames are dropped; their senders' probes recover them. */
  private void holdEarlyFrame(EarlyFrame early) {
    earlyFrames.add(early);
    earlyBytes += early.getSize();
    while (earlyBytes > MAX_EARLY_BYTES) {
      removeEarlyFrame();
    }
  }

  private EarlyFrame removeEarlyFrame() {
    EarlyFrame early = earlyFrames.removeFirst();
    earlyBytes -= early.getSize();
    return early;
  }
}
