package dev.gtflow.runtime.run.compaction;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A node's compaction loops, which start at their first use. It bounds the merges of logged runs
 * that are in progress, and so their memory and temporary disk space. Thread-safe.
 */
public final class CompactionPool {
  private static final int LOOP_COUNT = 2;

  /** More than the loops, because a merge often waits for reads and appends. */
  private static final int MAX_PERMIT_COUNT = 4;

  /** A merge buffers up to 8 MiB, and all merges may take a third as much as the node's buffers. */
  private static final long BUDGET_BYTES_PER_PERMIT = 24 << 20;

  private final int permitCount;

  private final Function<String, EventLoop> loopFactory;
  private final List<EventLoop> loops = new ArrayList<>();

  /** The first {@link #permitCount} hold the permits. */
  private final List<Permit> requests = new ArrayList<>();

  private int nextLoopIndex;

  public CompactionPool(Function<String, EventLoop> loopFactory, long bufferBudgetBytes) {
    permitCount =
        (int) Math.max(1, Math.min(MAX_PERMIT_COUNT, bufferBudgetBytes / BUDGET_BYTES_PER_PERMIT));
    this.loopFactory = loopFactory;
  }

  /** Returns a loop for one merge. Those of inline runs are short, and need only the first. */
  public synchronized EventLoop selectLoop(CompactionPlan.Kind kind) {
    int index = 0;
    if (kind != CompactionPlan.Kind.INLINE) {
      index = nextLoopIndex;
      nextLoopIndex = (index + 1) % LOOP_COUNT;
    }
    if (index == loops.size()) {
      loops.add(loopFactory.apply("compaction-" + index));
    }
    return loops.get(index);
  }

  /**
   * {@code onGranted} runs on any thread, and must not block. Cancelling the result withdraws the
   * request, or releases its permit.
   */
  public synchronized Cancellable requestPermit(Runnable onGranted) {
    Permit permit = new Permit(onGranted);
    requests.add(permit);
    if (requests.size() <= permitCount) {
      onGranted.run();
    }
    return permit;
  }

  private synchronized void releasePermit(Permit permit) {
    boolean wasGranted = requests.indexOf(permit) < permitCount;
    if (requests.remove(permit) && wasGranted && requests.size() >= permitCount) {
      requests.get(permitCount - 1).onGranted.run();
    }
  }

  private final class Permit implements Cancellable {
    private final Runnable onGranted;

    Permit(Runnable onGranted) {
      this.onGranted = onGranted;
    }

    @Override
    public void cancel() {
      releasePermit(this);
    }
  }
}
