package dev.gtflow.api.internal.graph;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The stages and channels of a job as plain data. It may be ill-typed until it is checked. */
public record JobGraph(List<Stage> stages, List<Channel> channels) {
  public Optional<Stage> findStage(String stageName) {
    return stages.stream().filter(stage -> stage.name().equals(stageName)).findFirst();
  }

  public Stage getStage(String stageName) {
    return findStage(stageName)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the job has no stage \""
                        + stageName
                        + "\"; its stages are "
                        + stages.stream().map(Stage::name).toList()));
  }

  /** Returns the sources that read the sink of another job. */
  public List<Stage> listLinkedSources() {
    return stages.stream().filter(stage -> stage.keyRule().link().isPresent()).toList();
  }

  public List<Channel> getChannelsInto(String stageName) {
    return channels.stream().filter(channel -> channel.toStage().equals(stageName)).toList();
  }

  public List<Channel> getChannelsFrom(String stageName) {
    return channels.stream().filter(channel -> channel.fromStage().equals(stageName)).toList();
  }

  /**
   * Counts the channels before {@code channelId} with its ends, as a flow merged with itself has.
   */
  public long countEarlierParallelChannels(int channelId) {
    Channel channel = channels.get(channelId);
    return channels.subList(0, channelId).stream()
        .filter(
            other ->
                other.fromStage().equals(channel.fromStage())
                    && other.outputIndex() == channel.outputIndex()
                    && other.toStage().equals(channel.toStage())
                    && other.inputIndex() == channel.inputIndex())
        .count();
  }

  /**
   * Returns whether this graph equals {@code deployed}, apart from the states and window
   * definitions that a later release has added to built-in operators.
   */
  public boolean implementsGraph(JobGraph deployed) {
    return channels.equals(deployed.channels)
        && stages.size() == deployed.stages.size()
        && IntStream.range(0, stages.size())
            .allMatch(index -> stages.get(index).implementsStage(deployed.stages.get(index)));
  }

  /**
   * Names a channel by its ends, because an upgrade may change its index. Checkpoints store this
   * name.
   */
  public String getStableChannelName(int channelId) {
    Channel channel = channels.get(channelId);
    String output = getStage(channel.fromStage()).outputs().get(channel.outputIndex()).name();
    return "%s/%s>%s/%s#%s"
        .formatted(
            channel.fromStage(),
            output,
            channel.toStage(),
            channel.inputIndex(),
            countEarlierParallelChannels(channelId));
  }

  public Optional<Integer> findChannelId(String stableName) {
    return IntStream.range(0, channels.size())
        .filter(id -> getStableChannelName(id).equals(stableName))
        .boxed()
        .findFirst();
  }

  /** Returns whether the receiver of {@code channel} relies on the order of each of its keys. */
  public boolean needsKeyOrder(Channel channel) {
    Stage receiver = getStage(channel.toStage());
    return switch (receiver.kind()) {
      case REORDER -> false;
      case COMMIT_ORDER, COMMUTATIVE_AGGREGATE, IDEMPOTENT_AGGREGATE ->
          keepsSourceOrder(channel) && isOrderDeduplicated(receiver);
      default -> isOrderedByReceiverKey(channel);
    };
  }

  /** Returns whether {@code channel} is ordered by its receiver's key, with an equal schema. */
  public boolean keepsSourceOrder(Channel channel) {
    return isOrderedByReceiverKey(channel)
        && listOrderPath(channel).get(0).key().equals(getStage(channel.toStage()).key());
  }

  private boolean isOrderedByReceiverKey(Channel channel) {
    return getStage(channel.toStage())
        .key()
        .filter(key -> channel.type().ordering().equals(Ordering.ofKeys(key.name())))
        .isPresent();
  }

  /** Returns whether the order of the output of {@code stage} reaches a deduplicate stage. */
  private boolean isOrderDeduplicated(Stage stage) {
    Set<String> visitedNames = new HashSet<>();
    Deque<Stage> pending = new ArrayDeque<>(List.of(stage));
    while (!pending.isEmpty() && pending.getFirst().kind() != StageKind.DEDUPLICATE) {
      for (Channel channel : getChannelsFrom(pending.removeFirst().name())) {
        Stage receiver = getStage(channel.toStage());
        if (receiver.kind() != StageKind.REORDER && visitedNames.add(receiver.name())) {
          pending.add(receiver);
        }
      }
    }
    return !pending.isEmpty();
  }

  /** Returns the stages from the last keyed one before an ordered channel to its sender. */
  public List<Stage> listOrderPath(Channel channel) {
    Deque<Stage> path = new ArrayDeque<>(List.of(getStage(channel.fromStage())));
    while (path.getFirst().key().isEmpty() && path.getFirst().kind() != StageKind.SOURCE) {
      path.addFirst(getStage(getChannelsInto(path.getFirst().name()).get(0).fromStage()));
    }
    return List.copyOf(path);
  }
}
