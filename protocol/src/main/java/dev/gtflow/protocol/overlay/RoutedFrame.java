package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/**
 * A frame and the header by which relays pass it on. They never decode {@code parts}.
 *
 * @param number of a frame that takes both routes, for the {@link DuplicateFilter}; otherwise
 *     {@link #NO_NUMBER}
 * @param column see {@link Topology#selectColumn}
 * @param isSecondary whether each cell's second usable relay carries it instead of the first
 * @param stage which hop comes next. It rises with every hop, so no frame can circulate
 */
record RoutedFrame(
    long originStartId,
    long targetStartId,
    long number,
    int column,
    boolean isSecondary,
    int stage,
    List<Bytes> parts) {
  static final long NO_NUMBER = 0;

  /** To a relay of the origin's cell. */
  static final int UPLINK = 0;

  /** To a relay of the target's cell. */
  static final int CROSSING = 1;

  /** To the target. Later stages are detours through other servers of its cell. */
  static final int DOWNLINK = 2;

  static final int LAST_STAGE = DOWNLINK + 2;

  /** Reads a frame that was sent in some stage, and adds {@code stageIncrement} to that. */
  static RoutedFrame readFrame(WireReader reader, int stageIncrement) {
    long originStartId = reader.readFixedLong();
    long targetStartId = reader.readFixedLong();
    long number = reader.readVarLong();
    int column = reader.readVarInt();
    int flags = reader.readByte();
    return new RoutedFrame(
        originStartId,
        targetStartId,
        number,
        column,
        (flags & 1) != 0,
        (flags >> 1) + stageIncrement,
        List.of(reader.readBytes()));
  }

  void writeTo(WireWriter writer, int sentStage) {
    writer.writeFixedLong(originStartId);
    writer.writeFixedLong(targetStartId);
    writer.writeVarLong(number);
    writer.writeVarInt(column);
    writer.writeByte(sentStage << 1 | (isSecondary ? 1 : 0));
    writer.writeVarLong(Bytes.sumLengths(parts));
    for (Bytes part : parts) {
      writer.writeRaw(part);
    }
  }
}
