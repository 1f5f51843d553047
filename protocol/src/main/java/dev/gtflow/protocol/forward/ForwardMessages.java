package dev.gtflow.protocol.forward;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** The messages to and from a forwarder. A bundle is a series of start identifiers and frames. */
final class ForwardMessages {
  /** The sequence number of a request that needs no receipt. */
  static final long NO_SEQUENCE = 0;

  private ForwardMessages() {}

  /** Asks a server to pass each frame of {@code bundle} to the process that precedes it. */
  @MessageType(id = 190)
  record ForwardRequest(long originStartId, long sequence, Bytes bundle) implements Message {}

  /**
   * Frames for one process, each preceded by its origin.
   *
   * @param receipt the sequence number of the last request of that process that the server has
   *     handled. It shows that the server runs, and not that any frame has arrived
   */
  @MessageType(id = 191)
  record ForwardedFrames(long targetStartId, long receipt, Bytes bundle) implements Message {}

  static void appendFrame(WireWriter bundle, long startId, List<Bytes> parts) {
    bundle.writeFixedLong(startId);
    bundle.writeVarLong(Bytes.sumLengths(parts));
    for (Bytes part : parts) {
      bundle.writeRaw(part);
    }
  }

  static void forEachFrame(Bytes bundle, ObjLongConsumer<Bytes> consumer) {
    WireReader reader = new WireReader(bundle);
    while (reader.hasRemaining()) {
      long startId = reader.readFixedLong();
      consumer.accept(reader.readBytes(), startId);
    }
  }
}
