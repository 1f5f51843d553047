package dev.gtflow.runtime.restore;

import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointReplay;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.checkpoint.RestoreSource;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the state of one epoch on the task's loop: from the previous owner while the task is a
 * standby, and then from its own log or, in a repartitioning, from the old partitions.
 */
public final class TaskRestorer {
  private final TaskSpec spec;
  private final Map<String, CheckpointParticipant> participants;
  private final Metrics metrics;
  private final CheckpointReplay replay;

  public TaskRestorer(
      TaskSpec spec, Map<String, CheckpointParticipant> participants, Metrics metrics) {
    this.spec = spec;
    this.participants = participants;
    this.metrics = metrics;
    replay = new CheckpointReplay(participants, this::isUnusedSection);
  }

  /** Applies the previous owner's checkpoints for as long as the task is a standby. */
  public CompletableFuture<Void> copyCheckpoints(RestoreSource previousOwner) {
    return replay.replaySource(previousOwner);
  }

  /** Loads the remaining state from {@code log}, and returns the committer that appends to it. */
  public CompletableFuture<Committer> replayLog(TaskLog log) {
    Checkpointer checkpointer = createCheckpointer(log);
    return checkpointer
        .restore(replay)
        .thenApply(
            ignored -> {
              if ((spec.isRetired() || spec.group().kind() == TaskGroup.Kind.RELAY)
                  && replay.hasSkippedSections()) {
                // Its successors have the keyed state, so this frees the old copy.
                checkpointer.requestSnapshot();
              }
              return checkpointer;
            });
  }

  /**
   * Stores state that was loaded from elsewhere, and returns the committer that appends to {@code
   * log}. An earlier epoch may have logged part of a snapshot of the same state, which is ignored.
   */
  public CompletableFuture<Committer> writeSnapshot(TaskLog log) {
    Checkpointer checkpointer = createCheckpointer(log);
    return checkpointer.writeSnapshot().thenApply(ignored -> checkpointer);
  }

  private Checkpointer createCheckpointer(TaskLog log) {
    return new Checkpointer(
        log, participants, spec.settings().checkpointLimits(), metrics, "job", spec.job().name());
  }

  /**
   * A task that runs no chain restores only the sources and sinks that no migration has removed.
   */
  private boolean isUnusedSection(String name) {
    if (spec.isRetired() || spec.group().kind() == TaskGroup.Kind.RELAY) {
      List<String> parts = List.of(name.split("/", -1));
      if (parts.size() > 1
          && JobDefinitions.decodeDefinition(spec.job()).isRemovedEndpoint(parts.get(1), -1)) {
        return true;
      }
      if (parts.get(0).equals("source") && spec.hasPassedOnState()) {
        return true;
      }
    }
    return !participants.containsKey(SectionNames.KEYED_STATE)
        && (name.equals(SectionNames.KEYED_STATE)
            || name.equals(InputBacklog.SECTION_NAME)
            || SectionNames.isChannelSection(name));
  }
}
