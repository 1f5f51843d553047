package dev.gtflow.runtime.upgrade;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.source.SourceParents;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Gives each source of a task a {@link SourceSample}. The main loop serves them, because the reason
 * for an upgrade may be job code that blocks the task's loop.
 */
public final class SourceSamplePlugin implements TaskPlugin {
  /** Asks a task's owner for the sampled records of one source. */
  @MessageType(id = 690)
  public record GetSourceSample(TaskId task, String sourceName) implements Message {
    /** The encoded records, in the order of their processing. */
    public record Response(List<Bytes> records) {}
  }

  private final class TaskSamples implements TaskComponent {
    private final TaskId task;
    private final TaskContext context;
    private final Function<String, NavigableMap<TaskId, HashRange>> parentsBySource;
    private final Map<String, SourceSample> samplesBySource = new TreeMap<>();

    TaskSamples(
        TaskContext context, Function<String, NavigableMap<TaskId, HashRange>> parentsBySource) {
      this.context = context;
      this.parentsBySource = parentsBySource;
      task = context.getTaskId();
    }

    SourceSample addSample(String sourceName) {
      SourceSample sample = new SourceSample();
      samplesBySource.put(sourceName, sample);
      context.addParticipant(SectionNames.SOURCE_SAMPLE_PREFIX + sourceName, sample);
      return sample;
    }

    /** A record need not contain its key, so a parent's whole sample passes to its first child. */
    @Override
    public List<ParentSection> listParentSections() {
      List<ParentSection> sections = new ArrayList<>();
      HashRange ownRange = SourceParents.getRange(context);
      samplesBySource.forEach(
          (sourceName, sample) ->
              parentsBySource
                  .apply(sourceName)
                  .forEach(
                      (parent, range) -> {
                        if (ownRange.containsHash((int) range.start())) {
                          SourceSample inherited = new SourceSample();
                          sections.add(
                              new ParentSection(
                                  parent,
                                  SectionNames.SOURCE_SAMPLE_PREFIX + sourceName,
                                  inherited,
                                  () -> sample.importSample(inherited)));
                        }
                      }));
      return sections;
    }

    @Override
    public CompletableFuture<Void> finishRestore() {
      restoredSamples.put(task, this);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      restoredSamples.remove(task, this);
    }
  }

  private final NodeServices services;
  private final Map<TaskId, TaskSamples> restoredSamples = new ConcurrentHashMap<>();

  public SourceSamplePlugin(NodeServices services) {
    this.services = services;
  }

  @Override
  public void start(TaskRouter router) {
    services
        .messenger()
        .serve(GetSourceSample.class, Permission.NODE, (sender, request) -> readSample(request));
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() != TaskGroup.Kind.CHAIN) {
      return;
    }
    TaskSamples samples =
        new TaskSamples(context, sourceName -> SourceParents.collectRangeParents(context));
    for (JobEndpoints.Endpoint source :
        RouteService.describeEndpoints(context.getJob()).sources()) {
      if (source.hasGroup(context.getTaskId().groupId())) {
        SourceSample sample = samples.addSample(source.name());
        context.getSourceQueue(source.name()).setProcessedListener(sample::sampleBatch);
      }
    }
    context.addComponent(samples);
  }

  @Override
  public void installImport(TaskContext context) {
    Map<String, NavigableMap<TaskId, HashRange>> parents =
        SourceParents.collectGenerationParents(context);
    JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
    // A source that reads a sink may change its encoding, and then starts a new sample.
    for (Stage source : definition.commitReconfiguration().plan().graph().listLinkedSources()) {
      if (definition
          .plan()
          .graph()
          .findStage(source.name())
          .filter(old -> !old.getExternalSchema().equals(source.getExternalSchema()))
          .isPresent()) {
        parents.replace(source.name(), new TreeMap<>());
      }
    }
    TaskSamples samples =
        new TaskSamples(context, sourceName -> requireNonNull(parents.get(sourceName)));
    parents.keySet().forEach(samples::addSample);
    context.addComponent(samples);
  }

  private CompletableFuture<GetSourceSample.Response> readSample(GetSourceSample request) {
    TaskSamples samples = restoredSamples.get(request.task());
    SourceSample sample =
        samples == null ? null : samples.samplesBySource.get(request.sourceName());
    return sample == null
        ? CompletableFuture.failedFuture(
            TaskErrors.createUnavailableError(request.task(), "has not restored its samples"))
        : CompletableFuture.completedFuture(new GetSourceSample.Response(sample.listRecords()));
  }
}
