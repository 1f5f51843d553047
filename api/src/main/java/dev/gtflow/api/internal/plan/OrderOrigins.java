package dev.gtflow.api.internal.plan;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.List;

/**
 * An ordered record's origin is its key's routing hash in the last keyed stage. It routes the
 * record through unfused stages without a key. A later stage with the same key checks that the
 * record's key has that hash, since the key is otherwise out of order.
 *
 * <p>Where the hash is unknown, and in the jobs of earlier releases, the origin is the partition in
 * that stage. It equals the partition of the record's task, until a stateless stage merges
 * partitions, so those tasks cannot split.
 */
public final class OrderOrigins {
  private OrderOrigins() {}

  /** Returns whether each encoded record of {@code channel} starts with its origin. */
  public static boolean carriesOrigin(ExecutionPlan plan, Channel channel) {
    return carriesHash(plan, channel)
        || (plan.options().checksRecords()
            && Routing.of(plan.graph(), channel) == Routing.FORWARD
            && plan.findSink(channel.toStage()).isEmpty()
            && (isMergedBefore(plan, channel)
                || plan.getChainOf(channel.toStage()).partitionCount()
                    < countOrigins(plan, channel)));
  }

  /** Returns whether that origin is a hash. */
  public static boolean carriesHash(ExecutionPlan plan, Channel channel) {
    return Routing.of(plan.graph(), channel) == Routing.FORWARD && hasHashedOrigin(plan, channel);
  }

  /** Returns whether the sender of {@code channel} has its records' hashes from an earlier task. */
  public static boolean isForwardedBefore(ExecutionPlan plan, Channel channel) {
    return hasHashedOrigin(plan, channel)
        && !plan.getChainOf(channel.fromStage())
            .stages()
            .contains(plan.graph().listOrderPath(channel).get(0));
  }

  /**
   * Returns whether a task of the keyed stage or source {@code origin} can hash each record's key.
   */
  public static boolean hasKnownHashes(Stage origin) {
    return origin.kind() != StageKind.SOURCE
        || (origin.keyRule().kind() != SourceKeyRule.Kind.PRODUCER_SUPPLIED
            && !origin.keyRule().isParsedByProducers());
  }

  private static boolean hasHashedOrigin(ExecutionPlan plan, Channel channel) {
    return plan.options().forwardsHashes()
        && channel.type().ordering().isOrdered()
        && hasKnownHashes(plan.graph().listOrderPath(channel).get(0));
  }

  /** Returns whether the sender of an unfused channel checks the origin of each key. */
  public static boolean isCheckedBySender(ExecutionPlan plan, Channel channel) {
    JobGraph graph = plan.graph();
    Stage receiver = graph.getStage(channel.toStage());
    return graph.needsKeyOrder(channel)
        && graph.listOrderPath(channel).get(0).key().equals(receiver.key())
        && (isMergedBefore(plan, channel)
            ? plan.options().checksRecords()
            : !receiver.kind().commitsArrivalOrder());
  }

  /**
   * Returns whether the receiver checks that each key has one sender. That costs state, but accepts
   * a key that changes one to one, as earlier releases did on these channels.
   */
  public static boolean isCheckedByReceiver(ExecutionPlan plan, Channel channel) {
    return plan.graph().needsKeyOrder(channel)
        && Routing.of(plan.graph(), channel) == Routing.HASH
        && (plan.graph().getStage(channel.toStage()).kind().commitsArrivalOrder()
            || !isCheckedBySender(plan, channel));
  }

  /**
   * Returns whether a record may wait for a task of {@code chain} that does not own its key, in
   * order to become a dead letter. A merge into one task would accept it.
   */
  public static boolean needsSecondTask(ExecutionPlan plan, ChainPlan chain) {
    return chain.inboundChannels().stream()
        .map(ChannelPlan::channel)
        .anyMatch(
            channel ->
                plan.graph().getStage(channel.toStage()).findDeadLetterIndex() >= 0
                    && isCheckedBySender(plan, channel));
  }

  /** Returns whether one sender of an ordered channel may have records of several origins. */
  public static boolean isMergedBefore(ExecutionPlan plan, Channel channel) {
    if (hasHashedOrigin(plan, channel)) {
      return isForwardedBefore(plan, channel);
    }
    int originCount = countOrigins(plan, channel);
    return plan.graph().listOrderPath(channel).stream()
        .anyMatch(stage -> plan.getChainOf(stage.name()).partitionCount() < originCount);
  }

  /** Returns the partition count of the last keyed stage before an ordered channel. */
  public static int countOrigins(ExecutionPlan plan, Channel channel) {
    return plan.getChainOf(plan.graph().listOrderPath(channel).get(0).name()).partitionCount();
  }

  /** Throws {@link JobRejectedException} if {@code newPlan} would misread waiting records. */
  public static void checkUpgrade(ExecutionPlan oldPlan, ExecutionPlan newPlan) {
    List<String> violations = new ArrayList<>();
    for (ChainPlan chain : oldPlan.chains()) {
      for (ChannelPlan inbound : chain.inboundChannels()) {
        newPlan
            .graph()
            .findChannelId(oldPlan.graph().getStableChannelName(inbound.id()))
            .map(newPlan.graph().channels()::get)
            .filter(
                channel ->
                    carriesOrigin(newPlan, channel) != carriesOrigin(oldPlan, inbound.channel()))
            .ifPresent(
                channel ->
                    violations.add(
                        channel
                            + " starts or stops merging ordered partitions, which changes its records' format; first give the stages before it equal partition counts"));
      }
    }
    if (!violations.isEmpty()) {
      throw new JobRejectedException(violations);
    }
  }
}
