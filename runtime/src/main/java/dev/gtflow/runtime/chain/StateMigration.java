package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.runtime.state.InternalColumns;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateAccessor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Converts the keyed state of one old task for one new chain. The old checkpoints are replayed into
 * a store that is built from their schemas, so the old job's classes are not needed.
 */
public final class StateMigration {
  /** Gives the record form of any schema as it is. */
  private record RawCodec(Schema schema) implements Codec<byte[]> {
    @Override
    public Schema getSchema() {
      return schema;
    }

    @Override
    public void write(Encoder encoder, byte[] value) {
      Codecs.BYTES.writeRecord(encoder, value);
    }

    @Override
    public byte[] read(Decoder decoder) {
      return Codecs.BYTES.readRecord(decoder);
    }
  }

  private static final int KEYS_PER_SECTION = 16_384;

  /** The states of built-in operators that a graph stored at format level 1 does not list. */
  private static final List<StateSpec> UNLISTED_STATES =
      List.of(
          new StateSpec("dropped", StateSpec.Kind.RECORD_COUNT, List.of()),
          new StateSpec("skipped", StateSpec.Kind.RECORD_COUNT, List.of()),
          new StateSpec("late", StateSpec.Kind.RECORD_COUNT, List.of()),
          new StateSpec("idle-timer", StateSpec.Kind.IDLE_TIMER, List.of()),
          new StateSpec("state-expiry-timer", StateSpec.Kind.IDLE_TIMER, List.of()),
          new StateSpec(
              "history",
              StateSpec.Kind.ROW,
              List.of(
                  new Schema(
                      Schema.Kind.ENUM,
                      "Field",
                      List.of(),
                      List.of("PREVIOUS_START_MILLIS", "RECORD_COUNT", "LATE_RUN_LENGTH")))));

  private final KeyedStore source;
  private final KeyedStore target;
  private final MigrationRules rules;
  private final SharedEntryMigration sharedEntries;

  /** Each copies one state of the selected key, and runs its argument after every entry. */
  private final List<Consumer<Runnable>> copiers = new ArrayList<>();

  private long convertedKeyCount;

  /** Declares the old states in the new store {@code source}, which can then be restored. */
  public StateMigration(
      ChainPlan oldChain,
      KeyedStore source,
      ChainPlan newChain,
      KeyedStore target,
      MigrationRules rules) {
    this.source = source;
    this.target = target;
    this.rules = rules;
    sharedEntries = new SharedEntryMigration(source, target, rules);
    for (Stage stage : oldChain.stages()) {
      if (hasState(stage)) {
        addStage(
            stage,
            newChain.stages().stream()
                .filter(other -> other.name().equals(rules.mapStageName(stage.name())))
                .findAny());
      }
    }
    source.open();
  }

  /** Returns the chains of {@code oldPlan} that have state for {@code newChain}. */
  public static List<ChainPlan> listSources(
      ExecutionPlan oldPlan, ChainPlan newChain, MigrationRules rules) {
    return oldPlan.graph().stages().stream()
        .filter(
            stage ->
                hasState(stage)
                    && newChain.getStageNames().contains(rules.mapStageName(stage.name())))
        .map(stage -> oldPlan.getChainOf(stage.name()))
        .distinct()
        .toList();
  }

  /** Copies every key. Only a snapshot of the target, which must follow, holds the copies. */
  public CompletableFuture<Void> convertState() {
    source.getLog().finishReplay();
    KeyScan scan = new KeyScan(source);
    return target
        .getLog()
        .runSteps(() -> tryConvertKey(scan))
        .thenRun(
            () -> {
              sharedEntries.convertEntries(
                  () -> {
                    if (target.hasManyChanges()) {
                      discardChanges();
                    }
                  });
              discardChanges();
            });
  }

  private boolean tryConvertKey(KeyScan scan) {
    if (!scan.trySelectNextKey()) {
      return false;
    }
    byte[] key = source.copyCurrentKey();
    if (!source.getLog().isImportedKey(Text.wrap(key, 0, key.length))) {
      return true;
    }
    target.selectKey(key, 0, key.length);
    Runnable limitChanges =
        () -> {
          if (target.hasManyChanges()) {
            discardChanges();
            target.selectKey(key, 0, key.length);
          }
        };
    copiers.forEach(copier -> copier.accept(limitChanges));
    if (++convertedKeyCount % KEYS_PER_SECTION == 0) {
      discardChanges();
    }
    return true;
  }

  /** A section holds all changes in one array, so it must not wait for the end of a large key. */
  private void discardChanges() {
    target.getLog().discardChanges();
  }

  private static boolean hasState(Stage stage) {
    return stage.key().isPresent()
        && stage.kind() != StageKind.SOURCE
        && stage.kind() != StageKind.SINK;
  }

  private void addStage(Stage oldStage, Optional<Stage> newStage) {
    for (Function<Stage, String> name :
        List.<Function<Stage, String>>of(StateNames::ofTimers, StateNames::ofResumptions)) {
      source.createTimers(name.apply(oldStage));
      newStage.ifPresent(
          stage -> addCopier(name.apply(oldStage), name.apply(stage), entry -> entry));
    }
    List<StateSpec> states = new ArrayList<>(oldStage.states());
    // A release may have added states to a built-in operator since the old graph was stored.
    newStage.stream()
        .flatMap(stage -> stage.states().stream())
        .filter(state -> oldStage.findState(state.name()).isEmpty())
        .forEach(states::add);
    for (StateSpec unlisted : UNLISTED_STATES) {
      if (states.stream().noneMatch(state -> state.name().equals(unlisted.name()))) {
        declareState(StateNames.ofState(oldStage, unlisted.name()), unlisted);
      }
    }
    for (StateSpec state : states) {
      String oldName = StateNames.ofState(oldStage, state.name());
      declareState(oldName, state);
      newStage
          .flatMap(stage -> stage.findState(rules.mapStateName(oldStage.name(), state.name())))
          .ifPresent(
              newState -> {
                String newName = StateNames.ofState(newStage.orElseThrow(), newState.name());
                addCopier(oldName, newName, createConverter(state, newState, newName));
              });
    }
    newStage.ifPresent(
        stage -> {
          sharedEntries.addStage(oldStage, stage);
          target
              .getInternalColumns()
              .getAccessors()
              .forEach((name, column) -> addInternalCopier(oldStage, stage, name, column));
        });
  }

  /**
   * An internal value has a fixed schema. An internal list holds elements of the declared list
   * whose name its own extends.
   */
  private void addInternalCopier(Stage oldStage, Stage newStage, String newName, StateAccessor to) {
    if (!newName.startsWith(StateNames.ofState(newStage, ""))
        && !newName.startsWith(StateNames.ofTimers(newStage))) {
      return;
    }
    String oldName = oldStage.name() + newName.substring(newStage.name().length());
    if (InternalColumns.isTable(newName)) {
      List<Schema> newSchemas = to.codecs().stream().map(Codec::getSchema).toList();
      Schema oldVersion = oldStage.inputs().get(1).requiredType().element();
      addCopier(
          source.getInternalColumns().createColumn(oldName, new RawCodec(oldVersion)),
          to,
          createEntryConverter(
              List.of(newSchemas.get(0), newSchemas.get(1), oldVersion),
              newSchemas,
              newName,
              to.codecs()));
      return;
    }
    Schema newSchema = to.codecs().get(0).getSchema();
    Optional<Schema> oldSchema =
        InternalColumns.isList(newName)
            ? oldStage.states().stream()
                .filter(state -> state.kind() == StateSpec.Kind.LIST)
                .filter(state -> oldName.startsWith(StateNames.ofState(oldStage, state.name())))
                .max(Comparator.comparingInt(state -> state.name().length()))
                .map(state -> state.schemas().get(0))
            : Optional.of(newSchema);
    oldSchema.ifPresent(
        schema ->
            addCopier(
                source.getInternalColumns().createColumn(oldName, new RawCodec(schema)),
                to,
                createEntryConverter(List.of(schema), List.of(newSchema), newName, to.codecs())));
  }

  private void declareState(String name, StateSpec state) {
    List<RawCodec> codecs = state.schemas().stream().map(RawCodec::new).toList();
    switch (state.kind()) {
      case VALUE -> source.createValueState(name, codecs.get(0));
      case LIST -> source.createListState(name, codecs.get(0));
      case MAP -> source.createMapState(name, codecs.get(0), codecs.get(1));
      case ORDERED_MAP -> source.createOrderedMapState(name, codecs.get(1), codecs.get(2));
      case ROW -> source.createRowState(name, state.schemas().get(0).constants().size());
      case TIMER -> source.createTimers(name);
      case IDLE_TIMER -> source.createIdleTimers(name, 0, () -> 0);
      case RECORD_COUNT -> source.createCount(name);
    }
  }

  private void addCopier(String oldName, String newName, UnaryOperator<List<Object>> converter) {
    addCopier(source.getAccessor(oldName), target.getAccessor(newName), converter);
  }

  private void addCopier(
      StateAccessor from, StateAccessor to, UnaryOperator<List<Object>> converter) {
    copiers.add(
        afterEntry ->
            from.scanner()
                .accept(
                    entry -> {
                      to.adder().accept(converter.apply(entry));
                      afterEntry.run();
                    }));
  }

  private UnaryOperator<List<Object>> createConverter(
      StateSpec from, StateSpec to, String newName) {
    if (from.schemas().isEmpty()) {
      return entry -> entry;
    }
    if (from.kind() == StateSpec.Kind.ROW) {
      List<Integer> newIndexes =
          new SchemaResolver(rules).mapMembers(from.schemas().get(0), to.schemas().get(0));
      List<Integer> oldIndexes =
          IntStream.range(0, to.schemas().get(0).constants().size())
              .mapToObj(newIndexes::indexOf)
              .toList();
      return entry ->
          List.of(
              oldIndexes.stream()
                  .map(index -> index < 0 ? 0L : ((List<?>) entry.get(0)).get(index))
                  .toList());
    }
    return createEntryConverter(
        from.schemas(), to.schemas(), newName, target.getAccessor(newName).codecs());
  }

  private UnaryOperator<List<Object>> createEntryConverter(
      List<Schema> from, List<Schema> to, String newName, List<Codec<Object>> codecs) {
    List<ValueConverter> converters =
        IntStream.range(0, codecs.size())
            .mapToObj(
                index ->
                    new SchemaResolver(rules)
                        .resolveRecordForm(newName, from.get(index), to.get(index)))
            .toList();
    return entry -> {
      List<Object> converted = new ArrayList<>();
      for (int index = 0; index < entry.size(); index++) {
        // Only the position of an ordered map's entry, and the id of a table's, are not encoded.
        byte[] stored =
            entry.get(index) instanceof Long position
                ? Codecs.LONG.encode(position)
                : (byte[]) entry.get(index);
        byte[] value = converters.get(index).convertRecord(stored, 0, stored.length);
        converted.add(codecs.get(index).decode(value, 0, value.length));
      }
      return converted;
    };
  }
}
