package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.OrderedMapState;

/** Remembers events in the order of their time, so that adding and expiring them reads nothing. */
final class OrderedRememberedEvents implements RememberedEvents {
  private final OrderedMapState<Long, Boolean> hashesByTime;

  OrderedRememberedEvents(KeyedContext<Text> context) {
    hashesByTime = context.getOrderedMapState("remembered-events", Codecs.LONG, Codecs.BOOLEAN);
  }

  @Override
  public boolean contains(EventId id) {
    return hashesByTime.get(id.timeMs(), id.hash()) != null;
  }

  @Override
  public void add(EventId id) {
    hashesByTime.put(id.timeMs(), id.hash(), true);
  }

  @Override
  public void expireBefore(long minTimeMs) {
    hashesByTime.removeBefore(minTimeMs);
  }

  @Override
  public void clear() {
    hashesByTime.clear();
  }
}
