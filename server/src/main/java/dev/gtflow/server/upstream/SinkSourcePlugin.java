package dev.gtflow.server.upstream;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.source.SourceParents;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the sources that read the sinks of other jobs. See journal/chained-jobs.md. */
public final class SinkSourcePlugin implements TaskPlugin {
  /** Asks for the durable positions of a source, after a checkpoint if {@code isUrgent}. */
  @MessageType(id = 760)
  record GetPositions(TaskId task, String sourceName, boolean isUrgent) implements Message {
    record Response(List<SourcePosition> positions) {}
  }

  /** Asks a task that does not read for what {@link SelectorGuard} compares. */
  @MessageType(id = 761)
  record GetSelectorProgress(TaskId task, String sourceName) implements Message {
    record Response(List<SourcePosition> positions, List<SelectorEnd> selectorEnds) {}
  }

  /** Exists also in a task that only imports. */
  private record SelectorProgress(Map<String, SourcePositions> positionsBySource)
      implements TaskComponent {
    CompletableFuture<GetSelectorProgress.Response> getProgress(GetSelectorProgress request) {
      // The trial of an upgrade does not install the sources that it adds.
      SourcePositions positions = positionsBySource.get(request.sourceName());
      return CompletableFuture.completedFuture(
          positions == null
              ? new GetSelectorProgress.Response(List.of(), List.of())
              : new GetSelectorProgress.Response(
                  positions.encodePositions(), positions.listSelectorEnds()));
    }
  }

  private record Sources(
      TaskContext context, Map<String, SinkSource> sourcesByName, DecodedChunks cache)
      implements TaskComponent {
    CompletableFuture<GetPositions.Response> getPositions(GetPositions request) {
      SinkSource source = sourcesByName.get(request.sourceName());
      if (source == null) {
        throw TaskErrors.createUnavailableError(request.task(), "has another version's sources");
      }
      if (request.isUrgent() && source.getPositions().hasChanges()) {
        context.requestCheckpoint();
      }
      return CompletableFuture.completedFuture(
          new GetPositions.Response(source.getPositions().listDurablePositions()));
    }

    @Override
    public List<ParentSection> listParentSections() {
      Map<TaskId, HashRange> parents = SourceParents.collectRangeParents(context);
      List<ParentSection> sections = new ArrayList<>();
      sourcesByName.forEach(
          (name, source) ->
              sections.addAll(source.getPositions().listParentSections(name, parents)));
      return sections;
    }

    /**
     * A task that is stopped or replaced has no code, and one that tries an upgrade has the next.
     */
    @Override
    public CompletableFuture<Void> finishRestore() {
      for (SinkSource source : sourcesByName.values()) {
        source.getPositions().finishRestore();
        context
            .findCode()
            .filter(code -> !context.isClosed() && context.getJob().state() != JobState.IMPORTING)
            .ifPresent(code -> source.startReading(code, cache));
      }
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onFinalCheckpoint() {
      close();
    }

    @Override
    public void close() {
      sourcesByName.values().forEach(SinkSource::stopReading);
    }
  }

  private record UpstreamSink(
      ClusterConnection connection, JobInfo consumer, SinkLink link, FetchMemory memory)
      implements SinkSource.Upstream {
    @Override
    public RangeFollower createFollower(
        SourcePositions.Position start, RangeFollower.Listener listener) {
      return new RangeFollower(connection, consumer, link, start, memory, listener);
    }

    @Override
    public List<SourcePositions.Position> joinPositions(List<SourcePositions.Position> positions) {
      return PositionJoiner.joinPositions(connection, link, positions);
    }
  }

  private record Imports(Supplier<List<ParentSection>> sections) implements TaskComponent {
    @Override
    public List<ParentSection> listParentSections() {
      return sections.get();
    }
  }

  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeServices services;
  private final ClusterConnection connection;
  private final FetchMemory memory;

  /** Creates the plugin from the node's own connection to its cluster. */
  public SinkSourcePlugin(NodeServices services, ClusterConnection connection) {
    this.services = services;
    this.connection = connection;
    memory = new FetchMemory(services.environment().getMemoryBudget());
    services
        .metrics()
        .gauge(
            "gtflow_chained_readers",
            "Hash ranges of sinks that the tasks of this node read for their sources.",
            memory::getFollowerCount);
  }

  @Override
  public void start(TaskRouter router) {
    services
        .messenger()
        .serve(
            GetPositions.class,
            Permission.NODE,
            (sender, request) ->
                router.call(
                    request.task(), Sources.class, sources -> sources.getPositions(request)));
    services
        .messenger()
        .serve(
            GetSelectorProgress.class,
            Permission.NODE,
            (sender, request) ->
                router.call(
                    request.task(),
                    SelectorProgress.class,
                    progress -> progress.getProgress(request)));
  }

  @Override
  public void install(TaskContext context) {
    JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
    Map<String, SinkSource> sources = new LinkedHashMap<>();
    Map<String, SourcePositions> positionsBySource = new HashMap<>();
    for (Stage stage : listLinkedSources(context, definition)) {
      SinkSource source =
          new SinkSource(
              context,
              services.getMainLoop(),
              stage,
              new UpstreamSink(connection, context.getJob(), stage.getLink(), memory));
      sources.put(stage.name(), source);
      positionsBySource.put(stage.name(), source.getPositions());
      scheduleLinkCheck(context, stage, source, List.of());
    }
    context.addComponent(new SelectorProgress(positionsBySource));
    if (!sources.isEmpty()) {
      context.addComponent(new Sources(context, sources, memory.getCache()));
    }
  }

  @Override
  public void installImport(TaskContext context) {
    List<Supplier<List<ParentSection>>> imports = new ArrayList<>();
    Map<String, SourcePositions> positionsBySource = new HashMap<>();
    SourceParents.collectGenerationParents(context, source -> !source.hasProducers())
        .forEach(
            (name, parents) -> {
              SourcePositions positions = new SourcePositions(SourceParents.getRange(context));
              context.addParticipant(SourcePositions.getSectionName(name), positions);
              positionsBySource.put(name, positions);
              imports.add(() -> positions.listParentSections(name, parents));
            });
    context.addComponent(new SelectorProgress(positionsBySource));
    context.addComponent(
        new Imports(() -> imports.stream().flatMap(each -> each.get().stream()).toList()));
  }

  private static List<Stage> listLinkedSources(TaskContext context, JobDefinition definition) {
    return definition.plan().findChain(context.getTaskId().groupId()).stream()
        .flatMap(chain -> chain.getSources().stream())
        .filter(source -> source.keyRule().link().isPresent())
        .toList();
  }

  /**
   * Deploys and upgrades check links too, but two of them may run at once, and the upstream job may
   * be deleted. {@code checkedVersion} is that job's id and version at the last check.
   */
  private void scheduleLinkCheck(
      TaskContext context, Stage stage, SinkSource source, List<Long> checkedVersion) {
    EventLoop taskLoop = context.getLoop();
    String jobName = context.getJob().name();
    Runnable check =
        () -> {
          ClusterView cluster = services.cluster();
          List<Long> version =
              cluster
                  .findJob(stage.getLink().jobName())
                  .map(job -> List.of(job.id(), job.version()))
                  .orElse(List.of(0L));
          List<String> violations =
              version.equals(checkedVersion)
                  ? List.of()
                  : JobLinks.findViolations(cluster, jobName, stage.name());
          taskLoop.execute(
              () -> {
                violations.stream().findFirst().ifPresent(source::suspendTask);
                scheduleLinkCheck(
                    context, stage, source, violations.isEmpty() ? version : checkedVersion);
              });
        };
    taskLoop.schedule(CHECK_INTERVAL_NANOS, () -> context.executeOnMainLoop(check));
  }
}
