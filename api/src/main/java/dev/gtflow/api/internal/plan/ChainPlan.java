package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.List;
import java.util.Optional;

/**
 * Stages that run together, one task for each partition. All keyed stages of a chain share one key.
 *
 * @param stages in topological order, sources and sinks included
 * @param fusedChannels the channels within the chain, which are method calls
 * @param checkpointed false only for deterministic stateless stages with at-least-once outputs
 */
public record ChainPlan(
    int groupId,
    int partitionCount,
    List<Stage> stages,
    List<Channel> fusedChannels,
    List<ChannelPlan> inboundChannels,
    List<ChannelPlan> outboundChannels,
    boolean checkpointed) {
  public List<String> getStageNames() {
    return stages.stream().map(Stage::name).toList();
  }

  public List<Stage> getSources() {
    return stages.stream().filter(stage -> stage.kind() == StageKind.SOURCE).toList();
  }

  /** Returns the last keyed stage of this chain that all records of {@code stageName} pass. */
  public Optional<Stage> findKeyedOrigin(String stageName) {
    Stage stage = stages.get(getStageNames().indexOf(stageName));
    if (stage.key().isPresent()) {
      return Optional.of(stage);
    }
    List<Channel> inputs =
        fusedChannels.stream().filter(channel -> channel.toStage().equals(stageName)).toList();
    return inputs.size() == 1
            && inboundChannels.stream()
                .noneMatch(plan -> plan.channel().toStage().equals(stageName))
        ? findKeyedOrigin(inputs.get(0).fromStage())
        : Optional.empty();
  }

  public List<Stage> getSinks() {
    return stages.stream().filter(stage -> stage.kind() == StageKind.SINK).toList();
  }
}
