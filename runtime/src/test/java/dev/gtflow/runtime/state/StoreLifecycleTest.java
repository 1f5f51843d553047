package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uses of a store while it is empty, while it adds columns, and after it is closed. */
class StoreLifecycleTest {
  private final StateMemory memory = new StateMemory(16 << 20);
  private final KeyedStore store = KeyedStore.createInMemory(memory, 1);

  /** A task that fails closes its store, and its checkpoints in flight still become durable. */
  @Test
  void aCheckpointThatOutlivesItsStoreDoesNotThrottleOtherStores() {
    ValueState<String> value = store.createValueState("value", Codecs.STRING);
    openStore(store);
    value.set("first");
    CheckpointSection section = store.getLog().writeSection();
    store.selectKey(new byte[1], 0, 1);
    value.set("x".repeat(2 << 20));
    store.close();
    section.onDurable().run();

    KeyedStore other = KeyedStore.createInMemory(memory, 2);
    ValueState<String> otherValue = other.createValueState("value", Codecs.STRING);
    openStore(other);
    otherValue.set("x".repeat(512 << 10));
    assertThat(other.hasManyChanges()).isFalse();
  }

  @Test
  void aTimerWithoutKeysIsNotDueAtTheEndOfTime() {
    TimerColumn timer = store.createTimers("timer");
    IdleTimerColumn idleTimer = store.createIdleTimers("idle", 1, () -> 0);
    openStore(store);
    for (int round = 0; round < 2; round++) {
      assertThat(timer.trySelectDueKey(Long.MAX_VALUE)).isFalse();
      assertThat(idleTimer.trySelectDueKey(Long.MAX_VALUE)).isFalse();
      timer.set(1);
      idleTimer.set(1);
      assertThat(timer.trySelectDueKey(Long.MAX_VALUE)).isTrue();
      assertThat(idleTimer.trySelectDueKey(Long.MAX_VALUE)).isTrue();
    }
  }

  /** A list that becomes large adds a column, while the metrics read the sizes of all lists. */
  @Test
  void anotherThreadCanReadSizesWhileColumnsAreAdded() {
    List<ListState<String>> lists =
        IntStream.range(0, 500)
            .mapToObj(index -> store.createListState("list" + index, Codecs.STRING))
            .toList();
    openStore(store);
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> reads =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                started.complete(null);
                store.getListSizes();
              }
            });
    started.join();
    lists.forEach(list -> list.add("x".repeat(4096)));
    isFinished.set(true);

    reads.join();
    assertThat(store.getListSizes()).hasSize(lists.size()).containsEntry("list0", 1L);
  }

  private static void openStore(KeyedStore opened) {
    opened.open();
    opened.getLog().finishReplay();
    opened.selectKey(new byte[1], 0, 1);
  }
}
