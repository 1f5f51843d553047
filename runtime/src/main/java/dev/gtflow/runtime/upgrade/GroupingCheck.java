package dev.gtflow.runtime.upgrade;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.api.internal.window.WindowSpec;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the stages to whose records an upgrade may give other keys or windows. */
public final class GroupingCheck {
  private static final String REGROUPING_REMEDY =
      "pass --allow-regrouping: the state then stays where it is, and the new keys or windows start empty";
  private static final String CHANGE_REMEDY = "Undo that change, or " + REGROUPING_REMEDY;
  private static final String STATEMENT_REMEDY =
      "If no key that has state changes, pass --keys-unchanged. Otherwise " + REGROUPING_REMEDY;

  /** The job's definition holds the conflicts, and has a limit of size. */
  private static final int MAX_KEYS_PER_STAGE = 8;

  /** A random choice between two keys survives this many repeats once in 65,536 checks. */
  private static final int MAX_REPEAT_COUNT = 16;

  private static final int MAX_TEXT_LENGTH = 256;

  private final MigrationRules rules;
  private final LoadedJob newJob;
  private final boolean areKeysUnchanged;

  /** The keyed stages that the upgrade keeps, by their old names. */
  private final Map<String, Stage> stagesByOldName = new LinkedHashMap<>();

  /** With {@code areKeysUnchanged}, only a changed key that has state is a conflict of keys. */
  public GroupingCheck(
      JobGraph oldGraph, LoadedJob newJob, MigrationRules rules, boolean areKeysUnchanged) {
    this.rules = rules;
    this.newJob = newJob;
    this.areKeysUnchanged = areKeysUnchanged;
    for (Stage stage : oldGraph.stages()) {
      if (stage.key().isPresent() && stage.kind() != StageKind.SOURCE) {
        newJob
            .graph()
            .findStage(rules.mapStageName(stage.name()))
            .ifPresent(newStage -> stagesByOldName.put(stage.name(), newStage));
      }
    }
  }

  public boolean hasKeyedStages() {
    return !stagesByOldName.isEmpty();
  }

  /**
   * Runs the code of both versions on the samples.
   *
   * @param timeoutStarter starts a timeout, and returns the test of whether time remains. The
   *     comparison gets one, and the repeats that detect random keys, which serve all stages, share
   *     another.
   */
  public List<StateConflict> compareVersions(
      LoadedJob oldJob,
      Map<String, List<Bytes>> samplesBySource,
      CodeChange change,
      long timeMillis,
      Supplier<BooleanSupplier> timeoutStarter) {
    KeyComparison keys =
        new KeyComparison(oldJob, newJob, rules, change, timeMillis, timeoutStarter.get());
    // The statement is also the remedy for operators that must not run outside their tasks.
    keys.traceSamples(samplesBySource, /* runsOperators= */ !areKeysUnchanged);
    BooleanSupplier hasTime = timeoutStarter.get();
    List<KeyComparison> repeats = new ArrayList<>();
    IntFunction<KeyComparison> repeat =
        index -> {
          if (index == repeats.size()) {
            repeats.add(
                new KeyComparison(
                    oldJob, oldJob, MigrationRules.NONE, change, timeMillis, hasTime));
            repeats.get(index).traceSamples(samplesBySource, /* runsOperators= */ true);
          }
          return repeats.get(index);
        };
    List<StateConflict> conflicts = new ArrayList<>();
    stagesByOldName.forEach(
        (oldName, stage) -> {
          findWindowConflict(oldJob.graph().getStage(oldName), stage).ifPresent(conflicts::add);
          if (areKeysUnchanged) {
            conflicts.addAll(listChangedKeys(stage, keys));
          } else if (hasRandomKeys(oldName, keys.listChanges(stage.name()).size(), repeat)) {
            conflicts.add(
                createUndecidedConflict(
                    stage, "the deployed code gives a record another key in each run"));
          } else {
            findKeyConflict(stage, keys).ifPresent(conflicts::add);
          }
        });
    return conflicts;
  }

  /** Serves if the old version cannot run. Its stored graph has windows from format level 4 on. */
  public List<StateConflict> compareGraphs(JobGraph oldGraph, String cause) {
    List<StateConflict> conflicts = new ArrayList<>();
    stagesByOldName.forEach(
        (oldName, stage) -> {
          Stage oldStage = oldGraph.getStage(oldName);
          findWindowConflict(oldStage, stage).ifPresent(conflicts::add);
          if (stage.windows().isPresent() && oldStage.windows().isEmpty()) {
            conflicts.add(
                createConflict(
                    stage,
                    /* isProven= */ false,
                    "has open windows whose definition is unknown, because " + cause,
                    "To continue, " + REGROUPING_REMEDY));
          } else if (!areKeysUnchanged) {
            conflicts.add(createUndecidedConflict(stage, cause));
          }
        });
    return conflicts;
  }

  /** Returns whether the old version also differs from itself. Few changes need more repeats. */
  private static boolean hasRandomKeys(
      String oldName, int changeCount, IntFunction<KeyComparison> repeat) {
    return changeCount > 0
        && IntStream.rangeClosed(0, MAX_REPEAT_COUNT / changeCount)
            .mapToObj(repeat)
            .anyMatch(keys -> !keys.listChanges(oldName).isEmpty());
  }

  private static Optional<StateConflict> findWindowConflict(Stage oldStage, Stage stage) {
    Optional<WindowSpec> windows = stage.windows();
    return oldStage
        .windows()
        .filter(old -> windows.isPresent() && !old.isEquivalent(windows.get()))
        .map(
            old ->
                createConflict(
                    stage,
                    /* isProven= */ true,
                    "has an open window whose records now get other windows: %s instead of %s"
                        .formatted(windows.orElseThrow(), old),
                    CHANGE_REMEDY));
  }

  private static Optional<StateConflict> findKeyConflict(Stage stage, KeyComparison keys) {
    return keys.listChanges(stage.name()).stream()
        .findFirst()
        .map(
            pair ->
                createConflict(
                    stage,
                    /* isProven= */ true,
                    "has had the " + describeChange(pair),
                    STATEMENT_REMEDY))
        .or(
            () ->
                keys.streamKeyOrigins(stage)
                    .flatMap(origin -> keys.findChangedSpelling(origin.name()).stream())
                    .findFirst()
                    .map(
                        pair ->
                            createConflict(
                                stage,
                                /* isProven= */ false,
                                "may have state for a key such as " + describeKeys(pair),
                                STATEMENT_REMEDY)))
        .or(
            () ->
                keys.streamKeyOrigins(stage)
                    .flatMap(origin -> keys.findUndecidedChannel(origin).stream())
                    .findFirst()
                    .map(
                        channel ->
                            createUndecidedConflict(
                                stage,
                                "no sampled source record passes from stage \"%s\" to \"%s\" in both versions"
                                    .formatted(channel.fromStage(), channel.toStage()))));
  }

  private static List<StateConflict> listChangedKeys(Stage stage, KeyComparison keys) {
    return keys.listChanges(stage.name()).stream()
        .filter(pair -> pair.before().keyHex().length() <= MAX_TEXT_LENGTH)
        .map(
            pair ->
                new StateConflict(
                    stage.name(),
                    Optional.of(pair.before().keyHex()),
                    /* isProven= */ false,
                    "stage \"%s\" has state for the %s"
                        .formatted(stage.name(), describeChange(pair)),
                    CHANGE_REMEDY))
        .distinct()
        .limit(MAX_KEYS_PER_STAGE)
        .toList();
  }

  private static StateConflict createUndecidedConflict(Stage stage, String cause) {
    return createConflict(
        stage,
        /* isProven= */ false,
        "has state, and its keys cannot be checked, because " + cause,
        STATEMENT_REMEDY);
  }

  private static StateConflict createConflict(
      Stage stage, boolean isProven, String predicate, String remedy) {
    String reason = "stage \"%s\" %s".formatted(stage.name(), predicate);
    return new StateConflict(stage.name(), Optional.empty(), isProven, reason, remedy);
  }

  private static String describeChange(KeyComparison.Pair pair) {
    return "key " + describeKeys(pair);
  }

  private static String describeKeys(KeyComparison.Pair pair) {
    return "\"%s\", whose records now get the key \"%s\""
        .formatted(
            Stream.of(pair.before().keyText(), pair.after().keyText())
                .map(text -> text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)))
                .toArray());
  }
}
