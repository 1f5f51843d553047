package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.protocol.range.RangeLookup;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes records by the key of the receiving stage. A record without a valid key is that stage's
 * failure, as it is when the two stages are fused, so the sending stage is never rolled back.
 */
final class KeyRouter implements ToIntFunction<Object> {
  private final Stage receiver;
  private final Codec<Object> keyCodec;
  private final Function<Object, Object> keySelector;
  private final Receivers receivers;

  /** Gives the origin that a key with a hash must have. */
  private final IntUnaryOperator origins;

  private final IntUnaryOperator originIndexes;
  private final int senderIndex;
  private final Invocation invocation;
  private final Encoder keyEncoder = new Encoder();

  private final IntSupplier originGetter;

  /** The partition count of the last keyed stage, or 0 if the origin is not checked. */
  private final int originCount;

  /**
   * Whether that stage hashes text keys with their length, where this one does not, or the reverse.
   */
  private final boolean hasOtherOriginForm;

  /** Null if each key must select its origin, and otherwise it must only keep it. */
  private final @Nullable KeyOrigins keyOrigins;

  KeyRouter(
      ExecutionPlan plan,
      LoadedJob job,
      ChainEnvironment environment,
      ChannelPlan outbound,
      Receivers receivers,
      int senderIndex,
      IntSupplier originGetter,
      Invocation invocation) {
    Channel channel = outbound.channel();
    this.originGetter = originGetter;
    this.senderIndex = senderIndex;
    this.invocation = invocation;
    receiver = plan.graph().getStage(channel.toStage());
    StageCode code = job.getCode(receiver.name());
    keyCodec = Objects.requireNonNull(code.keyCodec());
    keySelector = code.keySelectors().get(channel.inputIndex());
    this.receivers = receivers;
    Stage origin = plan.graph().listOrderPath(channel).get(0);
    IntUnaryOperator indexes =
        new RangeLookup(environment.getRangeMap(plan.getChainOf(origin.name())))::selectIndex;
    // Two hashes of one origin's range may have passed different tasks on their way here.
    boolean hasHashes = OrderOrigins.isForwardedBefore(plan, channel);
    origins = hasHashes ? IntUnaryOperator.identity() : indexes;
    originIndexes = hasHashes ? indexes : IntUnaryOperator.identity();
    originCount =
        OrderOrigins.isCheckedBySender(plan, channel)
            ? OrderOrigins.countOrigins(plan, channel)
            : 0;
    keyOrigins =
        originCount > 0 && receiver.kind().commitsArrivalOrder()
            ? new KeyOrigins(
                invocation.store,
                plan.graph().getStableChannelName(outbound.id()),
                hasHashes ? KeyOrigins.HASHES : originCount,
                plan.getChain(outbound.fromGroupId()).checkpointed())
            : null;
    hasOtherOriginForm =
        originCount > 0 && hashesLength(origin, job) != hashesLength(receiver, job);
  }

  @Override
  public int applyAsInt(Object record) {
    int hash;
    try {
      Text key = KeyEncoding.encodeKey(keySelector.apply(record), keyCodec, keyEncoder);
      hash = KeyEncoding.computeRoutingHash(key);
    } catch (Exception e) {
      return routeInvalidRecord(record, e, senderIndex % receivers.getCount(), true);
    }
    int index = receivers.selectIndex(hash);
    if (originCount == 0 || hasValidOrigin(record, hash) || invocation.isKeyObsolete()) {
      return index;
    }
    // Only a receiver that does not own the key notices the fault.
    return routeInvalidRecord(
        record,
        Invocation.createForeignKeyException(
            keySelector.apply(record), originIndexes.applyAsInt(originGetter.getAsInt())),
        (index + 1) % receivers.getCount(),
        receivers.getCount() > 1);
  }

  /** Lets the receiver emit the dead letter if it can, and otherwise fails this task. */
  private int routeInvalidRecord(
      Object record, Exception cause, int index, boolean isNoticedByReceiver) {
    if (!isNoticedByReceiver || receiver.findDeadLetterIndex() < 0) {
      invocation.recordFailure(receiver.name(), record, cause);
    }
    return index;
  }

  private boolean hasValidOrigin(Object record, int hash) {
    return keyOrigins == null
        ? computeOrigin(record, hash) == originGetter.getAsInt()
        : keyOrigins.tryAcceptKey(
            keyCodec.encode(keySelector.apply(record)), originGetter.getAsInt());
  }

  private int computeOrigin(Object record, int hash) {
    if (!hasOtherOriginForm) {
      return origins.applyAsInt(hash);
    }
    Codec<Object> bareCodec = Codecs.normalize(keyCodec);
    keyEncoder.reset();
    if (bareCodec.equals(keyCodec)) {
      keyCodec.write(keyEncoder, keySelector.apply(record));
    } else {
      bareCodec.writeRecord(keyEncoder, keySelector.apply(record));
    }
    return origins.applyAsInt(
        Partitioner.computeRoutingHash(keyEncoder.getArray(), 0, keyEncoder.getLength()));
  }

  /** A custom text codec may write a length, which a key that is a field of a line never has. */
  private static boolean hashesLength(Stage stage, LoadedJob job) {
    Codec<Object> codec = Objects.requireNonNull(job.getCode(stage.name()).keyCodec());
    return switch (stage.keyRule().kind()) {
      case DELIMITED_FIELD, DECODED_FIELD -> false;
      case NONE, PRODUCER_SUPPLIED, BINARY_KEY, INPUT_PARTITION ->
          !Codecs.normalize(codec).equals(codec);
    };
  }
}
