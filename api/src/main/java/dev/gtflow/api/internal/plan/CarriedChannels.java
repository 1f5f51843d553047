package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides whose waiting records a reconfiguration moves to its new tasks, instead of draining them.
 */
public final class CarriedChannels {
  private CarriedChannels() {}

  /** Returns the {@link JobGraph#getStableChannelName stable names} of those channels. */
  public static Set<String> listNames(ExecutionPlan oldPlan, Reconfiguration change) {
    boolean carriesEvents = change.upgrade().isPresent();
    Map<String, Channel> oldChannels = listMovable(oldPlan, carriesEvents);
    Set<String> names = new TreeSet<>();
    listMovable(change.plan(), carriesEvents)
        .forEach(
            (name, channel) -> {
              Channel old = oldChannels.get(name);
              if (old != null && keepsOrder(oldPlan, old, change.plan(), channel)) {
                names.add(name);
              }
            });
    return names;
  }

  /** Only an upgrade carries events, since it keeps the partitions and their final times. */
  private static Map<String, Channel> listMovable(ExecutionPlan plan, boolean carriesEvents) {
    JobGraph graph = plan.graph();
    Map<String, Channel> channelsByName = new TreeMap<>();
    for (int id = 0; id < graph.channels().size(); id++) {
      Channel channel = graph.channels().get(id);
      if (plan.getChainOf(channel.toStage()).checkpointed()
          && (carriesEvents || !channel.type().isComplete())) {
        channelsByName.put(graph.getStableChannelName(id), channel);
      }
    }
    return channelsByName;
  }

  /**
   * A forwarded record follows its hash, unless its channel becomes fused, behind which stages take
   * hashes from the active key. Without a hash, it can only stay in its partition.
   */
  private static boolean keepsOrder(
      ExecutionPlan oldPlan, Channel old, ExecutionPlan newPlan, Channel channel) {
    boolean hadHash = OrderOrigins.carriesHash(oldPlan, old);
    if (hadHash || OrderOrigins.carriesHash(newPlan, channel)) {
      return hadHash
          && OrderOrigins.carriesHash(newPlan, channel)
          && !newPlan.getChainOf(channel.toStage()).fusedChannels().contains(channel);
    }
    return hasSameCounts(oldPlan, newPlan)
        || (Routing.of(oldPlan.graph(), old) != Routing.FORWARD
            && Routing.of(newPlan.graph(), channel) != Routing.FORWARD);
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
