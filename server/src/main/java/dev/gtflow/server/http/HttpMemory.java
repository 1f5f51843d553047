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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends the memory of request bodies and replies. Large and small ones have separate pools, so that
 * backlogs do not delay live clients. When a pool is exhausted, new transfers wait, and those that
 * their clients or the cluster have stalled are aborted. The repeats of the latter have a third
 * pool, so that they delay only each other. HTTP thread only.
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

  /** A body that has no reply after this long yields its memory to one that waits. */
  private static final long HANDLING_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A waiter overtakes those of twice its size that have waited for less than this. */
  private static final long OVERTAKING_NANOS = SECONDS.toNanos(3);

  private static final int MIN_SIZE_CLASS_BYTES = 16 << 10;
  private static final int MAX_STALLED_PRODUCER_COUNT = 1 << 16;

  private record Waiter(
      Lease lease, long byteCount, long arrivalNanos, long arrivalNumber, Runnable onGranted) {
    long computeDueNanos() {
      int sizeClass = Long.SIZE - Long.numberOfLeadingZeros((byteCount - 1) / MIN_SIZE_CLASS_BYTES);
      return arrivalNanos + sizeClass * OVERTAKING_NANOS;
    }
  }

  private static final class Pool {
    final MemoryBudget budget;
    final NavigableSet<Waiter> waiters =
        new TreeSet<>(
            Comparator.comparingLong(Waiter::computeDueNanos)
                .thenComparingLong(Waiter::arrivalNumber));

    /** The leases that wait for their clients, in the order of their last progress. */
    final Set<Lease> transfers = new LinkedHashSet<>();

    /** The leases that wait for their handlers, oldest first. */
    final Set<Lease> handledBodies = new LinkedHashSet<>();

    boolean isPollScheduled;

    Pool(MemoryBudget budget) {
      this.budget = budget;
    }
  }

  private final ScheduledExecutorService executor;
  private final Pool smallPool;
  private final Pool largePool;
  private final Pool stalledPool;
  private final LongSupplier nanoClock;

  /** The producers whose last request timed out, oldest first. */
  private final Set<Integer> stalledProducerHashes = new LinkedHashSet<>();

  /** How many leases hold each reply body, which counts once however many clients receive it. */
  private final IdentityHashMap<byte[], Integer> holderCounts = new IdentityHashMap<>();

  private final Set<Lease> recentLargeLeases = new LinkedHashSet<>();
  private long waiterCount;
  private long pollCount;

  HttpMemory(MemoryBudget budget, ScheduledExecutorService executor, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.executor = executor;
    smallPool = new Pool(budget.createShare());
    largePool = new Pool(budget.createShare());
    stalledPool = new Pool(budget.createShare());
  }

  Lease createLease() {
    return new Lease();
  }

  private long sumRecentLargeBytes() {
    recentLargeLeases.removeIf(
        lease -> nanoClock.getAsLong() - lease.grantNanos >= FAST_TRANSFER_NANOS);
    return recentLargeLeases.stream().mapToLong(lease -> lease.heldBytes).sum();
  }

  private void serveWaiters(Pool pool) {
    while (!pool.waiters.isEmpty() || pool.budget.getAvailableBytes() == 0) {
      Waiter waiter = pool.waiters.isEmpty() ? null : pool.waiters.first();
      if (waiter != null && waiter.lease().tryResize(waiter.byteCount())) {
        waiter.lease().cancelWait();
        executor.execute(waiter.onGranted());
      } else if (!abortStalledTransfer(pool)) {
        if (waiter != null
            && nanoClock.getAsLong() - waiter.arrivalNanos() >= STALL_TIMEOUT_NANOS) {
          abortStalledHandlers(pool);
        }
        schedulePoll(pool);
        return;
      }
    }
  }

  private boolean abortStalledTransfer(Pool pool) {
    Lease lease = pool.transfers.isEmpty() ? null : pool.transfers.iterator().next();
    if (lease == null
        || nanoClock.getAsLong() - lease.progressNanos < STALL_TIMEOUT_NANOS
        || pollCount - lease.progressPollCount < MIN_STALLED_POLL_COUNT) {
      return false;
    }
    executor.execute(requireNonNull(lease.abortAction));
    lease.cancelWait();
    lease.endTransfer();
    lease.moveBytes(0);
    return true;
  }

  /** Each frees its memory with its error reply. */
  private void abortStalledHandlers(Pool pool) {
    while (!pool.handledBodies.isEmpty()
        && pool.handledBodies.iterator().next().isHandlingOverdue()) {
      Lease lease = pool.handledBodies.iterator().next();
      executor.execute(requireNonNull(lease.abortAction));
      lease.endTransfer();
    }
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
    private long handlingStartNanos;
    private int producerHash;
    private boolean hasBody;
    private boolean isStalled;

    /** Selects the pool for the body of a producer's request. */
    void beginRequest(int requestProducerHash) {
      resetTo(0);
      producerHash = requestProducerHash;
      hasBody = false;
      isStalled = stalledProducerHashes.contains(producerHash);
    }

    boolean isStalled() {
      return isStalled;
    }

    /** From now on the cluster sets the pace. {@code onStalled} must lead to a reply. */
    void beginHandling(Runnable onStalled) {
      abortAction = onStalled;
      hasBody = true;
      handlingStartNanos = nanoClock.getAsLong();
      selectPool(heldBytes).handledBodies.add(this);
    }

    void recordOutcome(boolean isUnavailable) {
      if (!isUnavailable) {
        stalledProducerHashes.remove(producerHash);
      } else if (isHandlingOverdue()
          && stalledProducerHashes.add(producerHash)
          && stalledProducerHashes.size() > MAX_STALLED_PRODUCER_COUNT) {
        stalledProducerHashes.remove(stalledProducerHashes.iterator().next());
      }
    }

    /** Grows to {@code byteCount} and returns true, or returns false and calls back later. */
    boolean growTo(long byteCount, Runnable onGranted) {
      Pool pool = selectPool(byteCount);
      if (byteCount <= heldBytes || (pool.waiters.isEmpty() && tryResize(byteCount))) {
        return true;
      }
      cancelWait();
      waiter = new Waiter(this, byteCount, nanoClock.getAsLong(), waiterCount++, onGranted);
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
      isStalled = false;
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
        progressNanos = nanoClock.getAsLong();
        progressPollCount = pollCount;
        selectPool(heldBytes).transfers.remove(this);
        selectPool(heldBytes).transfers.add(this);
      }
    }

    private Pool selectPool(long byteCount) {
      if (isStalled) {
        return stalledPool;
      }
      return byteCount <= MAX_SMALL_BYTES ? smallPool : largePool;
    }

    private boolean isHandlingOverdue() {
      return hasBody && nanoClock.getAsLong() - handlingStartNanos >= HANDLING_TIMEOUT_NANOS;
    }

    private void endTransfer() {
      selectPool(heldBytes).handledBodies.remove(this);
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
        grantNanos = nanoClock.getAsLong();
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
