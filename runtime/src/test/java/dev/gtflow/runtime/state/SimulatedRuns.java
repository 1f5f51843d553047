package dev.gtflow.runtime.state;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.run.LogOpener;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.RunServices;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Creates stores whose runs are in simulated logs. The test's thread acts as the tasks' loop: its
 * reads advance the simulator, and its queued actions run only in {@link #runFor} and {@link
 * #await}.
 */
public final class SimulatedRuns implements EventLoop {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final LogService logs;
  private final RunServices services;
  private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
  private long lastEpoch;
  private boolean areFlushesStalled;

  public SimulatedRuns(long seed) {
    simulator = new Simulator(seed);
    process = simulator.startNode(new Peer("node", 1), simulator.createDisk());
    logs = new MemoryLogStore().createService(process.getMainLoop());
    services = new RunServices(process, logs.getRangeReader(), 64 << 10);
  }

  /** Creates the store of a new epoch of the task with {@code groupId}. */
  public KeyedStore createStore(StateMemory memory, RunSettings settings, int groupId) {
    return createStore(memory, settings, groupId, HashRange.FULL);
  }

  KeyedStore createStore(StateMemory memory, RunSettings settings, int groupId, HashRange range) {
    long epoch = ++lastEpoch;
    LogOpener opener =
        new LogOpener() {
          @Override
          public CompletableFuture<Log> openLog(LogId id) {
            return areFlushesStalled && id.equals(Logged.createLogId(id.task(), Logged.FLUSH_LEVEL))
                ? new CompletableFuture<>()
                : logs.open(id, epoch, () -> {});
          }

          @Override
          public CompletableFuture<Boolean> hasLog(LogId id) {
            return CompletableFuture.completedFuture(logs.exists(id));
          }

          @Override
          public int getMaxStripeWidth() {
            return logs.getMaxStripeWidth();
          }
        };
    RunContext context =
        new RunContext(
            new TaskId(1, groupId, 0),
            this,
            simulator.createRandom(),
            settings,
            services,
            opener,
            read -> simulator.await(read, TIMEOUT),
            () -> {});
    KeyedStore store = new KeyedStore(memory, context, range, context.random().nextLong());
    store.getLog().permitWrites();
    return store;
  }

  /** Keeps later stores from storing any flush, as full disks would. Their merges continue. */
  void stallFlushes() {
    areFlushesStalled = true;
  }

  public void runFor(Duration duration) {
    simulator.runUntil(() -> runActionsUntil(new CompletableFuture<>()), duration);
  }

  public void await(CompletableFuture<Void> future) {
    if (!simulator.runUntil(() -> runActionsUntil(future), TIMEOUT)) {
      throw new AssertionError("the future did not complete within " + TIMEOUT);
    }
    future.join();
  }

  @Override
  public void execute(Runnable action) {
    actions.add(action);
  }

  @Override
  public long nowNanos() {
    return process.getMainLoop().nowNanos();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    return process.getMainLoop().schedule(delayNanos, () -> execute(action));
  }

  @Override
  public void checkCurrentThread() {}

  @Override
  public void close() {}

  private boolean runActionsUntil(CompletableFuture<Void> future) {
    while (!future.isDone() && !actions.isEmpty()) {
      actions.remove().run();
    }
    return future.isDone();
  }
}
