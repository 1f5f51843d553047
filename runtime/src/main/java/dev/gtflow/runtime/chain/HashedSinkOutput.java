package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.protocol.read.RecordAttributes;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Stores a routing hash with each record of a sink: that of the key by which it is ordered. */
record HashedSinkOutput(ChainOutput sink, SinkAnnotator annotator, IntSupplier hashGetter)
    implements ChainOutput {
  /** Returns {@code output}, with hashes if the sink's readers need them and the task has keys. */
  static ChainOutput wrapIfKeyed(
      ExecutionPlan plan,
      Stage sink,
      ChainOutput output,
      SinkAnnotator annotator,
      Invocation invocation) {
    RecordAttributes.Kind kind = selectKind(plan, sink);
    annotator.setKind(kind);
    if (kind == RecordAttributes.Kind.UNKNOWN || kind == RecordAttributes.Kind.UNORDERED) {
      return output;
    }
    if (isBehindHashedChannel(plan, sink)) {
      return new HashedSinkOutput(output, annotator, () -> invocation.origin);
    }
    Stage origin = findOrigin(plan, sink).orElseThrow();
    SourceKeyRule rule = origin.keyRule();
    if (kind == RecordAttributes.Kind.KEY_FIELD) {
      annotator.setKeyField(new RecordAttributes.KeyField(rule.delimiter(), rule.fieldIndex()));
      return output;
    }
    return new HashedSinkOutput(output, annotator, OrderHashes.createGetter(origin, invocation));
  }

  /** Returns whether the source must set {@link Invocation#sourceRecord}. */
  static boolean needsSourceRecords(ExecutionPlan plan, Stage source) {
    return plan.getChainOf(source.name()).getSinks().stream()
        .anyMatch(
            sink ->
                selectKind(plan, sink) == RecordAttributes.Kind.HASHED
                    && findOrigin(plan, sink).equals(Optional.of(source)));
  }

  private static RecordAttributes.Kind selectKind(ExecutionPlan plan, Stage sink) {
    ChannelType type = sink.inputs().get(0).requiredType();
    Stage origin = findOrigin(plan, sink).orElse(null);
    if (origin != null
        && origin.kind() != StageKind.SOURCE
        && (type.ordering().isOrdered() || type.isComplete())) {
      return RecordAttributes.Kind.HASHED;
    }
    if (!type.ordering().isOrdered()) {
      return RecordAttributes.Kind.UNORDERED;
    }
    if (isBehindHashedChannel(plan, sink)) {
      return RecordAttributes.Kind.HASHED;
    }
    if (origin == null || !OrderOrigins.hasKnownHashes(origin)) {
      return RecordAttributes.Kind.UNKNOWN;
    }
    List<Stage> path = plan.graph().listOrderPath(plan.graph().getChannelsInto(sink.name()).get(0));
    if (path.size() == 1
        && origin.keyRule().kind() == SourceKeyRule.Kind.DELIMITED_FIELD
        && origin.findDeadLetterIndex() < 0) {
      return RecordAttributes.Kind.KEY_FIELD;
    }
    // Any other stage may emit while a later record is the source's present one.
    return path.stream()
            .skip(1)
            .allMatch(
                stage -> stage.kind() == StageKind.TRANSFORM || stage.kind() == StageKind.PROCESS)
        ? RecordAttributes.Kind.HASHED
        : RecordAttributes.Kind.UNKNOWN;
  }

  /** An ordered sink has one input, since a merge of several has no order. */
  private static boolean isBehindHashedChannel(ExecutionPlan plan, Stage sink) {
    return findOrigin(plan, sink).isEmpty()
        && OrderOrigins.carriesHash(plan, plan.graph().getChannelsInto(sink.name()).get(0));
  }

  private static Optional<Stage> findOrigin(ExecutionPlan plan, Stage sink) {
    return plan.getChainOf(sink.name()).findKeyedOrigin(sink.name());
  }

  @Override
  public void write(int index, byte[] array, int offset, int length) {
    annotator.addHash(hashGetter.getAsInt());
    sink.write(index, array, offset, length);
  }

  @Override
  public boolean hasCapacity() {
    return sink.hasCapacity();
  }
}
