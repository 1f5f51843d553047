package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import java.util.HashMap;
import java.util.Map;

/** The sinks of one chain. */
final class ChainSinks {
  /** Stores an event's value as the record, so that other readers see no difference. */
  private static final class EventWriter implements CheckedEmitter {
    private final CheckedEmitter values;
    private final SinkAnnotator annotator;

    EventWriter(CheckedEmitter values, SinkAnnotator annotator) {
      this.values = values;
      this.annotator = annotator;
    }

    @Override
    public void emit(Object record) {
      Event<?> event = (Event<?>) record;
      annotator.setTime(event.timeMillis());
      values.emit(event.value());
    }

    @Override
    public void checkRecord(Object record) {
      values.checkRecord(((Event<?>) record).value());
    }
  }

  private final ExecutionPlan plan;
  private final LoadedJob job;
  private final ChainEnvironment environment;
  private final Invocation invocation;
  private final Map<String, ChainOutput> outputsByName = new HashMap<>();

  ChainSinks(
      ExecutionPlan plan, LoadedJob job, ChainEnvironment environment, Invocation invocation) {
    this.plan = plan;
    this.job = job;
    this.environment = environment;
    this.invocation = invocation;
  }

  /** Returns what limits the sink's input. */
  Bounded addSink(Stage sink) {
    ChainOutput output = environment.getSinkOutput(sink.name());
    outputsByName.put(
        sink.name(),
        HashedSinkOutput.wrapIfKeyed(
            plan, sink, output, environment.getSinkAnnotator(sink.name()), invocation));
    return output;
  }

  boolean hasSink(String stageName) {
    return outputsByName.containsKey(stageName);
  }

  CheckedEmitter createWriter(String sinkName, int partition) {
    Codec<?> codec = job.getCode(sinkName).inputCodecs().get(0);
    if (!plan.graph().getStage(sinkName).isCompleteEndpoint()) {
      return createRecordWriter(sinkName, codec, partition);
    }
    return new EventWriter(
        createRecordWriter(sinkName, ((EventCodec<?>) codec).valueCodec(), partition),
        environment.getSinkAnnotator(sinkName));
  }

  @SuppressWarnings("unchecked") // The type checker has matched the records with the codec.
  private CheckedEmitter createRecordWriter(String sinkName, Codec<?> codec, int partition) {
    return ChannelWriters.createRecordWriter(
        Codecs.normalize((Codec<Object>) codec),
        requireNonNull(outputsByName.get(sinkName)),
        record -> partition,
        null,
        null);
  }
}
