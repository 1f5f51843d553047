package dev.gtflow.runtime.task;

import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointReplay;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.state.StateMemory;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state of one epoch on the task's loop: from the previous owner while the task is a
 * {@link Standby}, and then from its own log or, in a repartitioning, from the old partitions.
 */
final class TaskRestorer {
  private final TaskHandle handle;
  private final TaskSpec spec;
  private final NodeServices services;
  private final TaskLoop loop;
  private final Map<String, CheckpointParticipant> participants;
  private final CheckpointReplay replay;
  private final StateMemory memory;

  TaskRestorer(
      TaskHandle handle,
      TaskLoop loop,
      Map<String, CheckpointParticipant> participants,
      StateMemory memory) {
    this.memory = memory;
    this.handle = handle;
    this.loop = loop;
    this.participants = participants;
    spec = handle.getSpec();
    services = handle.getServices();
    replay = new CheckpointReplay(participants, this::isUnusedSection);
  }

  /** Applies the previous owner's checkpoints for as long as the task is a standby. */
  CompletableFuture<Void> copyCheckpoints() {
    return replay.replaySource(index -> loop.callMainLoopNow(handle::readCopiedPage));
  }

  /** Loads the remaining state, and returns the committer that appends to {@code log}. */
  CompletableFuture<Committer> restoreState(TaskLog log, @Nullable ChainDriver chain) {
    Checkpointer checkpointer =
        new Checkpointer(
            log,
            participants,
            spec.settings().checkpointLimits(),
            services.metrics(),
            "job",
            spec.job().name());
    if (chain == null || !spec.isImporting()) {
      return checkpointer
          .restore(replay)
          .thenApply(
              ignored -> {
                if (spec.isRetired() && replay.hasSkippedSections()) {
                  // Its successors have the keyed state, so this frees the old copy.
                  checkpointer.requestSnapshot();
                }
                return checkpointer;
              });
    }
    // An earlier epoch may have logged part of a snapshot of the same state, which is ignored.
    return new StateImport(handle, loop, chain, memory)
        .importState()
        .thenCompose(imported -> checkpointer.writeSnapshot())
        .thenApply(ignored -> checkpointer);
  }

  /** A task that runs no chain restores only its sources and sinks. */
  private boolean isUnusedSection(String name) {
    return !participants.containsKey(ChainDriver.SECTION_NAME)
        && (name.equals(ChainDriver.SECTION_NAME)
            || name.equals(InputBacklog.SECTION_NAME)
            || TaskChannels.isChannelSection(name));
  }
}
