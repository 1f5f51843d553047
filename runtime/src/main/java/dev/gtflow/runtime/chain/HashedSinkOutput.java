package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.protocol.read.RecordAttributes;

/** Stores the routing hash of the active key with each record of a sink. */
record HashedSinkOutput(ChainOutput sink, SinkAnnotator annotator, Invocation invocation)
    implements ChainOutput {
  /** Returns {@code output}, with hashes if the sink's readers need them and the task has keys. */
  static ChainOutput wrapIfKeyed(
      ExecutionPlan plan,
      Stage sink,
      ChainOutput output,
      SinkAnnotator annotator,
      Invocation invocation) {
    ChannelType type = sink.inputs().get(0).requiredType();
    boolean isOrdered = type.ordering().isOrdered();
    if ((isOrdered || type.isComplete())
        && plan.getChainOf(sink.name())
            .findKeyedOrigin(sink.name())
            .filter(origin -> origin.kind() != StageKind.SOURCE)
            .isPresent()) {
      annotator.setKind(RecordAttributes.Kind.HASHED);
      return new HashedSinkOutput(output, annotator, invocation);
    }
    annotator.setKind(isOrdered ? RecordAttributes.Kind.UNKNOWN : RecordAttributes.Kind.UNORDERED);
    return output;
  }

  @Override
  public void write(int index, byte[] array, int offset, int length) {
    annotator.addHash(computeHash());
    sink.write(index, array, offset, length);
  }

  @Override
  public boolean hasCapacity() {
    return sink.hasCapacity();
  }

  /** The dead letter of a record without a valid key has no active key. */
  private int computeHash() {
    if (!invocation.hasActiveKey()) {
      return (int) invocation.hashRange.start();
    }
    Text key =
        invocation.encodeKey(invocation.getActiveKey(), requireNonNull(invocation.activeKeyCodec));
    return Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
  }
}
