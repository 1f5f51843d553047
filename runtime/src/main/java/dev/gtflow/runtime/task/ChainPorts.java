package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.chain.CallPort;
import dev.gtflow.runtime.chain.ChainEnvironment;
import dev.gtflow.runtime.chain.ChainOutput;
import dev.gtflow.runtime.chain.SinkAnnotator;
import dev.gtflow.runtime.chain.StageMeter;
import dev.gtflow.runtime.chain.StageProfiler;
import dev.gtflow.runtime.chain.WaitTracker;
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.channel.InboundChannel;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The queues that feed a task's operator chain, and the channels and sinks that it writes to. */
final class ChainPorts implements ChainEnvironment {
  private final Map<String, BatchQueue> queues = new LinkedHashMap<>();
  private final Map<String, SinkWriter> sinkWriters = new HashMap<>();
  private final NodeServices services;
  private final String jobName;
  private final TaskSpec spec;
  private final TaskChannels channels;
  private final InputCutoff cutoff;
  private final ChannelContext context;
  private final Map<String, SourceQueue> sourceQueues = new HashMap<>();

  private final List<SinkOutput> sinkOutputs = new ArrayList<>();

  /** Has no stages until the chain is created. */
  private StageProfiler profiler = new StageProfiler(List.of(), this::nowNanos);

  /** Has the latest layouts. */
  private JobInfo job;

  ChainPorts(TaskSpec spec, NodeServices services, ChannelContext context, InputCutoff cutoff) {
    this.cutoff = cutoff;
    this.services = services;
    this.context = context;
    jobName = spec.job().name();
    this.spec = spec;
    job = spec.job();
    channels = new TaskChannels(spec, services, context, this::getChannelQueue);
  }

  TaskChannels getChannels() {
    return channels;
  }

  InputCutoff getCutoff() {
    return cutoff;
  }

  SourceQueue getSourceQueue(String sourceName) {
    SourceQueue queue =
        sourceQueues.computeIfAbsent(sourceName, name -> cutoff.createSourceQueue());
    queues.putIfAbsent("source/" + sourceName, queue.getBatches());
    return queue;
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

  /** Returns when the oldest queued input arrived, or {@link WaitTracker#NO_WAIT}. */
  long updateQueueWait(long nowNanos) {
    long waitStartNanos = WaitTracker.NO_WAIT;
    for (BatchQueue queue : queues.values()) {
      waitStartNanos = Math.min(waitStartNanos, queue.updateWait(nowNanos));
    }
    return waitStartNanos;
  }

  /** Returns what a full channel or sink waits for, or {@code IDLE} if none is full. */
  Activity findOutputWait() {
    for (OutboundChannel channel : channels.getOutboundChannels()) {
      if (!channel.hasCapacity()) {
        return channel.isMostlyUncommitted() ? Activity.COMMIT : Activity.BACKPRESSURE;
      }
    }
    for (SinkWriter writer : sinkWriters.values()) {
      if (!writer.hasCapacity()) {
        return Activity.COMMIT;
      }
    }
    return Activity.IDLE;
  }

  List<StageMeter> getStageMeters() {
    return profiler.getMeters();
  }

  /** Updates the stages' meters with the work since the last call. */
  void publishStageTotals() {
    for (SinkOutput sink : sinkOutputs) {
      profiler.addRecords(sink.stageIndex, sink.recordCount);
      sink.recordCount = 0;
    }
    profiler.publishTotals();
  }

  JobInfo getJobWithLayouts() {
    return job;
  }

  void setLayouts(JobInfo newJob) {
    job = newJob;
    channels.setLayouts(newJob);
    cutoff.setSenders(newJob);
  }

  /** Drops the waiting input of a closed task, and states the final positions to its senders. */
  void closeInputs() {
    queues.values().forEach(BatchQueue::clear);
    channels.getInboundChannels().forEach(InboundChannel::close);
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
    SinkOutput output =
        new SinkOutput(
            sinkWriters.getOrDefault(sinkName, new MissingSink(sinkName)),
            profiler.getStageIndex(sinkName));
    sinkOutputs.add(output);
    return output;
  }

  @Override
  public StageProfiler createProfiler(ChainPlan chain) {
    profiler = ChainEnvironment.super.createProfiler(chain);
    return profiler;
  }

  @Override
  public SinkAnnotator getSinkAnnotator(String sinkName) {
    return sinkWriters.getOrDefault(sinkName, new MissingSink(sinkName)).getAnnotator();
  }

  @Override
  public LongSupplier getSourceMark(String sourceName) {
    return getSourceQueue(sourceName)::getMarkMillis;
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
  public RangeMap getRangeMap(ChainPlan chain) {
    return spec.getRangeMap(chain.groupId());
  }

  @Override
  public RangeLayout getSenders(ChainPlan chain) {
    return job.getGroup(chain.groupId()).getLayout();
  }

  @Override
  public long getDeploymentId() {
    return JobDefinitions.decodeDefinition(spec.getJobWithCode()).deploymentId();
  }

  @Override
  public long getRegroupingId() {
    return JobDefinitions.decodeDefinition(spec.getJobWithCode()).regroupingId();
  }

  @Override
  public long postponeIdleDeadline(long deadlineMillis, long timeoutMillis) {
    return cutoff.postponeIdleDeadline(deadlineMillis, timeoutMillis);
  }

  @Override
  public CallPort getCallPort() {
    return new TaskCallPort(context, services.environment());
  }

  @Override
  public ClusterClock getClock() {
    return services.clock();
  }

  @Override
  public long nowNanos() {
    return services.getMainLoop().nowNanos();
  }

  @Override
  public long requestIdleLimitMillis(long timeoutMillis) {
    OptionalLong ageNanos = cutoff.requestIdleLimitAgeNanos(timeoutMillis);
    return ageNanos.isEmpty()
        ? 0
        : getCurrentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(ageNanos.getAsLong());
  }

  @Override
  public MetricCounter getCounter(String stageName, String name) {
    String[] labels = {"job", jobName, "stage", stageName, "name", name};
    Metrics metrics = services.metrics();
    Counter increments =
        metrics.counter("gtflow_job_counter_total", "Counters of the job's code.", labels);
    Counter decrements =
        metrics.counter(
            "gtflow_job_counter_decrements_total",
            "Negative amounts that the job's code has added to its counters.",
            labels);
    // A Prometheus counter must not fall.
    return amount -> (amount < 0 ? decrements : increments).add(Math.abs(amount));
  }

  private record TaskCallPort(ChannelContext context, Environment environment) implements CallPort {
    @Override
    public long nowNanos() {
      return context.getLoop().nowNanos();
    }

    @Override
    public RandomGenerator createRandom() {
      return environment.createRandom();
    }

    /** The task makes progress after any action. */
    @Override
    public void wakeUp() {
      context.getLoop().execute(() -> {});
    }

    @Override
    public void requestCheckpoint() {
      context.requestCheckpoint();
    }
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

  private static final class SinkOutput implements ChainOutput {
    final SinkWriter writer;
    final int stageIndex;
    long recordCount;

    SinkOutput(SinkWriter writer, int stageIndex) {
      this.writer = writer;
      this.stageIndex = stageIndex;
    }

    @Override
    public void write(int partition, byte[] array, int offset, int length) {
      recordCount++;
      writer.write(array, offset, length);
    }

    @Override
    public boolean hasCapacity() {
      return writer.hasCapacity();
    }
  }
}
