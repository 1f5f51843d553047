package dev.gtflow.server.admin;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.evolution.CheckTargets;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.state.BackgroundCheck;
import dev.gtflow.runtime.task.ChainDriver;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.server.artifact.ArtifactClient;
import dev.gtflow.server.artifact.JobBuilder;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives this node's tasks the new code of a migration, for their {@link BackgroundCheck}. */
public final class ValueCheckPlugin implements TaskPlugin {
  /** The version to which a job migrates. */
  record NewVersion(
      JobDefinition.Artifact artifact,
      Map<String, String> parameters,
      ExecutionPlan plan,
      MigrationRules rules) {}

  /** Polls a task's check, or with {@code version} starts it. */
  @MessageType(id = 697)
  record CheckValues(TaskId task, long operationId, Optional<NewVersion> version)
      implements Message {}

  private final NodeServices services;
  private final ArtifactClient artifacts;
  private final JobBuilder builder;
  private final ExpiringTable<CompletableFuture<LoadedJob>> codeByOperationId;

  public ValueCheckPlugin(NodeServices services, ArtifactClient artifacts, JobBuilder builder) {
    this.services = services;
    this.artifacts = artifacts;
    this.builder = builder;
    codeByOperationId = new ExpiringTable<>(services.getMainLoop());
  }

  @Override
  public void start(TaskRouter router) {
    services
        .messenger()
        .serve(
            CheckValues.class,
            Permission.NODE,
            (sender, request) ->
                request
                    .version
                    .map(version -> startCheck(router, request, version))
                    .orElseGet(
                        () ->
                            router.call(
                                request.task,
                                ChainDriver.class,
                                driver -> pollStatus(driver, request))));
  }

  @Override
  public void install(TaskContext context) {}

  private CompletableFuture<BackgroundCheck.Status> startCheck(
      TaskRouter router, CheckValues request, NewVersion version) {
    long jobId = request.task.jobId();
    ExecutionPlan oldPlan =
        JobDefinitions.decodeDefinition(
                services
                    .cluster()
                    .findJob(jobId)
                    .orElseThrow(
                        () -> Retries.createUnavailable("this node does not know job " + jobId)))
            .plan();
    return codeByOperationId
        .getOrCreate(request.operationId, () -> loadCode(request, version))
        .thenCompose(
            code ->
                router.call(
                    request.task,
                    ChainDriver.class,
                    driver -> {
                      driver
                          .getValueCheck()
                          .startCheck(
                              request.operationId,
                              () ->
                                  CheckTargets.listTargets(
                                      oldPlan,
                                      request.task.groupId(),
                                      version.plan,
                                      code,
                                      version.rules));
                      return pollStatus(driver, request);
                    }));
  }

  private CompletableFuture<LoadedJob> loadCode(CheckValues request, NewVersion version) {
    return artifacts
        .fetchJar(
            request.task.jobId(),
            version.artifact,
            () -> codeByOperationId.findValue(request.operationId).isPresent())
        .thenCompose(jar -> builder.buildJob(jar, version.parameters, code -> code));
  }

  private static CompletableFuture<BackgroundCheck.Status> pollStatus(
      ChainDriver driver, CheckValues request) {
    return CompletableFuture.completedFuture(
        driver.getValueCheck().pollStatus(request.operationId));
  }
}
