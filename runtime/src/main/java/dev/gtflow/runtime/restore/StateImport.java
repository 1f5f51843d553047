package dev.gtflow.runtime.restore;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.EncodedRecords;
import dev.gtflow.runtime.chain.MarkCodec;
import dev.gtflow.runtime.channel.BacklogImport;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.checkpoint.CheckpointReplay;
import dev.gtflow.runtime.checkpoint.RestoreSource;
import dev.gtflow.runtime.checkpoint.SectionConsumer;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.evolution.StateMigration;
import dev.gtflow.runtime.evolution.UpgradeChecks;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Replays, on a new task's loop, the keyed state and the backlog of the old partitions whose hash
 * ranges overlap its own. Their keys or their states are disjoint, so their logs can be replayed
 * one after another.
 */
public final class StateImport {
  private final TaskSpec spec;
  private final LoadedJob code;
  private final KeyedStore store;
  private final InputBacklog inputBacklog;
  private final Function<TaskId, RestoreSource> checkpointsByTask;
  private final ChainPlan newChain;
  private final RangeMap newRanges;
  private final HashRange ownRange;
  private final Supplier<KeyedStore> storeFactory;
  private final JobDefinition definition;

  /** New key selectors may route the backlog of any partition here. */
  private final boolean hasNewCode;

  /** By stage, the earliest time of an event that comes from another partition. */
  private final Map<String, Long> reroutedMillisByStage = new TreeMap<>();

  private final Map<TaskId, List<ParentSection>> unreadSections = new TreeMap<>();

  public StateImport(
      TaskSpec spec,
      LoadedJob code,
      KeyedStore store,
      InputBacklog inputBacklog,
      Function<TaskId, RestoreSource> checkpointsByTask,
      Supplier<KeyedStore> storeFactory) {
    this.storeFactory = storeFactory;
    this.spec = spec;
    this.code = code;
    this.store = store;
    this.inputBacklog = inputBacklog;

    this.checkpointsByTask = checkpointsByTask;
    newChain = spec.plan().getChain(spec.id().groupId());
    newRanges = spec.getRangeMap(spec.id().groupId());
    ownRange = spec.getHashRange();
    definition = JobDefinitions.decodeDefinition(spec.job());
    hasNewCode =
        spec.isImporting() && definition.reconfiguration().orElseThrow().upgrade().isPresent();
  }

  /** Imports the parents of a split or merge, and reads {@code sections} in the same pass. */
  public CompletableFuture<Void> importParents(List<ParentSection> sections) {
    addSections(sections);
    CompletableFuture<Void> imported = CompletableFuture.completedFuture(null);
    for (RangeMap.Entry parent : spec.listUnimportedParents()) {
      TaskId source = new TaskId(spec.id().jobId(), spec.id().groupId(), parent.partition());
      imported =
          imported.thenCompose(
              previous -> importPartition(source, parent.range(), /* mayShareRuns= */ true));
    }
    return imported.thenRun(store.getLog()::finishReplay);
  }

  /** Imports the groups of the old plan, and {@code sections}, in the same pass where possible. */
  public CompletableFuture<Void> importGroups(List<ParentSection> sections) {
    addSections(sections);
    CompletableFuture<Void> imported = CompletableFuture.completedFuture(null);
    Optional<MigrationRules> rules =
        definition.reconfiguration().orElseThrow().findMigration().map(Migration::rules);
    List<ChainPlan> oldChains =
        rules.isPresent()
            ? StateMigration.listSources(definition.plan(), newChain, rules.get())
            : listStateSources(definition.plan());
    for (ChainPlan oldChain : oldChains) {
      // The tasks of a chain without endpoints are deleted with their logs when the change commits.
      boolean mayShareRuns =
          oldChains.size() == 1
              && definition.plan().retainEndpoints().findChain(oldChain.groupId()).isPresent();
      RangeMap oldRanges = spec.job().getRangeMap(oldChain.groupId());
      boolean isRerouted =
          hasNewCode
              && rules.isEmpty()
              && oldChain.inboundChannels().stream()
                  .anyMatch(channel -> channel.routing() == Routing.HASH);
      for (int partition : oldRanges.listOverlaps(isRerouted ? HashRange.FULL : ownRange)) {
        HashRange oldRange = oldRanges.getRange(partition);
        TaskId source = new TaskId(spec.id().jobId(), oldChain.groupId(), partition);
        imported =
            imported.thenCompose(
                previous ->
                    rules.isPresent()
                        ? migratePartition(source, oldRange, oldChain, rules.get(), mayShareRuns)
                        : importPartition(source, oldRange, mayShareRuns));
      }
    }
    for (TaskId parent : List.copyOf(unreadSections.keySet())) {
      imported =
          imported.thenCompose(
              previous ->
                  unreadSections.containsKey(parent)
                      ? replayParent(parent, Map.of(), name -> true)
                      : CompletableFuture.completedFuture(null));
    }
    return imported
        .thenRun(store.getLog()::finishReplay)
        .thenRun(
            () ->
                reroutedMillisByStage.forEach(
                    new UpgradeChecks(newChain, store)::checkReroutedEvent));
  }

  private void addSections(List<ParentSection> sections) {
    sections.forEach(
        section ->
            unreadSections.computeIfAbsent(section.task(), task -> new ArrayList<>()).add(section));
  }

  /**
   * Returns the chains of {@code oldPlan} that may hold keyed state or input of this task's stages.
   */
  private List<ChainPlan> listStateSources(ExecutionPlan oldPlan) {
    return newChain.stages().stream()
        .filter(
            stage ->
                stage.kind() != StageKind.SOURCE
                    && oldPlan.graph().findStage(stage.name()).isPresent())
        .map(stage -> oldPlan.getChainOf(stage.name()))
        .filter(ChainPlan::checkpointed)
        .distinct()
        .toList();
  }

  private CompletableFuture<Void> importPartition(
      TaskId source, HashRange oldRange, boolean mayShareRuns) {
    BacklogImport backlog = new BacklogImport(name -> findRecordFilter(name, oldRange));
    // Any other partition has none of this task's keys, and its final times do not apply to them.
    boolean isPredecessor = oldRange.overlaps(ownRange);
    SectionConsumer keyedState =
        isPredecessor ? createImporter(store, source, oldRange) : section -> {};
    return replayParent(
            source,
            Map.<String, SectionConsumer>of(
                SectionNames.KEYED_STATE,
                keyedState,
                InputBacklog.SECTION_NAME,
                backlog::importSection),
            name -> SectionNames.isChannelSection(name) || isEndpointSection(name))
        .thenCompose(
            ignored ->
                mayShareRuns ? store.getLog().finishSharedImport() : store.getLog().finishImport())
        .thenRun(
            () ->
                backlog.finishImport(
                    inputBacklog, isPredecessor ? (name, record) -> {} : createRerouteListener()));
  }

  private BiConsumer<String, Bytes> createRerouteListener() {
    Map<String, String> stageNamesByChannel = new HashMap<>();
    for (ChannelPlan inbound : newChain.inboundChannels()) {
      if (inbound.channel().type().isComplete()) {
        stageNamesByChannel.put(
            spec.plan().graph().getStableChannelName(inbound.id()), inbound.channel().toStage());
      }
    }
    return (channelName, record) -> {
      String stageName = stageNamesByChannel.get(channelName);
      if (stageName != null) {
        long timeMillis = MarkCodec.readEventTime(record, /* carriesOrigin= */ false).orElseThrow();
        reroutedMillisByStage.merge(stageName, timeMillis, Math::min);
      }
    };
  }

  /** The channels and the backlog have drained, so only keyed state is left. */
  private CompletableFuture<Void> migratePartition(
      TaskId source,
      HashRange oldRange,
      ChainPlan oldChain,
      MigrationRules rules,
      boolean mayShareRuns) {
    KeyedStore oldStore = storeFactory.get();
    StateMigration migration = new StateMigration(oldChain, oldStore, newChain, store, rules);
    SectionConsumer keyedState = createImporter(oldStore, source, oldRange);
    InputBacklog oldBacklog = new InputBacklog();
    return replayParent(
            source,
            Map.of(SectionNames.KEYED_STATE, keyedState, InputBacklog.SECTION_NAME, oldBacklog),
            name -> SectionNames.isChannelSection(name) || isEndpointSection(name))
        .thenCompose(
            ignored -> {
              long waitingCount = oldBacklog.countRecords(Set.of());
              if (waitingCount > 0) {
                throw new IllegalStateException(
                    "task %s has a backlog of %d records, which a migration cannot convert"
                        .formatted(source, waitingCount));
              }
              return (mayShareRuns
                      ? migration.convertSharedState(
                          definition.reconfiguration().orElseThrow().operationId())
                      : migration.convertState())
                  .thenRun(oldStore::close);
            });
  }

  private SectionConsumer createImporter(KeyedStore target, TaskId source, HashRange oldRange) {
    return new SectionConsumer() {
      @Override
      public void restoreSection(Bytes section) {
        target
            .getLog()
            .importSection(section, routingHash -> isOwnKey(routingHash, source, oldRange));
      }

      @Override
      public CompletableFuture<Void> awaitCapacity() {
        return target.getLog().awaitCapacity();
      }
    };
  }

  private CompletableFuture<Void> replayParent(
      TaskId parent, Map<String, SectionConsumer> stateConsumers, Predicate<String> isUnused) {
    List<ParentSection> sections =
        Objects.requireNonNullElse(unreadSections.remove(parent), List.of());
    Map<String, SectionConsumer> consumers = new HashMap<>(stateConsumers);
    sections.forEach(section -> consumers.put(section.name(), section.consumer()));
    return new CheckpointReplay(consumers, isUnused)
        .replaySource(checkpointsByTask.apply(parent))
        .thenRun(() -> sections.forEach(section -> section.endListener().run()));
  }

  /** These sections belong to plugins, which import them or leave them with the retired task. */
  private static boolean isEndpointSection(String name) {
    return name.startsWith("source/")
        || name.startsWith(SectionNames.SOURCE_SAMPLE_PREFIX)
        || name.startsWith(SectionNames.SINK_PREFIX);
  }

  private Optional<BacklogImport.RecordFilter> findRecordFilter(
      String channelName, HashRange oldRange) {
    JobGraph graph = spec.plan().graph();
    return graph
        .findChannelId(channelName)
        .filter(id -> newChain.getStageNames().contains(graph.channels().get(id).toStage()))
        .map(id -> excludeMarks(graph.channels().get(id), createRecordFilter(id, oldRange)));
  }

  /** A mark does not hold for rerouted events. The new senders state theirs after the backlog. */
  private BacklogImport.RecordFilter excludeMarks(
      Channel channel, BacklogImport.RecordFilter filter) {
    if (!channel.type().isComplete()) {
      return filter;
    }
    boolean carriesOrigin = OrderOrigins.carriesOrigin(spec.plan(), channel);
    return (sequence, record) ->
        MarkCodec.readEventTime(record, carriesOrigin).isPresent()
            && filter.isOwnRecord(sequence, record);
  }

  private BacklogImport.RecordFilter createRecordFilter(int channelId, HashRange oldRange) {
    JobGraph graph = spec.plan().graph();
    List<Integer> importers = newRanges.listOverlaps(oldRange);
    if (OrderOrigins.carriesHash(spec.plan(), graph.channels().get(channelId))) {
      EncodedRecords records = new EncodedRecords(spec.plan(), channelId, code);
      return (sequence, record) -> ownRange.containsHash(records.computeRoutingHash(record));
    }
    if (Routing.of(graph, graph.channels().get(channelId)) == Routing.HASH) {
      EncodedRecords records = new EncodedRecords(spec.plan(), channelId, code);
      return (sequence, record) -> {
        int hash = records.computeRoutingHash(record);
        return (hasNewCode || oldRange.containsHash(hash))
            ? ownRange.containsHash(hash)
            : selectRejectingPartition(hash, importers) == spec.id().partition();
      };
    }
    return (sequence, record) ->
        importers.get(new SplittableRandom(sequence).nextInt(importers.size()))
            == spec.id().partition();
  }

  /**
   * Places a record that was sent to another partition than its key's, to become a dead letter.
   * Only {@code importers} read it, and the key's owner would accept it.
   */
  private int selectRejectingPartition(int routingHash, List<Integer> importers) {
    return importers.stream()
        .filter(partition -> !newRanges.getRange(partition).containsHash(routingHash))
        .findFirst()
        .orElse(importers.get(0));
  }

  private boolean isOwnKey(int routingHash, TaskId source, HashRange oldRange) {
    // Otherwise the key's new owner might not read this partition, and its state would be lost.
    if (!oldRange.containsHash(routingHash)) {
      throw new IllegalStateException(
          "task "
              + source
              + " has state for a key of another partition; a stage's key must encode to the same bytes as its source's key");
    }
    return ownRange.containsHash(routingHash);
  }
}
