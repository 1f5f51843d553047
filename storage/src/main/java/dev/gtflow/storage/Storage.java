package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.RaftPositionWitness;
import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.storage.log.StripedLogService;
import dev.gtflow.storage.shard.ShardServer;
import dev.gtflow.storage.witness.PositionWitness;
import dev.gtflow.storage.witness.StartupCheck;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A node's storage: the logs that it owns and, on a server, the shards that it holds. Main loop
 * only.
 */
public final class Storage {
  private final ClusterView view;
  private final LogCatalog catalog;
  private final StorageSettings settings;
  private final PositionWitness witness;
  private final StartupCheck startupCheck;
  private final ShardServer shardServer;
  private final StripedLogService logService;
  private Member identity;

  public Storage(
      Environment environment,
      Messenger messenger,
      Metrics metrics,
      ClusterView view,
      LogCatalog catalog,
      FailureReporter failures,
      StorageSettings settings) {
    this.view = view;
    this.catalog = catalog;
    this.settings = settings;
    identity = new Member(view.getLocalNodeId(), 0);
    witness = new PositionWitness(environment, messenger, view);
    startupCheck = new StartupCheck(environment, messenger, witness, view.getLocalNodeId());
    shardServer = new ShardServer(environment, messenger, metrics, view, catalog, witness);
    logService =
        new StripedLogService(
            environment.getMainLoop(),
            messenger,
            metrics,
            view,
            catalog,
            failures,
            witness,
            settings);
  }

  /**
   * Loads the disk, compares it with what other servers have seen of it, and starts to serve
   * shards. Completes with the server's incarnation once a majority of servers has got this far.
   *
   * @param raftPosition the count of synced Raft writes, or -1 if the Raft store is corrupt
   */
  public CompletableFuture<Long> startServer(
      List<ServerAddress> configuredServers, long raftPosition) {
    return CompletableFuture.allOf(
            witness.start(configuredServers), shardServer.openJournals(settings))
        .thenCompose(
            unused ->
                startupCheck.decideIncarnation(
                    shardServer.getJournalPositions(), raftPosition, shardServer.findDamage()))
        .thenCompose(
            server -> {
              identity = server;
              return shardServer
                  .startServing(server, view.getClusterId())
                  .thenApply(unused -> server.incarnation());
            });
  }

  /** Returns why this server stores no shards: a full disk or a failed write. */
  public Optional<String> findDiskFault() {
    return shardServer.findWriteFailure();
  }

  public LogService getLogService() {
    return logService;
  }

  public RaftPositionWitness getRaftPositionWitness() {
    return witness;
  }

  public Tolerance getTolerance() {
    return getTolerance(nodeId -> false);
  }

  /** Also counts the servers whose identifiers match {@code isFailed} as lost. */
  public Tolerance getTolerance(Predicate<String> isFailed) {
    return logService.getTolerance(isFailed);
  }

  /** Describes what is wrong with this node's disk. Lost data is named until it is repaired. */
  public Optional<String> findProblem() {
    return startupCheck.findStallCause().or(shardServer::findProblem).or(this::findUnrepairedLoss);
  }

  private Optional<String> findUnrepairedLoss() {
    return startupCheck
        .findDataLoss()
        .filter(cause -> isFormerIncarnationInUse())
        .map(cause -> "repairing lost data: " + cause);
  }

  private boolean isFormerIncarnationInUse() {
    return catalog.getSegmentLists().values().stream()
        .flatMap(segmentList -> segmentList.segments().stream())
        .flatMap(segment -> segment.members().stream())
        .anyMatch(member -> member.nodeId().equals(identity.nodeId()) && !member.equals(identity));
  }
}
