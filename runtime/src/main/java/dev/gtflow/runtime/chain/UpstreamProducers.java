package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.LoadedJob;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The producers whose records can reach an event-time stage. The first task of the stage stores
 * their start times, so that an upgrade can tell which producers it adds.
 */
public final class UpstreamProducers {
  /**
   * A producer that a progress stage declares, or a sink that a source reads.
   *
   * @param progressStageName the stage at which its marks start
   */
  public record Producer(String progressStageName, String name, long startMillis, boolean isSink) {}

  private static final String SUBJECT_INFIX = "#producer/";

  private final String stageName;
  private final Map<String, Producer> producersBySubject = new LinkedHashMap<>();

  public UpstreamProducers(LoadedJob job, String stageName) {
    this.stageName = stageName;
    addProducers(job, stageName, new HashSet<>());
  }

  /** Returns the producers by the {@link EventTimeEntry#subject} under which they are stored. */
  public Map<String, Producer> getProducersBySubject() {
    return producersBySubject;
  }

  private void addProducers(LoadedJob job, String upstreamName, Set<String> visitedNames) {
    if (!visitedNames.add(upstreamName)) {
      return;
    }
    Object factory = job.getCode(upstreamName).operatorFactory();
    if (factory instanceof ProgressOperator.Factory<?> progress) {
      progress
          .rule()
          .startMillisByProducer()
          .forEach(
              (name, startMillis) ->
                  producersBySubject.put(
                      getSubjectPrefix() + upstreamName + "/" + name,
                      new Producer(upstreamName, name, startMillis, false)));
    }
    job.graph()
        .getStage(upstreamName)
        .keyRule()
        .link()
        .ifPresent(
            link ->
                producersBySubject.put(
                    getSubjectPrefix() + upstreamName + "/" + link.jobName(),
                    new Producer(upstreamName, link.jobName(), Long.MIN_VALUE, true)));
    job.graph().getChannelsInto(upstreamName).stream()
        .filter(channel -> channel.type().isComplete())
        .forEach(channel -> addProducers(job, channel.fromStage(), visitedNames));
  }

  public String getSubjectPrefix() {
    return stageName + SUBJECT_INFIX;
  }

  /** Returns the subject after a migration, if it is that of a producer of {@code stageName}. */
  public static Optional<String> mapSubject(
      String subject, String stageName, MigrationRules rules) {
    String prefix = stageName + SUBJECT_INFIX;
    if (!subject.startsWith(prefix)) {
      return Optional.empty();
    }
    int nameStart = subject.indexOf('/', prefix.length());
    return Optional.of(
        rules.mapStageName(stageName)
            + SUBJECT_INFIX
            + rules.mapStageName(subject.substring(prefix.length(), nameStart))
            + subject.substring(nameStart));
  }
}
