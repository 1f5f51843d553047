package dev.gtflow.runtime.channel;

import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the records that a closed receiver has not processed among its successors. It drops
 * marks, since the mark of one parent does not hold for the other's keys after a merge; the sender
 * states its mark again afterwards.
 */
final class SuffixSplitter {
  private final Routing routing;
  private final RecordInspector inspector;
  private final HashRange closedRange;
  private final RangeLookup receivers;

  /** The indexes of the successors that take a broadcast from this link, and from no other. */
  private final int[] broadcastIndexes;

  /** Unkeyed records go only to successors, since the other receivers have had later marks. */
  private final int firstSuccessorIndex;

  private final int successorCount;
  private int chunkCount;

  SuffixSplitter(Routing routing, RecordInspector inspector, HashRange closedRange, RangeMap map) {
    this.routing = routing;
    this.inspector = inspector;
    this.closedRange = closedRange;
    receivers = new RangeLookup(map);
    firstSuccessorIndex = receivers.selectIndex((int) closedRange.start());
    successorCount = map.listOverlaps(closedRange).size();
    broadcastIndexes =
        IntStream.range(0, map.entries().size())
            .filter(
                index -> closedRange.containsHash((int) map.entries().get(index).range().start()))
            .toArray();
  }

  /** Returns the parts of {@code records}, by their receiver's index in the new map. */
  Map<Integer, Bytes> splitRecords(Bytes records) {
    Map<Integer, WireWriter> writers = new TreeMap<>();
    WireReader reader = new WireReader(records);
    while (reader.hasRemaining()) {
      Bytes record = reader.readBytes();
      if (!inspector.isMark(record)) {
        for (int index : selectIndexes(record)) {
          writers.computeIfAbsent(index, unused -> new WireWriter()).writeBytes(record);
        }
      }
    }
    chunkCount++;
    Map<Integer, Bytes> parts = new TreeMap<>();
    writers.forEach((index, writer) -> parts.put(index, writer.toBytes().compact()));
    return parts;
  }

  private int[] selectIndexes(Bytes record) {
    return switch (routing) {
      case HASH -> new int[] {selectByHash(inspector.computeRoutingHash(record))};
      case ANY -> new int[] {firstSuccessorIndex + chunkCount % successorCount};
      case BROADCAST -> broadcastIndexes;
      case FORWARD -> new int[] {receivers.selectIndex(inspector.computeRoutingHash(record))};
    };
  }

  /** A record that was sent past its key's owner must again reach a receiver that rejects it. */
  private int selectByHash(int hash) {
    int index = receivers.selectIndex(hash);
    return closedRange.containsHash(hash) ? index : (index + 1) % receivers.getRangeCount();
  }
}
