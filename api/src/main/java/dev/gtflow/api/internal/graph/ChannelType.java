package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;

/** What a channel provides, or what a stage's input requires. */
public record ChannelType(Schema element, Ordering ordering, Delivery delivery) {
  public ChannelType withOrdering(Ordering newOrdering) {
    return new ChannelType(element, newOrdering, delivery);
  }

  public ChannelType withDelivery(Delivery newDelivery) {
    return new ChannelType(element, ordering, newDelivery);
  }

  @Override
  public String toString() {
    return "<" + element.name() + ", " + ordering + ", " + delivery + ">";
  }
}
