package dev.gtflow.runtime.source;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.task.TaskContext;
import java.util.function.Consumer;

/** The path by which a batch arrived, and its statuses return. */
interface ReplyRoute {
  void sendStatus(ProduceStatus status);

  /** The producer's own connection. */
  record Direct(TaskContext context, Peer producer) implements ReplyRoute {
    @Override
    public void sendStatus(ProduceStatus status) {
      context.send(producer, status);
    }
  }

  /** A proxy. The statuses of one action of {@code loop} share a message. */
  final class Proxied implements ReplyRoute {
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private final EventLoop loop;
    private final Consumer<Message> output;
    private final WireWriter item = new WireWriter();
    private WireWriter items = new WireWriter();

    Proxied(EventLoop loop, Consumer<Message> output) {
      this.loop = loop;
      this.output = output;
    }

    @Override
    public void sendStatus(ProduceStatus status) {
      if (items.getSize() == 0) {
        loop.execute(this::sendItems);
      } else if (items.getSize() >= MAX_MESSAGE_BYTES) {
        sendItems();
      }
      item.reset();
      IngestItems.writeStatus(item, status);
      items.writeBytes(item.toBytes());
    }

    private void sendItems() {
      output.accept(new ForwardedStatuses(items.toBytes()));
      items = new WireWriter();
    }
  }
}
