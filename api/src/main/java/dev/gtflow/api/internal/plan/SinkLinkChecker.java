package dev.gtflow.api.internal.plan;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.graph.ChannelType;
import dev.gtflow.api.internal.graph.Delivery;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.JoinedGraph;
import dev.gtflow.api.internal.graph.KeySpec;
import dev.gtflow.api.internal.graph.Ordering;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.TopologicalOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Checks each {@link SinkLink} among a cluster's jobs as a channel. */
public final class SinkLinkChecker {
  private static final String MISSING_JOB = "that job does not exist; deploy or restore it first";

  private final Map<String, LinkedJob> jobsByName;
  private final Set<String> violations = new LinkedHashSet<>();

  private SinkLinkChecker(Map<String, LinkedJob> jobsByName) {
    this.jobsByName = new TreeMap<>(jobsByName);
  }

  /**
   * Throws {@link JobRejectedException} if {@code job}, in place of any other of that name, breaks
   * a link. One that is broken already does not count, so that either job can still be changed.
   */
  public static void checkChange(Map<String, LinkedJob> jobsByName, String jobName, LinkedJob job) {
    checkChange(jobsByName, jobName, job, violation -> false);
  }

  private static void checkChange(
      Map<String, LinkedJob> jobsByName,
      String jobName,
      LinkedJob job,
      Predicate<String> isAccepted) {
    Map<String, LinkedJob> changed = new HashMap<>(jobsByName);
    changed.put(jobName, job);
    List<String> violations = new ArrayList<>(findViolations(changed));
    violations.removeAll(findViolations(jobsByName));
    violations.removeIf(isAccepted);
    if (!violations.isEmpty()) {
      throw new JobRejectedException(violations);
    }
  }

  /** Like {@link #checkChange}, but accepts links to missing jobs, as a test may have them. */
  public static void checkAmongKnownJobs(
      Map<String, LinkedJob> jobsByName, String jobName, LinkedJob job) {
    checkChange(jobsByName, jobName, job, violation -> violation.endsWith(MISSING_JOB));
  }

  /** Returns why one source of job {@code jobName} cannot read its sink, if it cannot. */
  public static List<String> findViolations(
      Map<String, LinkedJob> jobsByName, String jobName, Stage source) {
    SinkLinkChecker checker = new SinkLinkChecker(jobsByName);
    checker.checkLink(jobName, source);
    return List.copyOf(checker.violations);
  }

  private static List<String> findViolations(Map<String, LinkedJob> jobsByName) {
    SinkLinkChecker checker = new SinkLinkChecker(jobsByName);
    checker.checkJobs();
    return List.copyOf(checker.violations);
  }

  private void checkJobs() {
    Set<String> linkedNames = new TreeSet<>();
    for (String jobName : jobsByName.keySet()) {
      for (String upstreamName : listUpstreamNames(jobName)) {
        linkedNames.addAll(List.of(jobName, upstreamName));
      }
    }
    List<String> sortedNames = TopologicalOrder.sortVertices(linkedNames, this::listUpstreamNames);
    if (sortedNames.size() < linkedNames.size()) {
      linkedNames.removeAll(sortedNames);
      violations.add(
          "the sinks that jobs %s read form a cycle; remove one readSink".formatted(linkedNames));
      return;
    }
    JoinedGraph joined = new JoinedGraph();
    sortedNames.forEach(name -> joined.addJob(name, getGraph(name)));
    // An earlier release may have accepted a job with violations of its own.
    List<String> ownViolations = joined.findViolations();
    for (String jobName : jobsByName.keySet()) {
      for (Stage source : getGraph(jobName).listLinkedSources()) {
        if (checkLink(jobName, source)) {
          joined.addLink(jobName, source, source.getLink());
        }
      }
    }
    joined.findViolations().stream()
        .filter(violation -> !ownViolations.contains(violation))
        .forEach(violations::add);
  }

  /** Checks what does not depend on other stages, and returns whether the link is valid so far. */
  private boolean checkLink(String jobName, Stage source) {
    SinkLink link = source.getLink();
    List<String> problems = listProblems(jobName, source, link);
    problems.forEach(
        problem -> violations.add("job \"%s\" reads %s, but %s".formatted(jobName, link, problem)));
    return problems.isEmpty();
  }

  private List<String> listProblems(String jobName, Stage source, SinkLink link) {
    LinkedJob upstream = jobsByName.get(link.jobName());
    if (upstream == null) {
      return List.of(MISSING_JOB);
    }
    Stage sink = upstream.plan().findSink(link.sinkName()).orElse(null);
    if (sink == null) {
      return List.of("that job has no such sink; add or keep it, or remove the readSink first");
    }
    ChannelType type = sink.inputs().get(0).requiredType();
    List<String> problems = new ArrayList<>();
    if (type.delivery() == Delivery.AT_LEAST_ONCE && needsExactlyOnce(jobName, source)) {
      problems.add(
          "the sink is %s; make it exactly-once, or read it with atLeastOnce()".formatted(type));
    }
    if (link.isComplete() && !type.isComplete()) {
      problems.add("the sink has no event times and marks; write it with writeEventsTo");
    }
    source
        .key()
        .flatMap(key -> findKeyProblem(upstream.plan(), sink, key))
        .ifPresent(problems::add);
    Schema element = source.getValueSchema();
    SchemaResolver resolver = new SchemaResolver(MigrationRules.NONE);
    upstream.resolveRecords(sink.name(), element, resolver);
    if (!resolver.getViolations().isEmpty()) {
      problems.add(
          "its records %s cannot be read as %s; the reader must have each constant and subtype, and a field that only the reader has must be Optional"
              .formatted(
                  sink.getExternalSchema().describeStructure(), element.describeStructure()));
    }
    return problems;
  }

  private boolean needsExactlyOnce(String jobName, Stage source) {
    return getGraph(jobName).getChannelsFrom(source.name()).stream()
        .anyMatch(
            channel ->
                channel.outputIndex() == 0 && channel.type().delivery() == Delivery.EXACTLY_ONCE);
  }

  /** A source's task reads the sink's partitions whose hashes overlap those of its own keys. */
  private static Optional<String> findKeyProblem(ExecutionPlan plan, Stage sink, KeySpec key) {
    ChannelType type = sink.inputs().get(0).requiredType();
    if (!type.ordering().satisfies(Ordering.ofKeys(key.name()))) {
      return Optional.of(
          "the sink is %s, not ordered by %s; order it by that key, or read it without a key"
              .formatted(type, key.name()));
    }
    List<Stage> path = plan.graph().listOrderPath(plan.graph().getChannelsInto(sink.name()).get(0));
    KeySpec sinkKey = path.get(0).key().orElseThrow();
    if (!sinkKey.equals(key)) {
      return Optional.of(
          "the sink's key %s is %s, not %s; use one Key in both jobs"
              .formatted(
                  key.name(),
                  sinkKey.schema().describeStructure(),
                  key.schema().describeStructure()));
    }
    int partitionCount = plan.getChainOf(sink.name()).partitionCount();
    return path.stream()
        .filter(stage -> plan.getChainOf(stage.name()).partitionCount() != partitionCount)
        .findFirst()
        .map(
            stage ->
                "the sink is not partitioned by its key, because stage \"%s\" has another partition count; give them equal counts"
                    .formatted(stage.name()));
  }

  private List<String> listUpstreamNames(String jobName) {
    return getGraph(jobName).listLinkedSources().stream()
        .map(source -> source.getLink().jobName())
        .filter(jobsByName::containsKey)
        .distinct()
        .toList();
  }

  private JobGraph getGraph(String jobName) {
    return requireNonNull(jobsByName.get(jobName)).plan().graph();
  }
}
