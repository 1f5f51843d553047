package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.storage.witness.WitnessMessages.PositionReply;
import dev.gtflow.storage.witness.WitnessMessages.QueryPosition;
import dev.gtflow.storage.witness.WitnessMessages.ReportPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the highest position seen of each server, this one included, so that a server can learn
 * that its disk went back in time. Changes are persisted and reported about once a second.
 */
public final class PositionWitness implements RaftPositionWitness {
  private static final Logger LOG = LoggerFactory.getLogger(PositionWitness.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REPORTS_PER_INTERVAL = 4;

  private final Environment environment;
  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView view;
  private final String localNodeId;
  private final Map<String, ServerPosition> positions = new TreeMap<>();
  private final List<Runnable> saveCallbacks = new ArrayList<>();
  private Set<Member> savedIncarnations = new HashSet<>();
  private WitnessSet witnesses = new WitnessSet(List.of(), 0);
  private @Nullable EventLoop diskLoop;
  private Optional<String> saveFailure = Optional.empty();
  private List<NodeInfo> lastServers = List.of();
  private boolean isDirty;
  private boolean isSaving;
  private boolean isTimerScheduled;
  private int pendingReportCount;
  private int reportCursor;

  public PositionWitness(Environment environment, Messenger messenger, ClusterView view) {
    this.environment = environment;
    this.messenger = messenger;
    this.view = view;
    localNodeId = view.getLocalNodeId();
    loop = environment.getMainLoop();
  }

  /** Loads the persisted positions and starts to answer peers. A worker never calls this. */
  public CompletableFuture<Void> start(List<ServerAddress> configuredServers) {
    EventLoop fileLoop = environment.createLoop("journal-positions");
    return CompletableFuture.supplyAsync(
            () -> WitnessFile.readFrom(environment.getDisk(), localNodeId), fileLoop)
        .thenAcceptAsync(
            file -> {
              diskLoop = fileLoop;
              startServing(file, configuredServers);
            },
            loop);
  }

  public void observePosition(ServerPosition position) {
    if (diskLoop == null) {
      return;
    }
    String nodeId = position.server().nodeId();
    ServerPosition previous = positions.get(nodeId);
    if (!positions.merge(nodeId, position, ServerPosition::mergeWith).equals(previous)) {
      isDirty = true;
      if (nodeId.equals(localNodeId)) {
        pendingReportCount = witnesses.peers().size();
      }
      scheduleTimer();
    }
  }

  @Override
  public void observeRaftPosition(Member server, long position) {
    observePosition(new ServerPosition(server, JournalPositions.NONE, position));
  }

  Optional<ServerPosition> findPosition(String nodeId) {
    return Optional.ofNullable(positions.get(nodeId));
  }

  Optional<String> findSaveFailure() {
    return saveFailure;
  }

  WitnessSet getWitnesses() {
    return witnesses;
  }

  /** Runs {@code callback} once an incarnation that was observed is durable. */
  void saveIncarnation(Member server, Runnable callback) {
    if (savedIncarnations.contains(server)) {
      callback.run();
    } else {
      saveCallbacks.add(callback);
      startSave();
    }
  }

  private void startServing(Optional<WitnessFile> file, List<ServerAddress> configuredServers) {
    witnesses =
        file.map(content -> content.witnesses().withAddresses(configuredServers))
            .orElseGet(() -> WitnessSet.select(localNodeId, configuredServers));
    for (ServerPosition position : file.map(WitnessFile::positions).orElse(List.of())) {
      positions.put(position.server().nodeId(), position);
      savedIncarnations.add(position.server());
    }
    messenger.serve(QueryPosition.class, Permission.NODE, this::answerQuery);
    messenger.subscribe(
        ReportPosition.class,
        Permission.NODE,
        (peer, report) -> observePosition(report.position()));
  }

  private CompletableFuture<PositionReply> answerQuery(Peer peer, QueryPosition query) {
    // A starting server may have lost what it had seen of this one.
    query.claim().ifPresentOrElse(this::observePosition, () -> reportOwnPosition(peer));
    PositionReply reply =
        new PositionReply(
            findPosition(query.nodeId()),
            query.claim().isEmpty() ? selectWitnesses(query.nodeId()) : Optional.empty());
    if (query.claim().isEmpty() || savedIncarnations.contains(query.claim().get().server())) {
      return CompletableFuture.completedFuture(reply);
    }
    if (saveFailure.isPresent()) {
      throw new RequestException(RequestException.UNAVAILABLE, saveFailure.get());
    }
    CompletableFuture<PositionReply> result = new CompletableFuture<>();
    saveIncarnation(query.claim().get().server(), () -> result.complete(reply));
    return result;
  }

  private Optional<WitnessSet> selectWitnesses(String nodeId) {
    List<ServerAddress> servers =
        view.getServers().stream()
            .map(node -> new ServerAddress(node.id(), node.address()))
            .toList();
    return servers.isEmpty() ? Optional.empty() : Optional.of(WitnessSet.select(nodeId, servers));
  }

  private void scheduleTimer() {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      loop.schedule(INTERVAL_NANOS, this::publishChanges);
    }
  }

  private void publishChanges() {
    isTimerScheduled = false;
    refreshWitnesses();
    if (isDirty) {
      startSave();
    }
    for (int count = 0; count < REPORTS_PER_INTERVAL && pendingReportCount > 0; count++) {
      pendingReportCount--;
      reportCursor = (reportCursor + 1) % witnesses.peers().size();
      reportOwnPosition(witnesses.peers().get(reportCursor).address());
    }
    if (pendingReportCount > 0) {
      scheduleTimer();
    }
  }

  private void refreshWitnesses() {
    List<NodeInfo> servers = view.getServers();
    if (servers.equals(lastServers)) {
      return;
    }
    lastServers = servers;
    WitnessSet current = selectWitnesses(localNodeId).orElse(witnesses);
    if (!current.equals(witnesses)) {
      witnesses = current;
      pendingReportCount = current.peers().size();
      isDirty = true;
    }
  }

  private void reportOwnPosition(Peer peer) {
    findPosition(localNodeId).ifPresent(own -> messenger.send(peer, new ReportPosition(own)));
  }

  private void startSave() {
    if (isSaving) {
      return;
    }
    isSaving = true;
    isDirty = false;
    WitnessFile file = new WitnessFile(localNodeId, List.copyOf(positions.values()), witnesses);
    int callbackCount = saveCallbacks.size();
    Objects.requireNonNull(diskLoop)
        .execute(
            () -> {
              try {
                file.writeTo(environment.getDisk());
                loop.execute(() -> completeSave(file, callbackCount));
              } catch (IOException e) {
                loop.execute(() -> failSave(e));
              }
            });
  }

  private void completeSave(WitnessFile file, int callbackCount) {
    isSaving = false;
    saveFailure = Optional.empty();
    savedIncarnations =
        file.positions().stream().map(ServerPosition::server).collect(Collectors.toSet());
    List<Runnable> callbacks = List.copyOf(saveCallbacks.subList(0, callbackCount));
    saveCallbacks.subList(0, callbackCount).clear();
    callbacks.forEach(Runnable::run);
    if (!saveCallbacks.isEmpty()) {
      startSave();
    } else if (isDirty) {
      scheduleTimer();
    }
  }

  // Each attempt writes a whole new file, so a retry is safe even after a failed sync.
  private void failSave(IOException cause) {
    if (saveFailure.isEmpty()) {
      LOG.warn("cannot save server positions: {}", cause.getMessage());
    }
    saveFailure = Optional.of("cannot save server positions: " + cause.getMessage());
    isSaving = false;
    isDirty = true;
    scheduleTimer();
  }
}
