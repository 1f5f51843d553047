package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import org.junit.jupiter.api.Test;

class UpdatePassTest {
  private static final HashRange LOWER = new HashRange(0, 100);
  private static final HashRange UPPER = new HashRange(100, 200);
  private static final HashRange MERGED = new HashRange(0, 200);

  @Test
  void aPassHoldsForItsDeploymentAndItsHashes() {
    Bytes lower = completePass(1, LOWER);
    assertThat(isCompleteAfterImport(1, new HashRange(50, 100), lower)).isTrue();
    assertThat(isCompleteAfterImport(2, LOWER, lower)).isFalse();
    assertThat(isCompleteAfterImport(1, MERGED, lower)).isFalse();
    assertThat(isCompleteAfterImport(1, MERGED, completePass(1, UPPER))).isFalse();
    assertThat(isCompleteAfterImport(1, MERGED, completePass(0, UPPER), lower)).isFalse();
    assertThat(isCompleteAfterImport(1, MERGED, completePass(1, UPPER), lower)).isTrue();
  }

  /** Returns the section of a task whose pass has ended. */
  private static Bytes completePass(long deploymentId, HashRange range) {
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(1 << 20), range.start());
    UpdatePass pass = new UpdatePass(store, "pass", deploymentId, range);
    store.open();
    pass.markComplete();
    return Bytes.concatenate(store.getLog().writeSection().parts());
  }

  private static boolean isCompleteAfterImport(
      long deploymentId, HashRange range, Bytes... sections) {
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(1 << 20), 1);
    UpdatePass pass = new UpdatePass(store, "pass", deploymentId, range);
    store.open();
    for (Bytes section : sections) {
      store.getLog().importSection(section, hash -> true);
      store.getLog().finishImport().join();
    }
    return pass.isComplete();
  }
}
