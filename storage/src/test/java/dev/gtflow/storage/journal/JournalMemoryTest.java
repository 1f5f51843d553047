package dev.gtflow.storage.journal;

import static dev.gtflow.storage.journal.Machine.KEPT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.MemoryBudget;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalMemoryTest {
  @ParameterizedTest
  @CsvSource({"0,128", "128,64", "256,8"})
  void boundsTheWriteQueueByASmallBudget(long otherKibibytes, long expectedKibibytes) {
    Machine machine = new Machine(1);
    machine.memoryLimitBytes = OptionalLong.of(256 << 10);
    machine.restartProcess();
    MemoryBudget budget = machine.process.getMemoryBudget();
    long otherBytes = otherKibibytes << 10;
    budget.acquireBytes(otherBytes);

    int shardCount = 0;
    while (!machine.journal.isOverloaded()) {
      machine.journal.writeShard(
          KEPT,
          shardCount,
          Machine.createShard(shardCount),
          new LogMarks(7, 0, 0, 0),
          isDurable -> {});
      shardCount++;
    }
    // The last admitted shard may cross the bound.
    assertThat(budget.getUsedBytes() - otherBytes)
        .isBetween(expectedKibibytes << 10, (expectedKibibytes + 1) << 10);

    machine.simulator.runFor(Machine.TIMEOUT);
    assertThat(machine.journal.isOverloaded()).isFalse();
    assertThat(budget.getUsedBytes()).isEqualTo(otherBytes);
    assertThat(machine.readKeptShards()).isEqualTo(Machine.listShards(shardCount));
  }
}
