package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.OrderOrigins;
import java.util.function.IntSupplier;

/**
 * Finds the routing hash of the key by which the present record is ordered. It lies in the task's
 * own range, so that a record follows its predecessors through splits and merges.
 */
final class OrderHashes {
  private OrderHashes() {}

  /** Returns the getter for the records of {@code channel}, whose origin must have known hashes. */
  static IntSupplier createGetter(ExecutionPlan plan, Channel channel, Invocation invocation) {
    return OrderOrigins.isForwardedBefore(plan, channel)
        ? () -> invocation.origin
        : createGetter(plan.graph().listOrderPath(channel).get(0), invocation);
  }

  /** Returns the getter for a keyed {@code origin} in the task's own chain. */
  static IntSupplier createGetter(Stage origin, Invocation invocation) {
    if (origin.kind() != StageKind.SOURCE) {
      return () -> hashActiveKey(invocation);
    }
    KeyExtractor extractor = origin.keyRule().createKeyExtractor();
    return () -> hashSourceKey(invocation, extractor);
  }

  /** Returns whether an unfused channel needs {@link Invocation#sourceRecord} of the source. */
  static boolean needsSourceRecords(ExecutionPlan plan, Stage source) {
    return plan.getChainOf(source.name()).outboundChannels().stream()
        .anyMatch(
            outbound ->
                OrderOrigins.carriesHash(plan, outbound.channel())
                    && plan.graph().listOrderPath(outbound.channel()).get(0).equals(source));
  }

  /** The dead letter of a record without a valid key has no active key. */
  private static int hashActiveKey(Invocation invocation) {
    if (!invocation.hasActiveKey()) {
      return (int) invocation.hashRange.start();
    }
    Text key =
        invocation.encodeKey(invocation.getActiveKey(), requireNonNull(invocation.activeKeyCodec));
    return KeyEncoding.computeRoutingHash(key);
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
