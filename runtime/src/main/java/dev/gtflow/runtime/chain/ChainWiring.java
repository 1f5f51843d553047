package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.async.AsyncOperator;
import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TypeChecker;
import dev.gtflow.api.internal.operator.DeduplicateOperator;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the operators of a chain, and connects its inputs, stages and outputs by direct calls. No
 * record passes through this class.
 */
final class ChainWiring {
  private static final ClassCopier<CheckedEmitter> FUSED_EMITTERS =
      new ClassCopier<>(MethodHandles.lookup(), FusedEmitter.class);

  private final ExecutionPlan plan;
  private final ChainPlan chain;
  private final int partition;

  /** This task's position in its group, in hash order. It equals the partition before any split. */
  private final int rangeIndex;

  private final LoadedJob job;
  private final ChainEnvironment environment;
  private final Invocation invocation;
  private final StageDependencies dependencies;
  private final ChainSinks sinks;
  private final Map<String, StageRunner> runnersByStage = new LinkedHashMap<>();
  private final Map<String, AsyncCalls> callsByStage = new LinkedHashMap<>();
  private final Map<String, ChainInput> sourceInputs = new HashMap<>();
  private final Map<Integer, ChainInput> channelInputs = new HashMap<>();
  private final Map<Integer, ChainOutput> outputsByChannelId = new HashMap<>();
  private final Map<Channel, KeySenders> keySendersByChannel = new HashMap<>();
  private final Map<Integer, Receivers> receiversByChannelId = new HashMap<>();
  private final @Nullable MarkTracker marks;

  /** Adds the buffers that each stage can fill to {@code dependencies}. */
  ChainWiring(
      ExecutionPlan plan,
      ChainPlan chain,
      int partition,
      LoadedJob job,
      ChainEnvironment environment,
      Invocation invocation,
      StageDependencies dependencies) {
    this.plan = plan;
    this.chain = chain;
    this.partition = partition;
    this.job = job;
    this.environment = environment;
    this.invocation = invocation;
    this.dependencies = dependencies;
    rangeIndex =
        new RangeLookup(environment.getRangeMap(chain))
            .selectIndex((int) invocation.hashRange.start());
    sinks = new ChainSinks(plan, job, environment, invocation);
    chain.getSources().stream()
        .filter(source -> source.key().isPresent())
        .flatMap(source -> source.keyRule().link().stream())
        .forEach(invocation::addSinkLink);
    // Downstream first, because an operator receives its emitters when it is created.
    for (int index = chain.stages().size() - 1; index >= 0; index--) {
      addStage(chain.stages().get(index));
    }
    marks =
        plan.graph().stages().stream().anyMatch(Stage::startsMarks)
            ? new MarkTracker(
                plan,
                chain,
                partition,
                rangeIndex,
                invocation,
                environment,
                job,
                runnersByStage,
                outputsByChannelId,
                receiversByChannelId)
            : null;
    if (marks != null) {
      callsByStage.forEach(marks::addCalls);
    }
    chain.inboundChannels().forEach(this::addInboundChannel);
  }

  /** Returns the stages that have an operator, in reverse topological order. */
  Map<String, StageRunner> getRunnersByStage() {
    return runnersByStage;
  }

  /** Returns the {@code mapAsync} stages, in reverse topological order. */
  Map<String, AsyncCalls> getCallsByStage() {
    return callsByStage;
  }

  /** Returns null in a job without event time. */
  @Nullable MarkTracker getMarks() {
    return marks;
  }

  void setSenders(ChannelPlan inbound, RangeLayout layout) {
    findKeySenders(inbound).ifPresent(senders -> senders.setLayout(layout));
    if (marks != null) {
      marks.setSenders(inbound.id(), layout);
    }
  }

  void setReceivers(int channelId, RangeMap map) {
    Objects.requireNonNull(receiversByChannelId.get(channelId)).setMap(map);
    if (marks != null) {
      marks.repeatMark(channelId);
    }
  }

  ChainInput getSourceInput(String sourceName) {
    return Objects.requireNonNull(sourceInputs.get(sourceName), sourceName);
  }

  ChainInput getChannelInput(int channelId) {
    return channelInputs.computeIfAbsent(channelId, this::createChannelInput);
  }

  Optional<KeySenders> findKeySenders(ChannelPlan inbound) {
    return Optional.ofNullable(keySendersByChannel.get(inbound.channel()));
  }

  private void addInboundChannel(ChannelPlan inbound) {
    Channel channel = inbound.channel();
    if (OrderOrigins.isCheckedByReceiver(plan, channel)) {
      keySendersByChannel.put(
          channel, new KeySenders(plan, inbound, job.getCode(channel.toStage()), invocation));
    }
    channelInputs.put(inbound.id(), createChannelInput(inbound.id()));
    setSenders(inbound, environment.getSenders(plan.getChain(inbound.fromGroupId())));
  }

  private ChainInput createChannelInput(int channelId) {
    Channel channel = plan.graph().channels().get(channelId);
    boolean isComplete = channel.type().isComplete();
    Codec<Object> codec =
        isComplete
            ? new MarkCodec((EventCodec<?>) (Codec<?>) getCodec(channel))
            : getCodec(channel);
    return createInput(
        channel.toStage(),
        OrderOrigins.carriesOrigin(plan, channel) ? new OriginCodec(codec, invocation) : codec,
        isComplete
            ? Objects.requireNonNull(marks)
                .createReceiver(channelId, invocation, () -> createReceiver(channel))
            : createReceiver(channel));
  }

  /** Merged channels share an input and a schema, but each has its sender's codec. */
  private Codec<Object> getCodec(Channel channel) {
    return job.getCode(channel.fromStage()).outputCodecs().get(channel.outputIndex());
  }

  /** Returns what a record for a stage can fill, which includes that stage's own calls. */
  private Set<Bounded> listInputLimits(String stageName) {
    Set<Bounded> limits = new LinkedHashSet<>(dependencies.getReachableOutputs(stageName));
    Optional.ofNullable(callsByStage.get(stageName)).ifPresent(limits::add);
    return limits;
  }

  private void addStage(Stage stage) {
    String name = stage.name();
    StageCode code = job.getCode(name);
    List<Emitter<Object>> outputs =
        IntStream.range(0, stage.outputs().size())
            .mapToObj(index -> createOutput(name, index))
            .toList();
    if (stage.kind() == StageKind.SOURCE) {
      sourceInputs.put(
          name, createSourceInput(stage, Codecs.normalize(code.outputCodecs().get(0)), outputs));
    } else if (stage.kind() == StageKind.SINK) {
      dependencies.getReachableOutputs(name).add(sinks.addSink(stage));
    } else {
      StageRunner runner = new StageRunner(stage, code, invocation, environment, outputs);
      if (runner.getOperator() instanceof DeduplicateOperator<?> operator
          && TypeChecker.hasArrivalOrder(plan.graph(), name)) {
        operator.trackGaps(runner);
      }
      if (runner.getOperator() instanceof AsyncOperator<?, ?, ?> operator) {
        AsyncCalls stageCalls = new AsyncCalls(name, runner, invocation, environment.getCallPort());
        operator.setScheduler(stageCalls);
        runner.getRecordCounts().put(RecordCount.PENDING_CALLS, stageCalls::getPendingCount);
        callsByStage.put(name, stageCalls);
      }
      runnersByStage.put(name, runner);
    }
  }

  private ChainInput createSourceInput(
      Stage source, Codec<Object> codec, List<Emitter<Object>> outputs) {
    SourceDecoding decoding = SourceDecoding.create(plan, source, codec, outputs, invocation);
    return createInput(source.name(), decoding.codec(), decoding.target());
  }

  private ChainInput createInput(String stageName, Codec<Object> codec, Emitter<Object> target) {
    Set<Bounded> limits = listInputLimits(stageName);
    return new ChainInput(
        stageName,
        invocation,
        environment,
        codec,
        target,
        () -> StageDependencies.hasCapacity(limits));
  }

  /** Returns an emitter that reaches every consumer of one output. */
  private Emitter<Object> createOutput(String stageName, int outputIndex) {
    Predicate<Channel> isConsumer =
        channel -> channel.fromStage().equals(stageName) && channel.outputIndex() == outputIndex;
    List<Emitter<Object>> consumers = new ArrayList<>();
    for (Channel channel : chain.fusedChannels()) {
      if (isConsumer.test(channel)) {
        consumers.add(createFusedReceiver(channel));
        dependencies.getReachableOutputs(stageName).addAll(listInputLimits(channel.toStage()));
      }
    }
    for (ChannelPlan outbound : chain.outboundChannels()) {
      if (isConsumer.test(outbound.channel())) {
        ChainOutput output = environment.getChannelOutput(outbound);
        outputsByChannelId.put(outbound.id(), output);
        if (outbound.routing() == Routing.BROADCAST) {
          output = new BroadcastOutput(output, getReceivers(outbound));
        }
        consumers.add(
            new ChannelWriters(plan, job, environment, rangeIndex, invocation)
                .createWriter(
                    outbound, getCodec(outbound.channel()), output, getReceivers(outbound)));
        dependencies.getReachableOutputs(stageName).add(output);
      }
    }
    return consumers.stream().reduce(CheckedEmitter.Pair::new).orElse(record -> {});
  }

  private Emitter<Object> createFusedReceiver(Channel channel) {
    // A sink encodes at once, and a source's only consumer gets a newly decoded record.
    boolean isUnshared =
        sinks.hasSink(channel.toStage())
            || (plan.graph().getStage(channel.fromStage()).kind() == StageKind.SOURCE
                && plan.graph().getChannelsFrom(channel.fromStage()).size() == 1);
    Emitter<Object> receiver = createReceiver(channel);
    if (isUnshared) {
      return receiver;
    }
    boolean isChecked =
        plan.options().checksRecords()
            || plan.graph().getStage(channel.fromStage()).findDeadLetterIndex() >= 0;
    return isChecked
        ? FUSED_EMITTERS.createInstance(receiver, 0, getCodec(channel), receiver)
        : CopyingEmitter.wrapIfMutable(getCodec(channel), receiver);
  }

  private Emitter<Object> createReceiver(Channel channel) {
    return sinks.hasSink(channel.toStage())
        ? sinks.createWriter(channel.toStage(), partition)
        : Objects.requireNonNull(runnersByStage.get(channel.toStage()))
            .createInput(channel.inputIndex(), keySendersByChannel.get(channel));
  }

  private Receivers getReceivers(ChannelPlan outbound) {
    return receiversByChannelId.computeIfAbsent(
        outbound.id(),
        id -> new Receivers(environment.getRangeMap(plan.getChain(outbound.toGroupId()))));
  }
}
