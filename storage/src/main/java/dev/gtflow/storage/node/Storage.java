package dev.gtflow.storage.node;

import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.JournalState;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.Tolerance;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.log.StripedLogService;
import dev.gtflow.storage.shard.ShardServer;
import dev.gtflow.storage.witness.PositionWitness;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A node's storage: the logs that it owns and, on a server, the shards that it holds. Main loop
 * only.
 */
public final class Storage {

  private final ClusterView view;
  private final LogCatalog catalog;
  private final StorageSettings settings;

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
      PositionWitness witness,
      StorageSettings settings) {

    this.view = view;
    this.catalog = catalog;
    this.settings = settings;
    identity = new Member(view.getLocalNodeId(), 0);

    ExtentRangeReader rangeReader = new ExtentRangeReader(environment, metrics);
    shardServer =
        new ShardServer(environment, messenger, metrics, view, catalog, witness, rangeReader);
    logService =
        new StripedLogService(
            environment.getMainLoop(),
            messenger,
            metrics,
            view,
            catalog,
            failures,
            witness,
            rangeReader,
            settings);
  }

  /** Reads a server's journals, without serving them yet. */
  public CompletableFuture<JournalState> openJournals() {
    return shardServer
        .openJournals(settings)
        .thenApply(
            unused ->
                new JournalState(
                    shardServer.getClusterId(),
                    shardServer.getJournalPositions(),
                    shardServer.findDamage()));
  }

  /** Starts to serve shards as {@code server}, which the controller has registered. */
  public CompletableFuture<Void> startServing(Member server, long clusterId) {
    identity = server;
    return shardServer.startServing(server, clusterId);
  }

  /** Returns why this server stores or serves no shards: a full disk, or failed writes or reads. */
  public Optional<String> findDiskFault() {
    return shardServer.findDiskFault();
  }

  /** See {@link ShardServer#hasDurableEntriesBeyondTakeover}. */
  public boolean hasDurableEntriesBeyondTakeover(boolean includesCopies) {
    return shardServer.hasDurableEntriesBeyondTakeover(includesCopies);
  }

  /** See {@link ShardServer#setSyncDelayLimit}. */
  public void setSyncDelayLimit(ToLongFunction<LogId> limitNanos) {
    shardServer.setSyncDelayLimit(limitNanos);
  }

  public StripedLogService getLogService() {
    return logService;
  }

  public Tolerance getTolerance() {
    return getTolerance(nodeId -> false);
  }

  /** Also counts the servers whose identifiers match {@code isFailed} as lost. */
  public Tolerance getTolerance(Predicate<String> isFailed) {
    return logService.getTolerance(isFailed);
  }

  /** Describes what is wrong with this node's disk. */
  public Optional<String> findProblem() {
    return shardServer.findProblem();
  }

  /** Returns whether a quorum that needed this server would be slow or fail. */
  public boolean hasImpairedWrites() {
    return shardServer.hasImpairedWrites();
  }

  public DiskUsage getDiskUsage() {
    return shardServer.getDiskUsage();
  }

  /** Returns the size of the largest shard that a journal has yet to write, or 0. */
  public int getLargestQueuedShardBytes() {
    return shardServer.getLargestQueuedShardBytes();
  }

  /**
   * Returns whether a segment names an earlier incarnation of this server, or lacks its full
   * tolerance until this one is filled.
   */
  public boolean isAwaitingRepair() {
    int tolerance = view.getStripeGroups().computeTolerance(view.countServersInQuota());
    return catalog.getSegmentLists().values().stream()
        .flatMap(segmentList -> segmentList.segments().stream())
        .filter(
            segment ->
                segment.members().stream()
                    .anyMatch(member -> member.nodeId().equals(identity.nodeId())))
        .anyMatch(
            segment ->
                !segment.members().contains(identity)
                    || segment.writeQuorum() - segment.dataShardCount() < tolerance);
  }
}
