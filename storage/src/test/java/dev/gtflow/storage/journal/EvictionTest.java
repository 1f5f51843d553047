package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EvictionTest {
  @Test
  void doesNotOverwriteAShardThatIsRepairedMeanwhile() {
    for (int seed = 0; seed < 50; seed++) {
      Machine machine = new Machine(seed);
      machine.settings = machine.settings.withIndexedShardCount(0);
      machine.restartProcess();
      machine.writeKeptShards(1);
      Shard original = Machine.createShard(0);
      Shard repaired = new Shard(1, original.entryLength(), original.data());

      // These marks also make the original shard evictable.
      CompletableFuture<Boolean> isDurable = new CompletableFuture<>();
      machine.journal.restoreShards(
          Machine.KEPT,
          new TreeMap<>(Map.of(0L, repaired)),
          new LogMarks(7, 1, 0, 0),
          isDurable::complete);
      machine.simulator.runFor(Duration.ofSeconds(3));

      assertThat(isDurable).isCompletedWithValue(true);
      assertThat(machine.readKeptShards()).as("seed %d", seed).containsExactly(repaired);
    }
  }
}
