package dev.gtflow.runtime.source;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.FindUnlistedProducers;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects producers to the sources of this node's tasks. */
public final class SourcePlugin implements TaskPlugin {
  private static final long FORWARDED_CALL_TIMEOUT_NANOS = SECONDS.toNanos(8);

  private record Sources(TaskContext context, Map<String, SourceReceiver> receivers)
      implements TaskComponent {
    @Override
    public void close() {
      receivers.values().forEach(SourceReceiver::close);
    }
  }

  private final Messenger messenger;
  private final ClusterView cluster;
  private final Metrics metrics;
  private final SourceSettings settings;
  private final MemoryBudget memory;
  private final MemoryBudget archiveMemory;
  private final BatchProxy proxy;
  private final EventLoop mainLoop;
  private @Nullable TaskRouter router;

  public SourcePlugin(NodeServices services, SourceSettings settings) {
    messenger = services.messenger();
    cluster = services.cluster();
    metrics = services.metrics();
    memory = services.environment().getMemoryBudget().createShare();
    archiveMemory = services.environment().getMemoryBudget().createShare();
    proxy = new BatchProxy(services);
    mainLoop = services.environment().getMainLoop();
    this.settings = settings;
  }

  @Override
  public void start(TaskRouter router) {
    this.router = router;
    proxy.start();
    messenger.subscribe(
        ProduceBatch.class,
        Permission.PRODUCE,
        (sender, message) -> routeBatch(router, sender, message));
    messenger.subscribe(
        ForwardedBatches.class,
        Permission.NODE,
        (sender, message) -> message.groups().forEach(group -> routeGroup(router, sender, group)));
    messenger.serve(
        ProducerRequest.class,
        Permission.PRODUCE,
        (sender, request) -> {
          if (sender.isClient() || request.isForHttp()) {
            checkNotRelayId(request.producerId());
          }
          Peer owner =
              cluster.findOwnerAddress(request.partition().task()).orElse(messenger.getLocalPeer());
          if (sender.isClient() && !owner.equals(messenger.getLocalPeer())) {
            // A small producer among many opens through its proxy too.
            return messenger.call(
                owner, request, ProducerRequest.Response.class, FORWARDED_CALL_TIMEOUT_NANOS);
          }
          return callRegistrar(
              router, request.partition(), registrar -> registrar.handleRequest(request));
        });
    messenger.serve(
        RetireProducerRequest.class,
        Permission.ADMIN,
        (sender, request) -> {
          request.producerIds().forEach(SourcePlugin::checkNotRelayId);
          return callRegistrar(
              router,
              request.partition(),
              registrar -> registrar.retireProducers(request.producerIds()));
        });
    messenger.serve(
        FindUnlistedProducers.class,
        Permission.READ,
        (sender, request) ->
            callRegistrar(
                router,
                request.partition(),
                registrar -> registrar.findUnlistedProducers(request.producerIds())));
    messenger.serve(
        ListProducersRequest.class,
        Permission.READ,
        (sender, request) ->
            callRegistrar(
                router, request.partition(), registrar -> registrar.listProducers(request)));
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() == TaskGroup.Kind.RELAY) {
      return;
    }
    JobEndpoints endpoints = RouteService.describeEndpoints(context.getJob());
    if (context.getTaskId().groupId() < endpoints.firstProducerGroupId()) {
      // Its children have the tables. Without components it is unavailable until clients find them.
      return;
    }
    Map<String, SourceReceiver> receivers = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint source : endpoints.sources()) {
      if (source.hasProducers() && source.hasGroup(context.getTaskId().groupId())) {
        receivers.put(
            source.name(),
            new SourceReceiver(
                context,
                source.name(),
                settings,
                metrics,
                archiveMemory.createShare(),
                memory.createShare(),
                new RelayCheckpoints(
                    context, delayNanos -> scheduleCheckpoint(context, delayNanos))));
      }
    }
    context.addComponent(new Sources(context, receivers));
    Map<String, ProducerRegistrar> registrars = new LinkedHashMap<>();
    receivers.forEach((name, receiver) -> registrars.put(name, receiver.getRegistrar()));
    context.addComponent(new ProducerRegistrars(registrars));
    SourceImports imports = new SourceImports(context, settings, archiveMemory);
    receivers.forEach((name, receiver) -> imports.addTable(name, receiver.getTable()));
    context.addComponent(imports);
  }

  @Override
  public void installImport(TaskContext context) {
    SourceImports imports = new SourceImports(context, settings, archiveMemory);
    SourceParents.collectGenerationParents(context, JobEndpoints.Endpoint::hasProducers)
        .forEach(imports::addStoredTable);
    context.addComponent(imports);
  }

  private void scheduleCheckpoint(TaskContext context, long delayNanos) {
    TaskId task = context.getTaskId();
    mainLoop.schedule(
        delayNanos,
        () ->
            requireNonNull(router)
                .execute(task, Sources.class, sources -> sources.context().requestCheckpoint()));
  }

  private void routeBatch(TaskRouter router, Peer sender, ProduceBatch message) {
    TaskId task = message.partition().task();
    int byteCount =
        Math.max(message.batch().records().length(), message.batch().uncompressedBytes());
    router.recordInput(task, byteCount, message.lagNanos());
    router.recordProducerBacklog(task.jobId(), byteCount, message.backlogNanos());
    if (message.isWindowFull()) {
      messenger.expectReply();
    }
    if (!tryDeliver(
        router,
        message.partition(),
        byteCount,
        message.isUrgent(),
        receiver -> receiver.handleDirectBatch(sender, message))) {
      messenger.send(sender, createRefusal(message));
    }
  }

  private void routeGroup(TaskRouter router, Peer sender, ForwardedBatches.Group group) {
    TaskId task = group.partition().task();
    int byteCount = group.items().length();
    router.recordInput(task, byteCount, group.lagNanos());
    router.recordProducerBacklog(task.jobId(), byteCount, group.backlogNanos());
    if (!tryDeliver(
        router,
        group.partition(),
        byteCount,
        group.isUrgent(),
        receiver -> receiver.handleForwardedBatches(sender, group))) {
      ReplyRoute route =
          new ReplyRoute.Proxied(mainLoop, message -> messenger.send(sender, message));
      group.forEachBatch(batch -> route.sendStatus(createRefusal(batch)));
    }
  }

  private static boolean tryDeliver(
      TaskRouter router,
      SourcePartition partition,
      int byteCount,
      boolean isUrgent,
      Consumer<SourceReceiver> handler) {
    Consumer<Sources> action =
        sources -> {
          SourceReceiver receiver = sources.receivers().get(partition.sourceName());
          if (receiver != null) {
            handler.accept(receiver);
          }
        };
    // Only a batched action counts towards the mailbox's bound, so a second one wakes the task.
    boolean isAccepted = router.executeBatched(partition.task(), Sources.class, byteCount, action);
    if (isAccepted && isUrgent) {
      router.execute(partition.task(), Sources.class, sources -> {});
    }
    return isAccepted;
  }

  private static ProduceStatus createRefusal(ProduceBatch batch) {
    return ProduceStatus.createRefusal(batch, 0, ProduceStatus.Code.UNAVAILABLE);
  }

  private static void checkNotRelayId(String producerId) {
    if (producerId.startsWith(ProducerRequest.RELAY_ID_PREFIX)) {
      throw new RequestException(
          ProducerErrors.WRONG_PATH,
          "producer id \"" + producerId + "\" is reserved for the HTTP relay");
    }
  }

  private static <R> CompletableFuture<R> callRegistrar(
      TaskRouter router,
      SourcePartition partition,
      Function<ProducerRegistrar, CompletableFuture<R>> request) {
    return router.call(
        partition.task(),
        ProducerRegistrars.class,
        registrars -> request.apply(registrars.getRegistrar(partition)));
  }
}
