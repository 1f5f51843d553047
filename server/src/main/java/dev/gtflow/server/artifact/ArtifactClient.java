package dev.gtflow.server.artifact;

import dev.gtflow.api.internal.plan.JobDefinition.Artifact;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.server.artifact.ArtifactHost.Chunk;
import dev.gtflow.server.artifact.ArtifactHost.FetchCachedChunk;
import dev.gtflow.server.artifact.ArtifactHost.FetchChunk;
import dev.gtflow.server.artifact.ArtifactHost.StoreChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Transfers jars to and from the owners of artifact tasks, through changes of owner. */
public final class ArtifactClient {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Many nodes fetch a new jar at once. A response after the timeout is discarded, so too short a
   * timeout would keep the owner busy with repeats.
   */
  private static final long TIMEOUT_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(6);

  private final NodeServices services;

  public ArtifactClient(NodeServices services) {
    this.services = services;
  }

  /** Makes a jar durable, retrying while {@code mayRetry} is true. */
  public CompletableFuture<Void> storeJar(
      long jobId, Artifact artifact, Bytes jar, BooleanSupplier mayRetry) {
    TaskId task = new TaskId(jobId, artifact.groupId(), 0);
    CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);
    for (int offset = 0; offset < jar.length(); offset += CHUNK_BYTES) {
      Bytes content = jar.slice(offset, Math.min(CHUNK_BYTES, jar.length() - offset));
      StoreChunk request = new StoreChunk(task, offset / CHUNK_BYTES, content);
      progress =
          progress
              .thenCompose(previous -> callOwner(task, request, mayRetry))
              .thenAccept(stored -> {});
    }
    return progress;
  }

  /** Reads a jar, retrying while {@code mayRetry} is true. */
  public CompletableFuture<Bytes> fetchJar(
      long jobId, Artifact artifact, BooleanSupplier mayRetry) {
    TaskId task = new TaskId(jobId, artifact.groupId(), 0);
    ByteBuffer jar = ByteBuffer.allocate(artifact.sizeBytes());
    CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);
    for (int offset = 0; offset < artifact.sizeBytes(); offset += CHUNK_BYTES) {
      int index = offset / CHUNK_BYTES;
      progress =
          progress
              .thenCompose(previous -> fetchChunk(task, index, mayRetry))
              .thenAccept(chunk -> jar.put(chunk.asByteBuffer()));
    }
    return progress.thenApply(fetched -> Bytes.wrap(jar.array()));
  }

  CompletableFuture<Bytes> fetchFromOwner(TaskId task, int index, BooleanSupplier mayRetry) {
    return callOwner(task, new FetchChunk(task, index), mayRetry).thenApply(Chunk::content);
  }

  private CompletableFuture<Bytes> fetchChunk(TaskId task, int index, BooleanSupplier mayRetry) {
    return findCacheServer(task)
        .map(
            server ->
                sendRequest(server, new FetchCachedChunk(task, index))
                    .thenApply(Chunk::content)
                    .exceptionallyCompose(failure -> fetchFromOwner(task, index, mayRetry)))
        .orElseGet(() -> fetchFromOwner(task, index, mayRetry));
  }

  /**
   * One server of each stripe group fetches for the others, so that the owner needs a connection to
   * each group instead of each node.
   */
  private Optional<NodeInfo> findCacheServer(TaskId task) {
    StripeGroups groups = services.cluster().getStripeGroups();
    if (groups.groups().size() < 2) {
      return Optional.empty();
    }
    List<String> serverIds = new ArrayList<>(groups.findGroup(services.cluster().getLocalNodeId()));
    Collections.rotate(serverIds, Long.hashCode(task.jobId()));
    return serverIds.stream()
        .filter(serverId -> !services.failureReporter().isSuspected(serverId))
        .findFirst()
        .flatMap(services.cluster()::findNode);
  }

  private CompletableFuture<Chunk> callOwner(
      TaskId task, Message request, BooleanSupplier mayRetry) {
    return OwnerCalls.callOwner(services, task, mayRetry, owner -> sendRequest(owner, request));
  }

  private CompletableFuture<Chunk> sendRequest(NodeInfo owner, Message request) {
    long timeoutNanos =
        Math.max(CALL_TIMEOUT_NANOS, services.cluster().getNodes().size() * TIMEOUT_NANOS_PER_NODE);
    return services
        .messenger()
        .call(owner.address(), request, Chunk.class, timeoutNanos)
        .whenComplete(
            (chunk, failure) -> {
              if (failure != null) {
                services.failureReporter().reportUnresponsive(owner.id());
              }
            });
  }
}
