package dev.gtflow.client.admin;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.FinalizeUpgrade;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.FindJob.JobVersion;
import dev.gtflow.protocol.admin.FlushJob;
import dev.gtflow.protocol.admin.GetNextJobId;
import dev.gtflow.protocol.admin.GetStatus;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Deploys and manages jobs. Any thread may call it, and no method blocks. Futures complete on the
 * main loop, and fail with a {@link RequestException} whose code may be in {@link AdminErrors}.
 */
public final class AdminClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(3);
  private static final int UPLOAD_CHUNK_BYTES = 256 << 10;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final ServerCaller caller;
  private final Messenger messenger;

  public AdminClient(Environment environment, Messenger messenger, List<Peer> servers) {
    this.messenger = messenger;
    loop = environment.getMainLoop();
    random = environment.createRandom();
    caller = new ServerCaller(environment, messenger, servers, random);
  }

  /** Prefers the status of a node that is in contact with the controller, but accepts any. */
  public CompletableFuture<ClusterStatus> getStatus() {
    CompletableFuture<ClusterStatus> fallback = new CompletableFuture<>();
    Function<ClusterStatus, ClusterStatus> requireConnected =
        status -> {
          if (!status.connected()) {
            fallback.complete(status);
            throw Retries.createUnavailable(status.reportingNode() + " has no controller");
          }
          return status;
        };
    return caller
        .callAnyServer(
            STATUS_TIMEOUT,
            server ->
                caller
                    .callServer(server, new GetStatus(), ClusterStatus.class)
                    .thenApply(requireConnected))
        .exceptionallyCompose(
            cause -> fallback.isDone() ? fallback : CompletableFuture.failedFuture(cause));
  }

  /** Fails without a controller, because a node's own list may be incomplete. */
  public CompletableFuture<List<JobSummary>> listJobs() {
    return getStatus()
        .thenApply(
            status -> {
              if (!status.connected()) {
                throw Retries.createUnavailable(
                    "the jobs are unknown, because no server is in contact with a controller; a majority of the servers must run");
              }
              return status.jobs();
            });
  }

  /** Has the cluster check and start the job in {@code jar}. Completes when every task runs. */
  public CompletableFuture<Void> deployJob(String name, Bytes jar, DeployOptions options) {
    return caller
        .callAnyServer(
            CHANGE_TIMEOUT,
            server -> caller.callServer(server, new GetNextJobId(), GetNextJobId.NextJobId.class))
        .thenCompose(
            next ->
                runWithJar(
                    jar, operationId -> new DeployJob(operationId, next.jobId(), name, options)));
  }

  /** Replaces a job's code and keeps its state. A refusal leaves the job untouched. */
  public CompletableFuture<Void> upgradeJob(String name, Bytes jar, UpgradeOptions options) {
    return findJob(name)
        .thenCompose(
            job -> runWithJar(jar, operationId -> new UpgradeJob(operationId, job, true, options)));
  }

  /** Changes a job's parameters or retention, and keeps its jar. */
  public CompletableFuture<Void> upgradeJob(String name, UpgradeOptions options) {
    return findJob(name)
        .thenCompose(
            job ->
                runOperation(
                    CHANGE_TIMEOUT,
                    operationId -> new UpgradeJob(operationId, job, false, options)));
  }

  /** Completes when the job has committed the output of all input acknowledged so far. */
  public CompletableFuture<Void> flushJob(String name, Duration timeout) {
    return runOperation(timeout, operationId -> new FlushJob(operationId, name));
  }

  public CompletableFuture<Void> changeJob(String name, ChangeJob.Action action) {
    return findJob(name)
        .thenCompose(
            job ->
                runOperation(
                    CHANGE_TIMEOUT, operationId -> new ChangeJob(operationId, job, action)));
  }

  /** Changes a running job's partition counts, and keeps its state; see {@link RepartitionJob}. */
  public CompletableFuture<Void> repartitionJob(
      String name, Optional<Integer> partitionCount, Map<String, Integer> stagePartitionCounts) {
    Map<String, Integer> stageCounts = new TreeMap<>(stagePartitionCounts);
    return findJob(name)
        .thenCompose(
            job ->
                runOperation(
                    CHANGE_TIMEOUT,
                    operationId ->
                        new RepartitionJob(operationId, job, partitionCount, stageCounts, false)));
  }

  /** Lets the runtime split and merge a job's ranges by load, until {@link #repartitionJob}. */
  public CompletableFuture<Void> enableAutomaticPartitions(String name) {
    return findJob(name)
        .thenCompose(
            job ->
                runOperation(
                    CHANGE_TIMEOUT,
                    operationId ->
                        new RepartitionJob(operationId, job, Optional.empty(), Map.of(), true)));
  }

  /** Splits or merges ranges of the tasks that run a stage; see {@link ChangeRange}. */
  public CompletableFuture<Void> changeRange(String name, String stageName, RangeStep.Begin step) {
    return findJob(name)
        .thenCompose(
            job ->
                runOperation(
                    CHANGE_TIMEOUT,
                    operationId -> new ChangeRange(operationId, job, stageName, step)));
  }

  /** Drains or removes a node. The cluster continues the change after {@code timeout}. */
  public CompletableFuture<Void> changeNode(
      String nodeId, ChangeNode.Action action, Duration timeout) {
    return runOperation(timeout, operationId -> new ChangeNode(operationId, nodeId, action))
        .exceptionallyCompose(
            cause ->
                RequestException.from(cause).getCode().equals(RequestException.TIMEOUT)
                    ? explainTimeout(nodeId, RequestException.from(cause))
                    : CompletableFuture.failedFuture(cause));
  }

  /** Fails with {@code timeout}, and adds what keeps the tasks of {@code nodeId} from moving. */
  private CompletableFuture<Void> explainTimeout(String nodeId, RequestException timeout) {
    return getStatus()
        .handle(
            (status, failure) -> {
              StringBuilder message = new StringBuilder(String.valueOf(timeout.getMessage()));
              for (JobSummary job : failure == null ? status.jobs() : List.<JobSummary>of()) {
                if (job.tasks().stream().anyMatch(task -> nodeId.equals(task.node()))) {
                  message.append(
                      "\n  job %s still has tasks on %s; they need another healthy node with disk space for their keyed state"
                          .formatted(job.name(), nodeId));
                }
                job.tasks().stream()
                    .filter(task -> task.state().equals("restoring"))
                    .findFirst()
                    .ifPresent(
                        task ->
                            message
                                .append(
                                    "\n  job %s is still restoring task %s on %s"
                                        .formatted(job.name(), task.name(), task.node()))
                                .append(task.stallCause() == null ? "" : ": " + task.stallCause()));
              }
              throw new RequestException(RequestException.TIMEOUT, message.toString());
            });
  }

  /** Ends a rolling upgrade of gtflow. No node can return to the previous release afterwards. */
  public CompletableFuture<Void> finalizeUpgrade() {
    return runOperation(CHANGE_TIMEOUT, FinalizeUpgrade::new);
  }

  public CompletableFuture<ReplaceState.Response> replaceState(ReplaceState request) {
    return caller.callAnyServer(
        STATUS_TIMEOUT,
        server ->
            caller
                .callServer(server, request, ReplaceState.Response.class)
                .exceptionally(
                    cause -> {
                      throw request.convertFailure(cause);
                    }));
  }

  /** Returns what a non-blocking reader of state needs. */
  public StateDirectory getStateDirectory() {
    return new StateDirectory(
        loop,
        messenger,
        request -> callAnyServer(request, StateRoute.class),
        request -> callAnyServer(request, StateRoute.EncodedKeys.class));
  }

  /** Returns the client for scoped tokens. */
  public TokenClient getTokenClient() {
    return new TokenClient(caller);
  }

  private <R extends Record> CompletableFuture<R> callAnyServer(Message request, Class<R> type) {
    return caller.callAnyServer(STATUS_TIMEOUT, server -> caller.callServer(server, request, type));
  }

  private CompletableFuture<JobVersion> findJob(String name) {
    return caller.callAnyServer(
        CHANGE_TIMEOUT, server -> caller.callServer(server, new FindJob(name), JobVersion.class));
  }

  private CompletableFuture<Void> runOperation(Duration timeout, LongFunction<Operation> factory) {
    return createOperation(factory)
        .thenCompose(
            operation ->
                caller.completeOperation(
                    timeout, operation, server -> CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<Void> runWithJar(Bytes jar, LongFunction<Operation> factory) {
    return createOperation(factory)
        .thenCompose(
            operation ->
                caller.completeOperation(
                    CHANGE_TIMEOUT,
                    operation,
                    server -> uploadJar(server, operation.operationId(), jar, 0)));
  }

  private CompletableFuture<Operation> createOperation(LongFunction<Operation> factory) {
    return CompletableFuture.supplyAsync(() -> factory.apply(random.nextLong()), loop);
  }

  private CompletableFuture<Void> uploadJar(Peer server, long operationId, Bytes jar, int offset) {
    Bytes chunk = jar.slice(offset, Math.min(UPLOAD_CHUNK_BYTES, jar.length() - offset));
    return caller
        .callServer(
            server,
            new UploadChunk(operationId, jar.length(), offset, chunk),
            UploadChunk.Receipt.class)
        .thenCompose(
            receipt ->
                receipt.receivedBytes() == jar.length()
                    ? CompletableFuture.completedFuture(null)
                    : uploadJar(server, operationId, jar, receipt.receivedBytes()));
  }
}
