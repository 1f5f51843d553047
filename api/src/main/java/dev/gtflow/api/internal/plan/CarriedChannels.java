package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides whose waiting records a reconfiguration moves to its new tasks, instead of draining them.
 */
public final class CarriedChannels {
  private CarriedChannels() {}

  /** Returns the {@link JobGraph#getStableChannelName stable names} of those channels. */
  public static Set<String> listNames(ExecutionPlan oldPlan, ExecutionPlan newPlan) {
    Set<String> names = listMovable(oldPlan, hasSameCounts(oldPlan, newPlan));
    names.retainAll(listMovable(newPlan, hasSameCounts(oldPlan, newPlan)));
    return names;
  }

  /** An ordered record without a key can only stay in its partition, and marks cannot move. */
  private static Set<String> listMovable(ExecutionPlan plan, boolean keepsPartitions) {
    JobGraph graph = plan.graph();
    Set<String> names = new TreeSet<>();
    for (int id = 0; id < graph.channels().size(); id++) {
      Channel channel = graph.channels().get(id);
      if (plan.getChainOf(channel.toStage()).checkpointed()
          && !channel.type().isComplete()
          && (keepsPartitions || Routing.of(graph, channel) != Routing.FORWARD)) {
        names.add(graph.getStableChannelName(id));
      }
    }
    return names;
  }

  private static boolean hasSameCounts(ExecutionPlan oldPlan, ExecutionPlan newPlan) {
    return oldPlan.graph().stages().stream()
        .map(Stage::name)
        .filter(name -> newPlan.graph().findStage(name).isPresent())
        .allMatch(
            name ->
                oldPlan.getChainOf(name).partitionCount()
                    == newPlan.getChainOf(name).partitionCount());
  }
}
