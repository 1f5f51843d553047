package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.system.FileDisk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalWriterTest {
  private static final long FILE_ID = 1;
  private static final SegmentId SEGMENT =
      new SegmentId(new LogId(new TaskId(1, 0, 0), LogId.Kind.CHECKPOINT), 1, 0);

  @Test
  void cachedAndUncachedBatchesShareOneRealFile(@TempDir Path root) throws IOException {
    try (FileDisk disk = new FileDisk(root)) {
      JournalDirectory directory = new JournalDirectory(disk, "journal");
      JournalWriter writer = new JournalWriter(directory, StorageSettings.DEFAULT);
      List<StoredShard> stored = new ArrayList<>();
      List<Optional<Bytes>> expected = new ArrayList<>();

      for (int length : new int[] {100, 600_001, 300_000, 8 << 20, 1}) {
        Bytes shard = Bytes.wrap(new byte[length]);
        new Random(length).nextBytes(shard.array());
        int index = stored.size();
        ShardHeader header =
            new ShardHeader(SEGMENT, index, 0, length, length, shard.computeChecksum());
        BatchMetadata metadata =
            new BatchMetadata(
                Optional.empty(), List.of(), Map.of(), List.of(header), Map.of(), Map.of());
        StoredBatch batch =
            writer.writeBatch(1, FILE_ID, index + 1, metadata, List.of(shard), false);
        stored.addAll(batch.listShards());
        expected.add(Optional.of(shard));

        assertThat(directory.readShards(stored)).isEqualTo(expected);
      }
    }
  }
}
