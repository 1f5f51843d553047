package dev.gtflow.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between simulated processes: ordered and reliable until faults are set. */
public final class SimulatedNetwork {
  private record Link(Peer source, Peer target) {}

  /** A machine's network interface that is slower than the others. */
  private static final class SlowInterface {
    final long bytesPerSecond;
    final long delayNanos;
    long idleNanos;

    SlowInterface(long bytesPerSecond, long delayNanos) {
      this.bytesPerSecond = bytesPerSecond;
      this.delayNanos = delayNanos;
    }

    /** Queues a frame, and returns the time until it has passed. */
    long queueFrame(int length, long nowNanos) {
      idleNanos = Math.max(idleNanos, nowNanos) + SECONDS.toNanos(length) / bytesPerSecond;
      return idleNanos - nowNanos + delayNanos;
    }
  }

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<Peer, SimulatedEndpoint> endpoints = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Peer> isolatedPeers = new HashSet<>();
  private final Map<Peer, Peer> redirections = new HashMap<>();
  private FrameListener frameListener = (source, byteCount) -> {};
  private final Map<Peer, SlowInterface> slowInterfaces = new HashMap<>();
  private NetworkFaults faults = NetworkFaults.NONE;
  private long minLatencyNanos = 100_000;
  private long maxLatencyNanos = 700_000;
  private long sendCostNanos;
  private long receiveCostNanos;
  private long packetCostNanos;
  private long byteCostNanos;
  private long connectCostNanos;
  private long maxConnectDelayNanos;
  private long frameCount;
  private boolean isCongested;
  private long backgroundQueueBytes;
  private long byteCount;

  SimulatedNetwork(Simulator simulator, RandomGenerator random) {
    this.simulator = simulator;
    this.random = random;
  }

  public void setFaults(NetworkFaults faults) {
    this.faults = faults;
  }

  /** Sets the range of the one-way latency. */
  public void setLatency(Duration min, Duration max) {
    minLatencyNanos = min.toNanos();
    maxLatencyNanos = max.toNanos();
  }

  /** Sets how long each frame keeps the sender's and the receiver's main loop busy. */
  public void setFrameCost(Duration sendCost, Duration receiveCost) {
    sendCostNanos = sendCost.toNanos();
    receiveCostNanos = receiveCost.toNanos();
  }

  /**
   * Adds a cost at both ends for each packet, which holds the frames of one pass of the sender's
   * loop to one peer, and for each byte.
   */
  public void setPacketCost(Duration packetCost, Duration byteCost) {
    packetCostNanos = packetCost.toNanos();
    byteCostNanos = byteCost.toNanos();
  }

  /** Makes each new connection cost both ends {@code cost}, and take up to {@code maxDelay}. */
  public void setConnectCost(Duration cost, Duration maxDelay) {
    connectCostNanos = cost.toNanos();
    maxConnectDelayNanos = maxDelay.toNanos();
  }

  /** Limits the traffic of {@code peer} in both directions together, and delays each frame. */
  public void slowDownInterface(Peer peer, long bytesPerSecond, Duration delay) {
    slowInterfaces.put(peer, new SlowInterface(bytesPerSecond, delay.toNanos()));
  }

  /** Charges one end of a new connection, and returns when the connection is usable. */
  long chargeConnection() {
    simulator.chargeTime(connectCostNanos);
    return maxConnectDelayNanos == 0
        ? 0
        : simulator.nowNanos() + random.nextLong(maxConnectDelayNanos);
  }

  /** Silently drops what {@code source} sends to {@code target}; the reverse is unaffected. */
  public void blockLink(Peer source, Peer target) {
    blockedLinks.add(new Link(source, target));
  }

  /** Blocks both directions between every member of one side and every member of the other. */
  public void partition(Collection<Peer> firstSide, Collection<Peer> secondSide) {
    for (Peer first : firstSide) {
      for (Peer second : secondSide) {
        blockLink(first, second);
        blockLink(second, first);
      }
    }
  }

  /** Silently drops everything to and from {@code peer}, clients included. */
  public void isolate(Peer peer) {
    isolatedPeers.add(peer);
  }

  /** Ends every partition and slowdown; {@link NetworkFaults} stay. */
  public void heal() {
    blockedLinks.clear();
    slowInterfaces.clear();
    isolatedPeers.clear();
  }

  /**
   * Makes new connections to {@code address} reach the process at {@code target}, as when that
   * process has taken over the IP address. Equal arguments end the redirection.
   */
  public void redirectAddress(Peer address, Peer target) {
    redirections.put(address, target);
  }

  public void setFrameListener(FrameListener listener) {
    frameListener = listener;
  }

  /** Makes every connection report congestion as the cause of its latency. */
  public void setCongested(boolean isCongested) {
    this.isCongested = isCongested;
  }

  /** Makes every socket queue report {@code byteCount} more bytes, as under sustained traffic. */
  public void setBackgroundQueueBytes(long byteCount) {
    backgroundQueueBytes = byteCount;
  }

  long getBackgroundQueueBytes() {
    return backgroundQueueBytes;
  }

  boolean isCongested() {
    return isCongested;
  }

  public long getFrameCount() {
    return frameCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  boolean hasPacketCost() {
    return packetCostNanos > 0;
  }

  long computeSendCostNanos(long length, boolean startsPacket) {
    return sendCostNanos + computePacketCostNanos(length, startsPacket);
  }

  long computeReceiveCostNanos(long length, boolean startsPacket) {
    return receiveCostNanos + computePacketCostNanos(length, startsPacket);
  }

  private long computePacketCostNanos(long length, boolean startsPacket) {
    return length * byteCostNanos + (startsPacket ? packetCostNanos : 0);
  }

  SimulatedEndpoint attach(Peer address, Principal principal, SimulatedLoop loop) {
    SimulatedEndpoint endpoint = new SimulatedEndpoint(simulator, this, address, principal, loop);
    bindAddress(endpoint);
    return endpoint;
  }

  void bindAddress(SimulatedEndpoint endpoint) {
    endpoints.put(endpoint.getLocalPeer(), endpoint);
  }

  void requireUnboundAddress(Peer address) {
    SimulatedEndpoint endpoint = endpoints.get(address);
    if (endpoint != null && endpoint.isOpen()) {
      throw new IllegalStateException("a process is already running at " + address);
    }
  }

  FrameListener getFrameListener() {
    return frameListener;
  }

  @Nullable SimulatedEndpoint findEndpoint(Peer address) {
    return endpoints.get(redirections.getOrDefault(address, address));
  }

  /**
   * Schedules a frame's arrivals, and returns the time before which the next one may not arrive.
   */
  long transmitFrame(Peer source, Peer target, int length, long earliestNanos, Runnable arrival) {
    frameCount++;
    byteCount += length;
    long delayNanos =
        Math.max(
            drawLatency() + passInterface(source, length) + passInterface(target, length),
            earliestNanos - simulator.nowNanos());
    if (random.nextDouble() >= faults.lossRate()) {
      boolean isDelayed = random.nextDouble() < faults.delayRate();
      transmit(source, target, delayNanos + (isDelayed ? drawExtraDelay() : 0), arrival);
    }
    if (random.nextDouble() < faults.duplicationRate()) {
      transmit(source, target, delayNanos + drawExtraDelay(), arrival);
    }
    return simulator.nowNanos() + delayNanos;
  }

  /** Schedules the arrival of a connection reset, which only a partition can drop. */
  void transmitControl(Peer source, Peer target, Runnable arrival) {
    transmit(source, target, maxLatencyNanos + drawLatency(), arrival);
  }

  private void transmit(Peer source, Peer target, long delayNanos, Runnable arrival) {
    if (isReachable(source, target)) {
      simulator.schedule(delayNanos, arrival);
    }
  }

  private boolean isReachable(Peer source, Peer target) {
    return (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(source, target)))
        && (isolatedPeers.isEmpty()
            || !(isolatedPeers.contains(source) || isolatedPeers.contains(target)));
  }

  private long passInterface(Peer peer, int length) {
    SlowInterface slow = slowInterfaces.isEmpty() ? null : slowInterfaces.get(peer);
    return slow == null ? 0 : slow.queueFrame(length, simulator.nowNanos());
  }

  private long drawLatency() {
    return random.nextLong(minLatencyNanos, maxLatencyNanos + 1);
  }

  // Cubing makes most delays short, which reorders neighbours, and a few long enough to cross
  // epochs.
  private long drawExtraDelay() {
    return (long) (Math.pow(random.nextDouble(), 3) * (double) faults.maxDelay().toNanos());
  }
}
