package dev.gtflow.runtime.task;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.graph.StageKind;
import dev.gtflow.api.plan.ChainPlan;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.checkpoint.CheckpointDecoder;
import dev.gtflow.runtime.checkpoint.PageLoop;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Replays, on a new task's loop, the keyed state of the old partitions whose hash ranges overlap
 * its own. Their keys or their states are disjoint, so their histories can follow one another.
 */
final class StateImport {
  private final TaskSpec spec;
  private final TaskLoop loop;
  private final Function<
          StateTransfer.ReadCheckpoints, CompletableFuture<StateTransfer.CheckpointPage>>
      fetcher;
  private final KeyedStore store;

  StateImport(TaskHandle handle, NodeServices services, TaskLoop loop, KeyedStore store) {
    this.spec = handle.getSpec();
    this.loop = loop;
    this.fetcher = request -> StateTransfer.fetchPage(services, request, () -> !handle.isStopped());
    this.store = store;
  }

  CompletableFuture<Void> importState() {
    ChainPlan newChain = spec.plan().getChain(spec.id().groupId());
    ExecutionPlan oldPlan = JobDefinitions.decodeDefinition(spec.job()).plan();
    CompletableFuture<Void> imported = CompletableFuture.completedFuture(null);
    for (ChainPlan oldChain : listStateSources(oldPlan, newChain)) {

      int oldCount = oldChain.partitionCount();
      int firstPartition = spec.id().partition() * oldCount / newChain.partitionCount();
      int lastPartition = ((spec.id().partition() + 1) * oldCount - 1) / newChain.partitionCount();
      for (int partition = firstPartition; partition <= lastPartition; partition++) {
        TaskId source = new TaskId(spec.id().jobId(), oldChain.groupId(), partition);
        imported = imported.thenCompose(previous -> importPartition(source, oldCount));
      }
    }
    return imported.thenRun(store::finishReplay);
  }

  /** Returns the chains of {@code oldPlan} that hold keyed state of the stages of {@code chain}. */
  private static List<ChainPlan> listStateSources(ExecutionPlan oldPlan, ChainPlan chain) {
    return chain.stages().stream()
        .filter(stage -> stage.kind() != StageKind.SOURCE && stage.key().isPresent())
        .map(stage -> oldPlan.getChainOf(stage.name()))
        .filter(ChainPlan::checkpointed)
        .distinct()
        .toList();
  }

  private CompletableFuture<Void> importPartition(TaskId source, int oldCount) {
    CheckpointDecoder decoder =
        new CheckpointDecoder(
            (name, section) -> {
              if (name.equals(ChainDriver.SECTION_NAME)) {
                store.importSection(
                    section, routingHash -> isOwnKey(routingHash, source, oldCount));
              }
            });
    return PageLoop.forEachPage(0L, index -> importPage(source, index, decoder));
  }

  private boolean isOwnKey(int routingHash, TaskId source, int oldCount) {
    // Otherwise the key's new owner might not read this partition, and its state would be lost.
    if (Partitioner.selectPartition(routingHash, oldCount) != source.partition()) {
      throw new IllegalStateException(
          "task "
              + source
              + " has state for a key of another partition; a stage's key must encode to the same bytes as its source's key");
    }
    return Partitioner.selectPartition(routingHash, spec.group().partitionCount())
        == spec.id().partition();
  }

  /** Returns the index of the next page, or empty after the last. */
  private CompletableFuture<Optional<Long>> importPage(
      TaskId source, long fromIndex, CheckpointDecoder decoder) {
    return loop.callMainLoop(
            () ->
                fetcher.apply(
                    new StateTransfer.ReadCheckpoints(source, spec.job().version(), fromIndex)))
        .thenApply(
            page -> {
              page.entries().forEach(decoder::decodeEntry);
              return Optional.of(page.nextIndex()).filter(index -> index < page.endIndex());
            });
  }
}
