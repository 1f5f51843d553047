package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.Conversions;
import dev.gtflow.runtime.state.format.Conversions.Change;
import dev.gtflow.runtime.state.format.Conversions.Step;
import dev.gtflow.runtime.state.format.StoredKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Migrates a store by sharing its runs. Their columns keep their ids under new names, and a {@link
 * Step} of the {@link Conversions} describes the rest, so that no entry is rewritten.
 */
public final class InPlaceMigration {
  /** A copy of so many keys takes about a second, and checks every value. */
  private static final long MAX_COPIED_KEY_COUNT = 1 << 16;

  private static final List<String> SUFFIXES =
      List.of("", CollectionColumn.NAME_SUFFIX, KeyedStore.VALUE_ROW_SUFFIX);

  /**
   * The fate of one state of the old store, whose name is that of {@code from}.
   *
   * @param to empty if the new store does not get the state
   */
  public record Mapping(StateSpec from, Optional<StateSpec> to) {}

  private final KeyedStore source;
  private final KeyedStore target;
  private final MigrationRules rules;
  private final List<Mapping> mappings;
  private final StoredKeys parent;
  private final RunSharing sharing;
  private final Map<String, String> newNamesByOldName = new HashMap<>();

  /**
   * {@code source} must have replayed another task's log. Of two {@code mappings} to one state, the
   * first counts.
   */
  public InPlaceMigration(
      KeyedStore source, KeyedStore target, MigrationRules rules, List<Mapping> mappings) {
    this.source = source;
    this.target = target;
    this.rules = rules;
    this.mappings = mappings;
    parent = source.cache.getStoredKeys();
    sharing = new RunSharing(target, parent, target.getLog().getRunSettings());
  }

  /**
   * Returns false if a copy is better, because the state is small, or needed, because the order of
   * entries changes or a conversion can fail. It may block.
   */
  public boolean isApplicable() {
    if (!isLarge(source) || !mappings.stream().allMatch(this::canConvertOnLoad)) {
      return false;
    }
    source.getLog().flushKeys();
    return sharing.isPossible(List.of(), target.getColumns());
  }

  /**
   * Follows {@link #isApplicable}. Checks the values that the {@link BackgroundCheck} of the
   * upgrade has not, since only now can the change be undone.
   */
  public CompletableFuture<Void> checkValues(long operationId, List<ValueCheck.Target> targets) {
    HashRange hashes =
        parent.runs().getRange().intersect(target.getLog().getRuns().getRange()).orElseThrow();
    EntryCursor cursor =
        source.getLog().getReplay().isCheckedBy(operationId)
            ? parent.runs().openFlushScan(hashes)
            : parent.runs().openScan(hashes);
    ValueCheck check = new ValueCheck(parent, targets);
    return target.getLog().runSteps(() -> check.tryCheckEntries(cursor));
  }

  /**
   * Follows {@link #isApplicable}. Gives the new store all keys but the replicated ones. Returns
   * empty if that store already has runs with other columns or schemas.
   */
  public Optional<CompletableFuture<Void>> tryShareRuns() {
    List<Step> steps = new ArrayList<>(parent.conversions().getSteps());
    List<Change> changes = planChanges();
    if (!changes.isEmpty()) {
      steps.add(new Step(rules, changes));
    }
    if (!target.cache.getStoredKeys().tryAdopt(listNewNames(), steps)) {
      return Optional.empty();
    }
    Map<String, Long> totals = new HashMap<>();
    source
        .getColumns()
        .getTotals()
        .forEach((name, total) -> totals.put(newNamesByOldName.getOrDefault(name, ""), total));
    newNamesByOldName.values().forEach(target.getColumns()::activateColumn);
    StateReplay replay = target.getLog().getReplay();
    replay.setLocalHashes(source.getLog().getReplay().getLocalHashes());
    var counts =
        new StateReplay.Counts(source.getKeyCount(), totals, source.cache.listCountingKeys());
    if (!sharing.hasParentRange()) {
      target.getLog().inheritUnstoredRuns(parent.runs(), sharing.getSharedHashes());
      return Optional.of(
          sharing
              .copyUnsharedKeys()
              .thenCompose(
                  copied -> replay.replayOnSharedRuns(sharing, counts, sharing::copyTimers)));
    }
    target.getLog().inheritUnstoredRuns(parent.runs(), parent.runs().getRange());
    return Optional.of(
        sharing
            .deleteTaskKeys()
            .thenCompose(
                deleted ->
                    replay.replayOnSharedRuns(
                        sharing, counts, () -> CompletableFuture.completedFuture(null))));
  }

  static boolean isLarge(KeyedStore store) {
    return store.getKeyCount() > MAX_COPIED_KEY_COUNT
        || store.getLog().getRuns().getStatistics().runBytes()
            > store.getLog().getRunSettings().sweepBytes();
  }

  private boolean canConvertOnLoad(Mapping mapping) {
    List<Schema> from = mapping.from.schemas();
    if (mapping.to.isEmpty() || from.isEmpty() || mapping.from.kind() == StateSpec.Kind.ROW) {
      return true;
    }
    List<Schema> to = mapping.to.get().schemas();
    SchemaResolver resolver = new SchemaResolver(rules);
    int valueIndex = from.size() - 1;
    for (int index = 0; index < valueIndex; index++) {
      if (!resolver.keepsEncoding(from.get(index), to.get(index))) {
        return false;
      }
    }
    resolver.resolveRecordForm(mapping.from.name(), from.get(valueIndex), to.get(valueIndex));
    return !resolver.mayRefuseValues();
  }

  /** Also fills {@link #newNamesByOldName} with the stored columns that remain. */
  private List<Change> planChanges() {
    List<Change> changes = new ArrayList<>();
    Set<String> usedNames = new HashSet<>();
    for (Mapping mapping : mappings) {
      StateSpec from = mapping.from;
      Optional<StateSpec> to = mapping.to.filter(state -> usedNames.add(state.name()));
      boolean isChanged = to.isEmpty() || !keepsEncoding(from, to.get());
      for (String suffix : SUFFIXES) {
        String name = from.name() + suffix;
        if (!parent.ids().getNames().contains(name)) {
          continue;
        }
        // The row's layout follows from the schema, so its content moves to the value's column.
        boolean isMoved = isChanged && suffix.equals(KeyedStore.VALUE_ROW_SUFFIX);
        if (to.isPresent() && !isMoved) {
          newNamesByOldName.put(name, to.get().name() + suffix);
        }
        if (isChanged) {
          changes.add(
              new Change(
                  parent.ids().getId(name),
                  parent.ids().getId(isMoved ? from.name() : name),
                  from,
                  suffix,
                  to.map(StateSpec::schemas).orElse(List.of())));
        }
      }
    }
    return changes;
  }

  private boolean keepsEncoding(StateSpec from, StateSpec to) {
    int valueIndex = from.schemas().size() - 1;
    return valueIndex < 0
        || new SchemaResolver(rules)
            .keepsEncoding(from.schemas().get(valueIndex), to.schemas().get(valueIndex));
  }

  private List<String> listNewNames() {
    List<String> names = new ArrayList<>();
    for (String name : parent.ids().getNames()) {
      String retired = ColumnIds.isRetired(name) ? name : ColumnIds.retireName(names.size(), name);
      names.add(newNamesByOldName.getOrDefault(name, retired));
    }
    return names;
  }
}
