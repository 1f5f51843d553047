package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.MetadataUpdate;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A server's answers to the long polls of {@link MetadataFollower}s, which are also heartbeats. */
public final class MetadataFeed {
  /**
   * Asks for the batches after {@code appliedIndex}, waiting up to {@code holdNanos} for one. A
   * follower asks to be held only by a server that answered its previous request.
   */
  @MessageType(id = 111, urgent = true, crossesHistories = true)
  record Fetch(String nodeId, long appliedIndex, long holdNanos) implements Message {}

  /**
   * Without {@code hasLeader}, another server may have newer metadata.
   *
   * @param index the index of this server's metadata
   * @param commonTermId the term of the last batch that both this server and the follower have
   */
  record FetchResult(
      long clusterId, long index, long commonTermId, MetadataUpdate update, boolean hasLeader) {}

  private record HeldFetch(
      long appliedIndex, CompletableFuture<FetchResult> result, Cancellable timer) {}

  private final EventLoop loop;
  private final Replica replica;
  private final BooleanSupplier hasLeader;
  private final Map<String, HeldFetch> heldFetches = new LinkedHashMap<>();
  private final Map<String, Long> heartbeatNanosByNodeId = new HashMap<>();

  public MetadataFeed(ControlContext context, BooleanSupplier hasLeader) {
    this.loop = context.getLoop();
    this.replica = context.replica();
    this.hasLeader = hasLeader;
    context.messenger().serve(Fetch.class, Permission.NODE, (peer, fetch) -> holdFetch(fetch));
    replica.addListener(this::handleChange);
  }

  /** Returns when the node last proved that it both sends and receives. */
  public long getHeartbeatNanos(String nodeId) {
    return heartbeatNanosByNodeId.getOrDefault(nodeId, Network.NEVER);
  }

  private CompletableFuture<FetchResult> holdFetch(Fetch fetch) {
    String nodeId = fetch.nodeId();
    if (fetch.holdNanos() > 0 && replica.findNode(nodeId).isPresent()) {
      heartbeatNanosByNodeId.put(nodeId, loop.nowNanos());
    }
    if (fetch.holdNanos() <= 0 || fetch.appliedIndex() < replica.getMetadata().getIndex()) {
      return CompletableFuture.completedFuture(createResult(fetch.appliedIndex()));
    }
    answerFetch(nodeId);
    long delayNanos = loop.getAlignedDelayNanos(fetch.holdNanos());
    HeldFetch held =
        new HeldFetch(
            fetch.appliedIndex(),
            new CompletableFuture<>(),
            loop.schedule(delayNanos, () -> answerFetch(nodeId)));
    heldFetches.put(nodeId, held);
    return held.result();
  }

  private void handleChange() {
    new LinkedHashMap<>(heldFetches)
        .forEach(
            (nodeId, held) -> {
              if (held.appliedIndex() < replica.getMetadata().getIndex()) {
                answerFetch(nodeId);
              }
            });
    heartbeatNanosByNodeId.keySet().removeIf(nodeId -> replica.findNode(nodeId).isEmpty());
  }

  private void answerFetch(String nodeId) {
    HeldFetch held = heldFetches.remove(nodeId);
    if (held != null) {
      held.timer().cancel();
      held.result().complete(createResult(held.appliedIndex()));
    }
  }

  private FetchResult createResult(long appliedIndex) {
    Metadata metadata = replica.getMetadata();
    return new FetchResult(
        metadata.getClusterId(),
        metadata.getIndex(),
        metadata.getLineage().getTermId(Math.min(appliedIndex, metadata.getIndex())),
        replica.createUpdate(appliedIndex),
        hasLeader.getAsBoolean());
  }
}
