package dev.gtflow.server.identity;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.raft.RaftStoreState;
import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.server.identity.DiskState.Decision;
import dev.gtflow.server.identity.WitnessMessages.Registration;
import dev.gtflow.storage.JournalState;
import dev.gtflow.storage.node.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The order in which a server starts. It reads its disk without changing it, and checks it with its
 * witnesses. With an intact Raft store it votes at once, or no bare majority could restart. It
 * writes to an unverified store, and serves shards, only after the controller has registered it.
 */
final class ServerStartup {
  private static final Logger LOG = LoggerFactory.getLogger(ServerStartup.class);
  private static final long INCARNATION_BOUND = 1L << Integer.SIZE;

  private final Environment environment;
  private final Messenger messenger;
  private final LocalIdentity identity;
  private final WitnessService witness;
  private final ControlPlane control;
  private final Storage storage;
  private final AbandonedData abandonedData;
  private final RandomGenerator random;
  private final String nodeId;
  private @Nullable StartupCheck check;
  private Metadata storedMetadata = Metadata.createEmpty();
  private boolean hasLostObservations;
  private List<ServerAddress> markedServers = List.of();
  private Optional<String> suspicion = Optional.empty();

  ServerStartup(
      Environment environment,
      Messenger messenger,
      LocalIdentity identity,
      WitnessService witness,
      ControlPlane control,
      Storage storage,
      AbandonedData abandonedData) {
    this.abandonedData = abandonedData;
    this.environment = environment;
    this.messenger = messenger;
    this.identity = identity;
    this.witness = witness;
    this.control = control;
    this.storage = storage;
    random = environment.createRandom();
    nodeId = identity.getLocalNode().nodeId();
  }

  /** Completes once the server is registered, votes or may be made a voter, and serves shards. */
  CompletableFuture<Void> startServer(
      List<ServerAddress> configuredServers, HostMarker hostMarker, Executor diskLoop) {
    CompletableFuture<Optional<HostMarker.Content>> markerContent =
        CompletableFuture.supplyAsync(hostMarker::readMarker, diskLoop);
    identity.addMembershipListener(
        () -> {
          List<ServerAddress> servers = identity.getMembership().servers();
          if (identity.getMembership().isEstablished() && !servers.equals(markedServers)) {
            markedServers = servers;
            diskLoop.execute(() -> hostMarker.saveMarker(servers));
          }
        });
    CompletableFuture<Optional<StoredIdentity>> stored = identity.readFile();
    CompletableFuture<WitnessFile.Loaded> positions =
        CompletableFuture.supplyAsync(() -> WitnessFile.readFrom(environment.getDisk()), diskLoop);
    CompletableFuture<RaftStoreState> raft = control.openStore();
    CompletableFuture<JournalState> journals = storage.openJournals();
    CompletableFuture<Optional<Metadata>> metadata =
        raft.thenApplyAsync(unused -> readCommittedMetadata(), diskLoop);
    CompletableFuture<Boolean> isMarked =
        CompletableFuture.supplyAsync(abandonedData::isDiskMarked, diskLoop);
    abandonedData.monitorArchives();
    return CompletableFuture.allOf(stored, positions, metadata, isMarked, markerContent)
        .thenRunAsync(
            () -> {
              metadata.join().ifPresent(committed -> storedMetadata = committed);
              startCheck(configuredServers, stored.join(), positions.join(), raft.join());
            },
            environment.getMainLoop())
        .thenCompose(unused -> journals)
        .thenCompose(
            journalState ->
                verifyAndJoin(
                    new DiskState(raft.join(), journalState),
                    isMarked.join(),
                    markerContent.join(),
                    diskLoop));
  }

  void handleCaller(ProcessIdentity caller) {
    if (check != null) {
      check.addCaller(caller);
    }
  }

  /** Keeps a server that has not been registered yet from voting together with another history. */
  Optional<Refusal> checkPeerHistory(ProcessIdentity peer) {
    if (check == null || !peer.hasClaim() || identity.getProcess().registeredIndex() != 0) {
      return Optional.empty();
    }
    if (check.hasOverruled(peer)) {
      return Optional.of(
          new Refusal(
              Refusal.Kind.SUPERSEDED,
              "the disk of server "
                  + peer.nodeId()
                  + " is of a history that a majority has abandoned"));
    }
    if (peer.isRegisteredServer() && check.hasDecidedWithout(peer)) {
      environment.halt(
          new SupersededException(
              "server " + peer.nodeId() + " has become reachable, and must verify this disk",
              /* isRestartable= */ true));
      return Optional.of(HistoryGuard.createTemporaryRefusal(peer));
    }
    return Optional.empty();
  }

  /** Returns what the start is waiting for, if that is more than a controller. */
  Optional<String> findStallCause() {
    return Optional.ofNullable(check)
        .flatMap(
            running ->
                running
                    .findStallCause()
                    .or(() -> suspicion.map(running::describeAdmissionWait))
                    .or(running::describeOtherDisk));
  }

  /** Returns why this run has a new incarnation, until repair has replaced the earlier one. */
  Optional<String> findUnrepairedLoss() {
    return suspicion
        .filter(cause -> storage.isAwaitingRepair())
        .map(cause -> "repairing lost data: " + cause);
  }

  private void startCheck(
      List<ServerAddress> configuredServers,
      Optional<StoredIdentity> stored,
      WitnessFile.Loaded positions,
      RaftStoreState raft) {
    StoredIdentity resolved =
        DirectoryCheck.resolveIdentity(identity.getLocalNode(), stored, raft, positions.original());
    long clusterId = resolved.membership().clusterId();
    boolean hasObservations =
        clusterId != 0
            && (positions.original().isPresent() || positions.content().clusterId() == clusterId);
    hasLostObservations = clusterId != 0 && !hasObservations;
    witness.deferRefusals();
    witness.startRecording(hasObservations ? positions.content().observations() : Map.of());
    identity.restoreIdentity(resolved);
    check =
        new StartupCheck(
            environment,
            messenger,
            identity,
            configuredServers,
            witness::listObservations,
            this::describeHistory);
  }

  private Optional<Metadata> readCommittedMetadata() {
    try {
      return StoredMetadata.readCommittedVersion(environment.getDisk());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  DiskHistory describeHistory() {
    // The store may be that of a cluster that this server has left.
    boolean isStoreAhead =
        identity.getProcess().registeredIndex() == 0
            && storedMetadata.getClusterId() == identity.getClusterId()
            && storedMetadata.getIndex() > control.getMetadataIndex();
    return DiskHistory.of(
        identity.getProcess(),
        identity.getStoredClaim(),
        isStoreAhead ? storedMetadata : control.getMetadata());
  }

  private CompletableFuture<Void> verifyAndJoin(
      DiskState disk,
      boolean isMarkedAbandoned,
      Optional<HostMarker.Content> markerContent,
      Executor diskLoop) {
    // Not earlier: peers that wait for this server need its journals as well as its observations.
    witness.startAnswering(this::getRegistration, this::describeHistory);
    return requireNonNull(check)
        .verifyDisk(disk, isMarkedAbandoned, markerContent)
        .thenCompose(decision -> joinCluster(disk, decision, diskLoop));
  }

  private CompletableFuture<Void> joinCluster(
      DiskState disk, Decision decision, Executor diskLoop) {
    DirectoryCheck.requireCluster("journal", disk.journals().clusterId(), identity.getClusterId());
    StartupCheck completed = requireNonNull(check);
    witness.startRefusing(completed.isReplacedCopy() || completed.isAbandoned());
    suspicion = decision.suspicion();
    suspicion.ifPresent(cause -> LOG.warn("starting as a new incarnation: {}", cause));
    Incarnations intact = decision.incarnations();
    Incarnations proposed =
        new Incarnations(
            intact.hasJournal() ? intact.journal() : createIncarnation(),
            intact.hasVoter() ? intact.voter() : createIncarnation());
    // Unverified journals confirm nothing under their old incarnation, so they bound nothing.
    WriteCounts counts =
        intact.hasJournal()
            ? disk.getCounts()
            : new WriteCounts(Long.MAX_VALUE, Long.MAX_VALUE, disk.raft().position());
    DiskClaim claim = identity.getStoredClaim().withStart(counts, random.nextInt());
    DiskClaim admitted = claim.withIncarnations(proposed);
    CompletableFuture<Void> joined;
    if (intact.equals(proposed)) {
      joined =
          commitClaim(admitted, admitted)
              .thenRun(() -> startVoter(proposed))
              .thenCompose(unused -> control.joinCluster(proposed));
    } else if (intact.hasVoter()) {
      joined =
          commitClaim(claim, claim.withIncarnations(intact))
              .thenRun(() -> startVoter(proposed))
              .thenCompose(unused -> control.joinCluster(proposed))
              .thenCompose(unused -> commitClaim(admitted, admitted));
    } else {
      joined =
          control
              .joinCluster(proposed)
              .thenCompose(unused -> archiveOtherHistory(proposed.journal(), diskLoop))
              .thenCompose(unused -> commitClaim(admitted, admitted))
              .thenRun(() -> startVoter(proposed));
    }
    return joined
        .thenCompose(unused -> checkMarks())
        .thenCompose(
            unused ->
                storage.startServing(
                    new Member(nodeId, proposed.journal()), identity.getClusterId()));
  }

  /** Completes if the journals are of the cluster's history, and otherwise restarts the node. */
  private CompletableFuture<Void> archiveOtherHistory(long incarnation, Executor diskLoop) {
    StartupCheck completed = requireNonNull(check);
    if (!completed.isAbandoned()) {
      long currentId = control.getClusterView().getHistoryId();
      return completed.isReplacedCopy()
          ? JournalHistoryCheck.checkJournals(
              environment, diskLoop, historyId -> historyId == currentId, incarnation)
          : CompletableFuture.completedFuture(null);
    }
    // Without proof of a fork, the only shards of an entry must stay readable.
    if (completed.isOnlyUnverifiable() && isNeededForRecovery()) {
      return CompletableFuture.completedFuture(null);
    }
    // No witness may know that the old incarnations had any writes.
    return identity
        .saveClaim(identity.getStoredClaim().withIncarnations(Incarnations.NONE))
        .thenCompose(
            unused ->
                completed.mayHoldLostEntries()
                    ? abandonedData.archiveStores(incarnation)
                    : JournalHistoryCheck.checkJournals(
                        environment, diskLoop, historyId -> false, incarnation));
  }

  /**
   * Without observations, only the journals' marks can show that the others were restored from
   * copies after which the metadata had not changed.
   */
  private CompletableFuture<Void> checkMarks() {
    long storedHistoryId = storedMetadata.getLineage().historyId();
    storedMetadata = Metadata.createEmpty();
    if (hasLostObservations
        && requireNonNull(check).hasMajorityOfWitnesses()
        && !isNeededForRecovery()
        && storedHistoryId != control.getClusterView().getHistoryId()
        && storage.hasDurableEntriesBeyondTakeover(
            /* includesCopies= */ requireNonNull(check).describeOtherDisk().isPresent())) {
      abandonedData.markDisk(
          new SupersededException(
              "the journals have durable entries that the cluster may have replaced, and journal/positions is missing",
              /* isRestartable= */ true));
      return new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(null);
  }

  private boolean isNeededForRecovery() {
    return storage.getTolerance(nodeId::equals).present() < 0;
  }

  /** Makes a claim durable here, and then at every reachable witness. */
  private CompletableFuture<Void> commitClaim(DiskClaim stored, DiskClaim published) {
    return identity
        .saveClaim(stored)
        .thenCompose(
            unused -> {
              LOG.info(
                  "the disk has {}",
                  new Observation(
                          published.incarnations(), published.getStartToken(), WriteCounts.ZERO)
                      .describeDisk());
              witness.trackLocalClaim(published);
              identity.publishClaim(published);
              return requireNonNull(check).announceClaim();
            });
  }

  private void startVoter(Incarnations incarnations) {
    control.startVoter(incarnations.voter(), witness);
  }

  private long createIncarnation() {
    return random.nextLong(Member.FIRST_INCARNATION + 1, INCARNATION_BOUND);
  }

  private Registration getRegistration(String serverId) {
    if (!control.isConnected()) {
      return Registration.UNKNOWN;
    }
    boolean isListedOnly =
        control.getClusterView().findNode(serverId).filter(node -> node.startId() == 0).isPresent();
    return isListedOnly ? Registration.NEVER_REGISTERED : Registration.REGISTERED;
  }
}
