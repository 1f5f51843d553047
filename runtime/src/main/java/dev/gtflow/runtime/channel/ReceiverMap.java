package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The range map by which one channel's sender routes. It follows the receiving group's map at the
 * sender's own pace, and is checkpointed together with the links that it describes.
 */
final class ReceiverMap {
  /** In a section, this takes the position of a link's partition. Since format level 4. */
  static final int SECTION_TAG = Integer.MAX_VALUE;

  private static final WireFormat<RangeMap> FORMAT = WireFormat.of(RangeMap.class);

  private final int initialReceiverCount;

  /** The maps that a restore may still find, oldest first. The last one is in use. */
  private final Deque<RangeMap> maps = new ArrayDeque<>();

  private boolean isInLog;
  private boolean isWritten = true;

  /** A log without a section of the channel has no links, so it can start with {@code first}. */
  ReceiverMap(RangeMap first, int initialReceiverCount) {
    this.initialReceiverCount = initialReceiverCount;
    maps.add(first);
  }

  RangeMap getMap() {
    return maps.getLast();
  }

  /** Returns whether this epoch, or a later one, may have a link to {@code partition}. */
  boolean mayUse(int partition) {
    return maps.stream().anyMatch(map -> map.findEntry(partition).isPresent());
  }

  void adoptMap(RangeMap map) {
    maps.add(map);
    isWritten = false;
  }

  boolean hasChanges() {
    return !isWritten;
  }

  void beginSnapshot() {
    isInLog = false;
  }

  /** Writes the map unless the log has it since the last snapshot, or it has the equal ranges. */
  void writeMap(WireWriter writer) {
    if ((!isWritten || !isInLog) && getMap().version() > 0) {
      writer.writeVarInt(SECTION_TAG);
      writer.writeBytes(FORMAT.encode(getMap()));
    }
    isInLog = true;
  }

  /** Returns the action that forgets the earlier maps, once the present one is committed. */
  Runnable prepareCommit() {
    isWritten = true;
    long version = getMap().version();
    return () -> maps.removeIf(map -> map.version() < version);
  }

  /** Precedes each restored section. The first one has the equal ranges unless it names a map. */
  void beginRestore() {
    if (!isInLog) {
      isInLog = true;
      replaceMap(RangeMap.createEqual(initialReceiverCount));
    }
  }

  void restoreMap(WireReader reader) {
    replaceMap(FORMAT.decode(reader.readBytes()));
  }

  private void replaceMap(RangeMap map) {
    maps.clear();
    maps.add(map);
  }
}
