package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves sockets from a busy loop to I/O loops, and back once the main loop could serve them all. A
 * frame on an I/O loop costs another wake-up, so a node that needs none has none. Main loop only.
 * See journal/io-loops.md.
 */
final class SocketBalancer {
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private static final int IDLE_PERIOD_COUNT = 20;

  private static final Logger LOG = LoggerFactory.getLogger(SocketBalancer.class);

  /** Shares of a core. One loop needs less than the sum of several, so returned sockets stay. */
  private static final double MIN_BUSY_SHARE = 0.5;

  private static final double MAX_IDLE_SHARE = 0.3;

  /**
   * About a seventh of a core. With less, a busy main loop has other work, such as the wake-ups of
   * a latency target, and I/O loops would only add to those.
   */
  private static final long MIN_WORK_BYTES_PER_PERIOD = 60 << 20;

  /** Bounds the main loop's time for one period's moves. */
  private static final int MAX_MOVE_COUNT = 1024;

  /** What one loop did in the last period. */
  private static final class Usage {
    final SocketLoop loop;
    long cpuNanos;
    double share;
    long workBytes;

    Usage(SocketLoop loop) {
      this.loop = loop;
    }
  }

  private record Demand(Connection connection, SocketLoop loop, long workBytes) {}

  private final int maxIoLoopCount;
  private final Supplier<SocketLoop> loopFactory;
  private final Supplier<List<Connection>> connections;
  private final ToLongFunction<Thread> cpuClock;
  private final LongSupplier workCounter;

  /** The main loop is the first. */
  private final List<Usage> usages = new ArrayList<>();

  private long sampleNanos;
  private long sampleWorkBytes;
  private boolean wasBusy;
  private boolean hasMovedSockets;
  private int idlePeriodCount;

  /** {@code workCounter} returns the {@linkplain FrameSocket#takeWorkBytes work} of all sockets. */
  SocketBalancer(
      SocketLoop mainLoop,
      int maxIoLoopCount,
      Supplier<SocketLoop> loopFactory,
      Supplier<List<Connection>> connections,
      ToLongFunction<Thread> cpuClock,
      LongSupplier workCounter) {
    this.workCounter = workCounter;
    this.maxIoLoopCount = maxIoLoopCount;
    this.loopFactory = loopFactory;
    this.connections = connections;
    this.cpuClock = cpuClock;
    usages.add(new Usage(mainLoop));
  }

  /** Returns 0 on a JVM that does not measure the CPU time of threads. */
  static long readCpuNanos(Thread thread) {
    var threads = ManagementFactory.getThreadMXBean();
    return threads.isThreadCpuTimeSupported() ? threads.getThreadCpuTime(thread.getId()) : 0;
  }

  /** Called whenever frames are sent, since a timer would wake an idle node. */
  void sampleIfDue(long nowNanos) {
    if (maxIoLoopCount == 0 || nowNanos - sampleNanos < PERIOD_NANOS) {
      return;
    }
    for (Usage usage : usages) {
      Thread thread = usage.loop.getThread();
      long cpuNanos = thread == null ? 0 : cpuClock.applyAsLong(thread);
      usage.share = (cpuNanos - usage.cpuNanos) / (double) (nowNanos - sampleNanos);
      usage.cpuNanos = cpuNanos;
    }
    long totalWorkBytes = workCounter.getAsLong();
    double periodWorkBytes =
        (totalWorkBytes - sampleWorkBytes) * (double) PERIOD_NANOS / (nowNanos - sampleNanos);
    sampleWorkBytes = totalWorkBytes;
    sampleNanos = nowNanos;
    boolean isBusy =
        periodWorkBytes >= MIN_WORK_BYTES_PER_PERIOD
            && usages.stream().anyMatch(usage -> usage.share >= MIN_BUSY_SHARE);
    boolean isIdle =
        periodWorkBytes < MIN_WORK_BYTES_PER_PERIOD / 2.0
            || usages.stream().mapToDouble(usage -> usage.share).sum() < MAX_IDLE_SHARE;
    idlePeriodCount = isIdle ? idlePeriodCount + 1 : 0;
    if (isBusy) {
      // The first of consecutive samples only resets the sockets' counts.
      List<Demand> demands = takeDemands();
      if (wasBusy) {
        relieveBusyLoops(demands);
      }
    } else if (hasMovedSockets && idlePeriodCount >= IDLE_PERIOD_COUNT) {
      returnSockets();
    }
    wasBusy = isBusy;
  }

  private List<Demand> takeDemands() {
    List<Demand> demands = new ArrayList<>();
    for (Connection connection : connections.get()) {
      long workBytes = connection.getSocket().takeWorkBytes();
      if (workBytes > 0) {
        demands.add(new Demand(connection, connection.getSocketLoop(), workBytes));
      }
    }
    return demands;
  }

  private void relieveBusyLoops(List<Demand> demands) {
    demands.sort(Comparator.comparingLong(Demand::workBytes).reversed());
    for (Usage usage : usages) {
      usage.workBytes =
          demands.stream()
              .filter(each -> each.loop() == usage.loop)
              .mapToLong(Demand::workBytes)
              .sum();
    }
    for (Usage usage : List.copyOf(usages)) {
      if (usage.share >= MIN_BUSY_SHARE) {
        relieveLoop(usage, demands.stream().filter(each -> each.loop() == usage.loop).toList());
      }
    }
  }

  /** Moves up to about half of the loop's work, busiest sockets first. */
  private void relieveLoop(Usage source, List<Demand> demands) {
    long retainedBytes = source.workBytes / 2;
    int moveCount = 0;
    for (Demand demand : demands) {
      if (source.workBytes <= retainedBytes || moveCount == MAX_MOVE_COUNT) {
        return;
      }
      // Work varies between periods, so a move among I/O loops must gain more than noise.
      long maxTargetBytes =
          source.loop.isMainLoop() ? Long.MAX_VALUE : source.workBytes * 3 / 4 - demand.workBytes();
      if (maxTargetBytes < 0) {
        continue;
      }
      Usage target = selectIoLoop();
      if (target.workBytes <= maxTargetBytes) {
        source.workBytes -= demand.workBytes();
        target.workBytes += demand.workBytes();
        moveCount++;
        moveSocket(demand.connection(), target.loop);
      }
    }
  }

  private Usage selectIoLoop() {
    List<Usage> ioLoops = usages.subList(1, usages.size());
    if (ioLoops.size() < maxIoLoopCount && ioLoops.stream().allMatch(each -> each.workBytes > 0)) {
      ioLoops.add(new Usage(loopFactory.get()));
    }
    return Collections.min(ioLoops, Comparator.comparingLong(usage -> usage.workBytes));
  }

  private void moveSocket(Connection connection, SocketLoop target) {
    if (!hasMovedSockets) {
      hasMovedSockets = true;
      LOG.info("the main loop is busy; moving sockets to up to {} I/O loops", maxIoLoopCount);
    }
    connection.moveSocket(target);
  }

  private void returnSockets() {
    List<Connection> moved =
        connections.get().stream()
            .filter(connection -> !connection.getSocketLoop().isMainLoop())
            .limit(MAX_MOVE_COUNT)
            .toList();
    moved.forEach(connection -> connection.moveSocket(usages.get(0).loop));
    if (moved.isEmpty()) {
      hasMovedSockets = false;
      LOG.info("all sockets are back on the main loop");
    }
  }
}
