package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import java.util.List;

/** How ordering and delivery propagate through stages, partitioning and merges. */
public final class TypeRules {
  private TypeRules() {}

  /** Returns the strongest type of an output of {@code stage}, given what each input receives. */
  public static ChannelType inferOutputType(
      Stage stage, List<ChannelType> inputTypes, int outputIndex) {
    boolean passesMarks =
        (stage.kind() == StageKind.TRANSFORM
                || stage.kind() == StageKind.ASYNC
                || stage.kind().usesEventTime())
            && inputTypes.stream().allMatch(ChannelType::isComplete);
    return inferOutputType(stage, inputTypes, stage.outputs().get(outputIndex).element())
        .withCompleteness(outputIndex == 0 && (passesMarks || stage.startsMarks()));
  }

  /** Returns the ordering and delivery that all outputs of {@code stage} share. */
  public static ChannelType inferOutputType(
      Stage stage, List<ChannelType> inputTypes, Schema element) {
    Ordering keyOrder =
        stage.key().map(key -> Ordering.ofKeys(key.name())).orElse(Ordering.UNORDERED);
    ChannelType inherited =
        new ChannelType(element, findWeakestOrdering(inputTypes), findWeakestDelivery(inputTypes));
    return switch (stage.kind()) {
      case SOURCE, REORDER, IDEMPOTENT_AGGREGATE ->
          new ChannelType(element, keyOrder, Delivery.EXACTLY_ONCE);
      case TRANSFORM, PROGRESS, PROCESS, COMMUTATIVE_PROCESS, ASYNC, SINK -> inherited;
      case DEDUPLICATE ->
          inherited.ordering().satisfies(keyOrder)
              ? inherited.withDelivery(Delivery.EXACTLY_ONCE)
              : inherited;
      case COMMIT_ORDER, COMMUTATIVE_AGGREGATE, EVENT_TIME, BROADCAST_JOIN ->
          inherited.withOrdering(keyOrder);
    };
  }

  /** Returns what remains of {@code outputType} once records are routed to {@code receiver}. */
  public static ChannelType inferRoutedType(ChannelType outputType, Stage receiver) {
    return receiver
        .key()
        .map(key -> outputType.withOrdering(outputType.ordering().partitionBy(key.name())))
        .orElse(outputType);
  }

  /** Returns what one input receives from its channels, of which there is at least one. */
  public static ChannelType inferMergedType(List<ChannelType> channelTypes) {
    ChannelType first = channelTypes.get(0);
    return channelTypes.size() == 1
        ? first
        : new ChannelType(
            first.element(),
            Ordering.UNORDERED,
            findWeakestDelivery(channelTypes),
            channelTypes.stream().allMatch(ChannelType::isComplete));
  }

  private static Ordering findWeakestOrdering(List<ChannelType> types) {
    return types.stream().allMatch(type -> type.ordering().isOrdered())
        ? new Ordering(types.stream().flatMap(type -> type.ordering().keys().stream()).toList())
        : Ordering.UNORDERED;
  }

  private static Delivery findWeakestDelivery(List<ChannelType> types) {
    return types.stream().allMatch(type -> type.delivery() == Delivery.EXACTLY_ONCE)
        ? Delivery.EXACTLY_ONCE
        : Delivery.AT_LEAST_ONCE;
  }
}
