package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.ClusterSelector;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.server.identity.DiskState.Decision;
import dev.gtflow.server.identity.WitnessMessages.Registration;
import dev.gtflow.server.identity.WitnessMessages.WitnessReply;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a starting server's cluster, and decides which of its stores are intact. It changes no
 * file, here or at a witness, and it needs no majority: a witness that answers later still refuses
 * the process if it knows better.
 */
final class StartupCheck {
  /** After a power loss, the only server with the latest writes may be the last one to boot. */
  private static final long MISSING_WITNESS_TIMEOUT_NANOS = SECONDS.toNanos(12);

  /** Long enough for the controller of an existing cluster to call a server that it lists. */
  private static final long SOLE_VOTER_BOOTSTRAP_DELAY_NANOS = MILLISECONDS.toNanos(1200);

  private static final long RESTORE_EVIDENCE_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final int MAX_BOOTSTRAP_QUORUM = 4;

  private static final Decision BOOTSTRAP_VOTER =
      new Decision(
          new Incarnations(Member.FIRST_INCARNATION, Member.FIRST_INCARNATION), Optional.empty());

  private final Environment environment;
  private final EventLoop loop;
  private final LocalIdentity identity;
  private final List<ServerAddress> configuredServers;
  private final List<Observation> ownObservations;
  private final Function<String, List<Observation>> localObservations;
  private final Supplier<DiskHistory> localHistory;
  private final WitnessPoll poll;
  private final long startNanos;
  private final boolean wasInCluster;
  private final CompletableFuture<Decision> result = new CompletableFuture<>();
  private final Set<String> callerIds = new HashSet<>();
  private List<ServerAddress> witnesses = List.of();
  private @Nullable DiskState disk;
  private boolean isMarkedAbandoned;
  private Optional<HostMarker.Content> markerContent = Optional.empty();
  private boolean isReplacedCopy;
  private boolean isAbandoned;
  private boolean isOnlyUnverifiable;
  private boolean mayHoldLostEntries;
  private List<HistoryComparison.Witness> overruledWitnesses = List.of();
  private String progress = "reading the journals";

  /** Starts to ask the witnesses, while the journals are still being read. */
  StartupCheck(
      Environment environment,
      Messenger messenger,
      LocalIdentity identity,
      List<ServerAddress> configuredServers,
      Function<String, List<Observation>> localObservations,
      Supplier<DiskHistory> localHistory) {
    this.environment = environment;
    this.identity = identity;
    this.configuredServers = configuredServers;
    this.localObservations = localObservations;
    this.localHistory = localHistory;
    ownObservations = localObservations.apply(identity.getLocalNode().nodeId());
    loop = environment.getMainLoop();
    startNanos = loop.nowNanos();
    wasInCluster = identity.getClusterId() != 0;
    poll = new WitnessPoll(environment, messenger, identity, this::advanceCheck);
    identity.addMembershipListener(this::updateWitnesses);
    updateWitnesses();
    loop.schedule(SOLE_VOTER_BOOTSTRAP_DELAY_NANOS, this::advanceCheck);
    loop.schedule(MISSING_WITNESS_TIMEOUT_NANOS, this::advanceCheck);
  }

  CompletableFuture<Decision> verifyDisk(
      DiskState state, boolean isMarkedAbandoned, Optional<HostMarker.Content> markerContent) {
    this.markerContent = markerContent;
    updateWitnesses();
    this.isMarkedAbandoned = isMarkedAbandoned;
    disk = state;
    advanceCheck();
    return result;
  }

  /** Returns whether the server has since run with another copy of the verified disk. */
  boolean isReplacedCopy() {
    return isReplacedCopy;
  }

  /** Returns whether the cluster has abandoned the history of the verified disk. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns whether an undetected old disk, and not a restore, made the cluster abandon it. */
  boolean mayHoldLostEntries() {
    return mayHoldLostEntries;
  }

  /** Returns whether the disk counts as abandoned only because it is too old to compare. */
  boolean isOnlyUnverifiable() {
    return isOnlyUnverifiable;
  }

  /** Returns whether the witnesses can have a controller without this server. */
  boolean hasMajorityOfWitnesses() {
    return hasController() || isMajority(listReplies());
  }

  private boolean hasController() {
    return listReplies().stream().anyMatch(WitnessReply::hasController);
  }

  /** Returns whether the completed check has put the disk's history before that of {@code peer}. */
  boolean hasOverruled(ProcessIdentity peer) {
    return result.isDone()
        && !isAbandoned
        && overruledWitnesses.stream()
            .anyMatch(other -> other.history().startId() == peer.startId());
  }

  /**
   * Returns whether the check has ended without a controller, and this server has been connected
   * neither to a majority nor to the witness {@code peer}.
   */
  boolean hasDecidedWithout(ProcessIdentity peer) {
    return result.isDone()
        && !hasController()
        && wasInCluster
        && callerIds.size() < (witnesses.size() + 1) / 2
        && !callerIds.contains(peer.nodeId())
        && listMissingWitnesses().contains(peer.nodeId());
  }

  /** Also asks a server that has called this one, since the known lists may be outdated. */
  void addCaller(ProcessIdentity caller) {
    if (witnesses.stream().anyMatch(witness -> witness.nodeId().equals(caller.nodeId()))) {
      callerIds.add(caller.nodeId());
    }
    boolean isListIncomplete =
        identity.getClusterId() == 0
            || identity.getMembership().servers().size()
                <= WitnessSelector.MAX_COMPLETE_SERVER_COUNT;
    if (isListIncomplete && caller.clusterId() != 0 && !caller.claim().starts().isEmpty()) {
      poll.addWitness(caller.address());
    }
  }

  /** See {@link WitnessPoll#announceClaim}. */
  CompletableFuture<Void> announceClaim() {
    return poll.announceClaim();
  }

  /** Describes the wait for admission, and names the disk that the witnesses saw last. */
  String describeAdmissionWait(String suspicion) {
    String expectedDisk =
        listReplies().stream()
            .map(WitnessReply::observations)
            .filter(seen -> !seen.isEmpty())
            .map(seen -> "; this server last ran with " + seen.get(seen.size() - 1).describeDisk())
            .findFirst()
            .orElse("");
    return suspicion
        + "; waiting to be admitted by a majority of the servers with their current disks"
        + expectedDisk;
  }

  /** Names the last other Raft store that the server ran with, which may have replaced this one. */
  Optional<String> describeOtherDisk() {
    long voterIncarnation = identity.getStoredClaim().incarnations().voter();
    return listReplies().stream()
        .flatMap(reply -> reply.observations().stream())
        .filter(seen -> seen.incarnations().voter() != voterIncarnation)
        .reduce((earlier, later) -> later)
        .map(
            seen ->
                "waiting for a majority of the servers with their current disks; if most servers are running, this one may need its other data directory, which has "
                    + seen.describeDisk());
  }

  /** Returns what the check is waiting for, while it runs. */
  Optional<String> findStallCause() {
    return result.isDone() ? Optional.empty() : Optional.of(progress);
  }

  private void updateWitnesses() {
    if (!result.isDone()) {
      List<ServerAddress> servers = identity.getMembership().listAllServers();
      witnesses =
          WitnessSelector.selectWitnesses(
              identity.getLocalNode(), servers.isEmpty() ? listInitialServers() : servers);
      witnesses.forEach(witness -> poll.addWitness(witness.address()));
    }
  }

  /** The cluster of an unmounted volume may have grown beyond the configured servers. */
  private List<ServerAddress> listInitialServers() {
    return Stream.concat(
            configuredServers.stream(),
            markerContent.filter(marker -> !wasInCluster).stream()
                .flatMap(marker -> marker.servers().stream()))
        .distinct()
        .toList();
  }

  private void advanceCheck() {
    DiskState state = disk;
    if (result.isDone() || state == null) {
      return;
    }
    ClusterSelector selector =
        new ClusterSelector(configuredServers.stream().map(ServerAddress::address).toList());
    HistoryComparison histories =
        new HistoryComparison(
            localHistory.get(),
            wasInCluster ? poll.listHistories() : List.of(),
            localObservations,
            witnesses.size() + 1);
    boolean isProvenAbandoned = isMarkedAbandoned || histories.isAbandoned();
    isOnlyUnverifiable = !isProvenAbandoned && histories.isUnverifiable();
    isAbandoned = isProvenAbandoned || isOnlyUnverifiable;
    overruledWitnesses = isAbandoned ? List.of() : histories.listOverruledWitnesses();
    if (identity.getClusterId() != 0) {
      listReplies().forEach(reply -> identity.adoptMembership(reply.membership()));
    } else if (poll.hasTriedAll()) {
      poll.getReplies().forEach((peer, reply) -> selector.putAnswer(peer, reply.membership()));
      selector.findBestCluster().ifPresent(identity::adoptMembership);
    }
    if (poll.hasTriedAll() && poll.getReplies().isEmpty()) {
      // Every server of the stored membership may have been replaced.
      WitnessSelector.selectWitnesses(identity.getLocalNode(), configuredServers)
          .forEach(server -> poll.addWitness(server.address()));
    }
    Optional<String> conflict = findAddressConflict();
    if (conflict.isPresent()) {
      poll.stopPolling();
      result.completeExceptionally(new IllegalStateException(conflict.get()));
    } else if (mayHaveOutdatedMajority()) {
      progress =
          "%s run an earlier release; stop all nodes, install the same gtflow release on each, and start them"
              .formatted(poll.listOutdatedPeers());
    } else if (poll.hasTriedAll()) {
      Optional<Decision> decision =
          identity.getClusterId() == 0
              ? decideBootstrap(selector)
              : decideJoining(state, histories);
      if (decision.isPresent()) {
        poll.stopPolling();
        result.complete(decision.get());
      }
    }
  }

  /**
   * Servers of an earlier release cannot answer. This server leaves its disk unchanged while they
   * may be the cluster, so that it can return to that release, and it founds no second cluster.
   */
  private boolean mayHaveOutdatedMajority() {
    return !poll.listOutdatedPeers().isEmpty()
        && (identity.getClusterId() == 0 || !hasMajorityOfWitnesses());
  }

  private Optional<String> findAddressConflict() {
    ServerAddress local = identity.getLocalNode();
    return identity.getMembership().listAllServers().stream()
        .filter(server -> server.nodeId().equals(local.nodeId()) && !server.equals(local))
        .findFirst()
        .map(
            server ->
                "cluster %d has server \"%s\" at %s, not at %s; correct servers, choose another node.id, or first run \"gtflow cluster remove %s\""
                    .formatted(
                        identity.getClusterId(),
                        local.nodeId(),
                        server.address(),
                        local.address(),
                        local.nodeId()));
  }

  private Optional<Decision> decideBootstrap(ClusterSelector selector) {
    int quorum = Math.min(configuredServers.size() / 2, MAX_BOOTSTRAP_QUORUM);
    if (selector.hasAnyCluster()) {
      return deferDecision(selector.describeAmbiguity());
    } else if (!configuredServers.contains(identity.getLocalNode())) {
      return deferDecision("waiting for a configured server that belongs to a cluster");
    } else if (markerContent.isPresent() && !listMissingWitnesses().isEmpty()) {
      return deferDecision(
          "the data directory is empty, but this server has belonged to a cluster that may still exist; %s; mount this server's volume or, to found a new cluster without them, delete %s and start it again"
              .formatted(describeMissingWitnesses(), markerContent.get().path()));
    } else if (poll.getReplies().size() < quorum
        || (witnesses.isEmpty() && !hasElapsed(SOLE_VOTER_BOOTSTRAP_DELAY_NANOS))) {
      return deferDecision(
          "waiting for a majority of the configured servers; " + describeMissingWitnesses());
    }
    return Optional.of(BOOTSTRAP_VOTER);
  }

  private Optional<Decision> decideJoining(DiskState state, HistoryComparison histories) {
    // It follows a correction of the clock, but waiting does not make a wrong recorded time valid.
    long startTimeMillis =
        environment.getWallClockMillis() - NANOSECONDS.toMillis(loop.nowNanos() - startNanos);
    Optional<String> waitCause = histories.findWaitCause(startTimeMillis);
    if (waitCause.isPresent()) {
      return deferDecision(waitCause.get());
    }
    List<WitnessReply> replies = listReplies();
    boolean hasController = hasController();
    if (!listMissingWitnesses().isEmpty()
        && !hasController
        && replies.stream().noneMatch(WitnessReply::hasSeenExit)
        && !hasElapsed(MISSING_WITNESS_TIMEOUT_NANOS)) {
      return deferDecision(
          "waiting for other servers to verify the disk; " + describeMissingWitnesses());
    }
    // With one other server listed, this one may still be the only voter.
    boolean mayStartAlone = replies.isEmpty() && identity.getMembership().servers().size() <= 2;
    if (poll.findAddressProblem().isPresent() && !mayStartAlone) {
      return deferDecision(poll.findAddressProblem().get());
    }
    if (isAbandoned) {
      // Without observations, only this server's run with another copy is evidence of a restore.
      boolean isRestore =
          ownObservations.isEmpty()
              ? !listRepliesWith(identity.getStoredClaim()::lacksStart).isEmpty()
              : histories.isRestore();
      boolean mayBeAccident = !isOnlyUnverifiable && !isRestore;
      if (mayBeAccident
          && !listMissingWitnesses().isEmpty()
          && !hasElapsed(RESTORE_EVIDENCE_TIMEOUT_NANOS)) {
        return deferDecision("waiting for other servers' histories; " + describeMissingWitnesses());
      }
      mayHoldLostEntries = isMarkedAbandoned || mayBeAccident;
      return Optional.of(
          new Decision(
              Incarnations.NONE,
              Optional.of("the disk is old: the cluster has abandoned its history")));
    }
    List<Observation> observations =
        Stream.concat(
                ownObservations.stream(),
                replies.stream().flatMap(reply -> reply.observations().stream()))
            .toList();
    if (!wasInCluster && observations.isEmpty() && isBootstrapVoter()) {
      // Only the controller can tell a bootstrap voter that is late from one that has lost its
      // disk.
      boolean isInterrupted =
          state.raft().voter().isPresent()
              && !state.raft().isDamaged()
              && !identity.getMembership().isEstablished();
      if (isInterrupted
          || replies.stream()
              .anyMatch(reply -> reply.registration() == Registration.NEVER_REGISTERED)) {
        return Optional.of(BOOTSTRAP_VOTER);
      } else if (!hasController) {
        return deferDecision(describeAdmissionWait("the disk is empty"));
      }
    }
    return confirmDecision(
        state, state.verifyClaim(identity.getStoredClaim(), observations), hasController);
  }

  /**
   * After a restore from older copies, a former volume reports every current disk as old. Such a
   * report is therefore final only from a majority, or from a witness with a controller. Until then
   * no controller could admit this server anyway, and the witness may find that its own disk is
   * old.
   */
  private Optional<Decision> confirmDecision(
      DiskState state, Decision decision, boolean hasController) {
    DiskClaim claim = identity.getStoredClaim().withStart(state.getCounts(), /* randomBits= */ 0);
    if (hasController
        && claim.incarnations().hasVoter()
        && isMajority(listRepliesWith(seen -> true))
        && listRepliesWith(claim::sharesIncarnation).isEmpty()) {
      isReplacedCopy = true;
      return Optional.of(
          new Decision(
              Incarnations.NONE,
              Optional.of("the disk is old: the servers know only other disks of this one")));
    }
    List<WitnessReply> lossReports = listRepliesWith(claim::hasLoss);
    boolean isFinal =
        decision.incarnations().hasVoter()
            || lossReports.isEmpty()
            || isMajority(lossReports)
            || lossReports.stream().anyMatch(WitnessReply::hasController)
            || (hasController && hasElapsed(MISSING_WITNESS_TIMEOUT_NANOS));
    if (!isFinal) {
      return deferDecision(describeAdmissionWait(decision.suspicion().orElseThrow()));
    }
    isReplacedCopy = !listRepliesWith(claim::lacksStart).isEmpty();
    return Optional.of(decision);
  }

  private List<WitnessReply> listRepliesWith(Predicate<Observation> condition) {
    return listReplies().stream()
        .filter(reply -> reply.observations().stream().anyMatch(condition))
        .toList();
  }

  private boolean isMajority(List<WitnessReply> replies) {
    return replies.size() > (witnesses.size() + 1) / 2;
  }

  private Optional<Decision> deferDecision(String reason) {
    progress = reason;
    return Optional.empty();
  }

  private boolean isBootstrapVoter() {
    return configuredServers.contains(identity.getLocalNode())
        && Set.copyOf(configuredServers).equals(Set.copyOf(identity.getMembership().servers()));
  }

  /** Omits other histories, and the replies of other clusters from before this server had one. */
  private List<WitnessReply> listReplies() {
    return poll.getReplies().entrySet().stream()
        .filter(
            entry ->
                overruledWitnesses.stream()
                    .noneMatch(other -> other.address().equals(entry.getKey())))
        .map(Map.Entry::getValue)
        .filter(
            reply ->
                reply.membership().clusterId() == 0
                    || reply.membership().clusterId() == identity.getClusterId())
        .toList();
  }

  private List<String> listMissingWitnesses() {
    return witnesses.stream()
        .filter(witness -> !poll.getReplies().containsKey(witness.address()))
        .map(ServerAddress::nodeId)
        .sorted()
        .toList();
  }

  private String describeMissingWitnesses() {
    return "no answer from " + listMissingWitnesses();
  }

  private boolean hasElapsed(long durationNanos) {
    return loop.nowNanos() - startNanos >= durationNanos;
  }
}
