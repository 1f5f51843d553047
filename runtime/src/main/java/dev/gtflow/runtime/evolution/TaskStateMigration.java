package dev.gtflow.runtime.evolution;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.runtime.chain.EventTimeEntry;
import dev.gtflow.runtime.chain.Regroupings;
import dev.gtflow.runtime.chain.UpstreamProducers;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The part of a {@link StateMigration} that converts what belongs to a task and not to a key. */
final class TaskStateMigration {
  /** A stage of the old task that the new one continues. */
  private record StagePair(Stage from, Stage to, List<ValueConverter> inputConverters) {}

  private final TaskMap<EventTimeEntry> eventTimeEntries;

  private final TaskMap<String> regroupings;
  private final KeyedStore target;
  private final MigrationRules rules;
  private final Map<String, StagePair> pairsByOldName = new HashMap<>();

  TaskStateMigration(KeyedStore source, KeyedStore target, MigrationRules rules) {
    eventTimeEntries = EventTimeEntry.getMap(source);
    regroupings = Regroupings.getMap(source);
    this.target = target;
    this.rules = rules;
  }

  void addStage(Stage from, Stage to) {
    List<ValueConverter> converters =
        IntStream.range(0, Math.min(from.inputs().size(), to.inputs().size()))
            .mapToObj(
                index ->
                    new SchemaResolver(rules)
                        .resolveRecordForm(
                            to.name(), getInputSchema(from, index), getInputSchema(to, index)))
            .toList();
    pairsByOldName.put(from.name(), new StagePair(from, to, converters));
  }

  void convertEntries(Runnable afterEntry) {
    for (Map.Entry<EventTimeEntry, Long> stored : eventTimeEntries.listEntries()) {
      for (StagePair pair : pairsByOldName.values()) {
        convertEventTimeEntry(stored.getKey(), pair)
            .ifPresent(
                converted -> EventTimeEntry.getMap(target).put(converted, stored.getValue()));
      }
      afterEntry.run();
    }
    for (Map.Entry<String, Long> stored : regroupings.listEntries()) {
      Regroupings.getMap(target).put(stored.getKey(), stored.getValue());
    }
  }

  /** Drops the marks of channels, which the new senders state again. */
  private Optional<EventTimeEntry> convertEventTimeEntry(EventTimeEntry entry, StagePair pair) {
    Optional<String> subject =
        entry.kind() == EventTimeEntry.Kind.MARK
            ? UpstreamProducers.mapSubject(entry.subject(), pair.from.name(), rules)
            : Optional.of(entry.subject())
                .filter(pair.from.name()::equals)
                .map(rules::mapStageName);
    return subject.map(
        newSubject ->
            new EventTimeEntry(
                entry.kind(),
                newSubject,
                entry.groupId(),
                entry.partition(),
                entry.sender(),
                entry.kind() == EventTimeEntry.Kind.ROW
                    ? pair.inputConverters.get(1).convertRecord(entry.row(), 0, entry.row().length)
                    : entry.row()));
  }

  private static Schema getInputSchema(Stage stage, int inputIndex) {
    return stage.inputs().get(inputIndex).requiredType().element();
  }
}
