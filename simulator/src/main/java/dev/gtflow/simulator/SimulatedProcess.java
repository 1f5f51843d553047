package dev.gtflow.simulator;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a node or client. An exception that escapes from any of its loops fails the test. */
public final class SimulatedProcess implements Environment {
  private static final ThreadLocal<@Nullable SimulatedProcess> RUNNING = new ThreadLocal<>();

  private final Simulator simulator;
  private final SimulatedDisk disk;
  private final SimulatedLoop mainLoop;
  private final SimulatedEndpoint endpoint;
  private final List<Runnable> resumeActions = new ArrayList<>();
  private final List<CompletableFuture<Void>> wakeUps = new ArrayList<>();
  private final Set<SimulatedLoop> openLoops = new LinkedHashSet<>();
  private Consumer<Throwable> haltHandler = this::failTest;
  private MemoryBudget memoryBudget = new MemoryBudget(768 << 20);
  private long clockOffsetMillis;
  private long monotonicOffsetNanos;
  private int millicores = 1000;
  private int cpuPercent;
  private int stealPercent;
  private long collectorPauseNanos;
  private long actionCostNanos;
  private long cpuIdleNanos;
  private boolean isAlive = true;
  private boolean isPaused;

  SimulatedProcess(Simulator simulator, Peer address, Principal principal, SimulatedDisk disk) {
    this.simulator = simulator;
    this.disk = disk;
    mainLoop = new SimulatedLoop(simulator, this);
    endpoint = simulator.getNetwork().attach(address, principal, mainLoop);
    disk.setPowerSwitch(this::losePower);
  }

  /** Returns the process whose action is running on this thread, to label log messages. */
  public static Optional<SimulatedProcess> findRunning() {
    return Optional.ofNullable(RUNNING.get());
  }

  public Simulator getSimulator() {
    return simulator;
  }

  @Override
  public EventLoop getMainLoop() {
    return mainLoop;
  }

  @Override
  public EventLoop createLoop(String name) {
    openLoops.removeIf(SimulatedLoop::isClosed);
    SimulatedLoop loop = new SimulatedLoop(simulator, this);
    openLoops.add(loop);
    return loop;
  }

  @Override
  public long getWallClockMillis() {
    return simulator.getWallClockMillis() + clockOffsetMillis;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Call it before creating the components of this process. */
  public void setMemoryLimit(long limitBytes) {
    memoryBudget = new MemoryBudget(limitBytes);
  }

  @Override
  public RandomGenerator createRandom() {
    return simulator.createRandom();
  }

  @Override
  public int readMillicores() {
    return millicores;
  }

  /** Changes only what the process measures, and not its speed. */
  public void setMillicores(int newMillicores) {
    millicores = newMillicores;
  }

  @Override
  public int sampleCpuPercent() {
    return cpuPercent;
  }

  @Override
  public int sampleStealPercent() {
    return stealPercent;
  }

  /** Changes only what the process measures, and not its speed. */
  public void setStealPercent(int percent) {
    stealPercent = percent;
  }

  @Override
  public long getCollectorPauseNanos() {
    return collectorPauseNanos;
  }

  /** Reports that much more time as collections, without pausing the process. */
  public void addCollectorPause(Duration pause) {
    collectorPauseNanos += pause.toNanos();
  }

  /** Gives all loops one shared core, which each action occupies for {@code actionCost}. */
  public void limitCpu(Duration actionCost) {
    actionCostNanos = actionCost.toNanos();
  }

  /** Queues an action for the limited core, and returns the time until it has had its turn. */
  long reserveCpuNanos() {
    if (actionCostNanos == 0) {
      return 0;
    }
    cpuIdleNanos = Math.max(cpuIdleNanos, simulator.nowNanos()) + actionCostNanos;
    return cpuIdleNanos - simulator.nowNanos();
  }

  public void setCpuPercent(int percent) {
    cpuPercent = percent;
  }

  @Override
  public SimulatedDisk getDisk() {
    return disk;
  }

  @Override
  public Network getNetwork() {
    return endpoint;
  }

  @Override
  public void halt(Throwable cause) {
    if (isAlive) {
      kill();
      haltHandler.accept(cause);
    }
  }

  /** Replaces the default reaction to {@link #halt}, which is to fail the test. */
  public void setHaltHandler(Consumer<Throwable> handler) {
    haltHandler = handler;
  }

  /** Returns the actions that wait on loops other than the main loop. */
  public List<Runnable> listQueuedActions() {
    return openLoops.stream().flatMap(loop -> loop.getQueuedActions().stream()).toList();
  }

  public Peer getAddress() {
    return endpoint.getLocalPeer();
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns how many frames this process has sent and received. */
  public long getFrameCount() {
    return endpoint.getFrameCount();
  }

  /** Acts as SIGKILL: peers see their connections reset, and unsynced writes stay in the cache. */
  public void kill() {
    if (isAlive) {
      isAlive = false;
      endpoint.close(true);
      wakeBlockedActions();
    }
  }

  /**
   * Cuts the power: the address is silent until a restart, and unsynced writes are lost or torn.
   */
  public void losePower() {
    isAlive = false;
    endpoint.close(false);
    disk.dropUnsyncedWrites();
    wakeBlockedActions();
  }

  /** Acts as SIGSTOP: timers and inbound frames wait. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    resumeActions.forEach(Runnable::run);
    resumeActions.clear();
  }

  public void stepWallClock(Duration step) {
    clockOffsetMillis += step.toMillis();
  }

  /**
   * Gives the monotonic clock an origin of its own. Call it before the process reads that clock.
   */
  public void setMonotonicOffset(Duration offset) {
    monotonicOffsetNanos = offset.toNanos();
  }

  /** Makes new connections to this address reach this process instead of its duplicate. */
  public void rebindAddress() {
    simulator.getNetwork().bindAddress(endpoint);
  }

  long getMonotonicNanos() {
    return simulator.nowNanos() + monotonicOffsetNanos;
  }

  void runOnResume(Runnable action) {
    resumeActions.add(action);
  }

  /** A blocked action holds a thread, which must end with the process. */
  void completeAtExit(CompletableFuture<Void> wakeUp) {
    wakeUps.removeIf(CompletableFuture::isDone);
    wakeUps.add(wakeUp);
  }

  private void wakeBlockedActions() {
    wakeUps.forEach(wakeUp -> wakeUp.complete(null));
  }

  boolean isRunningAction() {
    return RUNNING.get() == this;
  }

  void runAction(Runnable action) {
    RUNNING.set(this);
    try {
      action.run();
    } catch (PowerLoss | RuntimeException e) {
      if (isAlive) {
        failTest(e);
      }
    } finally {
      RUNNING.set(null);
    }
  }

  private void failTest(Throwable cause) {
    throw new AssertionError("process " + getAddress() + " halted: " + cause, cause);
  }
}
