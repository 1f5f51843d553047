package dev.gtflow.server.relay;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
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
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the relay tasks, which partition records on behalf of HTTP and Kafka producers. */
public final class RelayPlugin implements TaskPlugin {
  private record SourceRelay(RelayAdmission admission, RelayBuffer http, KafkaRelay kafka) {}

  private record Relay(Map<String, SourceRelay> sources) implements TaskComponent {
    SourceRelay getSource(SourcePartition partition) {
      SourceRelay source = sources.get(partition.sourceName());
      if (source == null) {
        throw new RequestException(
            ProducerErrors.UNKNOWN_SOURCE,
            "the job has no source \"" + partition.sourceName() + "\"");
      }
      return source;
    }

    @Override
    public CompletableFuture<Void> finishRestore() {
      sources.values().forEach(source -> source.admission().finishRestore());
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      sources.values().forEach(source -> source.admission().close());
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
    Messenger messenger = connection.getMessenger();
    messenger.serve(
        RelayRequest.class,
        Permission.NODE,
        (sender, request) ->
            callRelay(
                router,
                request.partition(),
                nodes ->
                    nodes.recordRequest(
                        sender, request.partition().sourceName() + "/" + request.producerId()),
                source -> source.http().handleRequest(request)));
    messenger.serve(
        KafkaRelayRequest.class,
        Permission.NODE,
        (sender, request) ->
            callRelay(
                router,
                request.partition(),
                nodes -> nodes.recordKafkaRequest(sender, request.retryMillis()),
                source -> source.kafka().handleRequest(request)));
  }

  private static <R> CompletableFuture<R> callRelay(
      TaskRouter router,
      SourcePartition partition,
      Consumer<EntryNodes> recorder,
      Function<SourceRelay, CompletableFuture<R>> handler) {
    router.execute(partition.task(), EntryNodes.class, recorder);
    return router.call(
        partition.task(), Relay.class, relay -> handler.apply(relay.getSource(partition)));
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() != TaskGroup.Kind.RELAY) {
      return;
    }
    Map<String, SourceRelay> sources = new LinkedHashMap<>();
    Map<String, HttpProducerTable> tables = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint source :
        RouteService.describeEndpoints(context.getJob()).sources()) {
      if (!source.hasProducers()) {
        continue;
      }
      JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
      String sectionSuffix = definition.getRelaySectionSuffix(source.name());
      boolean reusesSections = definition.listSourcesWithReusedSections().contains(source.name());
      StalePositionGuard guard = new StalePositionGuard(reusesSections);
      RequestChecksums checksums = new RequestChecksums();
      HttpProducerTable producers =
          new HttpProducerTable(
              context,
              sectionSuffix,
              settings,
              metrics,
              archiveMemory.createShare(),
              checksums::listBoundaries,
              producerId -> {
                checksums.removeProducer(producerId);
                guard.removeProducer(producerId);
              });
      KafkaStreamTable streams =
          new KafkaStreamTable(settings.maxProducerCount(), context.getLoop()::nowNanos);
      context
          .getSourceQueue(source.name())
          .setUnreportedWait(
              () ->
                  producers.hasActiveProducer() || streams.hasActiveStream()
                      ? nodeFailures.estimateWaitNanos()
                      : 0);
      OpenRequests requests = new OpenRequests();
      RelayOutbox outbox =
          new RelayOutbox(
              context,
              source,
              connection,
              new LegacyRelayState(producers, checksums),
              requests,
              memory.createShare());
      context.addParticipant("relay-history/" + sectionSuffix, checksums);
      if (reusesSections) {
        context.addParticipant("relay-own-requests/" + sectionSuffix, guard);
      }
      context.addParticipant("relay/" + sectionSuffix, outbox);
      tables.put(source.name(), producers);
      context.addParticipant("relay-kafka/" + sectionSuffix, streams);
      RelayAdmission admission =
          new RelayAdmission(context, source.name(), requests, outbox, memory.createShare());
      sources.put(
          source.name(),
          new SourceRelay(
              admission,
              new RelayBuffer(context, producers, checksums, guard, requests, outbox, admission),
              new KafkaRelay(context, streams, requests, outbox, admission)));
    }
    HttpProducerTable.addComponent(context, tables);
    context.addComponent(new Relay(sources));
  }
}
