package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks that each key of one inbound channel has one sender, which proves the order of its
 * records. See {@link OrderOrigins#isCheckedByReceiver}.
 */
public final class KeySenders {
  /** The sender of a backlog's records, which were checked when they entered it. */
  public static final int UNKNOWN_SENDER = -1;

  /** Senders of another group precede a change of the plan, and so do all their records. */
  private record Sender(int groupId, int partition) {}

  private final Invocation invocation;
  private final StageCode code;
  private final int inputIndex;
  private final int senderGroupId;
  private final ValueState<Sender> sender;

  /** Whether only the receiving stage's own state depends on the order. */
  private final boolean expiresWithState;

  private int senderPartition = UNKNOWN_SENDER;
  private Map<Integer, HashRange> rangesBySender = Map.of();

  KeySenders(ExecutionPlan plan, ChannelPlan inbound, StageCode code, Invocation invocation) {
    this.invocation = invocation;
    this.code = code;
    inputIndex = inbound.channel().inputIndex();
    senderGroupId = inbound.fromGroupId();
    Stage stage = plan.graph().getStage(inbound.channel().toStage());
    expiresWithState = !stage.kind().commitsArrivalOrder();
    sender =
        invocation
            .store
            .getInternalColumns()
            .createValue(
                StateNames.ofState(stage, "#sender-" + inputIndex), Codecs.ofRecord(Sender.class));
  }

  void setLayout(RangeLayout layout) {
    rangesBySender =
        layout.listTaskEntries().stream()
            .collect(Collectors.toMap(RangeMap.Entry::partition, RangeMap.Entry::range));
  }

  /** Sets the sender of the following records. */
  public void setSender(int partition) {
    senderPartition = partition;
  }

  int getSender() {
    return senderPartition;
  }

  /** Checks an encoded record without processing it, and returns false if its stage will fail. */
  public boolean tryAcceptRecord(Bytes record) {
    Codec<Object> keyCodec = requireNonNull(code.keyCodec());
    byte[] encodedKey;
    try {
      Object decoded =
          code.inputCodecs()
              .get(inputIndex)
              .decode(record.array(), record.offset(), record.length());
      Object key = code.keySelectors().get(inputIndex).apply(decoded);
      invocation.checkKey(key, keyCodec);
      encodedKey = keyCodec.encode(key);
    } catch (RuntimeException e) {
      // Without a valid key, it has no order to violate.
      return true;
    }
    invocation.store.selectKey(encodedKey, 0, encodedKey.length);
    return tryAcceptSelectedKey();
  }

  OneInputOperator<Object> wrapOperator(OneInputOperator<Object> operator) {
    return record -> {
      if (!tryAcceptSelectedKey()) {
        throw new IllegalStateException(
            "key %s does not belong to partition %d of its input, since its earlier records came from another, so their order is unknown; each key needs one spelling in its source"
                .formatted(invocation.getActiveKey(), senderPartition));
      }
      operator.process(record);
      clearIfUnused();
    };
  }

  /** Forgets the selected key if this task has no declared state for it. */
  void clearIfUnused() {
    if (expiresWithState && !invocation.store.getInternalColumns().hasDeclaredState()) {
      sender.clear();
    }
  }

  private boolean tryAcceptSelectedKey() {
    if (senderPartition == UNKNOWN_SENDER || rangesBySender.size() == 1) {
      return true;
    }
    Sender previous = sender.get();
    if (previous != null && previous.groupId == senderGroupId) {
      if (previous.partition == senderPartition) {
        return true;
      }
      if (!mayPrecedeSender(previous.partition)) {
        return false;
      }
    }
    sender.set(new Sender(senderGroupId, senderPartition));
    return true;
  }

  /** A task sends only after the output of its ancestors, and of removed tasks, is processed. */
  private boolean mayPrecedeSender(int previousPartition) {
    HashRange previous = rangesBySender.get(previousPartition);
    HashRange current = rangesBySender.get(senderPartition);
    return previous == null || current == null || previous.overlaps(current);
  }
}
