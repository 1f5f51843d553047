package dev.gtflow.server.relay;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.source.HttpProducerTable;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the relay tasks, which partition records on behalf of HTTP producers. */
public final class RelayPlugin implements TaskPlugin {
  private record Relay(Map<String, RelayBuffer> buffers) implements TaskComponent {
    CompletableFuture<RelayRequest.Response> handleRequest(RelayRequest request) {
      String sourceName = request.partition().sourceName();
      RelayBuffer buffer = buffers.get(sourceName);
      if (buffer == null) {
        throw new RequestException(
            ProducerErrors.UNKNOWN_SOURCE, "the job has no source \"" + sourceName + "\"");
      }
      return buffer.handleRequest(request);
    }

    @Override
    public CompletableFuture<Void> finishRestore() {
      buffers.values().forEach(RelayBuffer::finishRestore);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      buffers.values().forEach(RelayBuffer::close);
    }
  }

  private final ClusterConnection connection;
  private final RecentNodeFailures nodeFailures;
  private final Metrics metrics;
  private final SourceSettings settings;
  private final MemoryBudget memory;
  private final MemoryBudget archiveMemory;

  /** Creates the plugin from the node's own connection to its cluster. */
  public RelayPlugin(
      ClusterConnection connection,
      ClusterView cluster,
      Metrics metrics,
      SourceSettings settings,
      MemoryBudget nodeMemory) {
    this.connection = connection;
    nodeFailures = new RecentNodeFailures(cluster, connection.getLoop()::nowNanos);
    this.metrics = metrics;
    this.settings = settings;
    memory = nodeMemory.createShare();
    archiveMemory = nodeMemory.createShare();
  }

  @Override
  public void start(TaskRouter router) {
    connection
        .getMessenger()
        .serve(
            RelayRequest.class,
            Permission.NODE,
            (sender, request) -> {
              String producerName = request.partition().sourceName() + "/" + request.producerId();
              router.execute(
                  request.partition().task(),
                  EntryNodes.class,
                  nodes -> nodes.recordRequest(sender, producerName));
              return router.call(
                  request.partition().task(), Relay.class, relay -> relay.handleRequest(request));
            });
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() != TaskGroup.Kind.RELAY) {
      return;
    }
    Map<String, RelayBuffer> buffers = new LinkedHashMap<>();
    Map<String, HttpProducerTable> tables = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint source :
        RouteService.describeEndpoints(context.getJob()).sources()) {
      JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
      String sectionSuffix = definition.getRelaySectionSuffix(source.name());
      boolean reusesSections = definition.listSourcesWithReusedSections().contains(source.name());
      StalePositionGuard guard = new StalePositionGuard(reusesSections);
      RequestHistory history = new RequestHistory();
      HttpProducerTable producers =
          new HttpProducerTable(
              context,
              sectionSuffix,
              settings,
              metrics,
              archiveMemory.createShare(),
              history::listBoundaries,
              producerId -> {
                history.removeProducer(producerId);
                guard.removeProducer(producerId);
              });
      context
          .getSourceQueue(source.name())
          .setUnreportedWait(
              () -> producers.hasActiveProducer() ? nodeFailures.estimateWaitNanos() : 0);
      OpenRequests requests = new OpenRequests();
      RelayOutbox outbox =
          new RelayOutbox(
              context,
              source,
              connection,
              new LegacyRelayState(producers, history),
              requests,
              memory.createShare());
      context.addParticipant("relay-history/" + sectionSuffix, history);
      if (reusesSections) {
        context.addParticipant("relay-own-requests/" + sectionSuffix, guard);
      }
      context.addParticipant("relay/" + sectionSuffix, outbox);
      tables.put(source.name(), producers);
      buffers.put(
          source.name(),
          new RelayBuffer(
              context, producers, history, guard, requests, outbox, memory.createShare()));
    }
    HttpProducerTable.addComponent(context, tables);
    context.addComponent(new Relay(buffers));
  }
}
