package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;
import java.util.HashMap;
import java.util.Map;

/** Describes a plan for people: its chains, and each channel's type and what it pays for. */
public final class PlanReport {
  private PlanReport() {}

  public static String format(ExecutionPlan plan) {
    StringBuilder report = new StringBuilder("Tasks\n");
    Map<Integer, ChannelPlan> channelPlans = new HashMap<>();
    for (ChainPlan chain : plan.chains()) {
      report.append(
          "  %d x [%s]%s\n"
              .formatted(
                  chain.partitionCount(),
                  String.join(", ", chain.getStageNames()),
                  chain.checkpointed() ? "" : ", no checkpoints"));
      chain.outboundChannels().forEach(channel -> channelPlans.put(channel.id(), channel));
    }
    report.append("\nChannels\n");
    for (int id = 0; id < plan.graph().channels().size(); id++) {
      Channel channel = plan.graph().channels().get(id);
      report.append(
          "  %s: %s -> %s  %s\n"
              .formatted(channel.name(), channel.fromStage(), channel.toStage(), channel.type()));
      ChannelPlan channelPlan = channelPlans.get(id);
      if (channelPlan == null) {
        report.append("    fused: pays a method call\n");
      } else {
        report
            .append("    sender pays: ")
            .append(describeSenderCost(plan, channelPlan))
            .append('\n');
        report.append("    receiver pays: ").append(describeReceiverCost(channelPlan)).append('\n');
      }
    }
    return report.toString();
  }

  public static String describeSenderCost(ExecutionPlan plan, ChannelPlan channel) {
    String release =
        plan.getChain(channel.fromGroupId()).checkpointed()
            ? "checkpoint before release"
            : "no checkpoint";
    String route =
        switch (channel.routing()) {
          case HASH ->
              "shuffle by "
                  + plan.graph().getStage(channel.channel().toStage()).key().orElseThrow().name();
          case BROADCAST -> "every receiver";
          case FORWARD -> "fixed route";
          case ANY ->
              channel.exactlyOnce()
                  ? "any receiver with credit, retries keep their receiver"
                  : "retry to any receiver";
        };
    return release + ", " + route + (channel.isOrdered() ? ", in-order replay" : "");
  }

  public static String describeReceiverCost(ChannelPlan channel) {
    if (channel.exactlyOnce()) {
      return "durable position per sender" + (channel.isOrdered() ? ", reorder buffer" : "");
    }
    return channel.isOrdered() ? "reorder buffer" : "nothing";
  }
}
