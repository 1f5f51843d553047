package dev.gtflow.runtime.upgrade;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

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
    private final Map<String, SourceSample> samplesBySource = new TreeMap<>();

    private final List<RangeMap.Entry> parents;

    TaskSamples(TaskId task, List<RangeMap.Entry> parents) {
      this.task = task;
      this.parents = parents;
    }

    @Override
    public List<ParentSection> listParentSections() {
      List<ParentSection> sections = new ArrayList<>();
      for (RangeMap.Entry parent : parents) {
        samplesBySource.forEach(
            (name, sample) -> {
              SourceSample parentSample = new SourceSample();
              sections.add(
                  new ParentSection(
                      new TaskId(task.jobId(), task.groupId(), parent.partition()),
                      SectionNames.SOURCE_SAMPLE_PREFIX + name,
                      parentSample,
                      () -> sample.importSample(parentSample)));
            });
      }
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
    TaskSamples samples = new TaskSamples(context.getTaskId(), context.listParents());
    for (JobEndpoints.Endpoint source :
        RouteService.describeEndpoints(context.getJob()).sources()) {
      if (source.hasGroup(context.getTaskId().groupId())) {
        SourceSample sample = new SourceSample();
        samples.samplesBySource.put(source.name(), sample);
        context.addParticipant(SectionNames.SOURCE_SAMPLE_PREFIX + source.name(), sample);
        context.getSourceQueue(source.name()).setProcessedListener(sample::sampleBatch);
      }
    }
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
