package dev.gtflow.server.admin;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LinkedJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.access.Caller;
import dev.gtflow.server.artifact.JobBuilder;
import dev.gtflow.server.upstream.JobLinks;
import dev.gtflow.server.upstream.SinkBacklog;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** What the administration of a job owes to the jobs whose sinks it reads, or that read its own. */
record LinkGuard(AdminContext context) {
  /** Requires that a scoped token may read the sinks that {@code plan} reads. */
  static void requireReadAccess(Caller caller, ExecutionPlan plan) {
    plan.graph().listLinkedSources().stream()
        .map(Stage::getLink)
        .forEach(caller::requireSinkAccess);
  }

  /** Requires that {@code job}, under the name {@code jobName}, breaks no link. */
  void checkChange(String jobName, LinkedJob job) {
    try {
      JobLinks.checkChange(context.getCluster(), jobName, job);
    } catch (JobRejectedException e) {
      throw JobBuilder.convertFailure(e);
    }
  }

  /** Requires that {@code job} breaks no link once it runs {@code plan}. */
  void checkChange(JobInfo job, ExecutionPlan plan, MigrationRules rules) {
    checkChange(
        job.name(), LinkedJob.of(JobDefinitions.decodeDefinition(job)).withPlan(plan, rules));
  }

  /** Fails unless no consumer needs a record of the job, and the job can write no more. */
  CompletableFuture<Void> checkDeletion(long jobId, BooleanSupplier isActive) {
    return Retries.retryWhile(
        context.services().getMainLoop(),
        isActive,
        () ->
            CompletableFuture.allOf(
                context.getCluster().findJob(jobId).stream()
                    .filter(job -> job.state() != JobState.DEPLOYING)
                    .flatMap(
                        job ->
                            JobLinks.listConsumers(context.getCluster(), job.name()).stream()
                                .map(consumer -> requireConsumed(job, consumer)))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  /**
   * Flushes the running jobs whose sinks {@code job} reads, and completes once it has processed
   * what all of them have committed by then.
   */
  CompletableFuture<Void> catchUp(
      JobInfo job, BooleanSupplier isActive, Function<JobInfo, CompletableFuture<Void>> flush) {
    return CompletableFuture.allOf(
        JobDefinitions.decodeDefinition(job).plan().graph().listLinkedSources().stream()
            .map(
                source -> {
                  JobInfo upstream = context.getJob(source.getLink().jobName());
                  return (upstream.state() == JobState.STOPPED
                          ? CompletableFuture.<Void>completedFuture(null)
                          : flush.apply(upstream))
                      .thenCompose(
                          flushed ->
                              SinkBacklog.fetchEnds(
                                  context.services(),
                                  context.getJob(upstream.id()),
                                  source.getLink().sinkName(),
                                  /* confirmsEnd= */ true))
                      .thenCompose(backlog -> awaitConsumer(job, source, backlog, isActive));
                })
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> awaitConsumer(
      JobInfo job, Stage source, SinkBacklog backlog, BooleanSupplier isActive) {
    BooleanSupplier isCurrent =
        () ->
            context.getCluster().findJob(job.id()).map(JobInfo::version).orElse(0L)
                == job.version();
    return Retries.retryWhile(
        context.services().getMainLoop(),
        () -> isActive.getAsBoolean() && isCurrent.getAsBoolean(),
        () -> {
          JobLinks.Consumer consumer =
              JobLinks.listConsumers(context.getCluster(), source.getLink().jobName()).stream()
                  .filter(each -> each.job().id() == job.id())
                  .filter(each -> each.sourceName().equals(source.name()))
                  .findAny()
                  .orElseThrow(() -> Retries.createUnavailable("the job has changed"));
          return backlog
              .isPassedBy(consumer)
              .thenCompose(
                  isPassed ->
                      isPassed ? CompletableFuture.completedFuture(null) : reportDelay(consumer));
        });
  }

  /** Fails transiently, unless a task of the consumer is suspended. */
  private CompletableFuture<Void> reportDelay(JobLinks.Consumer consumer) {
    return context
        .waitUntilStarted(consumer.job().id(), () -> false)
        .thenRun(
            () -> {
              throw Retries.createUnavailable("the job is reading " + consumer.link());
            });
  }

  private CompletableFuture<Void> requireConsumed(JobInfo job, JobLinks.Consumer consumer) {
    if (job.state() != JobState.STOPPED) {
      throw createRefusal(consumer, "reads", "stop this job and flush that one");
    }
    return SinkBacklog.fetchEnds(
            context.services(), job, consumer.link().sinkName(), /* confirmsEnd= */ true)
        .thenCompose(backlog -> backlog.countUnreadRecords(consumer))
        .thenAccept(
            count -> {
              if (count > 0) {
                throw createRefusal(
                    consumer, "has yet to read " + count + " records of", "flush it");
              }
            });
  }

  private static RequestException createRefusal(
      JobLinks.Consumer consumer, String predicate, String remedy) {
    return new RequestException(
        TrimRequest.RECORDS_HELD,
        "job \"%s\" %s %s; first %s, or delete it, or remove its readSink by an upgrade"
            .formatted(consumer.job().name(), predicate, consumer.link(), remedy));
  }
}
