package dev.gtflow.protocol.route;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.Optional;

/**
 * Asks any node where a job's tasks run. The node holds the request until it knows routes that are
 * newer than {@code knownVersion}, or for {@code waitMillis}.
 *
 * @param isForProducers whether to omit replaced and future tasks. Thousands of producers then get
 *     one small update for each split, however long the history of the sinks is
 */
@MessageType(id = 400, urgent = true)
public record RouteRequest(
    String jobName, RouteVersion knownVersion, int waitMillis, boolean isForProducers)
    implements Message {
  /** Error code: the node knows no job of that name. Its metadata may lag. */
  public static final String UNKNOWN_JOB = "unknown_job";

  /** Error code: the client has routes from a history that a restore of the servers discarded. */
  public static final String RESTORED_CLUSTER = "restored_cluster";

  public RouteRequest(String jobName, RouteVersion knownVersion, int waitMillis) {
    this(jobName, knownVersion, waitMillis, /* isForProducers= */ false);
  }

  /**
   * The answer.
   *
   * @param routes empty if the node knows nothing newer
   * @param clientCount how many clients have a request waiting at the node
   */
  public record Response(Optional<JobRoutes> routes, int clientCount) {}
}
