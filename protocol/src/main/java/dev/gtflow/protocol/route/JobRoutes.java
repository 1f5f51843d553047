package dev.gtflow.protocol.route;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.SealedRange;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a producer or reader needs to know about a job.
 *
 * @param endpoints the encoded description of its sources and sinks
 * @param layouts by group id, for the groups of those
 */
public record JobRoutes(
    RouteVersion version,
    Bytes endpoints,
    Map<TaskId, Owner> owners,
    Map<Integer, RangeLayout> layouts) {
  public static final JobRoutes EMPTY =
      new JobRoutes(RouteVersion.NONE, Bytes.EMPTY, Map.of(), Map.of());

  /** The node that runs one epoch of a task. */
  public record Owner(Peer address, long epoch) {}

  /** Returns the tasks of a group's range map in hash order, or the relays by partition. */
  public List<TaskId> listTasks(int groupId) {
    RangeLayout layout = layouts.get(groupId);
    return layout == null
        ? owners.keySet().stream().filter(task -> task.groupId() == groupId).sorted().toList()
        : layout.map().entries().stream()
            .map(entry -> new TaskId(version.jobId(), groupId, entry.partition()))
            .toList();
  }

  /** Returns the tasks of a sink's generation that may have records, parents before children. */
  public NavigableMap<TaskId, HashRange> collectReadableRanges(int groupId) {
    NavigableMap<TaskId, HashRange> ranges = new TreeMap<>();
    requireNonNull(layouts.get(groupId))
        .collectReadableRanges()
        .forEach(
            (partition, range) ->
                ranges.put(new TaskId(version.jobId(), groupId, partition), range));
    return ranges;
  }

  /** Returns the owner of a task, or that of a finished task's logs. */
  public @Nullable Owner findOwner(TaskId task) {
    Owner owner = owners.get(task);
    RangeLayout layout = owner == null ? layouts.get(task.groupId()) : null;
    if (layout == null) {
      return owner;
    }
    SealedRange range = layout.sealedRanges().get(task.partition());
    Owner logOwner = owners.get(new TaskId(task.jobId(), TaskGroup.SEALED_LOGS.id(), 0));
    return range == null || logOwner == null
        ? null
        : new Owner(logOwner.address, range.computeEpoch(logOwner.epoch));
  }
}
