package dev.gtflow.runtime.task;

import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.plan.ChannelPlan;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainOutput;
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.channel.OutboundChannel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The queues that feed a task's operator chain, and the channels and sinks that it writes to. */
final class ChainPorts implements ChainEnvironment {
  private final Map<String, BatchQueue> queues = new LinkedHashMap<>();
  private final Map<String, SinkWriter> sinkWriters = new HashMap<>();
  private final NodeServices services;
  private final String jobName;
  private final TaskChannels channels;

  ChainPorts(TaskSpec spec, NodeServices services, ChannelContext context) {
    this.services = services;
    jobName = spec.job().name();
    channels = new TaskChannels(spec, services, context, this::getChannelQueue);
  }

  TaskChannels getChannels() {
    return channels;
  }

  BatchQueue getSourceQueue(String sourceName) {
    return queues.computeIfAbsent("source/" + sourceName, name -> new BatchQueue());
  }

  BatchQueue getChannelQueue(ChannelPlan channel) {
    return queues.computeIfAbsent("channel/" + channel.id(), name -> new BatchQueue());
  }

  long getQueuedBytes() {
    long total = 0;
    for (BatchQueue queue : queues.values()) {
      total += queue.getQueuedBytes();
    }
    return total;
  }

  void setSinkWriter(String sinkName, SinkWriter writer) {
    sinkWriters.put(sinkName, writer);
  }

  @Override
  public ChainOutput getChannelOutput(ChannelPlan channel) {
    return new ChannelOutput(
        channels.getOutboundChannels().stream()
            .filter(each -> each.getDescriptor().id() == channel.id())
            .findFirst()
            .orElseThrow());
  }

  @Override
  public ChainOutput getSinkOutput(String sinkName) {
    return new SinkOutput(sinkWriters.getOrDefault(sinkName, new MissingSink(sinkName)));
  }

  /** A sink that no plugin stores, as in a task that only imports state. */
  private record MissingSink(String name) implements SinkWriter {
    @Override
    public void write(byte[] array, int offset, int length) {
      throw new IllegalStateException("no plugin stores sink " + name);
    }

    @Override
    public boolean hasCapacity() {
      return true;
    }
  }

  @Override
  public long getCurrentTimeMillis() {
    return services.clock().getTimeMillis();
  }

  @Override
  public MetricCounter getCounter(String stageName, String name) {
    return services
            .metrics()
            .counter(
                "gtflow_job_counter_total",
                "Counters of the job's code.",
                "job",
                jobName,
                "stage",
                stageName,
                "name",
                name)
        ::add;
  }

  private record ChannelOutput(OutboundChannel channel) implements ChainOutput {
    @Override
    public void write(int partition, byte[] array, int offset, int length) {
      if (partition == ANY_PARTITION) {
        channel.writeUnkeyed(array, offset, length);
      } else {
        channel.write(partition, array, offset, length);
      }
    }

    @Override
    public boolean hasCapacity() {
      return channel.hasCapacity();
    }
  }

  private record SinkOutput(SinkWriter writer) implements ChainOutput {
    @Override
    public void write(int partition, byte[] array, int offset, int length) {
      writer.write(array, offset, length);
    }

    @Override
    public boolean hasCapacity() {
      return writer.hasCapacity();
    }
  }
}
