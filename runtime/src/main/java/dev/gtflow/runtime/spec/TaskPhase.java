package dev.gtflow.runtime.spec;

import dev.gtflow.api.internal.plan.CarriedChannels;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import java.util.List;
import java.util.Set;

/**
 * What an upgrade or repartitioning lets a task do. It changes within an epoch.
 *
 * @param carriedChannelNames the channels whose input goes to the {@link InputBacklog}
 * @param processesCarriedInput false if the old code may fail on that input
 * @param conflicts the state on which the task refuses an upgrade
 */
public record TaskPhase(
    long jobVersion,
    JobState state,
    Set<String> carriedChannelNames,
    boolean processesCarriedInput,
    List<StateConflict> conflicts) {
  public static TaskPhase of(JobInfo job) {
    if (job.state() == JobState.QUIESCING) {
      JobDefinition definition = JobDefinitions.decodeDefinition(job);
      Reconfiguration change = definition.reconfiguration().orElseThrow();
      if (definition.isReplacingTasks() && change.findMigration().isEmpty()) {
        return new TaskPhase(
            job.version(),
            job.state(),
            CarriedChannels.listNames(definition.plan(), change),
            change.upgrade().isEmpty(),
            List.of());
      }
    }
    List<StateConflict> conflicts =
        job.state() == JobState.IMPORTING
            ? JobDefinitions.decodeDefinition(job)
                .reconfiguration()
                .flatMap(Reconfiguration::upgrade)
                .map(Reconfiguration.Upgrade::conflicts)
                .orElse(List.of())
            : List.of();
    return new TaskPhase(job.version(), job.state(), Set.of(), true, conflicts);
  }

  /** Returns whether sources and timers run. */
  public boolean isOpen() {
    return !state.isReconfiguring();
  }

  /**
   * Until a reconfiguration has committed, an abort must find the logs as the old tasks left them.
   */
  public boolean mayCommit() {
    return state != JobState.IMPORTING;
  }
}
