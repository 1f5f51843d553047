package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ExtentFileTest {
  private static final SegmentId SEGMENT =
      new SegmentId(new LogId(new TaskId(1, 0, 0), LogId.Kind.CHECKPOINT, ""), 1, 1);

  @Test
  void theSlotOfATruncatedShardStaysInvalidWhenTheFileGrowsAgain() throws IOException {
    DiskFile file = new Simulator(1).createDisk().open("0.extent");
    Shard first = new Shard(0, 4, Bytes.encodeUtf8("aaaa"));
    Shard second = new Shard(0, 4, Bytes.encodeUtf8("bbbb"));
    try (ExtentFile extent = new ExtentFile(file, SEGMENT)) {
      extent.writeShards(new TreeMap<>(Map.of(0L, first, 1L, second)));
      file.truncate(file.getSize() - 8);

      extent.writeShards(new TreeMap<>(Map.of(1L, second)));
      extent.loadTable();
      assertThat(extent.findSlot(0)).isNull();

      extent.writeShards(new TreeMap<>(Map.of(0L, first)));
      extent.loadTable();
      assertThat(extent.readShard(0)).contains(first);
      assertThat(extent.readShard(1)).contains(second);
    }
  }
}
