package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.overlay.CellMap.Entry;
import dev.gtflow.protocol.overlay.RoutedFrame.Service;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import java.util.function.Consumer;

/** Packs the suffixes of a multicast into one {@link RoutedFrame} for each cell and column. */
final class MulticastBuilder {
  private static final int MAX_FRAME_BYTES = 64 << 10;
  private static final int COLUMN_BITS = 16;

  /** Room for the suffixes of about as many targets as a cell has. */
  private static final int INITIAL_TARGET_COUNT = 16;

  private final long originStartId;
  private final Service service;
  private final Bytes prefix;
  private final Consumer<RoutedFrame> sender;
  private final IntObjectMap<WireWriter> writersByRelay = new IntObjectHashMap<>(64);

  MulticastBuilder(
      long originStartId, Service service, Bytes prefix, Consumer<RoutedFrame> sender) {
    this.originStartId = originStartId;
    this.service = service;
    this.prefix = prefix;
    this.sender = sender;
  }

  void addTarget(Entry target, int column, Bytes suffix) {
    int key = column << COLUMN_BITS | target.cell;
    WireWriter writer = writersByRelay.get(key);
    if (writer == null) {
      int targetBytes = suffix.length() + 2 * Long.BYTES;
      writer = new WireWriter(Math.min(MAX_FRAME_BYTES, INITIAL_TARGET_COUNT * targetBytes));
      writer.writeBytes(prefix);
      writersByRelay.put(key, writer);
    }
    writer.writeFixedLong(target.startId);
    writer.writeBytes(suffix);
    if (writer.getSize() >= MAX_FRAME_BYTES) {
      writersByRelay.remove(key);
      sendFrame(key, writer);
    }
  }

  void sendFrames() {
    writersByRelay.entries().forEach(entry -> sendFrame(entry.key(), entry.value()));
  }

  private void sendFrame(int key, WireWriter writer) {
    sender.accept(
        new RoutedFrame(
            originStartId,
            key & ((1 << COLUMN_BITS) - 1),
            /* isMulticast= */ true,
            key >> COLUMN_BITS,
            service,
            RoutedFrame.UPLINK,
            List.of(writer.toBytes())));
  }
}
