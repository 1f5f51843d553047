package dev.gtflow.server.artifact;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.EventTimeStatus;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One epoch of an artifact task. Keeping the log open is what keeps it repaired. */
final class ArtifactLog {

  private final NodeServices services;
  private final TaskAssignment assignment;
  private final LogId logId;
  private final CompletableFuture<Log> opening;
  private final ChunkCache<Integer> cache;
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
  private boolean isFenced;

  ArtifactLog(NodeServices services, TaskAssignment assignment) {
    this.services = services;
    cache = new ChunkCache<>(services.getMainLoop());
    this.assignment = assignment;
    logId = new LogId(assignment.task(), LogId.Kind.CHECKPOINT);
    opening = services.logService().open(logId, assignment.epoch(), () -> isFenced = true);
  }

  TaskAssignment getAssignment() {
    return assignment;
  }

  CompletableFuture<Void> storeChunk(int index, Bytes content) {
    return useLog(
        log -> {
          if (index > log.getEndIndex()) {
            throw createMissingChunkError(index - 1);
          }
          if (index == log.getEndIndex()) {
            lastAppend = log.append(content);
          }
          return lastAppend;
        });
  }

  CompletableFuture<Bytes> readChunk(int index) {
    return useLog(
        log -> {
          if (index >= log.getEndIndex() || !lastAppend.isDone()) {
            throw createMissingChunkError(index);
          }
          return cache.getChunk(
              index, () -> log.read(index, 1).thenApply(entries -> entries.get(0)));
        });
  }

  TaskStatus getStatus() {
    TaskState openState = opening.isDone() ? TaskState.RUNNING : TaskState.RESTORING;
    return new TaskStatus(
        assignment.task(),
        assignment.epoch(),
        isFenced ? TaskState.FENCED : openState,
        services.logService().findStallCause(logId),
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        EventTimeStatus.NONE,
        0,
        0,
        0,
        0,
        /* coreWaitPermille= */ 0,
        TimeShares.NONE,
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  void close() {
    isFenced = true;
    opening.thenAccept(Log::close);
  }

  private <T> CompletableFuture<T> useLog(Function<Log, CompletableFuture<T>> action) {
    if (isFenced || !opening.isDone()) {
      throw Retries.createUnavailable("the log of jar " + assignment.task() + " is not open");
    }
    return action.apply(opening.join());
  }

  /** Transient, because only a superseded owner can lack a chunk that was acknowledged. */
  private RequestException createMissingChunkError(int index) {
    return Retries.createUnavailable(
        "epoch " + assignment.epoch() + " of jar " + assignment.task() + " has no chunk " + index);
  }
}
