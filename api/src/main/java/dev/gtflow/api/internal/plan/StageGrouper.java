package dev.gtflow.api.internal.plan;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TopologicalOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Decides each stage's partition count and which stages are fused into one chain. */
final class StageGrouper {
  private final JobGraph graph;
  private final PlanOptions options;
  private final Set<String> unfusedReceivers;
  private final List<Stage> sortedStages;
  private final Map<String, Integer> groupByStage = new HashMap<>();

  /** The key whose hash gives the partition of every record in a stage, where one is known. */
  private final Map<String, Optional<KeySpec>> partitionKeyByStage = new HashMap<>();

  StageGrouper(JobGraph graph, PlanOptions options, Set<String> unfusedReceivers) {
    this.unfusedReceivers = unfusedReceivers;
    this.graph = graph;
    this.options = options;
    this.sortedStages = TopologicalOrder.sortStages(graph);
  }

  /** Returns the chains' stages. The chains, and the stages in each, are in topological order. */
  List<List<Stage>> groupStages() {
    sortedStages.forEach(stage -> groupByStage.put(stage.name(), groupByStage.size()));
    for (Stage stage : sortedStages) {
      for (Channel channel : graph.getChannelsInto(stage.name())) {
        int senderGroup = getGroup(channel.fromStage());
        int receiverGroup = getGroup(stage.name());
        if (senderGroup != receiverGroup && canMerge(Set.of(senderGroup, receiverGroup))) {
          groupByStage.replaceAll((name, group) -> group == receiverGroup ? senderGroup : group);
        }
      }
      partitionKeyByStage.put(stage.name(), stage.key().or(() -> inheritPartitionKey(stage)));
    }
    return sortGroups(group -> group).stream()
        .map(
            group ->
                sortedStages.stream().filter(stage -> getGroup(stage.name()) == group).toList())
        .toList();
  }

  /** Sources and commit-order stages follow their consumer's count, and sinks their producer's. */
  int getPartitionCount(String stageName) {
    Integer explicitCount = options.stagePartitionCounts().get(stageName);
    if (explicitCount != null) {
      return explicitCount;
    }
    if (isSink(stageName)) {
      return getPartitionCount(graph.getChannelsInto(stageName).get(0).fromStage());
    }
    return findAttachedChannel(stageName)
        .map(channel -> getPartitionCount(channel.toStage()))
        .orElse(options.defaultPartitionCount());
  }

  /** Returns the channel to the first processing stage, for a stage that runs no user code. */
  private Optional<Channel> findAttachedChannel(String stageName) {
    StageKind kind = graph.getStage(stageName).kind();
    if (kind != StageKind.SOURCE && kind != StageKind.COMMIT_ORDER) {
      return Optional.empty();
    }
    return graph.getChannelsFrom(stageName).stream()
        .filter(channel -> !isSink(channel.toStage()))
        .findFirst();
  }

  private boolean canMerge(Set<Integer> groups) {
    Predicate<String> isMember = stageName -> groups.contains(getGroup(stageName));
    boolean areChannelsFusible =
        graph.channels().stream()
            .filter(
                channel -> isMember.test(channel.fromStage()) && isMember.test(channel.toStage()))
            .filter(channel -> !isFused(channel))
            .allMatch(this::isFusible);
    long keyCount =
        sortedStages.stream()
            .filter(stage -> isMember.test(stage.name()))
            .flatMap(stage -> stage.key().stream())
            .distinct()
            .count();
    // A cycle of chains could deadlock under backpressure, and would omit the merged group here.
    int mergedGroup = Collections.min(groups);
    return areChannelsFusible
        && keyCount <= 1
        && sortGroups(group -> groups.contains(group) ? mergedGroup : group).contains(mergedGroup);
  }

  private boolean isFusible(Channel channel) {
    boolean isAttached =
        findAttachedChannel(channel.fromStage()).equals(Optional.of(channel))
            || (isSink(channel.toStage()) && graph.getChannelsInto(channel.toStage()).size() == 1);
    Optional<KeySpec> receiverKey = graph.getStage(channel.toStage()).key();
    // Only an ordered channel promises that no stage has changed a record's key.
    boolean isPartitioned =
        receiverKey.isEmpty()
            || (channel.type().ordering().isOrdered()
                && receiverKey.equals(partitionKeyByStage.get(channel.fromStage())));
    return (options.fusion() || isAttached)
        && hasEqualCounts(channel)
        && isPartitioned
        && !unfusedReceivers.contains(channel.toStage())
        && Routing.of(graph, channel) != Routing.BROADCAST;
  }

  private Optional<KeySpec> inheritPartitionKey(Stage stage) {
    List<Channel> channels = graph.getChannelsInto(stage.name());
    if (channels.size() != 1
        || !channels.get(0).type().ordering().isOrdered()
        || !hasEqualCounts(channels.get(0))) {
      return Optional.empty();
    }
    return requireNonNull(partitionKeyByStage.get(channels.get(0).fromStage()));
  }

  /** Sorts the groups as they would be after {@code renumbering}. */
  private List<Integer> sortGroups(UnaryOperator<Integer> renumbering) {
    Map<Integer, List<Integer>> predecessors = new TreeMap<>();
    groupByStage
        .values()
        .forEach(group -> predecessors.put(renumbering.apply(group), new ArrayList<>()));
    for (Channel channel : graph.channels()) {
      int senderGroup = renumbering.apply(getGroup(channel.fromStage()));
      int receiverGroup = renumbering.apply(getGroup(channel.toStage()));
      if (senderGroup != receiverGroup) {
        requireNonNull(predecessors.get(receiverGroup)).add(senderGroup);
      }
    }
    return TopologicalOrder.sortVertices(
        predecessors.keySet(), group -> requireNonNull(predecessors.get(group)));
  }

  private boolean hasEqualCounts(Channel channel) {
    return getPartitionCount(channel.fromStage()) == getPartitionCount(channel.toStage());
  }

  private boolean isFused(Channel channel) {
    return getGroup(channel.fromStage()) == getGroup(channel.toStage());
  }

  private boolean isSink(String stageName) {
    return graph.getStage(stageName).kind() == StageKind.SINK;
  }

  private int getGroup(String stageName) {
    return requireNonNull(groupByStage.get(stageName));
  }
}
