package dev.gtflow.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A record is one byte: the highest one of its hash, or -1 for a mark. */
class SuffixSplitterTest implements RecordInspector {
  private static final int MARK = -1;
  private static final HashRange UPPER_HALF = HashRange.createEqual(1, 2);
  private static final RangeMap QUARTERS = RangeMap.createEqual(4);

  @Test
  void routesKeysToTheirOwnersAndDropsMarks() {
    assertThat(createSplitter(Routing.HASH).splitRecords(encodeRecords(0x80, MARK, 0xc0, 0x81)))
        .isEqualTo(Map.of(2, encodeRecords(0x80, 0x81), 3, encodeRecords(0xc0)));
  }

  @Test
  void keepsADeadLetterFromItsKeysOwner() {
    assertThat(createSplitter(Routing.HASH).splitRecords(encodeRecords(0x10)))
        .hasSize(1)
        .doesNotContainKey(0);
  }

  @Test
  void givesUnkeyedRecordsOnlyToSuccessors() {
    SuffixSplitter splitter = createSplitter(Routing.ANY);

    for (int expectedIndex : List.of(2, 3, 2)) {
      assertThat(splitter.splitRecords(encodeRecords(1))).containsOnlyKeys(expectedIndex);
    }
  }

  @Test
  void broadcastsToTheSuccessorsThatStartInTheRange() {
    assertThat(createSplitter(Routing.BROADCAST).splitRecords(encodeRecords(1, MARK)))
        .isEqualTo(Map.of(2, encodeRecords(1), 3, encodeRecords(1)));
  }

  @Override
  public boolean isMark(Bytes record) {
    return record.toArray()[0] == MARK;
  }

  @Override
  public int computeRoutingHash(Bytes record) {
    return record.toArray()[0] << 24;
  }

  private SuffixSplitter createSplitter(Routing routing) {
    return new SuffixSplitter(routing, this, UPPER_HALF, QUARTERS);
  }

  private static Bytes encodeRecords(int... values) {
    WireWriter writer = new WireWriter();
    for (int value : values) {
      writer.writeBytes(Bytes.wrap(new byte[] {(byte) value}));
    }
    return writer.toBytes();
  }
}
