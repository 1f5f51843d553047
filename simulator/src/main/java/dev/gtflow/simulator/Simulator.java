package dev.gtflow.simulator;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import java.time.Duration;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Runs simulated processes on one thread in virtual time. Equal seeds give equal runs. Between the
 * {@code run} calls, a test may call into any process's objects directly.
 */
public final class Simulator {
  private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final Set<String> features = new TreeSet<>();
  private Duration maxDiskReadDelay = Duration.ZERO;
  private long nowNanos = Duration.ofHours(1).toNanos();
  private long chargedNanos;
  private long eventCount;
  private long traceHash;

  public Simulator(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SplittableRandom createRandom() {
    return random.split();
  }

  public SimulatedDisk createDisk() {
    return new SimulatedDisk(this, random.split());
  }

  /**
   * Makes each read that misses the page cache, on any disk, take a random time up to {@code
   * delay}.
   */
  public void setMaxDiskReadDelay(Duration delay) {
    maxDiskReadDelay = delay;
  }

  Duration getMaxDiskReadDelay() {
    return maxDiskReadDelay;
  }

  /** Starts a node process. To restart one, pass the same address and disk again. */
  public SimulatedProcess startNode(Peer address, SimulatedDisk disk) {
    network.requireUnboundAddress(address);
    return startDuplicateNode(address, disk);
  }

  /**
   * Starts a node process under a host name that may be in use. New connections reach the new
   * process; the previous one keeps its connections, and can open more.
   */
  public SimulatedProcess startDuplicateNode(Peer address, SimulatedDisk disk) {
    return new SimulatedProcess(this, address, Principal.NODE, disk);
  }

  /** Starts a client process with a new address. */
  public SimulatedProcess startClient(Permission permission) {
    return startClient(Principal.of(permission));
  }

  /** Starts a client that has authenticated as {@code principal}. */
  public SimulatedProcess startClient(Principal principal) {
    Peer address = new Peer("client-" + Long.toHexString(random.nextLong()), 0);
    return new SimulatedProcess(this, address, principal, createDisk());
  }

  /** Returns the virtual time, including what the running action has been charged. */
  public long nowNanos() {
    return nowNanos + chargedNanos;
  }

  /** Returns the true time of day, from which the wall clock of a process may differ. */
  public long getWallClockMillis() {
    return WALL_CLOCK_ORIGIN_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos());
  }

  /** Runs {@code action} later, outside any process. */
  public void schedule(long delayNanos, Runnable action) {
    long timeNanos = nowNanos() + Math.min(Math.max(0, delayNanos), Long.MAX_VALUE / 2);
    events.add(new Event(timeNanos, eventCount++, action));
  }

  /**
   * Makes the running action take longer: its loop stays busy and its later effects are delayed.
   */
  public void chargeTime(long nanos) {
    chargedNanos += nanos;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds after some event; returns false at the timeout. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      chargedNanos = 0;
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      traceHash = traceHash * 1_000_003 + nowNanos;
      event.action().run();
      chargedNanos = 0;
    }
    return true;
  }

  /** Runs until {@code future} completes, and returns its value as {@code join} does. */
  public <T> T await(CompletableFuture<T> future, Duration timeout) {
    if (!runUntil(future::isDone, timeout)) {
      throw new AssertionError("the future did not complete within " + timeout);
    }
    return future.join();
  }

  /** Notes that this run has reached the feature {@code name}, for the coverage of a batch. */
  public void recordFeature(String name) {
    features.add(name);
  }

  public Set<String> getFeatures() {
    return Collections.unmodifiableSet(features);
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a digest of all event times so far, to verify that a seed replays. */
  public long getTraceHash() {
    return traceHash;
  }
}
