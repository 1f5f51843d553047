package dev.gtflow.runtime.guard;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class LeakDetectorTest {
  private static final List<String> STATIC_TEXTS = new ArrayList<>();

  private final HeapWatchdog watchdog = new HeapWatchdog(10 << 20, thread -> 0);
  private final LeakDetector detector = new LeakDetector(() -> 0);

  @AfterEach
  void clearLimit() {
    watchdog.publishLimit(0, /* isFullCollection= */ true);
    STATIC_TEXTS.clear();
  }

  @Test
  void namesTheStageThatHoldsMoreThanAFullCollectionLeavesFree() {
    Map<Integer, long[]> arrays = new HashMap<>();
    IntConsumer operator = index -> arrays.put(index, new long[128]);
    IntStream.range(0, 4000).forEach(operator);

    watchdog.publishLimit(5 << 20, /* isFullCollection= */ true);
    checkOperator(operator);
    watchdog.publishLimit(8 << 20, /* isFullCollection= */ false);
    checkOperator(operator);
    watchdog.publishLimit(7 << 20, /* isFullCollection= */ true);

    assertThatThrownBy(() -> checkOperator(operator))
        .hasMessage("apply")
        .cause()
        .hasMessageContaining("over 3 MiB");
  }

  @Test
  void followsStaticFields() {
    IntConsumer operator = index -> STATIC_TEXTS.add("x".repeat(1000));
    IntStream.range(0, 4000).forEach(operator);
    watchdog.publishLimit(7 << 20, /* isFullCollection= */ true);

    assertThatThrownBy(() -> checkOperator(operator)).hasCauseInstanceOf(JobLimitError.class);
  }

  @Test
  void countsSharedObjectsOnceAndTheRuntimesNever() {
    List<Object> operator = new ArrayList<>(Collections.nCopies(1000, new byte[100_000]));
    operator.add(new Object[] {operator});
    operator.add(new CheckpointSection(Bytes.wrap(new byte[4 << 20])));
    watchdog.publishLimit(9 << 20, /* isFullCollection= */ true);

    assertThatCode(() -> checkOperator(operator)).doesNotThrowAnyException();
  }

  @Test
  void acceptsBoundedCachesWhoseSumExceedsTheFreeHeap() {
    watchdog.publishLimit(8 << 20, /* isFullCollection= */ true);

    for (int taskIndex = 0; taskIndex < 12; taskIndex++) {
      Map<String, byte[]> caches = Map.of("apply", new byte[600_000]);
      assertThatCode(
              () -> new LeakDetector(() -> 0).checkOperators(caches, IllegalStateException::new))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void acceptsASmallTableInAHeapThatAnotherJobHasFilled() {
    watchdog.publishLimit(9900 << 10, /* isFullCollection= */ true);

    assertThatCode(() -> checkOperator(new byte[1 << 20])).doesNotThrowAnyException();
  }

  @Test
  void countsTheBuffersOfJdkObjects() {
    List<Object> operator =
        List.of(
            new StringBuilder(1 << 20),
            ByteBuffer.allocate(1 << 20),
            new AtomicReference<>(Optional.of(new byte[1 << 20])));
    watchdog.publishLimit(7 << 20, /* isFullCollection= */ true);

    assertThatThrownBy(() -> checkOperator(operator)).hasCauseInstanceOf(JobLimitError.class);
  }

  private void checkOperator(Object operator) {
    detector.checkOperators(Map.of("apply", operator), IllegalStateException::new);
  }
}
