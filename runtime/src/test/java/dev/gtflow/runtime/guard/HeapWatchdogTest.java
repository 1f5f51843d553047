package dev.gtflow.runtime.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWatchdogTest {
  private long allocatedBytes;
  private final HeapWatchdog watchdog =
      new HeapWatchdog(1000 << 20, thread -> thread == Thread.currentThread() ? allocatedBytes : 0);

  @BeforeEach
  void startCall() {
    JobThread.enterJobCode();
    watchdog.checkThreads(200 << 20, 0, /* isFullCollection= */ false);
  }

  @AfterEach
  void endCall() {
    JobThread.leaveJobCode();
  }

  @Test
  void abortsOnlyTheCallThatFillsTheHeap() {
    allocatedBytes = 300 << 20;
    watchdog.checkThreads(500 << 20, 0, /* isFullCollection= */ true);

    assertThatThrownBy(JobGuard::pollAbort).hasMessageContaining("filled 300 MiB");
    assertThat(CompletableFuture.runAsync(JobGuard::pollAbort))
        .succeedsWithin(Duration.ofSeconds(20));
    JobThread.leaveJobCode();
    assertThat(JobThread.abortCount).isZero();
  }

  @Test
  void abortsNoCallForOldGarbageOrForRestoredState() {
    allocatedBytes = 5000L << 20;

    assertThat(watchdog.checkThreads(700 << 20, 0, /* isFullCollection= */ false)).isTrue();
    assertThatCode(JobGuard::pollAbort).doesNotThrowAnyException();
    watchdog.checkThreads(600 << 20, 380 << 20, /* isFullCollection= */ true);
    assertThatCode(JobGuard::pollAbort).doesNotThrowAnyException();
  }

  /** The last resize allocates between 2 and 3 MiB, of a heap of 8 MiB. */
  @ParameterizedTest
  @CsvSource({"2, false, false", "5, false, true", "2, true, true"})
  void aResizedKeyTableDoesNotCountAgainstItsCall(
      long addedMebibytes, boolean isNewCall, boolean isAbortExpected) {
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(Long.MAX_VALUE), 1);
    store.open();
    ByteBuffer key = ByteBuffer.allocate(Integer.BYTES);
    for (int index = 0; index < 70_000; index++) {
      store.selectKey(key.putInt(0, index).array(), 0, Integer.BYTES);
    }
    if (isNewCall) {
      JobThread.enterJobCode();
    }
    HeapWatchdog smallHeapWatchdog =
        new HeapWatchdog(8 << 20, thread -> thread == Thread.currentThread() ? allocatedBytes : 0);
    smallHeapWatchdog.checkThreads(3 << 20, 3 << 20, /* isFullCollection= */ false);

    allocatedBytes = addedMebibytes << 20;
    smallHeapWatchdog.checkThreads(
        (3 << 20) + allocatedBytes, 3 << 20, /* isFullCollection= */ true);

    assertThat(JobThread.findCurrent().orElseThrow().findAbortReason().isPresent())
        .isEqualTo(isAbortExpected);
  }

  /** The cases are garbage, another thread's growth, and growth over several calls. */
  @ParameterizedTest
  @CsvSource({"5000, 210, false", "10, 900, false", "700, 900, true"})
  void abortsNoOtherCall(long allocatedMebibytes, long usedMebibytes, boolean isNewCall) {
    if (isNewCall) {
      JobThread.leaveJobCode();
      JobThread.enterJobCode();
    }
    allocatedBytes = allocatedMebibytes << 20;
    watchdog.checkThreads(usedMebibytes << 20, 0, /* isFullCollection= */ true);

    assertThatCode(JobGuard::pollAbort).doesNotThrowAnyException();
  }
}
