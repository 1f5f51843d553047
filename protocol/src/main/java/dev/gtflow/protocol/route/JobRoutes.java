package dev.gtflow.protocol.route;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;

/**
 * What a producer or reader needs to know about a job.
 *
 * @param endpoints the encoded description of its sources and sinks
 * @param rangeMaps by group id, for the groups of those
 */
public record JobRoutes(
    RouteVersion version,
    Bytes endpoints,
    Map<TaskId, Owner> owners,
    Map<Integer, RangeMap> rangeMaps) {
  /** The node that runs one epoch of a task. */
  public record Owner(Peer address, long epoch) {}
}
