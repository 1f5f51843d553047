package dev.gtflow.runtime.task;

import static dev.gtflow.runtime.task.TaskLoop.awaitAll;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.channel.OutboundChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The flushes of a task, which must fail once it stops processing. */
final class PendingFlushes {
  private final LogOwner task;
  private final TaskChannels channels;
  private final TaskParts parts;
  private final List<CompletableFuture<Void>> flushes = new ArrayList<>();

  PendingFlushes(LogOwner task, TaskParts parts, TaskChannels channels) {
    this.channels = channels;
    this.task = task;
    this.parts = parts;
  }

  CompletableFuture<Void> startFlush(CommitScheduler commits) {
    CompletableFuture<Void> flushed =
        parts
            .findChain()
            .map(ChainDriver::awaitUnfinishedWork)
            .orElse(CompletableFuture.completedFuture(null))
            .thenCompose(ignored -> commits.flush())
            .thenCompose(ignored -> awaitAll(parts.getComponents(), TaskComponent::flush))
            .thenCompose(
                ignored -> awaitAll(channels.getOutboundChannels(), OutboundChannel::flush))
            .thenCompose(ignored -> task.confirmOwnership());
    flushes.removeIf(CompletableFuture::isDone);
    flushes.add(flushed);
    return flushed;
  }

  void failFlushes(RequestException failure) {
    List.copyOf(flushes).forEach(flush -> flush.completeExceptionally(failure));
  }
}
