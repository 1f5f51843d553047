package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.runtime.chain.EncodedRecords;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.channel.RecordInspector;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Lets a task's channels and chain follow the splits and merges of its senders and receivers. */
final class PeerRanges {
  private final TaskLoop loop;
  private final TaskParts parts;
  private final TaskSpec spec;
  private final ChainPorts ports;
  private final HostPort host;

  private Optional<LoadedJob> loadedCode = Optional.empty();

  /** By channel id. Empty while the task has no code. */
  private final Map<Integer, RecordInspector> inspectors = new HashMap<>();

  PeerRanges(TaskEpoch epoch, TaskParts parts, ChainPorts ports) {
    loop = epoch.loop();
    spec = epoch.spec();
    host = epoch.host();
    this.parts = parts;
    this.ports = ports;
  }

  Optional<LoadedJob> findCode() {
    return loadedCode;
  }

  void setCode(LoadedJob code) {
    loadedCode = Optional.of(code);
    spec.getOutboundChannels()
        .forEach(
            channel ->
                inspectors.put(channel.id(), new EncodedRecords(spec.plan(), channel.id(), code)));
  }

  void releaseCode() {
    loadedCode = Optional.empty();
    inspectors.clear();
  }

  void setLayouts(JobInfo job) {
    ports.setLayouts(job);
    for (ChannelPlan channel : spec.getInboundChannels()) {
      findOperators()
          .ifPresent(
              operators ->
                  operators.setSenders(channel, job.getGroup(channel.fromGroupId()).getLayout()));
    }
  }

  /** Must follow the restore of the channels, since each routes by its own checkpointed map. */
  void finishRestore() {
    ports.getChannels().setLayouts(ports.getJobWithLayouts());
    for (OutboundChannel channel : ports.getChannels().getOutboundChannels()) {
      publishReceivers(channel);
      if (!spec.listParentTasks().isEmpty()) {
        String name = spec.plan().graph().getStableChannelName(channel.getDescriptor().id());
        channel.holdOutputUntil(loop.callMainLoop(() -> host.awaitAncestors(name)));
      }
    }
  }

  /** Runs key selectors, so the caller must handle a failure of job code. */
  void rerouteOutput() {
    for (OutboundChannel channel : ports.getChannels().getOutboundChannels()) {
      RecordInspector inspector =
          channel.isRerouteDue() ? inspectors.get(channel.getDescriptor().id()) : null;
      if (inspector != null && channel.tryReroute(inspector)) {
        publishReceivers(channel);
      }
    }
  }

  private void publishReceivers(OutboundChannel channel) {
    findOperators()
        .ifPresent(
            operators ->
                operators.setReceivers(channel.getDescriptor().id(), channel.getReceiverMap()));
  }

  private Optional<OperatorChain> findOperators() {
    return parts.findChain().map(ChainDriver::getOperators);
  }
}
