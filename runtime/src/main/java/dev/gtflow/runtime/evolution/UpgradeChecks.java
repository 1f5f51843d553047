package dev.gtflow.runtime.evolution;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.chain.EventTimeEntry;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.chain.StateNames;
import dev.gtflow.runtime.chain.UpstreamProducers;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The checks by which a task refuses an upgrade that does not suit its restored state. Each throws
 * a {@link StageFailure}, and changes no state.
 */
public record UpgradeChecks(ChainPlan chain, KeyedStore store) {
  /** Throws for the first conflict whose state is in the store. */
  public void checkConflicts(List<StateConflict> conflicts) {
    for (StateConflict conflict : conflicts) {
      for (Stage stage : chain.stages()) {
        if (stage.name().equals(conflict.stageName())
            && conflict
                .keyHex()
                .map(keyHex -> hasState(stage, HexFormat.of().parseHex(keyHex)))
                .orElseGet(() -> hasAnyState(stage))) {
          throw StageFailure.createRefusal(conflict.reason(), conflict.remedy());
        }
      }
    }
  }

  /**
   * Throws if {@code job} adds a producer for a time whose results are final. After a drain, all
   * tasks have the same final time, so only the one whose {@code range} is the first one checks.
   */
  public void checkAddedProducers(LoadedJob job, HashRange range) {
    for (Stage stage : chain.stages()) {
      if (range.start() == 0 && stage.kind().usesEventTime()) {
        checkProducers(new UpstreamProducers(job, stage.name()), readFinalMillis(stage.name()));
      }
    }
  }

  /** Throws if an event that an upgrade moves to this task has a final time in the stage. */
  public void checkReroutedEvent(String stageName, long timeMillis) {
    if (timeMillis < readFinalMillis(stageName)) {
      throw StageFailure.createRefusal(
          "a waiting record of %s gets a key of stage \"%s\" whose results for that time are final"
              .formatted(Instant.ofEpochMilli(timeMillis), stageName),
          "First upgrade to a fix that keeps the key selector");
    }
  }

  /** Returns the latest stored time before which a stage may have emitted results. */
  private long readFinalMillis(String stageName) {
    return EventTimeEntry.getMap(store).listEntries().stream()
        .filter(
            stored ->
                stored.getKey().kind() == EventTimeEntry.Kind.FINAL_TIME
                    && stored.getKey().subject().equals(stageName))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Throws if a new producer, or one with an earlier start, may send records for a final time. */
  private void checkProducers(UpstreamProducers producers, long finalMillis) {
    Map<String, Long> oldStartMillisBySubject = new HashMap<>();
    for (Map.Entry<EventTimeEntry, Long> stored : EventTimeEntry.getMap(store).listEntries()) {
      if (stored.getKey().subject().startsWith(producers.getSubjectPrefix())) {
        oldStartMillisBySubject.put(stored.getKey().subject(), stored.getValue());
      }
    }
    // An earlier release has stored no producers, so the added ones are unknown.
    if (oldStartMillisBySubject.isEmpty()) {
      return;
    }
    producers
        .getProducersBySubject()
        .forEach(
            (subject, producer) -> {
              // A final time after the old start shows that the producer has a mark beyond it.
              if (oldStartMillisBySubject.getOrDefault(subject, Long.MAX_VALUE) >= finalMillis
                  && producer.startMillis() < finalMillis) {
                throw createRefusal(producer, finalMillis);
              }
            });
  }

  private static StageFailure createRefusal(UpstreamProducers.Producer producer, long finalMillis) {
    String change =
        "it adds producer \"%s\" to stage \"%s\", but "
            .formatted(producer.name(), producer.progressStageName());
    if (producer.isSink() && finalMillis < Long.MAX_VALUE) {
      return StageFailure.createRefusal(
          "it adds source \"%s\", but the results before %s are final"
              .formatted(producer.progressStageName(), Instant.ofEpochMilli(finalMillis)),
          "Read the sink into new stages");
    }
    return finalMillis == Long.MAX_VALUE
        ? StageFailure.createRefusal(
            change + "all producers have ended and all results are final", "Deploy a new job")
        : StageFailure.createRefusal(
            change + "the results before %s are final".formatted(Instant.ofEpochMilli(finalMillis)),
            "Add it as \"%s from TIME\" with that or a later time".formatted(producer.name()));
  }

  private boolean hasState(Stage stage, byte[] key) {
    if (!store.hasState(key)) {
      return false;
    }
    store.selectKey(key, 0, key.length);
    return hasSelectedState(stage);
  }

  private boolean hasAnyState(Stage stage) {
    for (KeyScan scan = new KeyScan(store); scan.trySelectNextKey(); ) {
      if (hasSelectedState(stage)) {
        scan.close();
        return true;
      }
    }
    return false;
  }

  /** Counts of records are statistics, on which no result depends. */
  private boolean hasSelectedState(Stage stage) {
    return Stream.concat(
            Stream.of(StateNames.ofTimers(stage)),
            stage.states().stream()
                .filter(state -> state.kind() != StateSpec.Kind.RECORD_COUNT)
                .map(state -> StateNames.ofState(stage, state.name())))
        .anyMatch(
            name -> {
              AtomicBoolean hasEntry = new AtomicBoolean();
              store.getAccessor(name).scanner().accept(entry -> hasEntry.set(true));
              return hasEntry.get();
            });
  }
}
