package dev.gtflow.runtime.sink;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores the sink records of this node's tasks, and serves them to readers. */
public final class SinkPlugin implements TaskPlugin {

  private record Sink(SinkPartition partition, SinkReadService readService) {}

  private record Sinks(Map<String, Sink> sinksByName, SinkClock clock, Runnable onPartitionClosed)
      implements TaskComponent {
    @Override
    public void close() {
      sinksByName.values().forEach(sink -> onPartitionClosed.run());
    }

    void applyRetention(String name, long cutoffMillis) {
      // The epoch before an upgrade lacks the sinks that it adds.
      Optional.ofNullable(sinksByName.get(name))
          .ifPresent(sink -> sink.readService().applyRetention(cutoffMillis));
    }

    long findLastWriteMillis() {
      return sinksByName.values().stream()
          .mapToLong(sink -> sink.partition().getHistory().getLastWriteMillis())
          .max()
          .orElse(0);
    }

    Sink getSink(String name) {
      Sink sink = sinksByName.get(name);
      if (sink == null) {
        throw new RequestException(
            ReadRequest.UNKNOWN_SINK, "the task has no sink \"" + name + "\"");
      }
      return sink;
    }

    @Override
    public Optional<String> getStallCause() {
      for (Map.Entry<String, Sink> sink : sinksByName.entrySet()) {
        if (!sink.getValue().partition().hasCapacity()) {
          return Optional.of("sink \"" + sink.getKey() + "\" is waiting for its output log");
        }
      }
      return Optional.empty();
    }

    @Override
    public CompletableFuture<Void> finishRestore() {
      for (Sink sink : sinksByName.values()) {
        sink.partition().finishRestore();
        if (clock.isOffsetKnown()) {
          sink.partition().getHistory().recordCommit(sink.partition().getCommittedOffset());
        }
        sink.readService().scheduleCleanup();
      }
      return CompletableFuture.completedFuture(null);
    }
  }

  private final NodeServices services;
  private final SinkSettings settings;
  private final SinkMemory memory;
  private final RetentionSchedule retention;

  public SinkPlugin(NodeServices services, SinkSettings settings) {
    this.services = services;
    this.settings = settings;
    memory = new SinkMemory(settings, services.environment().getMemoryBudget().getLimitBytes());
    retention = new RetentionSchedule(services);
  }

  @Override
  public void start(TaskRouter router) {
    Messenger messenger = services.messenger();
    messenger.serve(
        ReadRequest.class,
        Permission.READ,
        (sender, request) -> {
          long cutoffMillis = retention.getCutoffMillis(request.task().jobId(), request.sinkName());
          return router.call(
              request.task(),
              Sinks.class,
              sinks -> {
                SinkReadService service = sinks.getSink(request.sinkName()).readService();
                service.hideExpiredRecords(cutoffMillis);
                return service.handleRequest(request);
              });
        });
    messenger.serve(
        FindOffset.class,
        Permission.READ,
        (sender, request) -> {
          if (request.timeMillis() == FindOffset.FIRST_STORED
              || request.timeMillis() == FindOffset.DELETED_END) {
            long cutoffMillis =
                retention.getCutoffMillis(request.task().jobId(), request.sinkName());
            return router.call(
                request.task(),
                Sinks.class,
                sinks -> {
                  SinkReadService service = sinks.getSink(request.sinkName()).readService();
                  service.hideExpiredRecords(cutoffMillis);
                  return request.timeMillis() == FindOffset.FIRST_STORED
                      ? service.findFirstOffset()
                      : service.findDeletedOffset();
                });
          }
          long steadyMillis = retention.convertTime(request.task().jobId(), request.timeMillis());
          return router.call(
              request.task(),
              Sinks.class,
              sinks -> sinks.getSink(request.sinkName()).readService().findOffset(steadyMillis));
        });
    messenger.serve(
        TrimRequest.class,
        Permission.ADMIN,
        (sender, request) -> {
          TrimRequest.Response response =
              new TrimRequest.Response(router.findLocalEpoch(request.task()).orElse(0));
          return router
              .call(
                  request.task(),
                  Sinks.class,
                  sinks -> sinks.getSink(request.sinkName()).readService().trimRecords(request))
              .thenApply(unused -> response);
        });
    messenger.serve(
        FindLastWrite.class,
        Permission.NODE,
        (sender, request) ->
            router.call(
                request.task(),
                Sinks.class,
                sinks ->
                    CompletableFuture.completedFuture(
                        new FindLastWrite.Response(sinks.findLastWriteMillis()))));
    retention.start(
        (task, sinkName, cutoffMillis) ->
            router.execute(
                task, Sinks.class, sinks -> sinks.applyRetention(sinkName, cutoffMillis)));
  }

  @Override
  public void install(TaskContext context) {

    Map<String, Sink> sinks = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint endpoint :
        RouteService.describeEndpoints(context.getJob()).sinks()) {
      if (endpoint.hasGroup(context.getTaskId().groupId())) {
        SinkPartition partition = installPartition(context, endpoint.name());
        sinks.put(
            endpoint.name(),
            new Sink(partition, new SinkReadService(context, endpoint.name(), partition)));
      }
    }
    context.addComponent(
        new Sinks(
            sinks,
            JobDefinitions.decodeDefinition(context.getJob()).sinkClock(),
            context.isRetired() ? () -> {} : () -> memory.removePartition(context.getJob().id())));
    JobDefinitions.decodeDefinition(context.getJob()).migrations().stream()
        .flatMap(migration -> migration.removedEndpoints().stream())
        .filter(name -> context.isRetired() && !sinks.containsKey(name))
        .distinct()
        .forEach(name -> emptyOutputLog(context, name));
  }

  /** The log of a removed sink stays open, since every log needs an owner that repairs it. */
  private static void emptyOutputLog(TaskContext context, String sinkName) {
    Futures.reportFailure(
        context
            .hasOutputLog(sinkName)
            .thenCompose(
                exists ->
                    exists
                        ? context
                            .openOutputLog(sinkName)
                            .thenAccept(log -> log.trim(log.getEndIndex()))
                        : CompletableFuture.<Void>completedFuture(null)));
  }

  static String getSectionName(String sinkName) {
    return "sink/" + sinkName;
  }

  private SinkPartition installPartition(TaskContext context, String sinkName) {
    BlockLog blocks = new BlockLog(() -> context.openOutputLog(sinkName));
    // Only an open log is repaired. Processing does not wait for it.
    context
        .hasOutputLog(sinkName)
        .thenAccept(
            exists -> {
              if (exists) {
                blocks.openLog();
              }
            });
    Counter recordCounter =
        services
            .metrics()
            .counter(
                "gtflow_sink_records_total",
                "Records committed to sinks.",
                "job",
                context.getJob().name(),
                "sink",
                sinkName);
    // The offset changes only while a restored job is stopped, and resuming takes a new epoch.
    long offsetMillis =
        JobDefinitions.decodeDefinition(context.getJob()).sinkClock().offsetMillis();
    SinkHistory history =
        new SinkHistory(
            () -> services.clock().getSteadyMillis() + offsetMillis,
            services.environment().createRandom().nextInt());
    SinkPartition partition =
        new SinkPartition(
            context.isRetired() ? () -> settings : memory.addPartition(context.getJob().id()),
            blocks,
            context.getLoop(),
            history,
            recordCounter);
    context.addParticipant(getSectionName(sinkName), partition);
    context.setSinkWriter(sinkName, partition);
    return partition;
  }
}
