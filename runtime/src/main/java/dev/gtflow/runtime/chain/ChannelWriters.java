package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.Routing;
import java.lang.invoke.MethodHandles;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how one task encodes and routes the records of an unfused channel.
 *
 * @param rangeIndex the task's position in its group, in hash order
 */
record ChannelWriters(
    ExecutionPlan plan,
    LoadedJob job,
    ChainEnvironment environment,
    int rangeIndex,
    Invocation invocation) {
  private static final ClassCopier<CheckedEmitter> WRITERS =
      new ClassCopier<>(MethodHandles.lookup(), RecordWriter.class);

  /** Returns a {@link RecordWriter} of a class that only codecs of this class share. */
  static CheckedEmitter createRecordWriter(
      Codec<Object> codec,
      ChainOutput output,
      ToIntFunction<Object> router,
      @Nullable IntSupplier originGetter,
      @Nullable BooleanSupplier isRegrouped) {
    return WRITERS.createInstance(codec, 0, codec, output, router, originGetter, isRegrouped);
  }

  CheckedEmitter createWriter(
      ChannelPlan outbound, Codec<Object> codec, ChainOutput output, Receivers receivers) {
    Channel channel = outbound.channel();
    // A receiver without a key checks the key of a later stage when it routes the event. It must
    // skip that check for an event whose key an upgrade has changed, so those are tagged.
    BooleanSupplier isRegrouped =
        outbound.routing() == Routing.FORWARD && channel.type().isComplete()
            ? invocation::isKeyObsolete
            : null;
    if (OrderOrigins.carriesHash(plan, channel)) {
      HashForwarder forwarder =
          new HashForwarder(OrderHashes.createGetter(plan, channel, invocation), receivers);
      return createRecordWriter(
          codec, output, record -> forwarder.selectIndex(), forwarder::computeHash, isRegrouped);
    }
    return createRecordWriter(
        codec,
        output,
        createRouter(outbound, receivers),
        OrderOrigins.carriesOrigin(plan, channel) ? createOriginGetter(channel) : null,
        isRegrouped);
  }

  private ToIntFunction<Object> createRouter(ChannelPlan outbound, Receivers receivers) {
    return switch (outbound.routing()) {
      case HASH ->
          new KeyRouter(
              plan,
              job,
              environment,
              outbound,
              receivers,
              rangeIndex,
              createOriginGetter(outbound.channel()),
              invocation);
      case FORWARD -> record -> rangeIndex % receivers.getCount();
      case ANY, BROADCAST -> record -> ChainOutput.ANY_PARTITION;
    };
  }

  private IntSupplier createOriginGetter(Channel channel) {
    return OrderOrigins.isMergedBefore(plan, channel) ? () -> invocation.origin : () -> rangeIndex;
  }
}
