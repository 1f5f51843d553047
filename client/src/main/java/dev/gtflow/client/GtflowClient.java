package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.backup.BackupClient;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.ingest.ListProducersRequest;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ProducerSummary;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.transport.NetworkSettings;
import dev.gtflow.protocol.transport.TlsSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A connection to a cluster, with one network thread. Thread-safe; share one among all producers
 * and readers of a process.
 */
public final class GtflowClient implements AutoCloseable {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(60);

  private final ClientConfig config;
  private final SystemEnvironment environment;
  private final LoopBridge bridge;
  private final EventLoop loop;
  private final ClusterConnection connection;

  private GtflowClient(ClientConfig config, SystemEnvironment environment, LoopBridge bridge) {
    this.config = config;
    this.environment = environment;
    this.bridge = bridge;
    loop = environment.getMainLoop();
    connection =
        bridge.compute(
            loop,
            () -> new ClusterConnection(environment, new Messenger(environment), config.servers()));
  }

  /**
   * Creates a client. It connects to nodes on demand.
   *
   * @throws IOException if the TLS certificates cannot be read
   */
  public static GtflowClient connect(ClientConfig config) throws IOException {
    LoopBridge bridge = new LoopBridge();
    SystemEnvironment environment =
        SystemEnvironment.createForClient(
            createNetworkSettings(config), cause -> bridge.failAll(RequestException.from(cause)));
    return new GtflowClient(config, environment, bridge);
  }

  /**
   * Opens a producer, which fences earlier instances with the same producer id. Blocks until every
   * partition of the source has answered.
   */
  public Producer openProducer(String jobName, String sourceName, ProducerOptions options) {
    return callWithRoutes(
        jobName,
        routes -> {
          AsyncProducer producer =
              new AsyncProducer(
                  connection,
                  jobName,
                  sourceName,
                  config.isCompressed() ? options.withCompression() : options);
          return producer
              .whenOpen()
              .thenApply(unused -> new Producer(bridge, loop, producer, options));
        });
  }

  public SinkReader openReader(String jobName, String sinkName, ReaderOptions options) {
    return callWithRoutes(
        jobName,
        routes -> {
          AsyncReader reader = new AsyncReader(connection, jobName, sinkName, options);
          return reader.whenOpen().thenApply(unused -> new SinkReader(bridge, loop, reader));
        });
  }

  /**
   * Returns a reader of a stage's committed state, which contacts the cluster at its first use.
   *
   * @param stateNames the states and timers to read; none selects all
   */
  public StateReader createStateReader(String jobName, String stageName, String... stateNames) {
    return new StateReader(
        bridge,
        loop,
        new AsyncStateReader(
            createAdminClient().getStateDirectory(), jobName, stageName, List.of(stateNames)));
  }

  /** Joins a reader group of a sink. A new group starts at the oldest stored records. */
  public GroupReader joinGroup(
      String jobName, String sinkName, String groupName, GroupOptions options) {
    return callWithGroups(
        jobName,
        sinkName,
        groups -> {
          AsyncGroupReader reader =
              new AsyncGroupReader(
                  groups.routes(), jobName, new GroupId(sinkName, groupName), options);
          return reader.whenOpen().thenApply(unused -> new GroupReader(bridge, loop, reader));
        });
  }

  /** Returns the reader groups of a sink by name, with their present lag. */
  public List<GroupSummary> listGroups(String jobName, String sinkName) {
    return callWithGroups(jobName, sinkName, groups -> groups.listGroups(sinkName));
  }

  /** Creates a reader group, or moves one that has no members. Needs an administration token. */
  public void resetGroup(String jobName, String sinkName, String groupName, GroupStart start) {
    callWithGroups(
        jobName, sinkName, groups -> groups.resetGroup(new GroupId(sinkName, groupName), start));
  }

  /** Deletes a reader group that has no members. Needs an administration token. */
  public void deleteGroup(String jobName, String sinkName, String groupName) {
    callWithGroups(
        jobName, sinkName, groups -> groups.deleteGroup(new GroupId(sinkName, groupName)));
  }

  /**
   * Returns a reader group's committed cursors, each for a hash range, as for {@link #trimSink}.
   */
  public List<Cursor> listGroupCursors(String jobName, String sinkName, String groupName) {
    return callWithGroups(
        jobName, sinkName, groups -> groups.listCursors(new GroupId(sinkName, groupName)));
  }

  /** Returns text that differs for every deployment of a job, on this or any other cluster. */
  public String identifyJob(String jobName) {
    return callWithRoutes(
        jobName,
        routes ->
            CompletableFuture.completedFuture(routes.getClusterId() + "/" + routes.getJobId()));
  }

  /** Like {@link #identifyJob}, for each job from whose backup this one descends. */
  public List<String> identifyOrigins(String jobName) {
    return callWithRoutes(
        jobName,
        routes ->
            CompletableFuture.completedFuture(
                routes.getOrigins().stream()
                    .map(origin -> origin.clusterId() + "/" + origin.jobId())
                    .toList()));
  }

  /** Returns the job's sources and sinks. For connectors: the type may change in any release. */
  public JobEndpoints describeEndpoints(String jobName) {
    return callWithRoutes(
        jobName, routes -> CompletableFuture.completedFuture(routes.getEndpoints()));
  }

  /** Makes a source refuse a producer id from now on. Needs an administration token. */
  public void retireProducer(String jobName, String sourceName, String producerId) {
    retireProducers(jobName, sourceName, List.of(producerId));
  }

  /** Like {@link #retireProducer}, for any number of ids. */
  public void retireProducers(String jobName, String sourceName, List<String> producerIds) {
    producerIds.forEach(ProducerRequest::checkProducerId);
    for (int start = 0; start < producerIds.size(); start += ListProducersRequest.PAGE_SIZE) {
      List<String> page =
          producerIds.subList(
              start, Math.min(producerIds.size(), start + ListProducersRequest.PAGE_SIZE));
      callWithRoutes(
          jobName,
          routes -> new ProducerIds(routes, routes.getSource(sourceName)).retireProducers(page));
    }
  }

  /**
   * Returns a source's producers whose ids start with {@code idPrefix}, ordered by id, except the
   * retired and archived ones. Needs a read token.
   */
  public List<ProducerSummary> listProducers(String jobName, String sourceName, String idPrefix) {
    return callWithRoutes(
        jobName,
        routes -> new ProducerIds(routes, routes.getSource(sourceName)).listProducers(idPrefix));
  }

  /**
   * Allows a sink to delete the records before {@code cursor}, which it does in whole blocks. Needs
   * an administration token.
   */
  public void trimSink(String jobName, String sinkName, Cursor cursor) {
    trimSink(jobName, sinkName, List.of(cursor));
  }

  /** Deletes the records that readers of different keys have passed, also in shared partitions. */
  public void trimSink(String jobName, String sinkName, List<Cursor> cursors) {
    callWithRoutes(jobName, routes -> new SinkTrimmer(routes, sinkName, cursors).trimRecords());
  }

  /** Creates a client for deployments and other administration, which shares this connection. */
  public AdminClient createAdminClient() {
    return new AdminClient(environment, connection.getMessenger(), config.servers());
  }

  /**
   * Creates a client for backups, which runs its calls to {@code repository} on {@code executor}.
   */
  public BackupClient createBackupClient(BackupRepository repository, Executor executor) {
    return new BackupClient(
        environment, connection.getMessenger(), config.servers(), repository, executor);
  }

  /** Returns the id of the backup from which the job was restored, if it was. */
  public Optional<String> findRestoredBackupId(String jobName) {
    return callWithRoutes(
        jobName,
        routes ->
            CompletableFuture.completedFuture(
                routes.getOrigins().stream()
                    .map(JobOrigin::backupId)
                    .reduce((older, newer) -> newer)));
  }

  /**
   * Has the job's next checkpoint store a producer's own text, such as a resume token and a file
   * offset. A backup that has the text also has every record that was acknowledged before this
   * call. Does not block.
   */
  public CompletableFuture<?> saveBookmark(
      String jobName, String sourceName, String producerId, String bookmark) {
    return bridge.submit(
        loop,
        () ->
            connection
                .watchRoutes(jobName)
                .whenResolved()
                .thenCompose(
                    routes ->
                        new ProducerIds(routes, routes.getSource(sourceName))
                            .exchangeBookmark(producerId, Optional.of(bookmark))));
  }

  /**
   * Returns a text from {@link #saveBookmark}: the last one, or after a failure or a restore an
   * earlier one.
   */
  public Optional<String> findBookmark(String jobName, String sourceName, String producerId) {
    return callWithRoutes(
        jobName,
        routes ->
            new ProducerIds(routes, routes.getSource(sourceName))
                .exchangeBookmark(producerId, Optional.empty()));
  }

  /** Returns whether {@code token} has records of a source that was removed and added again. */
  public boolean isTokenOfRemovedSource(String jobName, ResumeToken token) {
    return callWithRoutes(
        jobName,
        routes -> {
          int firstGroupId = routes.getSource(token.sourceName()).generations().get(0).groupId();
          return CompletableFuture.completedFuture(
              token.streamGroupIds().anyMatch(groupId -> groupId < firstGroupId));
        });
  }

  /** Returns a cursor before every record that was committed at or after {@code time}. */
  public Cursor findCursor(String jobName, String sinkName, Instant time) {
    return callWithRoutes(jobName, routes -> TimeCursors.findCursor(routes, sinkName, time));
  }

  /** Returns what non-blocking producers and readers need, for use on the main loop. */
  public ClusterConnection getConnection() {
    return connection;
  }

  /** Ends all producers and readers without flushing, and stops the network thread. */
  @Override
  public void close() {
    bridge.failAll(new RequestException("client_closed", "the client is closed"));
    environment.close();
  }

  /** Returns a client with sockets of its own, which shares this one's thread and lifetime. */
  GtflowClient createChildClient() throws IOException {
    return new GtflowClient(
        config, environment.createForChildClient(createNetworkSettings(config)), bridge);
  }

  private static NetworkSettings createNetworkSettings(ClientConfig config) {
    return NetworkSettings.forClient(
        config.token(), config.tlsAuthority().map(TlsSettings::forClient).orElse(null));
  }

  private <T> T callWithGroups(
      String jobName, String sinkName, Function<ReaderGroups, CompletableFuture<T>> action) {
    return callWithRoutes(
        jobName,
        routes ->
            routes.whenEndpointResolved(sinkName).thenApply(ReaderGroups::new).thenCompose(action));
  }

  private <T> T callWithRoutes(
      String jobName, Function<RouteWatcher, CompletableFuture<T>> action) {
    return bridge.await(
        loop,
        () -> {
          CompletableFuture<RouteWatcher> lookup = connection.watchRoutes(jobName).whenResolved();
          Cancellable timeout =
              loop.schedule(
                  LOOKUP_TIMEOUT.toNanos(),
                  () ->
                      lookup.completeExceptionally(
                          new RequestException(
                              RequestException.TIMEOUT,
                              "none of the servers %s found job \"%s\" within %s s; %s"
                                  .formatted(
                                      config.servers(),
                                      jobName,
                                      LOOKUP_TIMEOUT.toSeconds(),
                                      connection
                                          .getDirectory()
                                          .findSearchFailure()
                                          .orElse("is the cluster running?")))));
          return lookup.thenCompose(
              routes -> {
                timeout.cancel();
                return action.apply(routes);
              });
        });
  }
}
