package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/**
 * A frame and the header by which relays pass it on. They never decode a target's frame.
 *
 * @param destination the target's start id or, if {@code isMulticast}, the targets' cell
 * @param isMulticast whether {@code parts} are a prefix that all targets get, and then the start id
 *     and the suffix of each target
 * @param column the index, within each cell on the way, of the server that relays the frame
 * @param stage which hop comes next. It rises with every hop, so no frame can circulate
 */
record RoutedFrame(
    long originStartId,
    long destination,
    boolean isMulticast,
    int column,
    Service service,
    int stage,
    List<Bytes> parts) {
  /** To a relay of the origin's cell. */
  static final int UPLINK = 0;

  /** To a relay of the target's cell. */
  static final int CROSSING = 1;

  /** To the target. Later stages are detours through other servers of its cell. */
  static final int DOWNLINK = 2;

  static final int LAST_STAGE = DOWNLINK + 2;

  private static final int SERVICE_MASK = 3;
  private static final int MULTICAST_FLAG = 1 << 2;

  /** The target is the receiver of the bundle, so the header omits it and the column. */
  private static final int LAST_HOP_FLAG = 1 << 3;

  private static final int STAGE_SHIFT = 4;
  private static final List<Service> SERVICES = List.of(Service.values());

  /** Which relays carry a frame, and how long they hold it. */
  enum Service {
    PRIMARY,
    /** The target syncs its disk for the frame, so all such frames should arrive together. */
    DEFERRABLE,
    /** Each cell's second usable relay carries it instead of the first. */
    SECONDARY
  }

  /**
   * Reads a frame that was sent in some stage to the process {@code receiverStartId}, and adds
   * {@code stageIncrement} to that stage.
   */
  static RoutedFrame readFrame(WireReader reader, long receiverStartId, int stageIncrement) {
    int flags = reader.readByte();
    boolean isLastHop = (flags & LAST_HOP_FLAG) != 0;
    return new RoutedFrame(
        reader.readFixedLong(),
        isLastHop ? receiverStartId : reader.readFixedLong(),
        (flags & MULTICAST_FLAG) != 0,
        isLastHop ? 0 : reader.readVarInt(),
        SERVICES.get(flags & SERVICE_MASK),
        (flags >> STAGE_SHIFT) + stageIncrement,
        List.of(reader.readBytes()));
  }

  boolean isAddressedTo(long startId) {
    return !isMulticast && destination == startId;
  }

  /** Returns the frame of one target of this multicast. */
  RoutedFrame toUnicast(long targetStartId, Bytes prefix, Bytes suffix) {
    return new RoutedFrame(
        originStartId, targetStartId, false, column, service, stage, List.of(prefix, suffix));
  }

  void writeTo(WireWriter writer, long receiverStartId, int sentStage) {
    boolean isLastHop = isAddressedTo(receiverStartId);
    writer.writeByte(
        sentStage << STAGE_SHIFT
            | (isLastHop ? LAST_HOP_FLAG : 0)
            | (isMulticast ? MULTICAST_FLAG : 0)
            | service.ordinal());
    writer.writeFixedLong(originStartId);
    if (!isLastHop) {
      writer.writeFixedLong(destination);
      writer.writeVarInt(column);
    }
    writer.writeVarLong(Bytes.sumLengths(parts));
    for (int index = 0; index < parts.size(); index++) {
      writer.writeRaw(parts.get(index));
    }
  }
}
