package dev.gtflow.testkit;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.LinkedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.SinkLinkChecker;
import dev.gtflow.api.internal.plan.SourceEncoder;
import java.util.HashMap;
import java.util.Map;

/** The jobs of one test that read each other's sinks, and how far they have read them. */
final class JobChain {
  /** The name of the job under test, which no {@code readSink} can name. */
  static final String TESTED_JOB_NAME = "(tested)";

  /** As for a deployment without options on a cluster of three nodes. */
  static final PlanOptions DEFAULT_OPTIONS = PlanOptions.of(3, true);

  private record SourceId(String jobName, String sourceName) {}

  private final Map<String, JobTester> testersByName = new HashMap<>();
  private final Map<String, LinkedJob> jobsByName = new HashMap<>();
  private final Map<SourceId, Integer> offsetsBySource = new HashMap<>();

  /** Throws {@link JobRejectedException} if an added job cannot be read by the earlier ones. */
  void addJob(String name, JobTester tester, JobGraph graph) {
    if (testersByName.containsKey(name)) {
      throw new IllegalArgumentException("job \"" + name + "\" was added already");
    }
    LinkedJob job = LinkedJob.of(Planner.createPlan(graph, DEFAULT_OPTIONS));
    SinkLinkChecker.checkAmongKnownJobs(jobsByName, name, job);
    jobsByName.put(name, job);
    testersByName.put(name, tester);
  }

  /** Throws {@link JobRejectedException} if an upgrade breaks a link; the result records it. */
  Runnable checkUpgrade(String name, JobGraph graph, MigrationRules rules) {
    LinkedJob job =
        requireNonNull(jobsByName.get(name))
            .withPlan(Planner.createPlan(graph, DEFAULT_OPTIONS), rules);
    SinkLinkChecker.checkAmongKnownJobs(jobsByName, name, job);
    return () -> {
      jobsByName.put(name, job);
      offsetsBySource
          .keySet()
          .removeIf(id -> id.jobName().equals(name) && graph.findStage(id.sourceName()).isEmpty());
    };
  }

  /** Flushes the jobs that job {@code name} reads, and gives it their new records and marks. */
  void readUpstreamSinks(String name, JobExecution execution) {
    for (Stage source : execution.getPlan().graph().listLinkedSources()) {
      JobTester upstream = testersByName.get(source.getLink().jobName());
      if (upstream != null) {
        upstream.flush();
        readSink(new SourceId(name, source.name()), source, upstream.getExecution(), execution);
      }
    }
  }

  private void readSink(SourceId id, Stage source, JobExecution upstream, JobExecution execution) {
    SinkLink link = source.getLink();
    SinkContent sink = upstream.getSink(link.sinkName());
    ValueConverter converter =
        requireNonNull(jobsByName.get(link.jobName()))
            .resolveRecords(
                link.sinkName(), source.getValueSchema(), new SchemaResolver(MigrationRules.NONE));
    SourceEncoder encoder = new SourceEncoder(source, execution.loadCode(source.name()));
    for (int index = offsetsBySource.getOrDefault(id, 0);
        index < sink.getRecords().size();
        index++) {
      byte[] stored = sink.getRecords().get(index);
      byte[] record = converter.convertRecord(stored, 0, stored.length);
      if (link.isComplete()) {
        long timeMillis =
            sink.findTimeMillis(index)
                .orElseThrow(
                    () -> new IllegalStateException(link + " has records without event times"));
        record = encoder.encodeEvent(timeMillis, record, 0, record.length).toByteArray();
      }
      execution.addSourceRecord(
          source.name(),
          source.key().isEmpty() ? null : encoder.encodeKey(record, 0, record.length).toByteArray(),
          record);
    }
    offsetsBySource.put(id, sink.getRecords().size());
    if (link.isComplete()) {
      execution.runUntilIdle();
      execution.advanceSourceMark(
          source.name(),
          sink.computeMarkMillis(upstream.getPlan().getChainOf(link.sinkName()).partitionCount()));
    }
  }
}
