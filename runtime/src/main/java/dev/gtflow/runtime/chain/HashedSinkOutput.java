package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.protocol.read.RecordAttributes;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Stores a routing hash with each record of a sink: that of the active key or, if only stateless
 * stages follow a source, that of the source record's key.
 */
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
    Stage origin = findOrigin(plan, sink).orElseThrow();
    SourceKeyRule rule = origin.keyRule();
    if (kind == RecordAttributes.Kind.KEY_FIELD) {
      annotator.setKeyField(new RecordAttributes.KeyField(rule.delimiter(), rule.fieldIndex()));
      return output;
    }
    if (origin.kind() != StageKind.SOURCE) {
      return new HashedSinkOutput(output, annotator, () -> hashActiveKey(invocation));
    }
    KeyExtractor extractor = rule.createKeyExtractor();
    return new HashedSinkOutput(output, annotator, () -> hashSourceKey(invocation, extractor));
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
    if (origin == null
        || origin.keyRule().kind() == SourceKeyRule.Kind.PRODUCER_SUPPLIED
        || origin.keyRule().isParsedByProducers()) {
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

  /** The dead letter of a record without a valid key has no active key. */
  private static int hashActiveKey(Invocation invocation) {
    if (!invocation.hasActiveKey()) {
      return (int) invocation.hashRange.start();
    }
    Text key =
        invocation.encodeKey(invocation.getActiveKey(), requireNonNull(invocation.activeKeyCodec));
    return Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
  }

  /** A record without a valid key can only cause a dead letter. */
  private static int hashSourceKey(Invocation invocation, KeyExtractor extractor) {
    Text record = invocation.sourceRecord;
    try {
      return extractor.computeRoutingHash(
          record.getArray(), record.getOffset(), record.getLength());
    } catch (CodecException e) {
      return (int) invocation.hashRange.start();
    }
  }
}
