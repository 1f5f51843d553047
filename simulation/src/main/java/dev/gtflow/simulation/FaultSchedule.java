package dev.gtflow.simulation;

import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that are in force, and their remedies. It keeps the servers that are failed for longer
 * than a few seconds within the tolerance, so that every promise must hold.
 */
final class FaultSchedule {
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);
  private static final Duration SCRUB_DURATION_PER_FILE = Duration.ofMillis(110);
  private static final Duration SCRUB_PAUSE = Duration.ofSeconds(20);
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(8);

  private final Simulator simulator;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  /** Servers that lost data or have a lasting fault. They count as failed until the next repair. */
  private final Set<SimulatedNode> failedServers = new LinkedHashSet<>();

  private final Set<Runnable> temporaryRemedies = new LinkedHashSet<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private final Map<SimulatedNode, Runnable> lastingRemedies = new LinkedHashMap<>();

  /** While a machine joins or leaves, the lower of the old and the new tolerance. */
  private int tolerance;

  private boolean isMembershipChanging;
  private boolean hasLatentCorruption;
  private boolean hasLatentFault;
  private boolean hasLastingSlowDisk;

  FaultSchedule(Simulator simulator, Workload workload) {
    this.simulator = simulator;
    this.workload = workload;
    cluster = workload.getCluster();
    random = simulator.createRandom();
    tolerance = cluster.getTolerance();
  }

  Simulator getSimulator() {
    return simulator;
  }

  Workload getWorkload() {
    return workload;
  }

  RandomGenerator getRandom() {
    return random;
  }

  int getTolerance() {
    return tolerance;
  }

  /** Returns an action that applies {@code remedy} ahead of time. */
  Runnable applyTemporarily(Runnable fault, Runnable remedy) {
    return applyFor(drawDuration(), fault, remedy);
  }

  Runnable applyFor(Duration duration, Runnable fault, Runnable remedy) {
    fault.run();
    LOG.info("the fault lasts {}", duration);
    temporaryRemedies.add(remedy);
    Runnable end =
        () -> {
          if (temporaryRemedies.remove(remedy)) {
            remedy.run();
          }
        };
    simulator.schedule(duration.toNanos(), end);
    return end;
  }

  /** Registers a fault of a reserved server that stays through progress checks. */
  void addLastingFault(SimulatedNode server, Runnable remedy) {
    lastingRemedies.put(server, remedy);
  }

  /** Registers a lasting fault that a server notices only when it next reads the affected data. */
  void markFaultLatent() {
    hasLatentFault = true;
    hasLatentCorruption = true;
  }

  /**
   * Waits for the next scrub of the servers with a latent fault, after which status must count it.
   */
  void awaitLatentFaultDetection() {
    if (hasLatentFault) {
      workload.runFor(SCRUB_PAUSE);
      awaitScrub();
    }
  }

  void recordLastingSlowDisk() {
    hasLastingSlowDisk = true;
  }

  boolean hasLastingSlowDisk() {
    return hasLastingSlowDisk;
  }

  /** Postpones {@code action} to the next outage of all servers, or to the next repair. */
  void deferAction(Runnable action) {
    deferredActions.add(action);
  }

  void runDeferredActions() {
    runAndClear(deferredActions);
  }

  /**
   * Chooses a server to count as failed, after a repair if the tolerance is used up. Returns empty
   * if the cluster tolerates no failure.
   */
  Optional<SimulatedNode> reserveServer() {
    SimulatedNode server = choose(cluster.getServers());
    if (lastingRemedies.containsKey(server)
        || (!failedServers.contains(server) && failedServers.size() == tolerance)) {
      repairCluster();
    }
    if (tolerance == 0) {
      return Optional.empty();
    }
    failedServers.add(server);
    return Optional.of(server);
  }

  /** After a repair, counts the first of {@code servers} as failed, as many as are tolerated. */
  List<SimulatedNode> reserveServers(List<SimulatedNode> servers) {
    List<SimulatedNode> reserved = servers.stream().limit(tolerance).toList();
    failedServers.addAll(reserved);
    return reserved;
  }

  /** Until the scrub after a restart has found it, no status can account for corruption. */
  void recordLatentCorruption() {
    hasLatentCorruption = true;
  }

  void recordMembershipChange() {
    isMembershipChanging = true;
    tolerance = Math.min(tolerance, cluster.getTolerance());
  }

  /** Ends every fault, and waits until all lost shards are rebuilt. */
  void repairCluster() {
    endTemporaryFaults();
    if (!lastingRemedies.isEmpty()) {
      checkProgress();
      runAndClear(lastingRemedies.values());
      cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    }
    runDeferredActions();
    LOG.info("waiting for the repair of {}", failedServers);
    workload.awaitCommand();
    if (hasLatentCorruption) {
      hasLatentCorruption = false;
      awaitScrub();
    }
    // Writes that no peer had seen are audited and repaired a moment after a restart.
    workload.runFor(Duration.ofSeconds(failedServers.isEmpty() ? 1 : 4));
    workload.waitUntil("repair", cluster::isRepaired, REPAIR_TIMEOUT);
    failedServers.clear();
    hasLatentFault = false;
    hasLastingSlowDisk = false;
    isMembershipChanging = false;
    tolerance = cluster.getTolerance();
  }

  /** Requires new output of every key, with the faults that are in force. */
  void checkProgress() {
    LOG.info("checking progress with the failed servers {}", failedServers);
    if (isMembershipChanging) {
      // A removal may be refused, or its repair be slow, until the lasting faults end.
      workload.finishInput(PROGRESS_TIMEOUT, Optional::empty);
    } else {
      workload.finishInput(PROGRESS_TIMEOUT);
    }
    workload.resumeInput();
  }

  /**
   * Ends the temporary faults, and leaves up to {@code maxFailedCount} machines failed, within the
   * tolerance: those with a lasting fault keep it, and the others are destroyed, damaged ones
   * first. Returns the healthy servers.
   */
  List<SimulatedNode> leaveFailedMachines(int maxFailedCount) {
    if (isMembershipChanging) {
      repairCluster();
    }
    endTemporaryFaults();
    runDeferredActions();
    while (failedServers.size() < Math.min(tolerance, maxFailedCount)) {
      failedServers.add(choose(cluster.getServers()));
    }
    cluster
        .destroyMachines(
            failedServers.stream().filter(server -> !lastingRemedies.containsKey(server)).toList())
        .forEach(SimulatedNode::decommission);
    return cluster.getServers().stream().filter(server -> !failedServers.contains(server)).toList();
  }

  void endTemporaryFaults() {
    runAndClear(temporaryRemedies);
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
  }

  /** Returns mostly short durations, and some above the failure timeout. */
  Duration drawDuration() {
    return Duration.ofNanos(
        (long) (Math.pow(random.nextDouble(), 2) * (double) MAX_FAULT_DURATION.toNanos()));
  }

  /**
   * Returns a duration that may also exceed the repair delay and the waits of a starting server.
   */
  Duration drawLongDuration() {
    return drawDuration().multipliedBy(3);
  }

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(random.nextLong()));
    return shuffled;
  }

  /** Returns between one and all of the servers, in random order. */
  List<SimulatedNode> drawServers() {
    return shuffle(cluster.getServers())
        .subList(0, random.nextInt(cluster.getServers().size()) + 1);
  }

  private void awaitScrub() {
    int fileCount =
        failedServers.stream()
            .mapToInt(server -> server.getDisk().listAllFiles().size())
            .max()
            .orElse(0);
    workload.runFor(SCRUB_DURATION_PER_FILE.multipliedBy(fileCount));
  }

  /** A remedy may trigger a fault, and thereby add another remedy. */
  private static void runAndClear(Collection<Runnable> actions) {
    while (!actions.isEmpty()) {
      Runnable action = actions.iterator().next();
      actions.remove(action);
      action.run();
    }
  }
}
