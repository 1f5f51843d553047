package dev.gtflow.api.internal.graph;

/**
 * A typed edge from an output of one stage to an input of another. Several channels from one output
 * each get every record; several channels into one input are merged.
 *
 * @param name a label for messages; the endpoints identify the channel
 */
public record Channel(
    String name,
    String fromStage,
    int outputIndex,
    String toStage,
    int inputIndex,
    ChannelType type) {
  @Override
  public String toString() {
    return "channel \"" + name + "\" (" + fromStage + " -> " + toStage + ")";
  }
}
