package dev.gtflow.runtime.guard;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory that the JVM releases before any thread gets an {@link OutOfMemoryError}. Tasks wait while
 * it is released, so that it remains for the main loop and for {@link HeapRecovery}.
 */
public final class HeapReserve {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  static final long RESERVE_BYTES =
      Math.min(MAX_HEAP_BYTES / 32, Math.max(16 << 20, MAX_HEAP_BYTES / 256));

  /** Null in a JVM that is no node. */
  private static volatile @Nullable SoftReference<byte[][]> reserve;

  /** Any collection clears it, so that tasks need to look at the heap only after one. */
  private static volatile WeakReference<Object> collectionSentinel = new WeakReference<>(null);

  private static volatile Runnable collectionListener = () -> {};

  private HeapReserve() {}

  /** {@code listener} runs on the first task thread that continues after a garbage collection. */
  static void setCollectionListener(Runnable listener) {
    collectionListener = listener;
  }

  /** Like {@link #isReleased}, but first lets the listener release the reserve. */
  static boolean mustTasksWait() {
    if (collectionSentinel.refersTo(null)) {
      collectionListener.run();
      collectionSentinel = new WeakReference<>(new Object());
    }
    return isReleased();
  }

  /** Also marks the reserve as used, so that the JVM does not release it for its age. */
  public static boolean isReleased() {
    SoftReference<byte[][]> current = reserve;
    return current != null && current.get() == null;
  }

  /** Blocks while the reserve is released, unless {@code isCancelled}. */
  public static void awaitRecovery(BooleanSupplier isCancelled) {
    while (mustTasksWait() && !isCancelled.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  public static void releaseReserve() {
    SoftReference<byte[][]> current = reserve;
    if (current != null) {
      current.clear();
    }
  }

  static void allocateReserve() {
    reserve = new SoftReference<>(new byte[(int) (RESERVE_BYTES / CHUNK_BYTES)][CHUNK_BYTES]);
  }
}
