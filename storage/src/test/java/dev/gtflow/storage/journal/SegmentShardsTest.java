package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SegmentShardsTest {
  @Test
  void behavesLikeASortedMap() {
    Random random = new Random(1);
    SegmentShards shards = new SegmentShards(Machine.KEPT);
    NavigableMap<Long, IndexedShard> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      long index = step / 50 + random.nextInt(400);
      long endIndex = index + (random.nextInt(200) == 0 ? 400 : random.nextInt(4));
      if (random.nextInt(3) > 0) {
        IndexedShard shard = createShard(index);
        assertThat(shards.putShard(shard)).isSameAs(expected.put(index, shard));
      } else {
        List<IndexedShard> removed = new ArrayList<>();
        shards.removeShards(index, endIndex, removed::add);
        assertThat(removed).isEqualTo(List.copyOf(expected.subMap(index, endIndex).values()));
        expected.subMap(index, endIndex).clear();
      }
      assertThat(shards.hasShard(index)).isEqualTo(expected.containsKey(index));
      assertThat(shards.findShard(endIndex)).isSameAs(expected.get(endIndex));
      assertThat(shards.streamShards(IndexRange.ALL).toList())
          .isEqualTo(List.copyOf(expected.values()));
    }
  }

  private static IndexedShard createShard(long index) {
    ShardHeader header = new ShardHeader(Machine.KEPT, index, 0, 0, 0, 0);
    return new IndexedShard(
        Machine.KEPT, new StoredShard(header, 1, FileFormat.V2, 0), new FileUsage(1));
  }
}
