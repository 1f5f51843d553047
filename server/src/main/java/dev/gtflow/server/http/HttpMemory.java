package dev.gtflow.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.MemoryBudget;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Lends the memory of request bodies and replies. Large and small ones have separate pools, so that
 * backlogs do not delay live clients. When a pool is exhausted, new transfers wait, and those that
 * their clients have stalled are aborted. HTTP thread only.
 */
final class HttpMemory {
  static final int MAX_SMALL_BYTES = 256 << 10;

  /** A transfer that does not advance by this much within the timeout is stalled. */
  private static final int MIN_PROGRESS_BYTES = 32 << 10;

  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Other components free memory, and transfers stall, without notice. */
  private static final long POLL_MILLIS = 100;

  /** The sockets are read between polls, so a pause of this process is not taken for a stall. */
  private static final int MIN_STALLED_POLL_COUNT = 3;

  /**
   * Fast transfers finish within this time, and more of them at once would only lengthen garbage
   * collections. Slow ones do not count for longer, so they can still fill the pool.
   */
  private static final long FAST_TRANSFER_NANOS = SECONDS.toNanos(4);

  private static final long MAX_FAST_LARGE_BYTES = 40 << 20;

  private record Waiter(Lease lease, long byteCount, long arrivalNumber, Runnable onGranted) {
    long getSizeClass() {
      return Long.highestOneBit(byteCount - 1);
    }
  }

  private static final class Pool {
    final MemoryBudget budget;
    final NavigableSet<Waiter> waiters =
        new TreeSet<>(
            Comparator.comparingLong(Waiter::getSizeClass)
                .thenComparingLong(Waiter::arrivalNumber));

    /** The leases that wait for their clients, in the order of their last progress. */
    final Set<Lease> transfers = new LinkedHashSet<>();

    boolean isPollScheduled;

    Pool(MemoryBudget budget) {
      this.budget = budget;
    }
  }

  private final ScheduledExecutorService executor;
  private final Pool smallPool;
  private final Pool largePool;

  /** How many leases hold each reply body, which counts once however many clients receive it. */
  private final IdentityHashMap<byte[], Integer> holderCounts = new IdentityHashMap<>();

  private final Set<Lease> recentLargeLeases = new LinkedHashSet<>();
  private long waiterCount;
  private long pollCount;

  HttpMemory(MemoryBudget budget, ScheduledExecutorService executor) {
    this.executor = executor;
    smallPool = new Pool(budget.createShare());
    largePool = new Pool(budget.createShare());
  }

  Lease createLease() {
    return new Lease();
  }

  private Pool selectPool(long byteCount) {
    return byteCount <= MAX_SMALL_BYTES ? smallPool : largePool;
  }

  private long sumRecentLargeBytes() {
    recentLargeLeases.removeIf(
        lease -> System.nanoTime() - lease.grantNanos >= FAST_TRANSFER_NANOS);
    return recentLargeLeases.stream().mapToLong(lease -> lease.heldBytes).sum();
  }

  private void serveWaiters(Pool pool) {
    while (!pool.waiters.isEmpty() || pool.budget.getAvailableBytes() == 0) {
      Waiter waiter = pool.waiters.isEmpty() ? null : pool.waiters.first();
      if (waiter != null && waiter.lease().tryResize(waiter.byteCount())) {
        waiter.lease().cancelWait();
        executor.execute(waiter.onGranted());
      } else if (!abortStalledTransfer(pool)) {
        schedulePoll(pool);
        return;
      }
    }
  }

  private boolean abortStalledTransfer(Pool pool) {
    Lease lease = pool.transfers.isEmpty() ? null : pool.transfers.iterator().next();
    if (lease == null
        || System.nanoTime() - lease.progressNanos < STALL_TIMEOUT_NANOS
        || pollCount - lease.progressPollCount < MIN_STALLED_POLL_COUNT) {
      return false;
    }
    executor.execute(requireNonNull(lease.abortAction));
    lease.cancelWait();
    lease.endTransfer();
    lease.moveBytes(0);
    return true;
  }

  private void schedulePoll(Pool pool) {
    if (!pool.isPollScheduled && !(pool.waiters.isEmpty() && pool.transfers.isEmpty())) {
      pool.isPollScheduled = true;
      executor.schedule(
          () -> {
            pool.isPollScheduled = false;
            pollCount++;
            serveWaiters(pool);
          },
          POLL_MILLIS,
          MILLISECONDS);
    }
  }

  /** The memory of one body or reply at a time. */
  final class Lease {
    private long heldBytes;
    private byte @Nullable [] replyBody;
    private @Nullable Waiter waiter;
    private @Nullable Runnable abortAction;
    private long grantNanos;
    private long progressNanos;
    private long progressPollCount;
    private long progressBytes;

    /** Grows to {@code byteCount} and returns true, or returns false and calls back later. */
    boolean growTo(long byteCount, Runnable onGranted) {
      Pool pool = selectPool(byteCount);
      if (byteCount <= heldBytes || (pool.waiters.isEmpty() && tryResize(byteCount))) {
        return true;
      }
      cancelWait();
      waiter = new Waiter(this, byteCount, waiterCount++, onGranted);
      pool.waiters.add(waiter);
      serveWaiters(pool);
      return false;
    }

    /** Ends any wait or transfer, and holds {@code byteCount}, which is already allocated. */
    void resetTo(long byteCount) {
      Pool previousPool = selectPool(heldBytes);
      cancelWait();
      endTransfer();
      moveBytes(byteCount);
      serveWaiters(previousPool);
    }

    /** Like {@link #resetTo}, for a body that other replies may share. */
    void holdReply(byte[] body) {
      resetTo(0);
      heldBytes = body.length;
      replyBody = body;
      if (holderCounts.merge(body, 1, Integer::sum) == 1) {
        selectPool(heldBytes).budget.acquireBytes(heldBytes);
      }
    }

    /** From now on the client sets the pace. {@code onStalled} runs if the memory is taken back. */
    void beginTransfer(Runnable onStalled) {
      abortAction = onStalled;
      recordProgress(MIN_PROGRESS_BYTES);
      serveWaiters(selectPool(heldBytes));
    }

    void recordProgress(int byteCount) {
      progressBytes += byteCount;
      if (progressBytes >= MIN_PROGRESS_BYTES && abortAction != null) {
        progressBytes = 0;
        progressNanos = System.nanoTime();
        progressPollCount = pollCount;
        selectPool(heldBytes).transfers.remove(this);
        selectPool(heldBytes).transfers.add(this);
      }
    }

    private void endTransfer() {
      selectPool(heldBytes).transfers.remove(this);
      abortAction = null;
    }

    private void cancelWait() {
      if (waiter != null) {
        selectPool(waiter.byteCount()).waiters.remove(waiter);
        waiter = null;
      }
    }

    private boolean tryResize(long byteCount) {
      Pool pool = selectPool(byteCount);
      long ownBytes = pool.equals(selectPool(heldBytes)) ? heldBytes : 0;
      // The only lease of a pool may exceed it, or a small heap could never take a large body.
      boolean isAvailable =
          byteCount - ownBytes <= pool.budget.getAvailableBytes()
              || pool.budget.getUsedBytes() == ownBytes;
      boolean isLarge = pool.equals(largePool);
      if (!isAvailable || (isLarge && sumRecentLargeBytes() + byteCount > MAX_FAST_LARGE_BYTES)) {
        return false;
      }
      moveBytes(byteCount);
      if (isLarge) {
        grantNanos = System.nanoTime();
        recentLargeLeases.add(this);
      }
      return true;
    }

    private void moveBytes(long byteCount) {
      Pool previousPool = selectPool(heldBytes);
      if (replyBody == null
          || holderCounts.computeIfPresent(
                  replyBody, (body, count) -> count == 1 ? null : count - 1)
              == null) {
        previousPool.budget.releaseBytes(heldBytes);
      }
      replyBody = null;
      if (byteCount == 0) {
        recentLargeLeases.remove(this);
      }
      heldBytes = byteCount;
      selectPool(byteCount).budget.acquireBytes(byteCount);
      if (!previousPool.equals(selectPool(byteCount)) && previousPool.transfers.remove(this)) {
        recordProgress(MIN_PROGRESS_BYTES);
      }
    }
  }
}
