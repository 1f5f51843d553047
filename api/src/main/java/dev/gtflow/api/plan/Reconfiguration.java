package dev.gtflow.api.plan;

import dev.gtflow.api.graph.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A job's latest upgrade or repartitioning, unfinished or finished.
 *
 * @param plan becomes the job's plan once its tasks have restored. It is empty after the end.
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
   */
  public record Upgrade(
      Map<String, String> changedParameters,
      List<String> keptParameterNames,
      Map<String, Long> retentionMillis,
      JobDefinition.Artifact artifact,
      boolean allowsMixedVersions) {
    /** Omits the values that {@code job} has already, because the metadata's size is limited. */
    public static Upgrade of(
        JobDefinition job,
        Map<String, String> parameters,
        Map<String, Long> retentionMillis,
        JobDefinition.Artifact artifact,
        boolean allowsMixedVersions) {
      Map<String, String> changed = new TreeMap<>(parameters);
      changed.entrySet().removeAll(job.parameters().entrySet());
      List<String> keptNames =
          parameters.keySet().stream().filter(name -> !changed.containsKey(name)).toList();
      return new Upgrade(changed, keptNames, retentionMillis, artifact, allowsMixedVersions);
    }

    Map<String, String> applyToParameters(Map<String, String> oldParameters) {
      Map<String, String> parameters = new TreeMap<>(oldParameters);
      parameters.keySet().retainAll(Set.copyOf(keptParameterNames));
      parameters.putAll(changedParameters);
      return parameters;
    }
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
