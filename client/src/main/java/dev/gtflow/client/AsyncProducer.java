package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.PartitioningProducer;
import dev.gtflow.client.producer.ProducerSettings;
import dev.gtflow.client.producer.SequencePrefix;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The non-blocking form of {@link Producer}. Main loop only. */
public final class AsyncProducer extends PartitioningProducer {
  private final Optional<ResumeToken> initialToken;
  private final RouteWatcher routes;
  private final String sourceName;

  public AsyncProducer(
      ClusterConnection connection, String jobName, String sourceName, ProducerOptions options) {
    this(connection, jobName, sourceName, options, 0);
  }

  /**
   * Creates a producer whose instances are already ordered by an epoch of the caller's, so that a
   * superseded caller cannot fence its successor by opening late.
   *
   * @param epoch higher than that of every earlier instance; 0 takes the next free one
   */
  public AsyncProducer(
      ClusterConnection connection,
      String jobName,
      String sourceName,
      ProducerOptions options,
      long epoch) {
    this(connection.watchProducerRoutes(jobName), sourceName, options, epoch);
  }

  private AsyncProducer(
      RouteWatcher routes, String sourceName, ProducerOptions options, long epoch) {
    super(routes, sourceName, createSettings(options, sourceName), epoch);
    this.routes = routes;
    this.sourceName = sourceName;
    initialToken = options.resumeToken();
  }

  /** Returns the token for the acknowledged prefix. */
  public ResumeToken getResumeToken() {
    return initialToken.isPresent()
            && (!hasClaimedPartitions() || isAtTokenOfOrigin(initialToken.get()))
        ? initialToken.get()
        : createToken(getAcknowledgedPrefix());
  }

  /**
   * A token that another restore of the backup created ends at the cut of at least one partition,
   * and contradicts none. Any other job's token is refused.
   */
  @Override
  protected void checkProbes(Map<TaskId, ProducerRequest.Response> probes) {
    ResumeToken token = initialToken.orElse(null);
    if (token != null
        && !hasClaimedPartitions()
        && routes.findOrigin(token.clusterId(), token.jobId()).isEmpty()
        && !matchesProbes(token, probes)) {
      token.checkSource(routes.getClusterId(), routes.getJobId(), sourceName);
    }
  }

  private boolean matchesProbes(ResumeToken token, Map<TaskId, ProducerRequest.Response> probes) {
    if (token.coverage().isPresent()) {
      return endsAtStoredPosition(token.recordCount(), token.coverage().get(), probes);
    }
    Map<TaskId, StreamPosition> storedPositions = new HashMap<>();
    probes
        .values()
        .forEach(
            probe ->
                probe
                    .inherited()
                    .counted()
                    .forEach(
                        counted ->
                            storedPositions.put(
                                new TaskId(token.jobId(), counted.groupId(), counted.partition()),
                                counted.position())));
    boolean hasEqualPosition = false;
    for (Map.Entry<TaskId, StreamPosition> entry : token.positions().entrySet()) {
      StreamPosition stored = storedPositions.getOrDefault(entry.getKey(), StreamPosition.START);
      if (stored.equals(entry.getValue())) {
        hasEqualPosition |= stored.recordCount() > 0;
      } else if (stored.recordCount() <= entry.getValue().recordCount()) {
        return false;
      }
    }
    return hasEqualPosition;
  }

  /** Such a token is also valid in every other job that is restored from the same backup. */
  private boolean isAtTokenOfOrigin(ResumeToken token) {
    return token.recordCount() == getAcknowledgedCount()
        && routes.findOrigin(token.clusterId(), token.jobId()).isPresent();
  }

  private ResumeToken createToken(SequencePrefix prefix) {
    return new ResumeToken(
        routes.getClusterId(),
        routes.getJobId(),
        sourceName,
        getProducerId(),
        prefix.recordCount(),
        prefix.countedPositions(),
        prefix.coverage());
  }

  /**
   * Another job that was restored from the same backup is no origin of this one. Its token is
   * verified by {@link #checkProbes}.
   */
  private static boolean mayDescribeBackup(
      ResumeToken token, RouteWatcher routes, String sourceName) {
    int lastGroupId = token.streamGroupIds().max().orElse(Integer.MAX_VALUE);
    return routes.findOrigin(token.clusterId(), token.jobId()).isPresent()
        || (token.sourceName().equals(sourceName)
            && routes.getOrigins().stream().anyMatch(origin -> lastGroupId < origin.nextGroupId()));
  }

  private static void checkToken(ResumeToken token, RouteWatcher routes, String sourceName) {
    if (!mayDescribeBackup(token, routes, sourceName)) {
      token.checkSource(routes.getClusterId(), routes.getJobId(), sourceName);
    }
    JobEndpoints.Endpoint source = routes.getSource(sourceName);
    if (token
        .coverage()
        .filter(coverage -> !source.hasGroup(coverage.sourceGroupId()))
        .isPresent()) {
      throw new RequestException(
          ProducerErrors.POSITION_AHEAD,
          "the resume token is for a source \""
              + sourceName
              + "\" that was removed, or that this job has not had");
    }
  }

  private static ProducerSettings createSettings(ProducerOptions options, String sourceName) {
    Optional<ResumeToken> start = options.resumeToken();
    return new ProducerSettings(
        options.producerId(),
        start
            .map(
                token ->
                    new SequencePrefix(token.recordCount(), token.positions(), token.coverage()))
            .orElse(SequencePrefix.EMPTY),
        routes -> start.ifPresent(token -> checkToken(token, routes, sourceName)),
        options.linger(),
        options.bufferBytes(),
        options.acknowledgmentListener(),
        options.isCompressed(),
        options.hasOwnSequences());
  }
}
