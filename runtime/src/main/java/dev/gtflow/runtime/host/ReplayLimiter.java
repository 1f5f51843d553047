package dev.gtflow.runtime.host;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.checkpoint.TaskLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Bounds the tasks of a node that replay their checkpoint logs concurrently. Main loop only. */
final class ReplayLimiter {
  /** A replay holds the page that it applies, the next one, and the shards of hedged reads. */
  private static final long BYTES_PER_REPLAY = 6L * TaskLog.RESTORE_PAGE_BYTES;

  /** The pages of more replays could overflow one server's send queue. */
  private static final int MAX_PERMIT_COUNT = 12;

  private static final int MIN_PERMIT_COUNT = 2;
  private static final long STALL_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Request(BooleanSupplier isStalled, Runnable onAcquired) {}

  private final EventLoop loop;
  private final long permitCount;
  private final Deque<Request> waiting = new ArrayDeque<>();
  private final List<Request> admitted = new ArrayList<>();
  private Cancellable poll = Cancellable.NONE;

  ReplayLimiter(EventLoop loop, long budgetBytes) {
    this.loop = loop;
    permitCount =
        Math.max(MIN_PERMIT_COUNT, Math.min(MAX_PERMIT_COUNT, budgetBytes / BYTES_PER_REPLAY));
  }

  /**
   * Runs {@code onAcquired} when a permit is free. Cancelling the result releases the permit.
   *
   * @param isStalled whether the log waits for servers to return; it then delays no other replay
   */
  Cancellable requestPermit(BooleanSupplier isStalled, Runnable onAcquired) {
    Request request = new Request(isStalled, onAcquired);
    waiting.add(request);
    admitRequests();
    return () -> {
      waiting.remove(request);
      admitted.remove(request);
      admitRequests();
    };
  }

  private void admitRequests() {
    long activeCount = admitted.stream().filter(each -> !each.isStalled().getAsBoolean()).count();
    for (; activeCount < permitCount && !waiting.isEmpty(); activeCount++) {
      Request request = waiting.remove();
      admitted.add(request);
      request.onAcquired().run();
    }
    poll.cancel();
    if (!waiting.isEmpty()) {
      poll = loop.schedule(STALL_POLL_NANOS, this::admitRequests);
    }
  }
}
