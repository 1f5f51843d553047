package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A job's latest upgrade or repartitioning, unfinished or finished.
 *
 * @param plan becomes the job's plan once its tasks have restored. It is empty after the end. If
 *     the job is running meanwhile, splits and merges lead to it.
 * @param failure why the change was abandoned, if it was
 * @param failureCode the error code that goes with {@code failure}
 * @param upgrade empty for a repartitioning
 * @param wasStopped whether the job stops again after the end
 * @param startMillis the cluster's steady time at the start
 * @param nextGroupId above the group ids of all abandoned plans
 */
public record Reconfiguration(
    long operationId,
    ExecutionPlan plan,
    Optional<String> failure,
    @Since(2) String failureCode,
    @Since(2) Optional<Upgrade> upgrade,
    @Since(2) boolean wasStopped,
    @Since(2) long startMillis,
    @Since(2) int nextGroupId) {
  /**
   * The parts of the {@link JobDefinition} that an upgrade replaces besides the plan.
   *
   * @param allowsMixedVersions whether the new code may get channel records that cannot drain
   * @param checksGrouping stored by format level 3, and unused
   * @param carriesEvents likewise
   * @param allowsRegrouping whether the operator has declared that keys may change
   * @param conflicts the state on which the new tasks refuse the upgrade
   * @param checksSelectors whether the key selector of a source that reads a sink may change
   */
  public record Upgrade(
      Map<String, String> parameters,
      Map<String, Long> retentionMillis,
      JobDefinition.Artifact artifact,
      boolean allowsMixedVersions,
      Optional<Migration> migration,
      @Since(3) boolean checksGrouping,
      @Since(3) boolean carriesEvents,
      @Since(3) boolean allowsRegrouping,
      @Since(4) List<StateConflict> conflicts,
      @Since(4) long latencyMillis,
      @Since(4) boolean checksSelectors) {}

  public Optional<Migration> findMigration() {
    return upgrade.flatMap(Upgrade::migration);
  }

  public Reconfiguration withPlan(ExecutionPlan newPlan) {
    return new Reconfiguration(
        operationId, newPlan, failure, failureCode, upgrade, wasStopped, startMillis, nextGroupId);
  }

  public Reconfiguration withStartMillis(long newStartMillis) {
    return new Reconfiguration(
        operationId, plan, failure, failureCode, upgrade, wasStopped, newStartMillis, nextGroupId);
  }
}
