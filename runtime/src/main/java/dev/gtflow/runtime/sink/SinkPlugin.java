package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.RangeCatalog;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.SealedRange;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.TaskContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stores the sink records of this node's tasks, and serves them and finished tasks' to readers. */
public final class SinkPlugin implements TaskPlugin {
  private final NodeServices services;
  private final SinkSettings settings;
  private final SinkMemory memory;
  private final RetentionSchedule retention;
  private final RangeCatalog catalog;
  private final SinkHolds holds;

  public SinkPlugin(
      NodeServices services, SinkSettings settings, RangeCatalog catalog, SinkHolds holds) {
    this.holds = holds;
    this.services = services;
    this.settings = settings;
    this.catalog = catalog;
    memory = new SinkMemory(settings, services.environment().getMemoryBudget().getLimitBytes());
    retention = new RetentionSchedule(services, holds);
  }

  @Override
  public void start(TaskRouter router) {
    Messenger messenger = services.messenger();
    messenger.serve(
        ReadRequest.class,
        Permission.READ,
        (sender, request) -> {
          request.consumer().ifPresent(consumer -> requireKnownConsumer(request.task(), consumer));
          return callUnexpired(
              router,
              request.task(),
              request.sinkName(),
              service -> service.handleRequest(request));
        });
    messenger.serve(
        FindOffset.class, Permission.READ, (sender, request) -> findOffset(router, request));
    messenger.serve(
        TrimRequest.class,
        Permission.ADMIN,
        (sender, request) ->
            holds
                .fetchHolds(request.task().jobId(), request.sinkName())
                .thenCompose(table -> trimRecords(router, request, table)));
    messenger.serve(
        FindLastWrite.class,
        Permission.NODE,
        (sender, request) ->
            callSinks(
                router,
                request.task(),
                sinks ->
                    CompletableFuture.completedFuture(
                        new FindLastWrite.Response(sinks.findLastWriteMillis()))));
    retention.start(
        (task, sinkName, expiry) -> {
          if (task.groupId() == TaskGroup.SEALED_LOGS.id()) {
            router.execute(
                task, SealedLogService.class, service -> service.applyRetention(sinkName, expiry));
          } else {
            router.execute(task, TaskSinks.class, sinks -> sinks.applyRetention(sinkName, expiry));
          }
        });
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() == TaskGroup.Kind.SEALED_LOGS) {
      context.addComponent(new SealedLogService(services, context, settings, catalog));
      return;
    }
    long jobId = context.getJob().id();
    TaskSinks sinks =
        context.isRetired()
            ? new TaskSinks(services, context, context.getJob(), () -> () -> settings, () -> {})
            : new TaskSinks(
                services,
                context,
                context.getJob(),
                () -> memory.addPartition(jobId),
                () -> memory.removePartition(jobId));
    sinks.forEachPartition(
        (name, partition) -> {
          context.addParticipant(getSectionName(name), partition);
          context.setSinkWriter(name, partition);
        });
    context.addComponent(sinks);
    if (context.isRetired()) {
      sinks.emptyRemovedLogs();
      context.addComponent(new GroupSealer(services, context, catalog));
    }
  }

  static String getSectionName(String sinkName) {
    return SectionNames.SINK_PREFIX + sinkName;
  }

  private void requireKnownConsumer(TaskId task, ReadRequest.Consumer consumer) {
    if (services.cluster().findJob(consumer.jobId()).map(JobInfo::version).orElse(0L)
        < consumer.jobVersion()) {
      throw TaskErrors.createUnavailableError(task, "does not know the job that reads it yet");
    }
  }

  private CompletableFuture<TrimRequest.Response> trimRecords(
      TaskRouter router, TrimRequest request, SinkHolds.Table table) {
    return callSinks(
        router,
        request.task(),
        sinks ->
            sinks
                .getReadService(request.sinkName())
                .trimRecords(request, table)
                .thenApply(unused -> new TrimRequest.Response(sinks.getEpoch())));
  }

  private CompletableFuture<FindOffset.Response> findOffset(TaskRouter router, FindOffset request) {
    if (request.timeMillis() == FindOffset.FIRST_STORED) {
      return callUnexpired(
          router, request.task(), request.sinkName(), SinkReadService::findFirstOffset);
    }
    if (request.timeMillis() == FindOffset.DELETED_END) {
      return callUnexpired(
          router, request.task(), request.sinkName(), SinkReadService::findDeletedOffset);
    }
    long steadyMillis = retention.convertTime(request.task().jobId(), request.timeMillis());
    return callSinks(
        router,
        request.task(),
        sinks -> sinks.getReadService(request.sinkName()).findOffset(steadyMillis));
  }

  /** Hides the sink's expired records before {@code request}. */
  private <R> CompletableFuture<R> callUnexpired(
      TaskRouter router,
      TaskId task,
      String sinkName,
      Function<SinkReadService, CompletableFuture<R>> request) {
    Expiry expiry = retention.getExpiry(task.jobId(), sinkName);
    return callSinks(
        router,
        task,
        sinks -> {
          SinkReadService service = sinks.getReadService(sinkName);
          service.hideExpiredRecords(expiry);
          return request.apply(service);
        });
  }

  private <R> CompletableFuture<R> callSinks(
      TaskRouter router, TaskId task, Function<TaskSinks, CompletableFuture<R>> request) {
    JobInfo job = services.cluster().findJob(task.jobId()).orElse(null);
    SealedRange range = job == null ? null : job.findSealedRange(task).orElse(null);
    return job == null || range == null
        ? router.call(task, TaskSinks.class, request)
        : router.call(
            job.getSealedLogTask(),
            SealedLogService.class,
            service -> service.callSinks(task, range, request));
  }
}
