package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.runtime.channel.AckFrame;
import dev.gtflow.runtime.channel.BufferLimit;
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.channel.ChannelDescriptor;
import dev.gtflow.runtime.channel.ChannelMetrics;
import dev.gtflow.runtime.channel.DataFrame;
import dev.gtflow.runtime.channel.InboundChannel;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.node.ChannelMemory;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The ends of all channels of one task, in the order of its chain's plan. */
public final class TaskChannels {
  private final List<InboundChannel> inboundChannels = new ArrayList<>();
  private final List<OutboundChannel> outboundChannels = new ArrayList<>();
  private final List<BufferLimit> limits = new ArrayList<>();

  TaskChannels(
      TaskSpec spec,
      NodeServices services,
      ChannelContext context,
      Function<ChannelPlan, BatchQueue> queueByChannel) {
    TaskSettings settings = spec.settings();
    Metrics metrics = services.metrics();
    ChannelMemory.JobShares shares = services.channelMemory().getShares(spec.id().jobId());
    for (ChannelPlan channel : spec.getInboundChannels()) {
      BatchQueue queue = queueByChannel.apply(channel);
      inboundChannels.add(
          new InboundChannel(
              describeChannel(channel, spec),
              context,
              new ChannelMetrics(metrics, spec.job().name(), channel.channel().name()),
              (sender, batch, onBytesProcessed) ->
                  queue.submitFromPartition(
                      sender,
                      batch,
                      (records, count, isComplete) -> onBytesProcessed.accept(records.length())),
              createLimit(
                  shares.input(), settings.creditBudgetBytes() / spec.getInboundChannels().size()),
              services.clock()));
    }
    for (ChannelPlan channel : spec.getOutboundChannels()) {
      outboundChannels.add(
          new OutboundChannel(
              describeChannel(channel, spec),
              context,
              services.messenger().getLocalPeer(),
              new ChannelMetrics(metrics, spec.job().name(), channel.channel().name()),
              createLimit(
                  shares.output(),
                  settings.retainedOutputBytes() / spec.getOutboundChannels().size()),
              spec.job().getRangeMap(channel.toGroupId())));
    }
  }

  List<InboundChannel> getInboundChannels() {
    return inboundChannels;
  }

  public List<OutboundChannel> getOutboundChannels() {
    return outboundChannels;
  }

  void addParticipants(TaskContext context, JobGraph graph) {
    for (InboundChannel channel : inboundChannels) {
      context.addParticipant(
          SectionNames.INBOUND_CHANNEL_PREFIX
              + graph.getStableChannelName(channel.getDescriptor().id()),
          channel);
    }
    for (OutboundChannel channel : outboundChannels) {
      context.addParticipant(
          SectionNames.OUTBOUND_CHANNEL_PREFIX
              + graph.getStableChannelName(channel.getDescriptor().id()),
          channel);
    }
  }

  void finishRestore() {
    outboundChannels.forEach(OutboundChannel::finishRestore);
  }

  /** Removes every channel, so that its memory is free and later frames are ignored. */
  public void clear() {
    inboundChannels.clear();
    outboundChannels.clear();
    limits.forEach(BufferLimit::close);
  }

  public void onData(Peer sender, DataFrame frame) {
    for (InboundChannel channel : inboundChannels) {
      if (channel.getDescriptor().id() == frame.header().channelId()) {
        channel.onFrame(sender, frame);
      }
    }
  }

  public void onAck(AckFrame ack) {
    for (OutboundChannel channel : outboundChannels) {
      if (channel.getDescriptor().id() == ack.header().channelId()) {
        channel.onAck(ack);
      }
    }
  }

  public void onDisconnect(Peer peer) {
    outboundChannels.forEach(channel -> channel.onDisconnect(peer));
  }

  public void setReceivers(int groupId, Map<Integer, Owner> locations) {
    for (OutboundChannel channel : outboundChannels) {
      if (channel.getDescriptor().receiverGroupId() == groupId) {
        channel.setReceivers(locations);
      }
    }
  }

  /** See {@link OutboundChannel#hasRerouted}. A task without its channels cannot tell. */
  public boolean hasRerouted(int groupId, long mapVersion, List<Integer> partitions) {
    return !outboundChannels.isEmpty()
        && outboundChannels.stream()
            .filter(channel -> channel.getDescriptor().receiverGroupId() == groupId)
            .allMatch(channel -> channel.hasRerouted(mapVersion, partitions));
  }

  void setLayouts(JobInfo job) {
    inboundChannels.forEach(
        channel ->
            channel.setSenders(job.getGroup(channel.getDescriptor().senderGroupId()).getLayout()));
    outboundChannels.forEach(
        channel ->
            channel.setLatestMap(job.getRangeMap(channel.getDescriptor().receiverGroupId())));
  }

  boolean isCheckpointNeeded() {
    for (OutboundChannel channel : outboundChannels) {
      if (channel.isCheckpointNeeded()) {
        return true;
      }
    }
    return false;
  }

  long getRetainedBytes() {
    long total = 0;
    for (OutboundChannel channel : outboundChannels) {
      total += channel.getRetainedBytes();
    }
    return total;
  }

  private static ChannelDescriptor describeChannel(ChannelPlan channel, TaskSpec spec) {
    return new ChannelDescriptor(
        channel.id(),
        channel.channel().name(),
        channel.fromGroupId(),
        spec.job().getGroup(channel.fromGroupId()).partitionCount(),
        channel.toGroupId(),
        spec.job().getGroup(channel.toGroupId()).getLayout().initialPartitionCount(),
        channel.routing(),
        channel.isOrdered(),
        channel.exactlyOnce(),
        spec.settings().reservedCreditBytes());
  }

  private BufferLimit createLimit(MemoryBudget jobShare, long maxBytes) {
    BufferLimit limit = new BufferLimit(jobShare, maxBytes);
    limits.add(limit);
    return limit;
  }
}
