package dev.gtflow.runtime.task;

import dev.gtflow.api.plan.ChannelPlan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The queues that feed a task's operator chain and the sinks that it writes to. */
final class ChainPorts {
  private final Map<String, BatchQueue> queues = new LinkedHashMap<>();
  private final Map<String, SinkWriter> sinkWriters = new HashMap<>();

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

  SinkWriter getSinkWriter(String sinkName) {
    return Objects.requireNonNull(sinkWriters.get(sinkName), "no plugin stores sink " + sinkName);
  }
}
