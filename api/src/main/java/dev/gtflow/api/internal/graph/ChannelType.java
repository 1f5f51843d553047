package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;

/**
 * What a channel provides, or what a stage's input requires.
 *
 * @param isComplete whether its records have event times, and it carries marks between them
 */
public record ChannelType(
    Schema element, Ordering ordering, Delivery delivery, @Since(2) boolean isComplete) {
  public ChannelType(Schema element, Ordering ordering, Delivery delivery) {
    this(element, ordering, delivery, false);
  }

  public ChannelType withOrdering(Ordering newOrdering) {
    return new ChannelType(element, newOrdering, delivery, isComplete);
  }

  public ChannelType withDelivery(Delivery newDelivery) {
    return new ChannelType(element, ordering, newDelivery).withCompleteness(isComplete);
  }

  /**
   * A repeat could follow the mark that covers it, so only an exactly-once type can be complete.
   */
  public ChannelType withCompleteness(boolean hasMarks) {
    return new ChannelType(
        element, ordering, delivery, hasMarks && delivery == Delivery.EXACTLY_ONCE);
  }

  @Override
  public String toString() {
    return "<"
        + element.name()
        + ", "
        + ordering
        + ", "
        + delivery
        + (isComplete ? ", complete>" : ">");
  }
}
