package dev.gtflow.api;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.TypeRules;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel that has no receiver yet.
 *
 * @param channelName set if the job declared the channel, whose type is then used as given
 */
record Origin(
    String stageName,
    int outputIndex,
    String outputName,
    ChannelType type,
    @Nullable String channelName) {
  Origin withType(ChannelType newType) {
    return new Origin(stageName, outputIndex, outputName, newType, channelName);
  }

  Origin declareChannel(String name, ChannelType declaredType) {
    return new Origin(stageName, outputIndex, outputName, declaredType, name);
  }

  /** An undeclared channel provides no more than its receiver requires, and so pays no more. */
  Channel connectTo(Stage receiver, int inputIndex) {
    if (channelName != null) {
      return new Channel(channelName, stageName, outputIndex, receiver.name(), inputIndex, type);
    }
    ChannelType required = receiver.inputs().get(inputIndex).requiredType();
    ChannelType provided = TypeRules.inferRoutedType(type, receiver);
    if (provided.ordering().satisfies(required.ordering())) {
      provided = provided.withOrdering(required.ordering());
    }
    if (provided.delivery().satisfies(required.delivery())) {
      provided = provided.withDelivery(required.delivery());
    }
    provided = provided.withCompleteness(provided.isComplete() && required.isComplete());
    String name =
        outputName.equals(StageBuilder.DEFAULT_OUTPUT) ? stageName : stageName + "." + outputName;
    return new Channel(name, stageName, outputIndex, receiver.name(), inputIndex, provided);
  }
}
