package dev.gtflow.server.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSlice;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.group.ReplaceGroup;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the reader groups of one job, on the loop of its first relay task. Every response states
 * only what is durable, under an epoch that was current after the request. See
 * journal/reader-groups.md.
 */
final class GroupCoordinator implements TaskComponent {
  private static final int MAX_GROUP_COUNT = 1_000;
  private static final long MAX_CURSOR_CHARACTERS = 16 << 20;
  private static final long TICK_MILLIS = 250;

  /** Each write costs the log's servers a sync, so the commits of this period share one. */
  private static final long WRITE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);

  private final TaskContext context;
  private final GroupTable table;
  private final Runnable groupListener;
  private final Map<String, Integer> firstGenerationIdsBySink;
  private long nextWriteNanos;
  private boolean isWriteScheduled;
  private boolean isTickScheduled;

  /** {@code groupListener} runs when a group is created or restored. */
  GroupCoordinator(TaskContext context, GroupTable table, Runnable groupListener) {
    this.groupListener = groupListener;
    this.context = context;
    this.table = table;
    nextWriteNanos = context.getLoop().nowNanos();
    firstGenerationIdsBySink =
        RouteService.describeEndpoints(context.getJob()).sinks().stream()
            .collect(
                Collectors.toMap(
                    JobEndpoints.Endpoint::name, sink -> sink.generations().get(0).groupId()));
  }

  /** Deletes the groups of removed sinks. An epoch whose upgrade may be aborted writes nothing. */
  @Override
  public CompletableFuture<Void> finishRestore() {
    table.getGroups().stream()
        .map(ReaderGroup::getState)
        .filter(
            state ->
                firstGenerationIdsBySink.getOrDefault(state.id().sinkName(), -1)
                    != state.firstGenerationId())
        .toList()
        .forEach(state -> table.deleteGroup(state.id()));
    if (!table.getGroups().isEmpty()) {
      groupListener.run();
    }
    scheduleTick();
    return CompletableFuture.completedFuture(null);
  }

  CompletableFuture<SyncMember.Response> syncMember(SyncMember request) {
    checkRequest(request);
    ReaderGroup group =
        request.mode() == SyncMember.Mode.LEAVING
            ? table
                .findGroup(request.group())
                .orElseThrow(() -> GroupErrors.createUnknownGroupError(request.group()))
            : table.findGroup(request.group()).orElseGet(() -> putGroup(request.group(), ""));
    boolean isCommitted =
        table.updateGroup(group, each -> each.syncMember(request, context.getEpoch()));
    scheduleTick();
    return respond(
        new SyncMember.Response(
            context.getEpoch(),
            isCommitted,
            group.isSettled(request.memberId()),
            group.getGapMillis(request.memberId()),
            group.getSlices()));
  }

  CompletableFuture<ListGroups.Response> listGroups(String sinkName) {
    return respond(
        new ListGroups.Response(
            context.getEpoch(),
            describeGroups().stream()
                .filter(group -> group.id().sinkName().equals(sinkName))
                .toList()));
  }

  /** The result may not be durable yet. */
  List<ListGroups.Group> describeGroups() {
    return table.getGroups().stream().map(ReaderGroup::describeGroup).toList();
  }

  CompletableFuture<ReplaceGroup.Response> replaceGroup(ReplaceGroup request) {
    GroupId id = request.group();
    int memberCount = table.findGroup(id).map(ReaderGroup::getMemberCount).orElse(0);
    if (memberCount > 0) {
      throw new RequestException(
          GroupErrors.GROUP_ACTIVE,
          "%s has %d members; stop them first. One that was killed counts until its timeout"
              .formatted(id, memberCount));
    }
    request.cursor().ifPresentOrElse(cursor -> putGroup(id, cursor), () -> table.deleteGroup(id));
    return respond(new ReplaceGroup.Response(context.getEpoch()));
  }

  private void checkRequest(SyncMember request) {
    if (request.timeoutMillis() < SyncMember.MIN_TIMEOUT_MILLIS
        || request.timeoutMillis() > SyncMember.MAX_TIMEOUT_MILLIS) {
      throw new RequestException(
          GroupErrors.INVALID_REQUEST,
          "a member's timeout must be from %d to %d ms, got %d"
              .formatted(
                  SyncMember.MIN_TIMEOUT_MILLIS,
                  SyncMember.MAX_TIMEOUT_MILLIS,
                  request.timeoutMillis()));
    }
    if (request.memberId() == GroupSlice.NO_MEMBER
        || request.commits().size() > 4 * ReaderGroup.MAX_MEMBER_COUNT
        || request.commits().stream()
            .anyMatch(commit -> commit.leaseIds().isEmpty() || commit.leaseIds().contains(0L))) {
      throw new RequestException(GroupErrors.INVALID_REQUEST, "memberId or commits are malformed");
    }
    checkCapacity(
        request.commits().stream().mapToLong(commit -> commit.cursor().length()).sum(),
        slice -> slice.memberId() == request.memberId());
  }

  private void checkCapacity(long addedCharacters, Predicate<GroupSlice> isReplaced) {
    if (addedCharacters > 0
        && addedCharacters
                + table.getGroups().stream()
                    .flatMap(group -> group.getSlices().stream())
                    .filter(isReplaced.negate())
                    .mapToLong(slice -> slice.cursor().length())
                    .sum()
            > MAX_CURSOR_CHARACTERS) {
      throw new RequestException(
          GroupErrors.LIMIT_EXCEEDED,
          "the cursors of the job's groups would exceed %d bytes; delete unused groups"
              .formatted(MAX_CURSOR_CHARACTERS));
    }
  }

  private ReaderGroup putGroup(GroupId id, String cursor) {
    id.checkName();
    Integer firstGenerationId = firstGenerationIdsBySink.get(id.sinkName());
    if (firstGenerationId == null) {
      // The client's next routes tell it what became of the sink.
      throw TaskErrors.createUnavailableError(
          context.getTaskId(), "has no sink \"" + id.sinkName() + "\"");
    }
    if (table.findGroup(id).isEmpty() && table.getGroups().size() >= MAX_GROUP_COUNT) {
      throw new RequestException(
          GroupErrors.LIMIT_EXCEEDED,
          "the job already has %d reader groups; delete unused ones".formatted(MAX_GROUP_COUNT));
    }
    checkCapacity(cursor.length(), slice -> false);
    groupListener.run();
    return table.putGroup(ReaderGroup.createState(id, firstGenerationId, cursor));
  }

  /** A write that begins after the request confirms the epoch too. */
  private <R> CompletableFuture<R> respond(R response) {
    scheduleWrite();
    CompletableFuture<Void> confirmed =
        table.hasChanges() ? table.whenDurable() : context.confirmOwnershipForQuery();
    return table.whenDurable().thenCombine(confirmed, (durable, owned) -> response);
  }

  private void scheduleWrite() {
    if (isWriteScheduled || !table.hasChanges()) {
      return;
    }
    isWriteScheduled = true;
    EventLoop loop = context.getLoop();
    loop.schedule(
        Math.max(0, nextWriteNanos - loop.nowNanos()),
        () -> {
          isWriteScheduled = false;
          nextWriteNanos = loop.nowNanos() + WRITE_INTERVAL_NANOS;
          if (context.isProcessing()) {
            context.requestCheckpoint();
          } else if (table.hasChanges()) {
            // The sinks of a stopped job stay readable.
            context.tryCommitSection(GroupTable.SECTION_NAME, table::writeSection);
          }
        });
  }

  /**
   * Ticks are counted instead of time, so that a pause of this node expires no member. Nor does a
   * stalled log, during which members wait for their responses.
   */
  private void scheduleTick() {
    if (isTickScheduled
        || (!table.hasChanges()
            && table.getGroups().stream().allMatch(group -> group.getMemberCount() == 0))) {
      return;
    }
    isTickScheduled = true;
    CompletableFuture<Void> earlierChanges = table.whenDurable();
    context
        .getLoop()
        .schedule(
            MILLISECONDS.toNanos(TICK_MILLIS),
            () -> {
              isTickScheduled = false;
              if (earlierChanges.isDone()) {
                table.getGroups().forEach(this::expireMembers);
              }
              scheduleWrite();
              scheduleTick();
            });
  }

  private void expireMembers(ReaderGroup group) {
    int expiredCount = table.updateGroup(group, each -> each.advanceTime(TICK_MILLIS));
    if (expiredCount > 0) {
      LOG.info(
          "{} members of {} in job {} have timed out",
          expiredCount,
          group.describeGroup().id(),
          context.getJob().name());
    }
  }
}
