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
  public static Set<String> listNames(ExecutionPlan oldPlan, Reconfiguration change) {
    boolean keepsPartitions = hasSameCounts(oldPlan, change.plan());
    boolean carriesEvents = change.upgrade().isPresent();
    Set<String> names = listMovable(oldPlan, keepsPartitions, carriesEvents);
    names.retainAll(listMovable(change.plan(), keepsPartitions, carriesEvents));
    return names;
  }

  /**
   * An ordered record without a key can only stay in its partition. Only an upgrade carries events,
   * since it keeps the partitions and their final times.
   */
  private static Set<String> listMovable(
      ExecutionPlan plan, boolean keepsPartitions, boolean carriesEvents) {
    JobGraph graph = plan.graph();
    Set<String> names = new TreeSet<>();
    for (int id = 0; id < graph.channels().size(); id++) {
      Channel channel = graph.channels().get(id);
      if (plan.getChainOf(channel.toStage()).checkpointed()
          && (carriesEvents || !channel.type().isComplete())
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
