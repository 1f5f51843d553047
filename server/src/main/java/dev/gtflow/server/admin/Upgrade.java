package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.upgrade.CodeChange;
import dev.gtflow.server.access.Caller;
import dev.gtflow.server.artifact.JobBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Checks and stores a job's new code while the old code runs, then begins the change that {@link
 * ReconfigurationDriver} carries through, and awaits its outcome. A change of only retention or
 * latency is one commit, which stores no jar and restarts no task.
 */
final class Upgrade {
  /** The plan of the new code, and the state on which its tasks refuse the upgrade. */
  private record CheckedCode(UpgradePlanner.Result plan, List<StateConflict> conflicts) {}

  private static final long COMPARISON_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final AdminContext context;
  private final UpgradeJob request;
  private final Caller caller;
  private final UpgradeOptions options;
  private final Optional<Bytes> uploadedJar;
  private final BooleanSupplier isActive;
  private final Runnable progressListener;
  private final JobDefinition oldDefinition;
  private final Map<String, String> parameters;
  private final Map<String, Long> retentionMillis;
  private final long latencyMillis;

  Upgrade(
      AdminContext context,
      UpgradeJob request,
      Caller caller,
      Optional<Bytes> uploadedJar,
      BooleanSupplier isActive,
      Runnable progressListener) {
    this.progressListener = progressListener;
    this.context = context;
    this.request = request;
    this.caller = caller;
    this.uploadedJar = uploadedJar;
    this.isActive = isActive;
    options = request.options();
    oldDefinition = JobDefinitions.decodeDefinition(context.getJob(request.job()));
    parameters = mergeSettings(oldDefinition.parameters(), options.parameters());
    retentionMillis = mergeSettings(oldDefinition.retentionMillis(), options.retentionMillis());
    latencyMillis =
        options
            .latencyMillis()
            .orElse(options.isReset() ? Latencies.NONE : oldDefinition.latencyMillis());
  }

  CompletableFuture<?> start() {
    if (hasBegun(context.getJob(request.job()))) {
      return awaitOutcome();
    }
    boolean keepsCodeSettings =
        parameters.equals(oldDefinition.parameters())
            && options.renames().isEmpty()
            && options.defaults().isEmpty();
    if (uploadedJar.isEmpty()) {
      return keepsCodeSettings
          ? changeSettings()
          : fetchOldJar(isActive).thenCompose(jar -> changeCode(jar, /* isOldJar= */ true));
    }
    boolean changesOnlySettings =
        keepsCodeSettings
            && (!options.retentionMillis().isEmpty() || options.latencyMillis().isPresent());
    return matchesOldJar(uploadedJar.get())
        .thenCompose(
            isOldJar ->
                isOldJar && changesOnlySettings
                    ? changeSettings()
                    : changeCode(uploadedJar.get(), isOldJar));
  }

  private <V> Map<String, V> mergeSettings(Map<String, V> deployed, Map<String, V> requested) {
    Map<String, V> settings = new TreeMap<>(options.isReset() ? Map.of() : deployed);
    settings.putAll(requested);
    return settings;
  }

  private CompletableFuture<Bytes> fetchOldJar(BooleanSupplier mayRetry) {
    return context.artifacts().fetchJar(request.job().jobId(), oldDefinition.artifact(), mayRetry);
  }

  /** An upgrade also replaces a stored jar that cannot be read. */
  private CompletableFuture<Bytes> fetchOldJarBriefly() {
    EventLoop loop = context.services().getMainLoop();
    long deadlineNanos = loop.nowNanos() + COMPARISON_TIMEOUT_NANOS;
    return fetchOldJar(() -> loop.nowNanos() < deadlineNanos);
  }

  private CompletableFuture<Boolean> matchesOldJar(Bytes jar) {
    return jar.length() == oldDefinition.artifact().sizeBytes()
        ? fetchOldJarBriefly().handle((oldJar, failure) -> jar.equals(oldJar))
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Void> changeSettings() {
    try {
      Deployment.checkRetention(oldDefinition.plan(), retentionMillis);
      Latencies.checkMillis(latencyMillis);
    } catch (IllegalArgumentException e) {
      throw JobBuilder.convertFailure(e);
    }
    CompletableFuture<Void> check = checkLosses(List.of());
    return options.isDryRun()
        ? check
        : check
            .thenCompose(checked -> context.retryConflicts(isActive, this::storeSettings))
            .thenRun(() -> {});
  }

  /** Commits even equal settings, which cancels an earlier upgrade that has not yet begun. */
  private CompletableFuture<JobInfo> storeSettings() {
    JobInfo job = context.getJob(request.job());
    if (hasBegun(job)) {
      return CompletableFuture.completedFuture(job);
    }
    requireUnchanged(job);
    JobDefinition definition =
        oldDefinition
            .withSettings(retentionMillis, latencyMillis)
            .finishReconfiguration(request.operationId(), "", Optional.empty());
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(
                job.state(),
                ReconfigurationSteps.listUsedGroups(job, definition),
                context.encodeDefinition(definition)),
            false);
  }

  private CompletableFuture<Void> changeCode(Bytes jar, boolean isOldJar) {
    CompletableFuture<CheckedCode> check = checkJar(jar, isOldJar);
    return options.isDryRun()
        ? check.thenAccept(code -> refuseProvenConflicts(code.conflicts()))
        : recordCheck(check)
            .thenCompose(
                code -> context.retryConflicts(isActive, () -> storeCode(code, jar, isOldJar)))
            .thenCompose(begun -> awaitOutcome());
  }

  private CompletableFuture<CheckedCode> checkJar(Bytes jar, boolean isOldJar) {
    return context
        .builder()
        .buildJob(jar, parameters, job -> Map.entry(job, createPlan(job.graph())))
        .thenCompose(
            built -> {
              UpgradePlanner.Result plan = built.getValue();
              LinkGuard.requireReadAccess(caller, plan.plan());
              checkLinks(plan);
              TaskLimit.checkPlanChange(context.getCluster(), oldDefinition.plan(), plan.plan());

              return checkLosses(plan.losses())
                  .thenCompose(checked -> findConflicts(built.getKey(), jar, isOldJar))
                  .thenApply(conflicts -> new CheckedCode(plan, conflicts));
            });
  }

  private void checkLinks(UpgradePlanner.Result plan) {
    new LinkGuard(context)
        .checkChange(
            context.getJob(request.job()),
            plan.plan(),
            plan.migration().map(Migration::rules).orElse(MigrationRules.NONE));
  }

  private CompletableFuture<List<StateConflict>> findConflicts(
      LoadedJob job, Bytes jar, boolean isOldJar) {
    return changesRecords(isOldJar)
        ? new ConflictFinder(context, request.job().jobId(), oldDefinition, parameters, options)
            .findConflicts(
                job,
                isOldJar,
                () -> isOldJar ? CompletableFuture.completedFuture(jar) : fetchOldJarBriefly())
        : CompletableFuture.completedFuture(List.of());
  }

  /** Returns whether the new code may make other records of the same input. */
  private boolean changesRecords(boolean isOldJar) {
    return !isOldJar
        || !CodeChange.listChangedValues(oldDefinition.parameters(), parameters).isEmpty();
  }

  private static void refuseProvenConflicts(List<StateConflict> conflicts) {
    List<String> violations =
        conflicts.stream()
            .filter(StateConflict::isProven)
            .map(
                conflict ->
                    "assuming that it has state, %s. %s"
                        .formatted(conflict.reason(), conflict.remedy()))
            .toList();
    if (!violations.isEmpty()) {
      throw JobBuilder.convertFailure(new JobRejectedException(violations));
    }
  }

  /** The check is recorded in the metadata as an upload is, so that an abort finds it. */
  private CompletableFuture<CheckedCode> recordCheck(CompletableFuture<CheckedCode> check) {
    JobInfo job = context.getJob(request.job());
    if (hasBegun(job)) {
      return check;
    }
    requireUnchanged(job);
    CompletableFuture<JobInfo> staging = stageArtifactGroup(job);
    // A conflict of either update needs no retry: another change has replaced the groups.
    return staging
        .handle((staged, conflict) -> true)
        .thenCompose(unused -> check)
        .exceptionallyCompose(
            rejection ->
                staging
                    .thenCompose(staged -> replaceStagedGroups(staged, List.of()))
                    .handle((unstaged, conflict) -> true)
                    .thenCompose(unused -> check));
  }

  /** Each attempt gets a fresh group, which replaces that of an abandoned attempt. */
  private CompletableFuture<JobInfo> stageArtifactGroup(JobInfo job) {
    return replaceStagedGroups(job, List.of(Deployment.createArtifactGroup(context, job)));
  }

  private CompletableFuture<JobInfo> replaceStagedGroups(JobInfo job, List<TaskGroup> staged) {
    List<TaskGroup> groups =
        new ArrayList<>(ReconfigurationSteps.listUsedGroups(job, oldDefinition));
    groups.addAll(staged);
    return context
        .getJobCatalog()
        .updateJob(job.withContent(job.state(), groups, job.definition()), false);
  }

  private CompletableFuture<Void> checkLosses(List<String> schemaLosses) {
    return options.allowsDataLoss()
        ? CompletableFuture.completedFuture(null)
        : RetentionGuard.listLosses(
                context.services(), context.getJob(request.job()), retentionMillis)
            .thenAccept(
                losses ->
                    refuseLosses(Stream.concat(schemaLosses.stream(), losses.stream()).toList()));
  }

  /** One consent covers all losses, so one refusal must list them all. */
  private static void refuseLosses(List<String> losses) {
    if (!losses.isEmpty()) {
      throw new RequestException(
          AdminErrors.DATA_LOSS,
          "the upgrade deletes:\n  "
              + String.join("\n  ", losses)
              + "\nThis needs --allow-data-loss.");
    }
  }

  private UpgradePlanner.Result createPlan(JobGraph graph) {
    refuseRepeatedRenames(graph);
    UpgradePlanner.Result result =
        UpgradePlanner.planUpgrade(
            oldDefinition, graph, new MigrationRules(options.renames(), options.defaults()));
    Deployment.checkRetention(result.plan(), selectRetention(result));
    Latencies.checkMillis(latencyMillis);
    List<ExecutionPlan> retiredPlans = new ArrayList<>(oldDefinition.retiredPlans());
    result.migration().ifPresent(unused -> retiredPlans.add(oldDefinition.plan()));
    TaskLimit.checkDefinitionSize(result.plan(), retiredPlans, parameters, AdminErrors.INVALID_JOB);
    return result;
  }

  /** A rename whose old name still exists would convert the values a second time. */
  private void refuseRepeatedRenames(JobGraph graph) {
    List<Migration> migrations = oldDefinition.migrations();
    if (options.renames().entrySet().stream()
            .anyMatch(rule -> !rule.getKey().equals(rule.getValue()))
        && !migrations.isEmpty()
        && migrations.get(migrations.size() - 1).rules().renames().equals(options.renames())) {
      throw new JobRejectedException(
          List.of(
              "the job's last migration has already applied these renames; omit --rename and --default. To convert the values again, add --rename %1$s=%1$s"
                  .formatted(graph.stages().get(0).name())));
    }
  }

  private Map<String, Long> selectRetention(UpgradePlanner.Result result) {
    Map<String, Long> selected = new TreeMap<>(retentionMillis);
    result
        .migration()
        .ifPresent(migration -> migration.removedEndpoints().forEach(selected::remove));
    return selected;
  }

  private CompletableFuture<JobInfo> storeCode(CheckedCode code, Bytes jar, boolean isOldJar) {
    JobInfo job = context.getJob(request.job());
    if (hasBegun(job)) {
      return CompletableFuture.completedFuture(job);
    }
    requireUnchanged(job);
    if (isOldJar) {
      return checkAndBeginChange(job, code, oldDefinition.artifact());
    }
    JobDefinition.Artifact artifact =
        new JobDefinition.Artifact(Deployment.createArtifactGroup(context, job).id(), jar.length());
    return stageArtifactGroup(job)
        .thenCompose(
            staged ->
                context
                    .storeJar(staged, artifact, jar, isActive)
                    .thenCompose(stored -> checkAndBeginChange(staged, code, artifact)));
  }

  private CompletableFuture<JobInfo> checkAndBeginChange(
      JobInfo job, CheckedCode code, JobDefinition.Artifact artifact) {
    if (code.plan().migration().isEmpty()) {
      return beginChange(job, code, artifact);
    }
    var version =
        new ValueCheckPlugin.NewVersion(
            artifact, parameters, code.plan().plan(), code.plan().migration().get().rules());
    CompletableFuture<Void> check =
        new ValueCheckPoller(
                context.services(), job, request.operationId(), version, isActive, progressListener)
            .awaitChecks();
    return check
        .exceptionallyCompose(
            refusal ->
                replaceStagedGroups(job, List.of())
                    .handle((unstaged, conflict) -> true)
                    .thenCompose(unused -> check))
        .thenCompose(checked -> beginChange(job, code, artifact));
  }

  private CompletableFuture<JobInfo> beginChange(
      JobInfo job, CheckedCode code, JobDefinition.Artifact artifact) {
    UpgradePlanner.Result plan = code.plan();
    // Another job may have changed since the jar was checked.
    checkLinks(plan);
    boolean mustDrain =
        plan.migration().isPresent() || changesRecords(artifact.equals(oldDefinition.artifact()));
    var upgrade =
        new Reconfiguration.Upgrade(
            parameters,
            selectRetention(plan),
            artifact,
            options.allowsMixedVersions(),
            plan.migration(),
            /* checksGrouping= */ false,
            /* carriesEvents= */ false,
            options.allowsRegrouping(),
            code.conflicts(),
            latencyMillis,
            /* checksSelectors= */ mustDrain
                && !(options.allowsMixedVersions() && options.allowsDataLoss()));
    ReconfigurationSteps steps = new ReconfigurationSteps(context);
    return context
        .retryDuringRangeChanges(
            isActive,
            () ->
                steps.beginChange(
                    job, request.operationId(), plan.plan(), Optional.of(upgrade), mustDrain))
        .exceptionally(
            cause -> {
              throw convertRefusal(job, RequestException.from(cause));
            });
  }

  /** Staging changed the job, so {@code retryConflicts} would also retry an exceeded limit. */
  private RequestException convertRefusal(JobInfo staged, RequestException refusal) {
    return context.getJob(staged.id()).version() == staged.version()
        ? new RequestException(AdminErrors.INVALID_JOB, refusal.getMessage())
        : refusal;
  }

  private CompletableFuture<Void> awaitOutcome() {
    return context
        .retryConflicts(isActive, () -> CompletableFuture.completedFuture(requireSuccess()))
        .thenCompose(
            job ->
                isCommitted(job)
                    ? context.waitUntilStarted(job.id(), isActive)
                    : CompletableFuture.completedFuture(null));
  }

  private JobInfo requireSuccess() {
    JobInfo job = context.getJob(request.job());
    if (!hasBegun(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    return isCommitted(job)
        ? job
        : ReconfigurationSteps.requireSuccess(job, AdminErrors.UPGRADE_FAILED, "code");
  }

  private boolean hasBegun(JobInfo job) {
    return isCommitted(job) || ReconfigurationSteps.hasBegun(job, request.operationId());
  }

  private boolean isCommitted(JobInfo job) {
    return JobDefinitions.decodeDefinition(job).deploymentId() == request.operationId();
  }

  private void requireUnchanged(JobInfo job) {
    if (!AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    if (job.definition().computeChecksum() != request.job().definitionChecksum()) {
      throw new RequestException(
          AdminErrors.CONCURRENT_CHANGE,
          "another request has changed job \"%s\" or aborted this upgrade".formatted(job.name()));
    }
  }
}
