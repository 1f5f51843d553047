package dev.gtflow.server.upstream;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LinkedJob;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.SinkLinkChecker;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;

/** The links among the jobs in the metadata. Main loop only. */
public final class JobLinks {
  /**
   * A source that reads a sink.
   *
   * @param groupId that of the source's tasks, or empty if only an unfinished upgrade has it
   */
  public record Consumer(JobInfo job, String sourceName, SinkLink link, OptionalInt groupId) {}

  private JobLinks() {}

  /** Returns the sources that read any sink of job {@code upstreamName}. */
  public static List<Consumer> listConsumers(ClusterView cluster, String upstreamName) {
    List<Consumer> consumers = new ArrayList<>();
    for (JobInfo job : cluster.getJobs()) {
      ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
      for (Stage source : plan.graph().listLinkedSources()) {
        int groupId = plan.getChainOf(source.name()).groupId();
        consumers.add(new Consumer(job, source.name(), source.getLink(), OptionalInt.of(groupId)));
      }
      findPendingChange(job).stream()
          .flatMap(change -> change.plan().graph().listLinkedSources().stream())
          .filter(source -> plan.graph().findStage(source.name()).isEmpty())
          .forEach(
              source ->
                  consumers.add(
                      new Consumer(job, source.name(), source.getLink(), OptionalInt.empty())));
    }
    consumers.removeIf(consumer -> !consumer.link().jobName().equals(upstreamName));
    return consumers;
  }

  /**
   * Throws a {@link JobRejectedException} if {@code job}, under the name {@code jobName}, would
   * break a link, whether or not the unfinished changes of other jobs succeed.
   */
  public static void checkChange(ClusterView cluster, String jobName, LinkedJob job) {
    if (job.plan().graph().listLinkedSources().isEmpty()
        && listConsumers(cluster, jobName).isEmpty()) {
      return;
    }
    Map<String, LinkedJob> jobs = collectJobs(cluster);
    SinkLinkChecker.checkChange(jobs, jobName, job);
    for (JobInfo other : cluster.getJobs()) {
      findPendingChange(other)
          .filter(change -> !other.name().equals(jobName))
          .ifPresent(
              change -> {
                MigrationRules rules =
                    change.findMigration().map(Migration::rules).orElse(MigrationRules.NONE);
                jobs.computeIfPresent(
                    other.name(), (name, deployed) -> deployed.withPlan(change.plan(), rules));
                SinkLinkChecker.checkChange(jobs, jobName, job);
              });
    }
  }

  /** Returns why a source cannot read its sink, unless the job no longer has that source. */
  static List<String> findViolations(ClusterView cluster, String jobName, String sourceName) {
    Map<String, LinkedJob> jobs = collectJobs(cluster);
    return Optional.ofNullable(jobs.get(jobName))
        .flatMap(job -> job.plan().graph().findStage(sourceName))
        .filter(source -> source.keyRule().link().isPresent())
        .map(source -> SinkLinkChecker.findViolations(jobs, jobName, source))
        .orElse(List.of());
  }

  private static Map<String, LinkedJob> collectJobs(ClusterView cluster) {
    Map<String, LinkedJob> jobs = new TreeMap<>();
    cluster
        .getJobs()
        .forEach(job -> jobs.put(job.name(), LinkedJob.of(JobDefinitions.decodeDefinition(job))));
    return jobs;
  }

  private static Optional<Reconfiguration> findPendingChange(JobInfo job) {
    return JobDefinitions.decodeDefinition(job)
        .reconfiguration()
        .filter(change -> !change.plan().chains().isEmpty());
  }
}
