package dev.gtflow.api;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.Ordering;
import java.util.stream.Stream;

/**
 * An ordering and a delivery, known both to {@code javac} and to the type checker, such as {@code
 * orderedBy(TRUCK).exactlyOnce()}.
 */
@SuppressWarnings("UnusedTypeParameter") // They exist for javac to compare with those of a Flow.
public final class Guarantee<O extends Unordered, D extends AtLeastOnce> {
  private final Ordering ordering;
  private final Delivery delivery;

  private Guarantee(Ordering ordering, Delivery delivery) {
    this.ordering = ordering;
    this.delivery = delivery;
  }

  /** Records that agree on all the given keys arrive in source order. */
  public static Builder<KeyOrdered> orderedBy(Key<?> key, Key<?>... moreKeys) {
    return new Builder<>(
        new Ordering(Stream.concat(Stream.of(key), Stream.of(moreKeys)).map(Key::name).toList()));
  }

  public static Builder<Unordered> unordered() {
    return new Builder<>(Ordering.UNORDERED);
  }

  ChannelType toChannelType(Schema element) {
    return new ChannelType(element, ordering, delivery);
  }

  /** An ordering that still needs a delivery. */
  public static final class Builder<O extends Unordered> {
    private final Ordering ordering;

    private Builder(Ordering ordering) {
      this.ordering = ordering;
    }

    public Guarantee<O, ExactlyOnce> exactlyOnce() {
      return new Guarantee<>(ordering, Delivery.EXACTLY_ONCE);
    }

    public Guarantee<O, AtLeastOnce> atLeastOnce() {
      return new Guarantee<>(ordering, Delivery.AT_LEAST_ONCE);
    }
  }
}
