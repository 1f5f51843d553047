package dev.gtflow.runtime.evolution;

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
import dev.gtflow.runtime.chain.IsolatedStage;
import dev.gtflow.runtime.chain.StateNames;
import dev.gtflow.runtime.state.InPlaceMigration;
import dev.gtflow.runtime.state.InPlaceMigration.Mapping;
import dev.gtflow.runtime.state.InternalColumns;
import dev.gtflow.runtime.state.KeyScan;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateAccessor;
import dev.gtflow.runtime.state.ValueCheck;
import dev.gtflow.runtime.state.ValueRefusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  /** One state of the old task, its successor, and the conversion of its entries. */
  private record Copier(
      StateAccessor from, StateAccessor to, UnaryOperator<List<Object>> converter) {
    /** Copies the state of the selected key. */
    void copyEntries(Runnable afterEntry) {
      from.scanner()
          .accept(
              entry -> {
                to.adder().accept(converter.apply(entry));
                afterEntry.run();
              });
    }

    /** Throws if the new codecs refuse an entry of the selected key. */
    void checkEntries(String stateName) {
      from.scanner()
          .accept(
              entry -> {
                try {
                  Objects.requireNonNull(converter.apply(entry));
                } catch (OutOfMemoryError e) {
                  throw e;
                } catch (RuntimeException | Error e) {
                  throw new ValueRefusal("a stored value of state \"" + stateName + "\"", e);
                }
              });
    }
  }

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

  private final ChainPlan oldChain;
  private final ChainPlan newChain;
  private final KeyedStore source;
  private final KeyedStore target;
  private final MigrationRules rules;
  private final TaskStateMigration taskState;

  private final List<Copier> copiers = new ArrayList<>();

  /** Those whose states have codecs of the job, by their new names. */
  private final Map<String, Copier> checkedCopiers = new LinkedHashMap<>();

  private final List<Mapping> mappings = new ArrayList<>();

  private long convertedKeyCount;

  /** Declares the old states in the new store {@code source}, which can then be restored. */
  public StateMigration(
      ChainPlan oldChain,
      KeyedStore source,
      ChainPlan newChain,
      KeyedStore target,
      MigrationRules rules) {
    this.oldChain = oldChain;
    this.newChain = newChain;
    this.source = source;
    this.target = target;
    this.rules = rules;
    taskState = new TaskStateMigration(source, target, rules);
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
    return copyKeys(new KeyScan(source));
  }

  /**
   * Like {@link #convertState}, but shares large runs where that is possible. The conditions of
   * {@code StateLog.finishSharedImport} apply.
   */
  public CompletableFuture<Void> convertSharedState(long operationId) {
    source.getLog().finishReplay();
    InPlaceMigration inPlace = new InPlaceMigration(source, target, rules, mappings);
    if (!inPlace.isApplicable()) {
      return copyKeys(new KeyScan(source));
    }
    return inPlace
        .checkValues(operationId, listCheckTargets(oldChain, newChain, target, rules))
        .thenCompose(
            checked ->
                inPlace
                    .tryShareRuns()
                    .map(
                        shared ->
                            shared.thenCompose(
                                ignored -> copyKeys(KeyScan.ofReplicatedKeys(source))))
                    .orElseGet(() -> copyKeys(new KeyScan(source))));
  }

  /**
   * Returns the target for a check of the state that {@code newChain} gets, unless it needs none.
   */
  static List<ValueCheck.Target> listCheckTargets(
      ChainPlan oldChain, ChainPlan newChain, KeyedStore target, MigrationRules rules) {
    KeyedStore store = IsolatedStage.createStore(0);
    Map<String, Copier> checked =
        new StateMigration(oldChain, store, newChain, target, rules).checkedCopiers;
    return checked.isEmpty()
        ? List.of()
        : List.of(
            new ValueCheck.Target(
                store, () -> checked.forEach((name, copier) -> copier.checkEntries(name))));
  }

  private CompletableFuture<Void> copyKeys(KeyScan scan) {
    return target
        .getLog()
        .runSteps(() -> tryConvertKey(scan))
        .thenRun(
            () -> {
              taskState.convertEntries(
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
    copiers.forEach(copier -> copier.copyEntries(limitChanges));
    if (++convertedKeyCount % KEYS_PER_SECTION == 0) {
      discardChanges();
    }
    return true;
  }

  /**
   * Drops the target's record of its changes, since a snapshot will hold them. That record is one
   * array, so it must also be dropped in the middle of a large key.
   */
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
      StateSpec timer = new StateSpec(name.apply(oldStage), StateSpec.Kind.TIMER, List.of());
      mappings.add(
          new Mapping(timer, newStage.map(stage -> renameState(timer, name.apply(stage)))));
    }
    List<StateSpec> states = new ArrayList<>(oldStage.states());
    // A release may have added states to a built-in operator since the old graph was stored.
    newStage.stream()
        .flatMap(stage -> stage.states().stream())
        .filter(state -> oldStage.findState(state.name()).isEmpty())
        .forEach(states::add);
    for (StateSpec unlisted : UNLISTED_STATES) {
      if (states.stream().noneMatch(state -> state.name().equals(unlisted.name()))) {
        String oldName = StateNames.ofState(oldStage, unlisted.name());
        declareState(oldName, unlisted);
        mappings.add(new Mapping(renameState(unlisted, oldName), Optional.empty()));
      }
    }
    for (StateSpec state : states) {
      String oldName = StateNames.ofState(oldStage, state.name());
      declareState(oldName, state);
      Optional<StateSpec> newState =
          newStage
              .flatMap(stage -> stage.findState(rules.mapStateName(oldStage.name(), state.name())))
              .map(
                  found ->
                      renameState(found, StateNames.ofState(newStage.orElseThrow(), found.name())));
      newState.ifPresent(
          to -> {
            Copier copier = addCopier(oldName, to.name(), createConverter(state, to, to.name()));
            if (!state.schemas().isEmpty() && state.kind() != StateSpec.Kind.ROW) {
              checkedCopiers.put(to.name(), copier);
            }
          });
      mappings.add(new Mapping(renameState(state, oldName), newState));
    }
    newStage.ifPresent(
        stage -> {
          taskState.addStage(oldStage, stage);
          target
              .getInternalColumns()
              .getAccessors()
              .forEach((name, column) -> addInternalCopier(oldStage, stage, name, column));
        });
  }

  private void addInternalCopier(Stage oldStage, Stage newStage, String newName, StateAccessor to) {
    if (!newName.startsWith(StateNames.ofState(newStage, ""))
        && !newName.startsWith(StateNames.ofTimers(newStage))) {
      return;
    }
    String oldName = oldStage.name() + newName.substring(newStage.name().length());
    List<Schema> newSchemas = to.codecs().stream().map(Codec::getSchema).toList();
    int valueIndex = newSchemas.size() - 1;
    Optional<Schema> oldValue = findInternalSchema(oldStage, oldName, newSchemas.get(valueIndex));
    if (oldValue.isPresent()) {
      List<Schema> oldSchemas = new ArrayList<>(newSchemas);
      oldSchemas.set(valueIndex, oldValue.get());
      Copier copier =
          new Copier(
              source.getInternalColumns().createColumn(oldName, new RawCodec(oldValue.get())),
              to,
              createEntryConverter(oldSchemas, newSchemas, newName, to.codecs()));
      copiers.add(copier);
      checkedCopiers.put(newName, copier);
      StateSpec.Kind kind = InternalColumns.getKind(newName);
      mappings.add(
          new Mapping(
              new StateSpec(oldName, kind, oldSchemas),
              Optional.of(new StateSpec(newName, kind, newSchemas))));
    }
  }

  /**
   * An internal value has a fixed schema. An internal list holds elements of the declared list
   * whose name its own extends, and a table the records of its stage's second input.
   */
  private static Optional<Schema> findInternalSchema(Stage stage, String name, Schema newSchema) {
    return switch (InternalColumns.getKind(name)) {
      case LIST ->
          stage.states().stream()
              .filter(state -> state.kind() == StateSpec.Kind.LIST)
              .filter(state -> name.startsWith(StateNames.ofState(stage, state.name())))
              .max(Comparator.comparingInt(state -> state.name().length()))
              .map(state -> state.schemas().get(0));
      case ORDERED_MAP ->
          stage.inputs().stream().skip(1).findFirst().map(input -> input.requiredType().element());
      default -> Optional.of(newSchema);
    };
  }

  private static StateSpec renameState(StateSpec state, String name) {
    return new StateSpec(name, state.kind(), state.schemas());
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

  private Copier addCopier(String oldName, String newName, UnaryOperator<List<Object>> converter) {
    Copier copier = new Copier(source.getAccessor(oldName), target.getAccessor(newName), converter);
    copiers.add(copier);
    return copier;
  }

  private UnaryOperator<List<Object>> createConverter(
      StateSpec from, StateSpec to, String newName) {
    if (from.schemas().isEmpty()) {
      return entry -> entry;
    }
    if (from.kind() == StateSpec.Kind.ROW) {
      int[] oldIndexes =
          new SchemaResolver(rules).mapRowFields(from.schemas().get(0), to.schemas().get(0));
      return entry ->
          List.of(
              IntStream.of(oldIndexes)
                  .mapToObj(index -> index < 0 ? 0L : ((List<?>) entry.get(0)).get(index))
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
