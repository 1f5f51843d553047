package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Where the partitions at {@link ReadRequest#EARLIEST} began before a reader's first batch. What
 * was deleted by then is no gap, but later deletions are.
 */
final class FirstOffsets {
  private final RouteWatcher routes;
  private final String sinkName;
  private final Map<TaskId, Long> offsets = new HashMap<>();

  FirstOffsets(RouteWatcher routes, String sinkName) {
    this.routes = routes;
    this.sinkName = sinkName;
  }

  /** Returns the partitions to look up before a first batch of generation {@code groupId}. */
  List<TaskId> listUnknownTasks(ReadPositions positions, int groupId) {
    return listLaterTasks(positions, groupId).stream()
        .filter(task -> !offsets.containsKey(task))
        .toList();
  }

  /** Cancelling the result ends the calls. */
  CompletableFuture<?> lookUpOffsets(List<TaskId> tasks) {
    CompletableFuture<Map<TaskId, FindOffset.Response>> calls =
        TaskCall.startAllStored(routes, tasks, this::createRequest, FindOffset.Response.class);
    CompletableFuture<Void> result =
        calls.thenAccept(
            responses -> {
              tasks.forEach(task -> offsets.put(task, ReadRequest.EARLIEST));
              responses.forEach(
                  (task, response) -> offsets.put(task, Math.max(0, response.offset())));
            });
    Futures.onCompletion(result, (unused, failure) -> calls.cancel(false));
    return result;
  }

  /** Fixes the offsets of the partitions in which the keys of the first batch may continue. */
  void applyOffsets(ReadPositions positions, int groupId) {
    listLaterTasks(positions, groupId)
        .forEach(task -> positions.offsets.put(task, offsets.getOrDefault(task, 0L)));
    offsets.clear();
  }

  /** Only an earlier release deleted records without noting it, which takes a read to find. */
  private FindOffset createRequest(TaskId task) {
    boolean isChild = task.partition() >= routes.getLayout(task.groupId()).initialPartitionCount();
    return new FindOffset(
        task, sinkName, isChild ? FindOffset.DELETED_END : FindOffset.FIRST_STORED);
  }

  private List<TaskId> listLaterTasks(ReadPositions positions, int groupId) {
    return positions.offsets.entrySet().stream()
        .filter(entry -> entry.getValue() == ReadRequest.EARLIEST)
        .map(Map.Entry::getKey)
        .filter(task -> routes.hasLayout(task.groupId()))
        .filter(
            task ->
                task.groupId() > groupId
                    || (task.groupId() == groupId
                        && positions.isChanged(groupId)
                        && !positions.frontier.hasBegun(task)))
        .sorted()
        .toList();
  }
}
