package dev.gtflow.bench.fault;

import dev.gtflow.protocol.admin.TaskSummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Waits for a job's progress, and fails early if a suspended task prevents it. */
final class ProgressPoller {
  private final Supplier<List<TaskSummary>> taskFetcher;
  private final long checkIntervalNanos;

  /** A status request loads every node, so tasks are fetched once per {@code checkInterval}. */
  ProgressPoller(Supplier<List<TaskSummary>> taskFetcher, Duration checkInterval) {
    this.taskFetcher = taskFetcher;
    checkIntervalNanos = checkInterval.toNanos();
  }

  <T> T pollUntilPresent(
      String description, Duration timeout, long intervalMillis, Supplier<Optional<T>> query)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long lastCheckNanos = startNanos;
    List<String> suspensions = List.of();
    Optional<T> result = query.get();
    while (result.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
      if (System.nanoTime() - lastCheckNanos >= checkIntervalNanos) {
        suspensions = checkSuspensions(description, suspensions);
        lastCheckNanos = System.nanoTime();
      }
      Thread.sleep(intervalMillis);
      result = query.get();
    }
    return result.orElseThrow(
        () ->
            new IllegalStateException(
                "expected " + description + " within " + timeout.toSeconds() + " s"));
  }

  /** Only a repeated suspension fails, because a task resumes when its blocked code returns. */
  private List<String> checkSuspensions(String description, List<String> previousSuspensions) {
    List<String> suspensions =
        taskFetcher.get().stream()
            .filter(task -> task.state().equals("suspended"))
            .map(task -> task.name() + " is suspended: " + task.stallCause())
            .toList();
    for (String suspension : suspensions) {
      if (previousSuspensions.contains(suspension)) {
        throw new IllegalStateException("expected " + description + ", but " + suspension);
      }
    }
    return suspensions;
  }
}
