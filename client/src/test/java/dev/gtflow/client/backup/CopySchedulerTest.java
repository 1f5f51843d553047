package dev.gtflow.client.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopySchedulerTest {
  private static final int LOG_COUNT = 100;

  private final Simulator simulator = new Simulator(1);
  private final List<CompletableFuture<Void>> runningCopies = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1000, 32", "2000000, 4"})
  void boundsTheConcurrentCopiesByTheirSize(int logBytes, int expectedCount) {
    CompletableFuture<Void> result = startCopies(logBytes);

    for (int remainingCount = LOG_COUNT; remainingCount > 0; remainingCount--) {
      assertThat(result).isNotDone();
      assertThat(runningCopies).hasSize(Math.min(expectedCount, remainingCount));
      runningCopies.remove(0).complete(null);
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(result).isCompleted();
  }

  @Test
  void failureWaitsOnlyForTheRunningCopies() {
    CompletableFuture<Void> result = startCopies(2_000_000);
    IllegalStateException failure = new IllegalStateException("the repository is full");

    runningCopies.remove(0).completeExceptionally(failure);
    simulator.runFor(Duration.ofMillis(10));
    assertThat(result).isNotDone();
    assertThat(runningCopies).hasSize(3);

    runningCopies.forEach(copy -> copy.complete(null));
    simulator.runFor(Duration.ofMillis(10));
    assertThatThrownBy(() -> result.getNow(null)).hasCause(failure);
  }

  private CompletableFuture<Void> startCopies(int logBytes) {
    List<LogRange> ranges =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(
                partition ->
                    new LogRange(
                        new LogId(new TaskId(1, 0, partition), LogId.Kind.CHECKPOINT), 0, 1))
            .toList();
    return new CopyScheduler(
            simulator.startClient(Permission.ADMIN).getMainLoop(),
            ranges,
            (range, permit) ->
                permit
                    .reserveBytes(logBytes)
                    .thenCompose(
                        unused -> {
                          CompletableFuture<Void> copy = new CompletableFuture<>();
                          runningCopies.add(copy);
                          return copy;
                        }))
        .copyLogs();
  }
}
