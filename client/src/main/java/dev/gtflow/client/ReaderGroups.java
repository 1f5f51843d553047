package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.group.ReplaceGroup;
import dev.gtflow.protocol.group.SliceCommit;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The requests to a job's group coordinator. Main loop only. */
public record ReaderGroups(RouteWatcher routes) {
  /** Returns the task whose checkpoints store the job's groups. Every job has it. */
  public static TaskId getCoordinatorTask(long jobId) {
    return new TaskId(jobId, JobDefinition.RELAY_GROUP_ID, 0);
  }

  /** Returns the groups of a sink by name, with their present lag. */
  public CompletableFuture<List<GroupSummary>> listGroups(String sinkName) {
    CompletableFuture<List<GroupSummary>> result = new CompletableFuture<>();
    Futures.onCompletion(
        fetchGroups(sinkName).thenCompose(groups -> GroupLag.measureGroups(routes, groups, result)),
        (summaries, cause) -> {
          if (cause == null) {
            result.complete(summaries);
          } else {
            result.completeExceptionally(cause);
          }
        });
    return result;
  }

  /** Creates a group, or moves one that has no members. */
  public CompletableFuture<?> resetGroup(GroupId group, GroupStart start) {
    routes.getSink(group.sinkName());
    return start
        .time()
        .map(
            time ->
                TimeCursors.findCursor(routes, group.sinkName(), time).thenApply(Cursor::encode))
        .orElseGet(() -> CompletableFuture.completedFuture(""))
        .thenCompose(cursor -> replaceGroup(group, Optional.of(cursor)));
  }

  /** Deletes a group that has no members. */
  public CompletableFuture<?> deleteGroup(GroupId group) {
    // The deletion itself may be repeated, so it cannot report an unknown group.
    return fetchGroup(group).thenCompose(unused -> replaceGroup(group, Optional.empty()));
  }

  /** Returns the committed cursors of those of a group's slices that have one. */
  public CompletableFuture<List<Cursor>> listCursors(GroupId group) {
    return fetchGroup(group)
        .thenApply(
            found ->
                found.slices().stream()
                    .flatMap(slice -> SlicePosition.parseCursor(slice).stream())
                    .toList());
  }

  /** Joins the slices that can be joined, since each one takes a reader. */
  public CompletableFuture<SyncMember.Response> syncMember(
      GroupId group, MemberState member, int timeoutMillis, SyncMember.Mode mode) {
    routes.getSink(group.sinkName());
    List<SliceCommit> commits = new ArrayList<>();
    Optional<Cursor> previous = Optional.empty();
    for (MemberState.Position position : member.positions()) {
      Cursor cursor = RangeCursors.restrictCursor(routes, Cursor.decode(position.cursor()));
      Optional<Cursor> joined =
          previous.flatMap(low -> RangeCursors.joinCursors(routes, low, cursor));
      List<Long> leaseIds = new ArrayList<>();
      // Slices in different generations may wait for each other.
      if (joined.isPresent()
          && commits.get(commits.size() - 1).generationId() == position.generationId()) {
        leaseIds.addAll(commits.remove(commits.size() - 1).leaseIds());
        previous = joined;
      } else {
        previous = Optional.of(cursor);
      }
      leaseIds.add(position.leaseId());
      commits.add(
          new SliceCommit(leaseIds, previous.orElseThrow().encode(), position.generationId()));
    }
    return callCoordinator(
        task ->
            new SyncMember(
                task,
                group,
                member.memberId(),
                member.sequence(),
                member.knownEpoch(),
                timeoutMillis,
                mode,
                commits),
        SyncMember.Response.class);
  }

  private CompletableFuture<ListGroups.Group> fetchGroup(GroupId group) {
    return fetchGroups(group.sinkName())
        .thenApply(
            groups ->
                groups.stream()
                    .filter(each -> each.id().equals(group))
                    .findAny()
                    .orElseThrow(() -> GroupErrors.createUnknownGroupError(group)));
  }

  private CompletableFuture<List<ListGroups.Group>> fetchGroups(String sinkName) {
    routes.getSink(sinkName);
    return callCoordinator(task -> new ListGroups(task, sinkName), ListGroups.Response.class)
        .thenApply(ListGroups.Response::groups);
  }

  private CompletableFuture<?> replaceGroup(GroupId group, Optional<String> cursor) {
    return callCoordinator(
        task -> new ReplaceGroup(task, group, cursor), ReplaceGroup.Response.class);
  }

  private <R extends Record & TaskResponse> CompletableFuture<R> callCoordinator(
      Function<TaskId, Message> requestFactory, Class<R> responseType) {
    TaskId task = getCoordinatorTask(routes.getJobId());
    return TaskCall.start(routes, task, requestFactory.apply(task), responseType, 0);
  }
}
