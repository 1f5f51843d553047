package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Since;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the cluster's metadata records about a deployed job.
 *
 * @param deploymentId identifies the deploy or upgrade that supplied the jar and the parameters
 * @param retentionMillis by sink name, the age at which records are deleted; other sinks keep all
 * @param retiredPlans the sources and sinks of earlier plans, oldest first, whose tasks still serve
 *     their positions and records
 * @param origins one for each restore that led to this job, oldest first
 * @param migrations oldest first
 * @param regroupingId identifies the last upgrade that allowed a regrouping, or is 0
 * @param firstProducerGroupId the tasks of earlier groups have passed their producers' positions to
 *     their children. Below format level 4, retired tasks kept them
 * @param latencyMillis the target from send to committed output, or 0 for none
 */
public record JobDefinition(
    int formatVersion,
    long deploymentId,
    ExecutionPlan plan,
    Map<String, String> parameters,
    Map<String, Long> retentionMillis,
    Artifact artifact,
    List<ExecutionPlan> retiredPlans,
    Optional<Reconfiguration> reconfiguration,
    @Since(2) List<JobOrigin> origins,
    @Since(2) List<Migration> migrations,
    @Since(3) SinkClock sinkClock,
    @Since(3) long regroupingId,
    @Since(4) int firstProducerGroupId,
    @Since(4) long latencyMillis) {

  public static final int FORMAT_VERSION = 2;

  /** The task group that relays HTTP input. Chains have lower ids, and artifacts higher ones. */
  public static final int RELAY_GROUP_ID = 1_000_000;

  /** The job's jar, which is stored in the log of the only task of group {@code groupId}. */
  public record Artifact(int groupId, int sizeBytes) {}

  public JobDefinition {
    // A definition that was read in an older format is written in the current one.
    formatVersion = FORMAT_VERSION;
    sinkClock = Objects.requireNonNullElse(sinkClock, SinkClock.DEFAULT);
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
        Optional.empty(),
        List.of(),
        List.of(),
        SinkClock.DEFAULT,
        0,
        0,
        0);
  }

  /** Returns an id above that of every chain that the job has ever had. */
  public int computeNextGroupId() {
    int pendingId =
        reconfiguration
            .map(change -> Math.max(change.nextGroupId(), change.plan().computeNextGroupId()))
            .orElse(0);
    return Math.max(plan.computeNextGroupId(), pendingId);
  }

  /**
   * Returns whether a migration has deleted what group {@code groupId} held of a source or sink.
   */
  public boolean isRemovedEndpoint(String name, int groupId) {
    return migrations.stream()
        .anyMatch(
            migration ->
                groupId < migration.firstGroupId() && migration.removedEndpoints().contains(name));
  }

  /** Returns the sources that {@code newPlan} adds under the name of a removed source or sink. */
  public List<String> listReaddedSources(ExecutionPlan newPlan) {
    return newPlan.graph().stages().stream()
        .filter(stage -> stage.kind() == StageKind.SOURCE)
        .map(Stage::name)
        .filter(name -> plan.graph().findStage(name).isEmpty() && isRemovedEndpoint(name, -1))
        .toList();
  }

  /**
   * Names a source in the relays' checkpoints. Relays outlive migrations, so their logs may still
   * hold the positions of a removed source with the same name.
   */
  public String getRelaySectionSuffix(String sourceName) {
    return migrations.stream()
        .filter(migration -> migration.readdedSources().contains(sourceName))
        .reduce((earlier, later) -> later)
        .map(removal -> sourceName + "/" + removal.firstGroupId())
        .orElse(sourceName);
  }

  /**
   * Returns the sources that were last added again below format level 3, and so kept their sections
   * in the relays' checkpoints.
   */
  public List<String> listSourcesWithReusedSections() {
    return plan.graph().stages().stream()
        .filter(stage -> stage.kind() == StageKind.SOURCE)
        .map(Stage::name)
        .filter(
            name ->
                migrations.stream()
                    .filter(migration -> migration.removedEndpoints().contains(name))
                    .reduce((earlier, later) -> later)
                    .filter(removal -> !removal.readdedSources().contains(name))
                    .isPresent())
        .toList();
  }

  /** Returns whether the unfinished change moves the state to new tasks. */
  public boolean isReplacingTasks() {
    return reconfiguration.orElseThrow().plan().findChain(plan.chains().get(0).groupId()).isEmpty();
  }

  /** Replaces the settings that running tasks follow without a restart. */
  public JobDefinition withSettings(Map<String, Long> newRetentionMillis, long newLatencyMillis) {
    return new JobDefinition(
        formatVersion,
        deploymentId,
        plan,
        parameters,
        newRetentionMillis,
        artifact,
        retiredPlans,
        reconfiguration,
        origins,
        migrations,
        sinkClock,
        regroupingId,
        firstProducerGroupId,
        newLatencyMillis);
  }

  /** Returns the definition in which the runtime splits and merges the present ranges by load. */
  public JobDefinition withAutomaticPartitions() {
    return new JobDefinition(
        formatVersion,
        deploymentId,
        new ExecutionPlan(
            plan.graph(), plan.options().withAutomatic(true, List.of()), plan.chains()),
        parameters,
        retentionMillis,
        artifact,
        retiredPlans,
        reconfiguration,
        origins,
        migrations,
        sinkClock,
        regroupingId,
        firstProducerGroupId,
        latencyMillis);
  }

  /** Returns the definition of a job that is restored from a backup of this one. */
  public JobDefinition addOrigin(long clusterId, long jobId, String backupId) {
    List<JobOrigin> extended = new ArrayList<>(origins);
    extended.add(new JobOrigin(clusterId, jobId, backupId, computeNextGroupId()));
    return new JobDefinition(
        formatVersion,
        deploymentId,
        plan,
        parameters,
        retentionMillis,
        artifact,
        retiredPlans,
        reconfiguration,
        extended,
        migrations,
        sinkClock,
        regroupingId,
        firstProducerGroupId,
        latencyMillis);
  }

  public JobDefinition withSinkClock(SinkClock clock) {
    return new JobDefinition(
        formatVersion,
        deploymentId,
        plan,
        parameters,
        retentionMillis,
        artifact,
        retiredPlans,
        reconfiguration,
        origins,
        migrations,
        clock,
        regroupingId,
        firstProducerGroupId,
        latencyMillis);
  }

  public JobDefinition withReconfiguration(Reconfiguration change) {
    return new JobDefinition(
        formatVersion,
        deploymentId,
        plan,
        parameters,
        retentionMillis,
        artifact,
        retiredPlans,
        Optional.of(change),
        origins,
        // Stored with the start of the change, so that importing relays use the final names.
        migrations.stream()
            .map(migration -> migration.recordAddedSources(listReaddedSources(change.plan())))
            .toList(),
        sinkClock,
        regroupingId,
        firstProducerGroupId,
        latencyMillis);
  }

  /** Returns the definition after the unfinished change has succeeded. */
  public JobDefinition commitReconfiguration() {
    Reconfiguration change = reconfiguration.orElseThrow();
    Reconfiguration.Upgrade code =
        change
            .upgrade()
            .orElse(
                new Reconfiguration.Upgrade(
                    parameters,
                    retentionMillis,
                    artifact,
                    false,
                    Optional.empty(),
                    false,
                    false,
                    false,
                    List.of(),
                    latencyMillis,
                    false));
    List<ExecutionPlan> retired = new ArrayList<>(retiredPlans);
    if (isReplacingTasks()) {
      retired.add(plan);
    }
    return new JobDefinition(
            formatVersion,
            change.upgrade().isPresent() ? change.operationId() : deploymentId,
            change.plan(),
            code.parameters(),
            code.retentionMillis(),
            code.artifact(),
            retired.stream().map(ExecutionPlan::retainEndpoints).toList(),
            reconfiguration,
            origins,
            Stream.concat(migrations.stream(), change.findMigration().stream()).toList(),
            sinkClock,
            code.allowsRegrouping() ? change.operationId() : regroupingId,
            isReplacingTasks() ? plan.computeNextGroupId() : firstProducerGroupId,
            code.latencyMillis())
        .finishReconfiguration(change.operationId(), "", Optional.empty());
  }

  /** Replaces any unfinished change with the outcome of operation {@code operationId}. */
  public JobDefinition finishReconfiguration(
      long operationId, String failureCode, Optional<String> failure) {
    return withReconfiguration(
        new Reconfiguration(
            operationId,
            ExecutionPlan.EMPTY,
            failure,
            failureCode,
            Optional.empty(),
            false,
            0,
            computeNextGroupId()));
  }
}
