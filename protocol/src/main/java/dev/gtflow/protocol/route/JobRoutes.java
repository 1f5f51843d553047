package dev.gtflow.protocol.route;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;

/**
 * What a producer or reader needs to know about a job.
 *
 * @param endpoints the encoded description of its sources and sinks
 * @param owners of the tasks, and of the logs of finished tasks
 * @param layouts by group id, for the groups of those
 */
public record JobRoutes(
    RouteVersion version,
    Bytes endpoints,
    Map<TaskId, Owner> owners,
    Map<Integer, RangeLayout> layouts) {
  /** The node that runs one epoch of a task. */
  public record Owner(Peer address, long epoch) {}
}
