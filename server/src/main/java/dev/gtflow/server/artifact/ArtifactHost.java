package dev.gtflow.server.artifact;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs this node's artifact tasks: each stores one jar in its log, a chunk per entry. */
public final class ArtifactHost {
  /** Appends a chunk, unless the log has it. The response means that it is durable. */
  @MessageType(id = 520)
  record StoreChunk(TaskId task, int index, Bytes content) implements Message {}

  /** Reads a chunk. */
  @MessageType(id = 521)
  record FetchChunk(TaskId task, int index) implements Message {}

  /** Reads a chunk through a server that shares one copy among all that ask it. */
  @MessageType(id = 529)
  record FetchCachedChunk(TaskId task, int index) implements Message {}

  /** The response to all requests; empty for {@link StoreChunk}. */
  record Chunk(Bytes content) {}

  private final NodeServices services;
  private final ChunkCache<FetchCachedChunk> cache;
  private final Map<TaskId, ArtifactLog> logs = new TreeMap<>();

  public ArtifactHost(NodeServices services) {
    this.services = services;
    cache = new ChunkCache<>(services.getMainLoop());
  }

  public void start() {
    services
        .messenger()
        .serve(
            StoreChunk.class,
            Permission.NODE,
            (peer, request) ->
                getLog(request.task())
                    .storeChunk(request.index(), request.content())
                    .thenApply(stored -> new Chunk(Bytes.EMPTY)));
    services
        .messenger()
        .serve(
            FetchChunk.class,
            Permission.NODE,
            (peer, request) ->
                getLog(request.task()).readChunk(request.index()).thenApply(Chunk::new));
    services
        .messenger()
        .serve(
            FetchCachedChunk.class,
            Permission.NODE,
            (peer, request) ->
                cache
                    .getChunk(
                        request,
                        () ->
                            new ArtifactClient(services)
                                .fetchFromOwner(request.task(), request.index(), () -> false))
                    .thenApply(Chunk::new));
    services.cluster().addListener(this::applyAssignments);
    applyAssignments();
  }

  public List<TaskStatus> getTaskStatuses() {
    return logs.values().stream().map(ArtifactLog::getStatus).toList();
  }

  private ArtifactLog getLog(TaskId task) {
    ArtifactLog log = logs.get(task);
    if (log == null) {
      throw Retries.createUnavailable(
          services.cluster().getLocalNodeId() + " does not own the jar " + task);
    }
    return log;
  }

  private void applyAssignments() {
    List<TaskAssignment> assignments =
        services.cluster().getLocalAssignments().stream()
            .filter(assignment -> assignment.task().groupId() > JobDefinition.RELAY_GROUP_ID)
            .toList();
    for (ArtifactLog log : List.copyOf(logs.values())) {
      if (!assignments.contains(log.getAssignment())) {
        logs.remove(log.getAssignment().task());
        log.close();
      }
    }
    for (TaskAssignment assignment : assignments) {
      logs.computeIfAbsent(assignment.task(), task -> new ArtifactLog(services, assignment));
    }
  }
}
