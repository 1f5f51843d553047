package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Ordering;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StageCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Routes records by the key of the receiving stage. A record without a valid key is that stage's
 * failure, as it is when the two stages are fused, so the sending stage is never rolled back.
 */
final class KeyRouter implements ToIntFunction<Object> {
  private final Stage receiver;
  private final Codec<Object> keyCodec;
  private final Function<Object, Object> keySelector;
  private final int receiverCount;
  private final int senderPartition;
  private final Invocation invocation;
  private final Encoder keyEncoder = new Encoder();

  /**
   * If the channel's order needs each key to have one sender: the partition counts from the stage
   * that partitioned by the key to the sender. Otherwise empty.
   */
  private final int[] upstreamCounts;

  KeyRouter(
      ExecutionPlan plan,
      LoadedJob job,
      Channel channel,
      int senderPartition,
      Invocation invocation) {
    this.senderPartition = senderPartition;
    this.invocation = invocation;
    receiver = plan.graph().getStage(channel.toStage());
    StageCode code = job.getCode(receiver.name());
    keyCodec = Objects.requireNonNull(code.keyCodec());
    keySelector = code.keySelectors().get(channel.inputIndex());
    receiverCount = plan.getChainOf(receiver.name()).partitionCount();
    upstreamCounts = needsKeyOrder(channel) ? listUpstreamCounts(plan, job, channel) : new int[0];
  }

  @Override
  public int applyAsInt(Object record) {
    int hash;
    try {
      Text key = Invocation.encodeKey(keySelector.apply(record), keyCodec, keyEncoder);
      hash = Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
    } catch (Exception e) {
      return routeInvalidRecord(record, e, senderPartition % receiverCount, true);
    }
    int partition = Partitioner.selectPartition(hash, receiverCount);
    if (upstreamCounts.length == 0 || findSenderPartition(hash) == senderPartition) {
      return partition;
    }
    // Only a receiver that does not own the key notices the fault.
    return routeInvalidRecord(
        record,
        Invocation.createForeignKeyException(keySelector.apply(record), senderPartition),
        (partition + 1) % receiverCount,
        receiverCount > 1);
  }

  /** Lets the receiver emit the dead letter if it can, and otherwise fails this task. */
  private int routeInvalidRecord(
      Object record, Exception cause, int partition, boolean isNoticedByReceiver) {
    if (!isNoticedByReceiver || receiver.findDeadLetterIndex() < 0) {
      invocation.recordFailure(receiver.name(), record, cause);
    }
    return partition;
  }

  private int findSenderPartition(int hash) {
    int partition = Partitioner.selectPartition(hash, upstreamCounts[0]);
    for (int index = 1; index < upstreamCounts.length; index++) {
      partition %= upstreamCounts[index];
    }
    return partition;
  }

  private boolean needsKeyOrder(Channel channel) {
    return switch (receiver.kind()) {
      case REORDER, COMMIT_ORDER, COMMUTATIVE_AGGREGATE, IDEMPOTENT_AGGREGATE -> false;
      default ->
          channel.type().ordering().equals(Ordering.ofKeys(receiver.key().orElseThrow().name()));
    };
  }

  private int[] listUpstreamCounts(ExecutionPlan plan, LoadedJob job, Channel channel) {
    Deque<Stage> path = new ArrayDeque<>(List.of(plan.graph().getStage(channel.fromStage())));
    while (path.getFirst().key().isEmpty()) {
      Channel inbound = plan.graph().getChannelsInto(path.getFirst().name()).get(0);
      path.addFirst(plan.graph().getStage(inbound.fromStage()));
    }
    // Keys of one name may have different encodings, whose hashes are unrelated.
    Codec<Object> originCodec =
        Objects.requireNonNull(job.getCode(path.getFirst().name()).keyCodec());
    boolean hasSameEncoding =
        path.getFirst().key().equals(receiver.key())
            && Stream.of(keyCodec, originCodec)
                .allMatch(codec -> Codecs.normalize(codec).equals(codec));
    return hasSameEncoding
        ? path.stream()
            .mapToInt(stage -> plan.getChainOf(stage.name()).partitionCount())
            .distinct()
            .toArray()
        : new int[0];
  }
}
