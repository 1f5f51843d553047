package dev.gtflow.control.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link ClusterClock}. Each node regularly asks its parent in the {@link ClockTree}
 * for the time, and the same request carries its subtree's wall clocks towards the leader's {@link
 * ClockAuthority}. Main loop only.
 */
public final class ClockService {
  static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(5);

  private static final Logger LOG = LoggerFactory.getLogger(ClockService.class);
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long STARTUP_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * Asks for the time.
   *
   * @param wallOffsetsMillis by server, its wall clock minus {@code steadyMillis}
   */
  @MessageType(id = 180, urgent = true)
  record ExchangeTime(boolean hasTime, long steadyMillis, Map<String, Long> wallOffsetsMillis)
      implements Message {}

  /**
   * Answers {@link ExchangeTime}.
   *
   * @param outageEndMillis the steady time after the last outage in the sender's metadata, or 0
   * @param tickTimeNanos see {@link ClusterClock#getTickOffsetNanos}
   */
  record TimeResponse(
      Optional<ClockReading> reading,
      @Since(FormatLevel.V3) boolean isProvisional,
      @Since(FormatLevel.V3) long maxLagMillis,
      @Since(FormatLevel.V3) long outageEndMillis,
      @Since(FormatLevel.V4) long tickTimeNanos) {}

  /** One caller's offsets, relative to the local steady time. */
  private record Report(long receiveNanos, Map<String, Long> wallOffsetsMillis) {}

  private final Environment environment;
  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView cluster;
  private final Supplier<Optional<String>> leaderId;
  private final RandomGenerator random;
  private final LocalClock clock;
  private final ClockAuthority authority;
  private final Map<Peer, Report> reports = new LinkedHashMap<>();
  private final CompletableFuture<Void> timeKnown = new CompletableFuture<>();
  private boolean hasLoggedProblem;

  public ClockService(
      Environment environment,
      Messenger messenger,
      ClusterView cluster,
      JobCatalog catalog,
      Supplier<Optional<String>> leaderId) {
    this.environment = environment;
    this.messenger = messenger;
    this.cluster = cluster;
    this.leaderId = leaderId;
    loop = environment.getMainLoop();
    random = environment.createRandom();
    clock = new LocalClock(loop, environment.getWallClockMillis());
    authority = new ClockAuthority(loop, clock, catalog);
  }

  /** Starts the exchanges. Completes when {@link #getClock} has the cluster's time. */
  public CompletableFuture<Void> start() {
    messenger.serve(
        ExchangeTime.class,
        Permission.NODE,
        (peer, request) -> CompletableFuture.completedFuture(handleRequest(peer, request)));
    pollTime(/* hasParentFailed= */ false);
    return timeKnown;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns this node's wall clock minus the cluster's time. */
  public long getWallClockErrorMillis() {
    return environment.getWallClockMillis() - clock.getTimeMillis();
  }

  /** Returns a warning for the operator. */
  public Optional<String> findProblem() {
    if (!timeKnown.isDone()) {
      return Optional.of("it runs no task until the clocks of a majority of the servers agree");
    }
    long errorMillis = getWallClockErrorMillis();
    return Math.abs(errorMillis) <= ClusterClock.MAX_CLOCK_ERROR_MILLIS
        ? Optional.empty()
        : Optional.of(
            "its clock is %d s %s the cluster time, and is ignored"
                .formatted(Math.abs(errorMillis) / 1000, errorMillis > 0 ? "ahead of" : "behind"));
  }

  private TimeResponse handleRequest(Peer peer, ExchangeTime request) {
    boolean hasTime = timeKnown.isDone();
    if (request.hasTime() == hasTime) {
      // Between two nodes with the time, a delay of the request does not distort its offsets.
      long shiftMillis = hasTime ? 0 : request.steadyMillis() - clock.getSteadyMillis();
      Map<String, Long> offsets = new TreeMap<>(request.wallOffsetsMillis());
      offsets.replaceAll((nodeId, offset) -> offset + shiftMillis);
      reports.remove(peer);
      reports.put(peer, new Report(loop.nowNanos(), offsets));
    } else if (!hasTime) {
      Futures.reportFailure(exchangeTime(peer, Map.of()));
    }
    return new TimeResponse(
        hasTime ? Optional.of(clock.getReading()) : Optional.empty(),
        clock.isProvisional(),
        clock.getMaxLagMillis(),
        getOutageEndMillis(),
        loop.nowNanos() + clock.getTickOffsetNanos());
  }

  private long getOutageEndMillis() {
    return cluster.getClockSteps().outages().stream()
        .mapToLong(outage -> outage.end().steadyMillis())
        .max()
        .orElse(0);
  }

  private void pollTime(boolean hasParentFailed) {
    logProblem();
    String leader = leaderId.get().orElse("");
    Map<String, Long> offsets = collectWallOffsets();
    if (leader.equals(cluster.getLocalNodeId())) {
      List<Long> votes = selectOffsetsInQuota(offsets);
      MajorityRange.findRange(votes, cluster.countServersInQuota())
          .ifPresentOrElse(range -> decideTime(range, votes), authority::clearDisagreement);
      schedulePoll(false);
      return;
    }
    authority.clearDisagreement();
    Optional<NodeInfo> parent = ClockTree.findParent(cluster, leader);
    if (hasParentFailed && parent.isPresent()) {
      parent = Optional.of(cluster.getServers().get(random.nextInt(cluster.getServers().size())));
      // Outside the tree, forwarded offsets could circulate without expiring.
      offsets.clear();
    }
    Futures.onCompletion(
        parent
            .map(node -> exchangeTime(node.address(), offsets))
            .orElseGet(() -> CompletableFuture.completedFuture(null)),
        (unused, failure) ->
            schedulePoll(failure != null && !hasParentFailed && !timeKnown.isDone()));
  }

  private void schedulePoll(boolean hasParentFailed) {
    loop.schedule(
        timeKnown.isDone()
            ? loop.getAlignedDelayNanos(POLL_INTERVAL_NANOS)
            : STARTUP_POLL_INTERVAL_NANOS,
        () -> pollTime(hasParentFailed));
  }

  /** The servers of one machine share its clock. */
  private List<Long> selectOffsetsInQuota(Map<String, Long> offsets) {
    List<NodeInfo> reporters =
        cluster.getServers().stream().filter(server -> offsets.containsKey(server.id())).toList();
    return cluster.getMachineQuota().selectServers(reporters).stream()
        .map(server -> offsets.get(server.id()))
        .toList();
  }

  private void decideTime(MajorityRange range, List<Long> offsets) {
    if (timeKnown.isDone()) {
      authority.correctTime(range);
      clock.followWallClocks(range);
    } else if (authority.establishTime(range, offsets)) {
      publishTime();
    }
  }

  private CompletableFuture<Void> exchangeTime(Peer peer, Map<String, Long> offsets) {
    long sendNanos = loop.nowNanos();
    ExchangeTime request = new ExchangeTime(timeKnown.isDone(), clock.getSteadyMillis(), offsets);
    return messenger
        .call(peer, request, TimeResponse.class, POLL_INTERVAL_NANOS)
        .thenAccept(
            response ->
                response
                    .reading()
                    .ifPresent(reading -> adoptReading(reading, response, sendNanos)));
  }

  private void adoptReading(ClockReading reading, TimeResponse response, long sendNanos) {
    long roundTripNanos = loop.nowNanos() - sendNanos;
    long maxOffsetNanos = response.tickTimeNanos() - sendNanos;
    clock.clampTickOffset(maxOffsetNanos - roundTripNanos, maxOffsetNanos);
    if (timeKnown.isDone()) {
      clock.followReading(reading, NANOSECONDS.toMillis(roundTripNanos));
      clock.setMaxLagMillis(response.maxLagMillis());
      clock.setProvisional(response.isProvisional());
    } else if (roundTripNanos <= POLL_INTERVAL_NANOS
        // Retention needs the local metadata to have the outage that the reading includes.
        && getOutageEndMillis() >= response.outageEndMillis()) {
      clock.setReading(reading);
      clock.setMaxLagMillis(response.maxLagMillis());
      clock.setProvisional(response.isProvisional());
      publishTime();
    }
  }

  private void publishTime() {
    reports.clear();
    timeKnown.complete(null);
  }

  private Map<String, Long> collectWallOffsets() {
    reports
        .values()
        .removeIf(report -> loop.nowNanos() - report.receiveNanos() > REPORT_LIFETIME_NANOS);
    Map<String, Long> reported = new HashMap<>();
    reports.values().forEach(report -> reported.putAll(report.wallOffsetsMillis()));
    reported.put(
        cluster.getLocalNodeId(), environment.getWallClockMillis() - clock.getSteadyMillis());
    Map<String, Long> offsets = new TreeMap<>();
    for (NodeInfo server : cluster.getServers()) {
      Optional.ofNullable(reported.get(server.id()))
          .ifPresent(offset -> offsets.put(server.id(), offset));
    }
    return offsets;
  }

  private void logProblem() {
    Optional<String> problem = findProblem().filter(unused -> timeKnown.isDone());
    if (problem.isPresent() && !hasLoggedProblem) {
      LOG.warn("node {}: {}", cluster.getLocalNodeId(), problem.get());
    }
    hasLoggedProblem = problem.isPresent();
  }
}
