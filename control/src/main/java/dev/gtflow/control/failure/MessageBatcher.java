package dev.gtflow.control.failure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Sends the items that are added for one peer within a millisecond as one message. */
final class MessageBatcher<T> {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(1);

  private final ControlContext context;
  private final Function<List<T>, Message> messageFactory;
  private final Map<Peer, List<T>> batches = new LinkedHashMap<>();

  MessageBatcher(ControlContext context, Function<List<T>, Message> messageFactory) {
    this.context = context;
    this.messageFactory = messageFactory;
  }

  void addItem(Peer peer, T item) {
    if (batches.isEmpty()) {
      context.getLoop().schedule(DELAY_NANOS, this::sendBatches);
    }
    batches.computeIfAbsent(peer, key -> new ArrayList<>()).add(item);
  }

  private void sendBatches() {
    batches.forEach((peer, items) -> context.messenger().send(peer, messageFactory.apply(items)));
    batches.clear();
  }
}
