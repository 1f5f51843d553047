package dev.gtflow.api.plan;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the cluster's metadata records about a deployed job.
 *
 * @param deploymentId identifies the deploy or upgrade that supplied the jar and the parameters
 * @param retentionMillis by sink name, the age at which records are deleted; other sinks keep all
 * @param retiredPlans earlier plans, oldest first, whose task groups still serve their sink records
 */
public record JobDefinition(
    int formatVersion,
    long deploymentId,
    ExecutionPlan plan,
    Map<String, String> parameters,
    Map<String, Long> retentionMillis,
    Artifact artifact,
    List<ExecutionPlan> retiredPlans,
    Optional<Repartition> repartition) {

  public static final int FORMAT_VERSION = 2;

  /** The task group that relays HTTP input. Chains have lower ids, and artifacts higher ones. */
  public static final int RELAY_GROUP_ID = 1_000_000;

  /** The job's jar, which is stored in the log of the only task of group {@code groupId}. */
  public record Artifact(int groupId, int sizeBytes) {}

  public JobDefinition {
    // A definition that was read in an older format is written in the current one.
    formatVersion = FORMAT_VERSION;
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }

  /** Returns a definition without a jar, for a job whose classes are already loaded. */
  public static JobDefinition of(ExecutionPlan plan) {
    return new JobDefinition(
        FORMAT_VERSION,
        0,
        plan,
        Map.of(),
        Map.of(),
        new Artifact(RELAY_GROUP_ID + 1, 0),
        List.of(),
        Optional.empty());
  }

  /** Returns an id above that of every chain that the job has ever had. */
  public int computeNextGroupId() {
    return 1
        + Stream.concat(Stream.of(plan), repartition.map(Repartition::plan).stream())
            .flatMap(usedPlan -> usedPlan.chains().stream())
            .mapToInt(ChainPlan::groupId)
            .max()
            .orElseThrow();
  }

  public JobDefinition withRepartition(Repartition change) {
    return new JobDefinition(
        formatVersion,
        deploymentId,
        plan,
        parameters,
        retentionMillis,
        artifact,
        retiredPlans,
        Optional.of(change));
  }

  /** Retires the plan in favour of that of {@link #repartition}. */
  public JobDefinition withRepartitionedPlan() {
    List<ExecutionPlan> retired = Stream.concat(retiredPlans.stream(), Stream.of(plan)).toList();
    return new JobDefinition(
        formatVersion,
        deploymentId,
        repartition.orElseThrow().plan(),
        parameters,
        retentionMillis,
        artifact,
        retired,
        repartition);
  }
}
