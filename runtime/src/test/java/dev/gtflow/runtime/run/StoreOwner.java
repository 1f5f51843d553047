package dev.gtflow.runtime.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.LogService;
import dev.gtflow.storage.RangeReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One epoch of a task in a simulated process: a store, and the log of its manifests. */
final class StoreOwner implements LogOpener {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final SimulatedProcess process;
  final RunContext context;

  private final Simulator simulator;
  private final LogService logService;
  private final long epoch;
  private final int stripeWidth;
  private final SplittableRandom random;
  private final List<Runnable> deferredActions = new ArrayList<>();
  private boolean isBlocked;
  private boolean isSuperseded;

  StoreOwner(
      Simulator simulator,
      MemoryLogStore logs,
      TaskId task,
      long epoch,
      RunSettings settings,
      double readFaultRate,
      long pageCacheBytes) {
    this.simulator = simulator;
    this.epoch = epoch;
    random = simulator.createRandom();
    stripeWidth = 1 + random.nextInt(9);
    process = simulator.startNode(new Peer(task + "@" + epoch, 1), simulator.createDisk());
    logService = logs.createService(process.getMainLoop());
    RunServices services =
        new RunServices(process, createFaultyReader(readFaultRate), pageCacheBytes);
    context =
        new RunContext(
            task,
            new BlockableLoop(process.createLoop("task")),
            random,
            settings,
            services,
            this,
            this::awaitRead,
            () -> {});
  }

  /** The owner keeps running and using its open logs, but the controller lets it open no others. */
  void supersede() {
    isSuperseded = true;
  }

  @Override
  public CompletableFuture<Log> openLog(LogId id) {
    return isSuperseded ? new CompletableFuture<>() : logService.open(id, epoch, () -> {});
  }

  @Override
  public CompletableFuture<Boolean> hasLog(LogId id) {
    return CompletableFuture.completedFuture(logService.exists(id));
  }

  @Override
  public int getMaxStripeWidth() {
    return stripeWidth;
  }

  private void awaitRead(CompletableFuture<?> read) {
    isBlocked = true;
    assertThat(simulator.runUntil(read::isDone, TIMEOUT)).as("a read completes").isTrue();
    isBlocked = false;
    deferredActions.forEach(context.loop()::execute);
    deferredActions.clear();
  }

  /** Delays reads, and corrupts those that are not verified. */
  private RangeReader createFaultyReader(double faultRate) {
    return (ranges, isVerified, isCancelled, callback) ->
        process
            .getMainLoop()
            .schedule(
                random.nextDouble() < faultRate ? random.nextLong(20_000_000) : 0,
                () ->
                    logService
                        .getRangeReader()
                        .readRanges(
                            ranges,
                            isVerified,
                            isCancelled,
                            results ->
                                callback.accept(
                                    results.stream()
                                        .map(
                                            bytes ->
                                                !isVerified && random.nextDouble() < faultRate
                                                    ? flipBit(bytes)
                                                    : bytes)
                                        .toList())));
  }

  private Bytes flipBit(Bytes bytes) {
    byte[] copy = bytes.toArray();
    copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return Bytes.wrap(copy);
  }

  /** The test calls the store between actions. While such a call waits, this loop runs nothing. */
  private final class BlockableLoop implements EventLoop {
    private final EventLoop loop;

    BlockableLoop(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public long nowNanos() {
      return loop.nowNanos();
    }

    @Override
    public void execute(Runnable action) {
      loop.execute(() -> runUnlessBlocked(action));
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable action) {
      return loop.schedule(delayNanos, () -> runUnlessBlocked(action));
    }

    @Override
    public void checkCurrentThread() {
      loop.checkCurrentThread();
    }

    @Override
    public void close() {
      loop.close();
    }

    private void runUnlessBlocked(Runnable action) {
      if (isBlocked) {
        deferredActions.add(action);
      } else {
        action.run();
      }
    }
  }
}
