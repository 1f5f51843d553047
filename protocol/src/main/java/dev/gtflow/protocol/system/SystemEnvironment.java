package dev.gtflow.protocol.system;

import com.sun.management.OperatingSystemMXBean;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.transport.NetworkSettings;
import dev.gtflow.protocol.transport.SocketNetwork;
import dev.gtflow.protocol.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Environment} of a real process: threads, files and sockets. */
public final class SystemEnvironment implements Environment, AutoCloseable {
  /** Loaded on first use, since a client never needs the management classes. */
  private static final class PausingCollectors {
    // ZGC and Shenandoah report their concurrent phases as "Cycles".
    static final List<GarbageCollectorMXBean> BEANS =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
  }

  private static final Logger LOG = LoggerFactory.getLogger(SystemEnvironment.class);

  /** Keyed state may take 40% of the heap, and the collector needs the rest. */
  private final StealMeter stealMeter = new StealMeter(Path.of("/proc/stat"));

  private final CpuMeter cpuMeter =
      new CpuMeter(Path.of("/"), SystemEnvironment::samplePlatformPercent);

  private final MemoryBudget memoryBudget = new MemoryBudget(HeapShares.CURRENT.getBufferBytes());

  private final SecureRandom seedSource = new SecureRandom();
  private final Set<ThreadPoolExecutor> executors = ConcurrentHashMap.newKeySet();
  private final Consumer<Throwable> haltHandler;
  private final @Nullable FileDisk disk;
  private final EventLoopGroup socketLoop;
  private final boolean ownsSocketLoop;
  private final EventLoop mainLoop;
  private final SocketNetwork network;

  private SystemEnvironment(
      NetworkSettings settings,
      @Nullable FileDisk disk,
      @Nullable EventLoopGroup sharedLoop,
      Consumer<Throwable> haltHandler)
      throws IOException {
    this.disk = disk;
    this.haltHandler = haltHandler;
    ownsSocketLoop = sharedLoop == null;
    socketLoop = sharedLoop == null ? Sockets.createMainLoop() : sharedLoop;
    mainLoop = new ExecutorLoop(socketLoop.next(), this::close, haltHandler);
    mainLoop.execute(() -> Futures.setThreadErrorHandler(haltHandler));
    try {
      network =
          new SocketNetwork(
              settings, socketLoop, mainLoop, this::wrapIoLoop, memoryBudget, haltHandler);
      network.listen();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Locks the data directory and listens. {@link #halt} exits the JVM with status 1. */
  public static SystemEnvironment createForNode(NetworkSettings settings, Path dataDirectory)
      throws IOException {
    return createForNode(settings, dataDirectory, SystemEnvironment::exitJvm);
  }

  /** Locks the data directory and listens. {@code haltHandler} may be called on any thread. */
  public static SystemEnvironment createForNode(
      NetworkSettings settings, Path dataDirectory, Consumer<Throwable> haltHandler)
      throws IOException {
    return new SystemEnvironment(settings, new FileDisk(dataDirectory), null, haltHandler);
  }

  /** Creates an environment without a disk. The JVM is the user's, so halting is left to them. */
  public static SystemEnvironment createForClient(
      NetworkSettings settings, Consumer<Throwable> haltHandler) throws IOException {
    return new SystemEnvironment(settings, null, null, haltHandler);
  }

  /**
   * Creates a client's environment that has sockets of its own on this environment's main loop.
   * Only closing this environment closes them.
   */
  public SystemEnvironment createForChildClient(NetworkSettings settings) throws IOException {
    return new SystemEnvironment(settings, null, socketLoop, haltHandler);
  }

  @Override
  public EventLoop getMainLoop() {
    return mainLoop;
  }

  /** Returns the main loop as Netty sees it, so that other servers can share its thread. */
  public EventLoopGroup getSocketLoop() {
    return socketLoop;
  }

  @Override
  public EventLoop createLoop(String name) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1,
            action -> {
              Thread thread = new Thread(action, name);
              thread.setDaemon(true);
              return thread;
            });
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executors.removeIf(ThreadPoolExecutor::isTerminated);
    executors.add(executor);
    return new ExecutorLoop(executor, executor::shutdown, haltHandler);
  }

  /** Ends every loop except the main one after its present action, as a crash would. */
  public void stopLoops() {
    for (ThreadPoolExecutor executor : executors) {
      executor.shutdown();
      executor.getQueue().clear();
    }
  }

  /** Waits until the loops that {@link #stopLoops} ended no longer use the disk. */
  public void awaitStoppedLoops() throws InterruptedException {
    for (ThreadPoolExecutor executor : executors) {
      executor.shutdownNow();
      executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(seedSource.nextLong());
  }

  @Override
  public int readMillicores() {
    return cpuMeter.readMillicores();
  }

  @Override
  public int sampleCpuPercent() {
    return cpuMeter.samplePercent();
  }

  private static int samplePlatformPercent() {
    return (int)
        Math.max(
            0, 100 * ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  }

  @Override
  public int sampleStealPercent() {
    return stealMeter.samplePercent(System.nanoTime());
  }

  @Override
  public long getCollectorPauseNanos() {
    long pauseMillis = 0;
    for (GarbageCollectorMXBean collector : PausingCollectors.BEANS) {
      pauseMillis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(pauseMillis);
  }

  @Override
  public Disk getDisk() {
    return Objects.requireNonNull(disk, "a client has no data directory");
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public void halt(Throwable cause) {
    haltHandler.accept(cause);
  }

  /** Closes every socket and stops the main loop. Other loops are closed by their creators. */
  @Override
  public void close() {
    if (!ownsSocketLoop) {
      return;
    }
    boolean isOnLoop = socketLoop.next().inEventLoop();
    socketLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isOnLoop) {
      socketLoop.terminationFuture().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
    if (disk != null) {
      disk.close();
    }
  }

  private EventLoop wrapIoLoop(EventLoopGroup group) {
    return new ExecutorLoop(
        group.next(), () -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS), haltHandler);
  }

  private static void exitJvm(Throwable cause) {
    try {
      LOG.error("stopping the node: {}", cause.getMessage(), cause);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
