package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.FinalizeUpgrade;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.FindJob.JobVersion;
import dev.gtflow.protocol.admin.FlushJob;
import dev.gtflow.protocol.admin.GetNextJobId;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.Operation.Progress;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskHost;
import dev.gtflow.server.access.Caller;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Serves the requests of the administration client. Main loop only. */
public final class AdminService {
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A failover normally replaces an unreachable owner within this many polls. */
  private static final int MAX_UNREACHABLE_POLL_COUNT = 5;

  /** Begins an operation. It should stop retrying once {@code isActive} is false. */
  private interface Starter<O> {
    CompletableFuture<?> startOperation(O request, BooleanSupplier isActive);
  }

  /** Like {@link Starter}, for an operation that checks more of a scoped token than its message. */
  private interface CallerStarter<O> {
    CompletableFuture<?> startOperation(O request, Caller caller, BooleanSupplier isActive);
  }

  private final AdminContext context;
  private final TaskHost taskHost;
  private final Authenticator authenticator;
  private final Messenger messenger;
  private final EventLoop loop;
  private final UploadTable uploads;
  private final ExpiringTable<AtomicInteger> unreachablePollCounts;
  private final ExpiringTable<CompletableFuture<?>> operations;

  /** The operations that have advanced since their last poll. */
  private final ExpiringTable<Boolean> advancingOperations;

  public AdminService(AdminContext context, TaskHost taskHost, Authenticator authenticator) {
    this.authenticator = authenticator;
    this.context = context;
    this.taskHost = taskHost;
    messenger = context.services().messenger();
    loop = context.services().getMainLoop();
    uploads = new UploadTable(loop);
    unreachablePollCounts = new ExpiringTable<>(loop);
    operations = new ExpiringTable<>(loop);
    advancingOperations = new ExpiringTable<>(loop);
  }

  public void start() {
    messenger.serve(
        UploadChunk.class,
        Permission.ADMIN,
        (peer, chunk) -> CompletableFuture.completedFuture(uploads.addChunk(chunk)));
    messenger.serve(
        FindJob.class,
        Permission.ADMIN,
        (peer, request) -> refreshView().thenApply(refreshed -> findJob(request)));
    messenger.serve(
        GetNextJobId.class,
        Permission.ADMIN,
        (peer, request) ->
            refreshView()
                .thenApply(
                    refreshed ->
                        new GetNextJobId.NextJobId(1 + context.streamUsedJobIds(1).count())));
    serveOperation(
        DeployJob.class,
        Permission.ADMIN,
        (request, caller, isActive) ->
            new Deployment(
                    context, request, caller, uploads.getJar(request.operationId()), isActive)
                .start());
    serveOperation(
        UpgradeJob.class,
        Permission.ADMIN,
        (request, caller, isActive) ->
            new Upgrade(
                    context,
                    request,
                    caller,
                    request.hasJar()
                        ? Optional.of(uploads.getJar(request.operationId()))
                        : Optional.empty(),
                    isActive,
                    () -> advancingOperations.getOrCreate(request.operationId(), () -> true))
                .start());
    serveOperation(ChangeJob.class, Permission.ADMIN, new JobLifecycle(context)::changeJob);
    serveOperation(
        FinalizeUpgrade.class,
        Permission.ADMIN,
        (request, isActive) -> context.control().getNodeCatalog().finalizeUpgrade());
    serveOperation(ChangeNode.class, Permission.ADMIN, this::changeNode);
    serveOperation(
        FlushJob.class,
        Permission.ANY,
        (FlushJob request, BooleanSupplier isActive) -> flushJob(request.name(), isActive));
    serveOperation(
        RepartitionJob.class,
        Permission.ADMIN,
        (request, isActive) -> new RepartitionRequest(context, request, isActive).start());
    serveOperation(
        ChangeRange.class,
        Permission.ADMIN,
        (request, isActive) -> new RangeRequest(context, request).start(isActive));
    JobRestoration restoration = new JobRestoration(context);
    messenger.serve(
        BackupMessages.BeginRestore.class,
        Permission.ADMIN,
        (peer, request) -> {
          Caller caller = Caller.of(messenger.getInboundPrincipal(), authenticator);
          return refreshView().thenCompose(refreshed -> restoration.beginRestore(request, caller));
        });
    serveOperation(
        BackupMessages.FinishRestore.class, Permission.ADMIN, restoration::finishRestore);
    new ReconfigurationDriver(context).start();
    new RangeChangeDriver(context).start();
  }

  private <O extends Operation> void serveOperation(
      Class<O> type, Permission required, Starter<O> starter) {
    serveOperation(
        type,
        required,
        (O request, Caller caller, BooleanSupplier isActive) ->
            starter.startOperation(request, isActive));
  }

  private <O extends Operation> void serveOperation(
      Class<O> type, Permission required, CallerStarter<O> starter) {
    messenger.serve(
        type,
        required,
        (peer, request) -> {
          requireController();
          Caller caller = Caller.of(messenger.getInboundPrincipal(), authenticator);
          long id = request.operationId();
          requireReachableOwners(id);
          return awaitProgress(
              id,
              operations.getOrCreate(
                  id,
                  () ->
                      refreshView()
                          .thenCompose(
                              refreshed ->
                                  starter.startOperation(
                                      request,
                                      caller,
                                      () -> operations.findValue(id).isPresent()))));
        });
  }

  private CompletableFuture<Progress> awaitProgress(
      long operationId, CompletableFuture<?> outcome) {
    CompletableFuture<Progress> progress = new CompletableFuture<>();
    Cancellable timer =
        loop.schedule(
            POLL_TIMEOUT_NANOS,
            () -> {
              boolean hasAdvanced = advancingOperations.findValue(operationId).isPresent();
              advancingOperations.removeValue(operationId);
              progress.complete(new Progress(false, hasAdvanced));
            });
    outcome.whenCompleteAsync(
        (value, cause) -> {
          timer.cancel();
          // Operations are idempotent, so a repeat after a lost response simply runs again.
          operations.removeValue(operationId);
          uploads.removeJar(operationId);
          if (cause == null) {
            progress.complete(new Progress(true, false));
          } else {
            progress.completeExceptionally(cause);
          }
        },
        loop);
    return progress;
  }

  /** Sends the client to another node if this one's metadata may be stale. */
  private void requireController() {
    if (!context.control().isConnected()) {
      throw Retries.createUnavailable(
          context.getCluster().getLocalNodeId()
              + " has no contact with a controller; "
              + context
                  .control()
                  .findStoreFault()
                  .map(
                      fault ->
                          "a majority of the servers needs writable disks, and this one reports: "
                              + fault)
                  .orElse("is a majority of machines up?"));
    }
  }

  /** Sends the client to another node if an operation may be waiting behind a broken link. */
  private void requireReachableOwners(long operationId) {
    Optional<String> unreachableId =
        operations.findValue(operationId).flatMap(operation -> findUnreachableOwner());
    if (unreachableId.isEmpty()) {
      unreachablePollCounts.removeValue(operationId);
    } else if (unreachablePollCounts.getOrCreate(operationId, AtomicInteger::new).incrementAndGet()
        > MAX_UNREACHABLE_POLL_COUNT) {
      unreachablePollCounts.removeValue(operationId);
      throw Retries.createUnavailable(
          context.getCluster().getLocalNodeId()
              + " cannot reach "
              + unreachableId.get()
              + ", which runs tasks");
    }
  }

  private Optional<String> findUnreachableOwner() {
    ClusterView cluster = context.getCluster();
    return cluster.getJobs().stream()
        .flatMap(job -> job.listTasks().stream())
        .flatMap(task -> cluster.findOwner(task).stream())
        .filter(
            owner ->
                owner.isRunning() && context.services().failureReporter().isSuspected(owner.id()))
        .map(NodeInfo::id)
        .findAny();
  }

  /** A request must see the effect of earlier ones, which other nodes may have served. */
  public CompletableFuture<Void> refreshView() {
    requireController();
    return context.refreshView();
  }

  private JobVersion findJob(FindJob request) {
    JobInfo job = context.getJob(request.name());
    return new JobVersion(job.id(), job.version(), job.definition().computeChecksum());
  }

  private CompletableFuture<Void> changeNode(ChangeNode request, BooleanSupplier isActive) {
    return switch (request.action()) {
      case DRAIN -> NodeDrain.drainNode(context, request.nodeId(), isActive);
      case REMOVE -> context.control().getNodeCatalog().removeNode(request.nodeId());
    };
  }

  private CompletableFuture<Void> flushJob(String name, BooleanSupplier isActive) {
    return Retries.retryWhile(
        loop,
        isActive,
        () -> {
          JobInfo job = context.getJob(name);
          return switch (job.state()) {
            case RUNNING ->
                new LinkGuard(context)
                    .catchUp(job, isActive, upstream -> flushJob(upstream.name(), isActive))
                    .thenCompose(caughtUp -> flushVersion(job));
            case STOPPED ->
                throw new RequestException(
                    AdminErrors.INVALID_REQUEST,
                    "job \"" + job.name() + "\" is stopped; resume it first");
            default ->
                throw Retries.createUnavailable("job \"" + job.name() + "\" is not running yet");
          };
        });
  }

  /** Fails transiently if the job has changed meanwhile, since that may replace its tasks. */
  private CompletableFuture<Void> flushVersion(JobInfo job) {
    return taskHost
        .flushJob(job.id(), TimeUnit.MINUTES.toNanos(5))
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              throw context.getJob(job.id()).version() == job.version()
                  ? failure
                  : Retries.createUnavailable(failure.getMessage());
            });
  }
}
