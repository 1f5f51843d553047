package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void uncachedWritesAreAlignedAndReadable() throws IOException {
    DiskFile file = new Simulator(1).createDisk().open("0.extent");
    ByteBuffer buffer = ByteBuffer.allocate(2 * DiskFile.PAGE_BYTES);
    Random random = new Random(1);
    NavigableMap<Long, Shard> shards = new TreeMap<>();
    try (ExtentFile extent = new ExtentFile(file, SEGMENT)) {
      for (long index = 0; index < 60; index++) {
        byte[] data = new byte[1 + random.nextInt(20_000)];
        random.nextBytes(data);
        shards.put(index, new Shard(0, data.length, Bytes.wrap(data)));
        if (index % 3 == 2) {
          // Each batch also repeats a shard.
          boolean isUncached = random.nextBoolean();
          extent.writeShards(shards.tailMap(index - 3, true), isUncached ? buffer : null);
          assertThat(!isUncached || file.getSize() % DiskFile.PAGE_BYTES == 0).isTrue();
        }
      }
      extent.loadTable();
      for (long index : shards.keySet()) {
        assertThat(extent.readShard(index)).contains(shards.get(index));
      }
    }
  }

  /** Page 0 has slots, page 3 has parts of two shards, and the file ends within page 4. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void restoresShardsWithoutAPartialWriteToAnUnreadablePage(int pageIndex) throws IOException {
    DiskFile file = new Simulator(1).createDisk().open("0.extent");
    TreeMap<Long, Shard> shards = new TreeMap<>();
    for (long index = 0; index < 3; index++) {
      shards.put(index, new Shard(0, 3000, Bytes.encodeUtf8(Long.toString(index).repeat(3000))));
    }
    new ExtentFile(file, SEGMENT).writeShards(shards);

    try (ExtentFile extent = new ExtentFile(new FileWithUnreadablePage(file, pageIndex), SEGMENT)) {
      extent.writeShards(shards);

      extent.loadTable();
      for (long index = 0; index < 3; index++) {
        assertThat(extent.readShard(index)).contains(shards.get(index));
      }
    }
  }

  /** As on Linux, reads and partial writes of the page fail until it is written whole. */
  private static final class FileWithUnreadablePage implements DiskFile {
    private final DiskFile file;
    private final IndexRange page;
    private boolean isReplaced;

    FileWithUnreadablePage(DiskFile file, long pageIndex) {
      this.file = file;
      page = new IndexRange(pageIndex * PAGE_BYTES, (pageIndex + 1) * PAGE_BYTES);
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      requireReadable(getOverlap(position, target));
      file.read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      isReplaced |= getOverlap(position, source).equals(page);
      requireReadable(getOverlap(position, source));
      file.write(position, source);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private IndexRange getOverlap(long position, ByteBuffer buffer) {
      return page.intersectWith(new IndexRange(position, position + buffer.remaining()));
    }

    private void requireReadable(IndexRange overlap) throws IOException {
      if (!isReplaced && !overlap.isEmpty()) {
        throw new IOException("Input/output error");
      }
    }
  }
}
