package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.memory.CacheGovernor;
import dev.gtflow.runtime.state.memory.StateMemory;
import org.junit.jupiter.api.Test;

class CacheGovernorTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final HeapShares SHARES = new HeapShares(30 * MEBIBYTE);

  private final SimulatedTask<ValueState<String>> task =
      new SimulatedTask<>(
          SHARES.getStateBytes(),
          RunSettings.DEFAULT.withInlineBytes(1024),
          store -> store.createValueState("value", Codecs.STRING));
  private final StateMemory state = task.store.getNodeMemory();
  private final MemoryBudget buffers = new MemoryBudget(SHARES.getBufferBytes());
  private final CacheGovernor governor = new CacheGovernor(SHARES, state, buffers);

  @Test
  void theCacheYieldsWhatBuffersAndUnaccountedObjectsNeed() {
    for (int index = 0; index < 9000; index++) {
      task.selectKey("key" + index);
      task.states.set("x".repeat(1000));
    }
    task.flush();
    for (int index = 0; index < 9000; index++) {
      task.selectKey("key" + index);
    }
    task.writeCheckpoint();
    long fullCacheBytes = state.getCacheBytes();
    long usedBytes = state.getUsedBytes();
    assertThat(usedBytes).isGreaterThan(8 * MEBIBYTE);

    governor.recordCollection(SHARES.heapBytes(), /* isFull= */ false);
    assertThat(state.getCacheBytes()).as("after a young collection").isEqualTo(fullCacheBytes);

    governor.recordCollection(usedBytes + 13 * MEBIBYTE, /* isFull= */ true);
    task.writeCheckpoint();
    assertThat(state.getUsedBytes()).isBetween(6 * MEBIBYTE, 7 * MEBIBYTE);

    buffers.acquireBytes(3 * MEBIBYTE);
    governor.recordCollection(0, /* isFull= */ false);
    task.writeCheckpoint();
    assertThat(state.getUsedBytes()).isBetween(3 * MEBIBYTE, 4 * MEBIBYTE);

    buffers.releaseBytes(3 * MEBIBYTE);
    governor.recordCollection(state.getUsedBytes(), /* isFull= */ true);
    assertThat(state.getCacheBytes()).isEqualTo(fullCacheBytes);
  }
}
