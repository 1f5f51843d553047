package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.LoadedJob;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** The producers whose records can reach an event-time stage. */
final class UpstreamProducers {
  private record Producer(
      String progressStageName, String name, long startMillis, boolean isSink) {}

  private static final String SUBJECT_INFIX = "#producer/";

  private final String stageName;
  private final Map<String, Producer> producersBySubject = new LinkedHashMap<>();

  UpstreamProducers(LoadedJob job, String stageName) {
    this.stageName = stageName;
    addProducers(job, stageName, new HashSet<>());
  }

  /** Visits the subject and start time of each entry that a later deployment checks. */
  void forEachEntry(BiConsumer<String, Long> visitor) {
    producersBySubject.forEach(
        (subject, producer) -> visitor.accept(subject, producer.startMillis));
  }

  /** Throws if a new producer, or one with an earlier start, may send records for a final time. */
  void checkAddedProducers(Map<String, Long> storedEntries, long finalMillis) {
    // An earlier release has stored no producers.
    if (storedEntries.keySet().stream()
        .noneMatch(subject -> subject.startsWith(getSubjectPrefix()))) {
      return;
    }
    producersBySubject.forEach(
        (subject, producer) -> {
          // A final time after the old start shows that the producer has a mark beyond it.
          if (storedEntries.getOrDefault(subject, Long.MAX_VALUE) >= finalMillis
              && producer.startMillis < finalMillis) {
            throw createRefusal(producer, finalMillis);
          }
        });
  }

  private static StageFailure createRefusal(Producer producer, long finalMillis) {
    String change =
        "it adds producer \"%s\" to stage \"%s\", but "
            .formatted(producer.name, producer.progressStageName);
    if (producer.isSink && finalMillis < Long.MAX_VALUE) {
      return StageFailure.createRefusal(
          "it adds source \"%s\", but the results before %s are final"
              .formatted(producer.progressStageName, Instant.ofEpochMilli(finalMillis)),
          "Read the sink into new stages");
    }
    return finalMillis == Long.MAX_VALUE
        ? StageFailure.createRefusal(
            change + "all producers have ended and all results are final", "Deploy a new job")
        : StageFailure.createRefusal(
            change + "the results before %s are final".formatted(Instant.ofEpochMilli(finalMillis)),
            "Add it as \"%s from TIME\" with that or a later time".formatted(producer.name));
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

  private String getSubjectPrefix() {
    return stageName + SUBJECT_INFIX;
  }

  /** Returns the subject after a migration, if it is that of a producer of {@code stageName}. */
  static Optional<String> mapSubject(String subject, String stageName, MigrationRules rules) {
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
