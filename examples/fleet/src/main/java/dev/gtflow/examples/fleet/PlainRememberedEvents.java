package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;

/** Remembers events in a map, and expires them from a queue in the order of their arrival. */
final class PlainRememberedEvents implements RememberedEvents {
  private static final Codec<EventId> ID_CODEC = Codecs.ofRecord(EventId.class);

  private final MapState<EventId, Boolean> ids;
  private final ListState<EventId> expiryQueue;

  PlainRememberedEvents(KeyedContext<Text> context) {
    ids = context.getMapState("event-ids", ID_CODEC, Codecs.BOOLEAN);
    expiryQueue = context.getListState("expiry-queue", ID_CODEC);
  }

  @Override
  public boolean contains(EventId id) {
    return ids.get(id) != null;
  }

  @Override
  public void add(EventId id) {
    ids.put(id, true);
    expiryQueue.add(id);
  }

  @Override
  public void expireBefore(long minTimeMs) {
    for (EventId id = expiryQueue.peekFirst();
        id != null && id.timeMs() < minTimeMs;
        id = expiryQueue.peekFirst()) {
      ids.remove(id);
      expiryQueue.removeFirst();
    }
  }

  @Override
  public void prefetchOldest() {
    expiryQueue.peekFirst();
  }

  @Override
  public void clear() {
    ids.clear();
    expiryQueue.clear();
  }
}
