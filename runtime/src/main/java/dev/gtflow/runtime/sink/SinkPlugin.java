package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.JobEndpoints;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.runtime.task.TaskPlugin;
import dev.gtflow.runtime.task.TaskRouter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores the sink records of this node's tasks, and serves them to readers. */
public final class SinkPlugin implements TaskPlugin {
  private static final long MIN_RETENTION_CHECK_MILLIS = 1_000;
  private static final long MAX_RETENTION_CHECK_MILLIS = 600_000;

  private record Sink(SinkPartition partition, SinkReadService readService) {}

  private record Sinks(Map<String, Sink> sinksByName) implements TaskComponent {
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
      sinksByName.values().forEach(sink -> sink.partition().finishRestore());
      return CompletableFuture.completedFuture(null);
    }
  }

  private final Environment environment;
  private final Messenger messenger;
  private final Metrics metrics;
  private final SinkSettings settings;

  public SinkPlugin(
      Environment environment, Messenger messenger, Metrics metrics, SinkSettings settings) {
    this.environment = environment;
    this.messenger = messenger;
    this.metrics = metrics;
    this.settings = settings;
  }

  @Override
  public void start(TaskRouter router) {
    messenger.serve(
        ReadRequest.class,
        Permission.READ,
        (sender, request) ->
            router.call(
                request.task(),
                Sinks.class,
                sinks -> sinks.getSink(request.sinkName()).readService().handleRequest(request)));
    messenger.serve(
        TrimRequest.class,
        Permission.ADMIN,
        (sender, request) -> {
          TrimRequest.Response response =
              new TrimRequest.Response(router.findLocalEpoch(request.task()).orElse(0));
          return router.call(
              request.task(),
              Sinks.class,
              sinks ->
                  sinks
                      .getSink(request.sinkName())
                      .partition()
                      .trimBlocks(header -> header.endOffset() > request.offset())
                      .thenApply(unused -> response));
        });
  }

  @Override
  public void install(TaskContext context) {
    JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
    Map<String, Sink> sinks = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint endpoint :
        RouteService.describeEndpoints(context.getJob()).sinks()) {
      if (endpoint.hasGroup(context.getTaskId().groupId())) {
        SinkPartition partition = installPartition(context, endpoint.name());
        sinks.put(endpoint.name(), new Sink(partition, new SinkReadService(context, partition)));
        Long retentionMillis = definition.retentionMillis().get(endpoint.name());
        if (retentionMillis != null) {
          scheduleRetention(context.getLoop(), partition, retentionMillis);
        }
      }
    }
    context.addComponent(new Sinks(sinks));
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
        metrics.counter(
            "gtflow_sink_records_total",
            "Records committed to sinks.",
            "job",
            context.getJob().name(),
            "sink",
            sinkName);
    SinkPartition partition =
        new SinkPartition(
            settings, blocks, context.getLoop(), environment::getWallClockMillis, recordCounter);
    context.addParticipant("sink/" + sinkName, partition);
    context.setSinkWriter(sinkName, partition);
    return partition;
  }

  private void scheduleRetention(EventLoop loop, SinkPartition partition, long retentionMillis) {
    long delayMillis =
        Math.max(
            MIN_RETENTION_CHECK_MILLIS, Math.min(retentionMillis / 10, MAX_RETENTION_CHECK_MILLIS));
    loop.schedule(
        MILLISECONDS.toNanos(delayMillis),
        () -> {
          long cutoffMillis = environment.getWallClockMillis() - retentionMillis;
          partition
              .trimBlocks(header -> header.createdMillis() >= cutoffMillis)
              .whenComplete(
                  (unused, failure) -> scheduleRetention(loop, partition, retentionMillis));
        });
  }
}
