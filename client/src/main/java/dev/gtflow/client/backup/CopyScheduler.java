package dev.gtflow.client.backup;

import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Copies several logs at once. Each split or merge leaves small logs, whose copies take round trips
 * but little memory, so many of those overlap, and only a few large ones. Main loop only.
 */
final class CopyScheduler {
  private static final int MAX_LOG_COUNT = 32;
  private static final int MAX_LARGE_LOG_COUNT = 4;
  private static final int MAX_SMALL_LOG_BYTES = 1 << 20;

  /** One log's share of the memory. */
  final class Permit {
    private long byteCount;
    private Optional<CompletableFuture<Void>> grant = Optional.empty();

    /** Counts {@code addedBytes} of the log, and returns a future for when its copy may go on. */
    CompletableFuture<Void> reserveBytes(long addedBytes) {
      byteCount += addedBytes;
      if (byteCount > MAX_SMALL_LOG_BYTES && grant.isEmpty()) {
        grant = Optional.of(new CompletableFuture<>());
        waitingGrants.add(grant.get());
        completeGrants();
      }
      return grant.orElseGet(() -> CompletableFuture.completedFuture(null));
    }
  }

  private final EventLoop loop;
  private final Deque<LogRange> waitingRanges;
  private final BiFunction<LogRange, Permit, CompletableFuture<?>> copier;
  private final Deque<CompletableFuture<Void>> waitingGrants = new ArrayDeque<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int logCount;
  private int largeLogCount;
  private Optional<Throwable> failure = Optional.empty();

  CopyScheduler(
      EventLoop loop,
      List<LogRange> ranges,
      BiFunction<LogRange, Permit, CompletableFuture<?>> copier) {
    this.loop = loop;
    waitingRanges = new ArrayDeque<>(ranges);
    this.copier = copier;
  }

  /** After a failure, the result waits only for the logs that are being copied. */
  CompletableFuture<Void> copyLogs() {
    startCopies();
    return result;
  }

  private void startCopies() {
    for (; logCount < MAX_LOG_COUNT && !waitingRanges.isEmpty() && failure.isEmpty(); logCount++) {
      Permit permit = new Permit();
      CompletableFuture.completedFuture(waitingRanges.remove())
          .thenCompose(range -> copier.apply(range, permit))
          .whenCompleteAsync(
              (unused, cause) -> finishCopy(permit, Optional.ofNullable(cause)), loop);
    }
    if (logCount == 0) {
      failure.ifPresentOrElse(result::completeExceptionally, () -> result.complete(null));
    }
  }

  private void finishCopy(Permit permit, Optional<Throwable> cause) {
    failure = failure.or(() -> cause);
    logCount--;
    if (permit.grant.filter(CompletableFuture::isDone).isPresent()) {
      largeLogCount--;
    }
    completeGrants();
    startCopies();
  }

  private void completeGrants() {
    while (!waitingGrants.isEmpty()
        && (largeLogCount < MAX_LARGE_LOG_COUNT || failure.isPresent())) {
      CompletableFuture<Void> grant = waitingGrants.remove();
      largeLogCount++;
      failure.ifPresentOrElse(grant::completeExceptionally, () -> grant.complete(null));
    }
  }
}
