package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.ProbeResult;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.server.identity.WitnessMessages.ProbeAddress;
import dev.gtflow.server.identity.WitnessMessages.QueryHistory;
import dev.gtflow.server.identity.WitnessMessages.QueryWitness;
import dev.gtflow.server.identity.WitnessMessages.Registration;
import dev.gtflow.server.identity.WitnessMessages.ReportWrites;
import dev.gtflow.server.identity.WitnessMessages.SaveClaim;
import dev.gtflow.server.identity.WitnessMessages.WitnessReply;
import dev.gtflow.storage.witness.JournalPositions;
import dev.gtflow.storage.witness.PositionWitness;
import dev.gtflow.storage.witness.ServerPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Records the starts and writes of the servers that this one witnesses, and reports its own. A
 * start is persisted at once, and write counts about once a second. Main loop only.
 */
public final class WitnessService implements PositionWitness, RaftPositionWitness {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int REPORTS_PER_INTERVAL = 4;

  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final LocalIdentity identity;
  private final String localNodeId;
  private final ObservationTable table = new ObservationTable();
  private final FileSaver<WitnessFile> saver;
  private final Map<Peer, String> connectedNodeIds = new HashMap<>();
  private final Map<String, Long> acceptedStartIds = new HashMap<>();

  private final Set<String> exitedNodeIds = new HashSet<>();
  private List<ServerAddress> witnesses = List.of();
  private CompletableFuture<Void> lastClaimSave = CompletableFuture.completedFuture(null);
  private boolean isRecording;
  private boolean areRefusalsDeferred;
  private boolean isPersistent;
  private boolean isDirty;
  private boolean isTimerScheduled;
  private int pendingReportCount;
  private int reportCursor;

  WitnessService(
      Environment environment, Messenger messenger, EventLoop diskLoop, LocalIdentity identity) {
    this.messenger = messenger;
    this.identity = identity;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    localNodeId = identity.getLocalNode().nodeId();
    saver =
        new FileSaver<>(
            loop,
            diskLoop,
            "server positions",
            () -> new WitnessFile(identity.getClusterId(), table.copyObservations()),
            file -> file.writeTo(environment.getDisk()));
  }

  @Override
  public void observePosition(ServerPosition position) {
    JournalPositions journals = position.journals();
    WriteCounts counts = new WriteCounts(journals.checkpoint(), journals.output(), 0);
    Member server = position.server();
    if (table.isLatestStart(server.nodeId(), position.startToken())) {
      raiseCounts(server, Incarnations::journal, counts);
    }
  }

  @Override
  public long getLocalStartToken() {
    return identity.getProcess().claim().getStartToken();
  }

  @Override
  public void observeRaftPosition(Member server, long startId, long position) {
    // Recorded under the token of an earlier run, the position would look like a lost write.
    if (startId == acceptedStartIds.getOrDefault(server.nodeId(), 0L)) {
      raiseCounts(server, Incarnations::voter, new WriteCounts(0, 0, position));
    }
  }

  /** Starts to record peers, in memory only. A worker never calls this. */
  void startRecording(Map<String, List<Observation>> storedObservations) {
    isRecording = true;
    table.restoreObservations(storedObservations);
    identity.addMembershipListener(this::updateWitnesses);
    messenger.subscribe(
        ReportWrites.class, Permission.NODE, (peer, report) -> handleReport(report));
    messenger.addDisconnectListener(
        (peer, cause, detail) -> {
          String nodeId = connectedNodeIds.remove(peer);
          if (nodeId != null && cause == DisconnectCause.CLOSED) {
            exitedNodeIds.add(nodeId);
          }
        });
  }

  void startAnswering(Function<String, Registration> registrations, Supplier<DiskHistory> history) {
    messenger.serve(
        QueryHistory.class,
        Permission.NODE,
        (peer, query) -> CompletableFuture.completedFuture(history.get()));
    messenger.serve(
        QueryWitness.class,
        Permission.NODE,
        (peer, query) ->
            CompletableFuture.completedFuture(
                new WitnessReply(
                    identity
                        .getMembership()
                        .answerQuery(new Membership.Query(query.knownMembershipIndex())),
                    table.listObservations(query.nodeId()),
                    registrations.apply(query.nodeId()),
                    exitedNodeIds.contains(query.nodeId()))));
    messenger.serve(
        ProbeAddress.class,
        Permission.NODE,
        (peer, probe) -> network.probeAddress(probe.address()).thenApply(ProbeResult::process));
    messenger.serve(
        SaveClaim.class,
        Permission.NODE,
        (peer, request) -> {
          if (saver.findFailure().isPresent()) {
            throw new RequestException(RequestException.UNAVAILABLE, saver.findFailure().get());
          }
          return lastClaimSave.thenApply(unused -> new SaveClaim.Response());
        });
  }

  /** Starts to record and report this server's own writes, and to write the file. */
  void trackLocalClaim(DiskClaim claim) {
    isPersistent = true;
    acceptedStartIds.put(localNodeId, identity.getProcess().startId());
    table.trackClaim(localNodeId, claim);
    lastClaimSave = saver.saveState();
  }

  List<Observation> listObservations(String nodeId) {
    return table.listObservations(nodeId);
  }

  /** A refusal ends its peer, so it must wait until this server's own disk has been checked. */
  void deferRefusals() {
    areRefusalsDeferred = true;
  }

  /**
   * Starts to refuse peers. If this disk {@code isReplacedCopy}, its observations may be of a
   * history that the cluster has abandoned, so they are dropped.
   */
  void startRefusing(boolean isReplacedCopy) {
    if (isReplacedCopy) {
      table.clearObservations();
    }
    areRefusalsDeferred = false;
    network.getPeerFilter().recheckPeers();
  }

  /** Returns why the disk of {@code remote} lacks something that this witness has seen. */
  Optional<String> findLoss(ProcessIdentity remote) {
    return areRefusalsDeferred ? Optional.empty() : findRecordedLoss(remote);
  }

  private Optional<String> findRecordedLoss(ProcessIdentity remote) {
    // The server asks only its witnesses at its next start, and must hear the same from them.
    if (!isWitnessOf(remote.nodeId())) {
      return Optional.empty();
    }
    DiskClaim claim = remote.claim();
    return table.listObservations(remote.nodeId()).stream()
        .flatMap(seen -> claim.findVoterLoss(seen).or(() -> claim.findJournalLoss(seen)).stream())
        .findFirst();
  }

  void trackPeer(ProcessIdentity remote) {
    String nodeId = remote.nodeId();
    if (!remote.hasClaim()) {
      return;
    }
    if (!isWitnessOf(nodeId)
        || remote.clusterId() == 0
        || identity.getClusterId() == 0
        || findRecordedLoss(remote).isPresent()) {
      table.stopTracking(nodeId);
      return;
    }
    connectedNodeIds.put(remote.address(), nodeId);
    exitedNodeIds.remove(nodeId);
    acceptedStartIds.put(nodeId, remote.startId());
    if (table.trackClaim(nodeId, remote.claim()) && isPersistent) {
      lastClaimSave = saver.saveState();
      // A restarted server may have lost what it had seen of this one.
      loop.execute(() -> reportWrites(remote.address()));
    }
  }

  private boolean isWitnessOf(String nodeId) {
    Membership membership = identity.getMembership();
    int serverCount = membership.servers().size() + membership.leavingServers().size();
    return isRecording
        && (serverCount <= WitnessSelector.MAX_COMPLETE_SERVER_COUNT
            || witnesses.stream().anyMatch(witness -> witness.nodeId().equals(nodeId)));
  }

  private void updateWitnesses() {
    witnesses =
        WitnessSelector.selectWitnesses(
            identity.getLocalNode(), identity.getMembership().listAllServers());
    pendingReportCount = witnesses.size();
    scheduleTimer();
  }

  private void handleReport(ReportWrites report) {
    WriteCounts counts = report.counts();
    raiseCounts(
        new Member(report.nodeId(), report.incarnations().journal()),
        Incarnations::journal,
        new WriteCounts(counts.checkpoint(), counts.output(), 0));
    raiseCounts(
        new Member(report.nodeId(), report.incarnations().voter()),
        Incarnations::voter,
        new WriteCounts(0, 0, counts.raft()));
  }

  private void raiseCounts(Member server, ToLongFunction<Incarnations> store, WriteCounts counts) {
    if (table.raiseCounts(server, store, counts)) {
      isDirty = true;
      if (server.nodeId().equals(localNodeId)) {
        pendingReportCount = witnesses.size();
      }
      scheduleTimer();
    }
  }

  private void scheduleTimer() {
    if (isPersistent && !isTimerScheduled) {
      isTimerScheduled = true;
      loop.schedule(INTERVAL_NANOS, this::publishChanges);
    }
  }

  private void publishChanges() {
    isTimerScheduled = false;
    if (isDirty) {
      isDirty = false;
      saver.saveState();
    }
    for (int count = 0; count < REPORTS_PER_INTERVAL && pendingReportCount > 0; count++) {
      pendingReportCount--;
      reportCursor = (reportCursor + 1) % witnesses.size();
      reportWrites(witnesses.get(reportCursor).address());
    }
    if (pendingReportCount > 0) {
      scheduleTimer();
    }
  }

  private void reportWrites(Peer witness) {
    List<Observation> own = table.listObservations(localNodeId);
    Observation latest = own.get(own.size() - 1);
    messenger.send(witness, new ReportWrites(localNodeId, latest.incarnations(), latest.counts()));
  }
}
