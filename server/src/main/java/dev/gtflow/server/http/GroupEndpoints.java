package dev.gtflow.server.http;

import dev.gtflow.client.GroupReceipt;
import dev.gtflow.client.GroupStart;
import dev.gtflow.client.ReaderGroups;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The HTTP endpoints of reader groups. */
final class GroupEndpoints {
  private static final String GROUPS_PATH = "/v1/jobs/{job}/sinks/{sink}/groups";
  private static final String GROUP_PATH = GROUPS_PATH + "/{group}";

  /** The body of a listing. */
  record Groups(List<GroupSummary> groups) {}

  private final JobCalls calls;
  private final EventLoop jsonLoop;

  /** HTTP thread only. */
  private final RandomGenerator random;

  GroupEndpoints(JobCalls calls, EventLoop jsonLoop, RandomGenerator random) {
    this.calls = calls;
    this.jsonLoop = jsonLoop;
    this.random = random;
  }

  List<HttpRoute> listRoutes() {
    return List.of(
        new HttpRoute(
                "POST",
                GROUP_PATH + "/poll",
                Permission.READ,
                List.of("waitMillis", "timeoutMillis", "maxRecords"),
                this::pollRecords)
            .withAccess(Access.READ, "sink"),
        new HttpRoute("POST", GROUP_PATH + "/leave", Permission.READ, this::leaveGroup)
            .withAccess(Access.READ, "sink"),
        new HttpRoute("GET", GROUPS_PATH, Permission.READ, this::listGroups)
            .withAccess(Access.READ, "sink"),
        new HttpRoute(
                "POST", GROUP_PATH + "/reset", Permission.ADMIN, List.of("to"), this::resetGroup)
            .withAccess(Access.MANAGE, "sink"),
        new HttpRoute("DELETE", GROUP_PATH, Permission.ADMIN, this::deleteGroup)
            .withAccess(Access.MANAGE, "sink"));
  }

  private CompletableFuture<HttpReply> pollRecords(HttpCall call) {
    GroupPage.Query query = parseQuery(call);
    CompletableFuture<Bytes> json =
        PageRead.readJson(
            reserveMemory ->
                callWithRoutes(call, routes -> GroupPage.read(routes, query, reserveMemory)),
            call.memory().createLease(),
            call.executor(),
            jsonLoop);
    Futures.onCompletion(
        call.disconnection(),
        (unused, cause) ->
            json.completeExceptionally(Retries.createUnavailable("the client has left")));
    return json.thenApply(body -> new HttpReply(200, HttpReply.JSON, body));
  }

  private CompletableFuture<HttpReply> leaveGroup(HttpCall call) {
    GroupPage.Query query = parseQuery(call);
    if (query.receipt().member().sequence() == 0) {
      throw RecordEndpoints.createBadRequest(
          "the body must be the receipt of the member's last poll");
    }
    return callWithRoutes(
            call,
            routes ->
                GroupPage.syncMember(
                    routes, query, query.receipt().member(), SyncMember.Mode.LEAVING))
        .thenApply(
            response ->
                response.isCommitted()
                    ? createEmptyReply()
                    : HttpReply.createError(
                        409,
                        GroupErrors.SUPERSEDED,
                        GroupErrors.createSupersededError(query.group()).getMessage()));
  }

  private CompletableFuture<HttpReply> listGroups(HttpCall call) {
    return callWithRoutes(
            call, routes -> new ReaderGroups(routes).listGroups(call.getPathParameter("sink")))
        .thenApply(groups -> HttpReply.createJson(200, new Groups(groups)));
  }

  private CompletableFuture<HttpReply> resetGroup(HttpCall call) {
    GroupStart start;
    try {
      start = GroupStart.parse(call.findQueryParameter("to").orElse(""));
    } catch (IllegalArgumentException e) {
      throw RecordEndpoints.createBadRequest("the query parameter to " + e.getMessage());
    }
    return callWithRoutes(
            call, routes -> new ReaderGroups(routes).resetGroup(getGroupId(call), start))
        .thenApply(unused -> createEmptyReply());
  }

  private CompletableFuture<HttpReply> deleteGroup(HttpCall call) {
    return callWithRoutes(call, routes -> new ReaderGroups(routes).deleteGroup(getGroupId(call)))
        .thenApply(unused -> createEmptyReply());
  }

  private GroupPage.Query parseQuery(HttpCall call) {
    String text = call.body().decodeUtf8().strip();
    GroupReceipt receipt;
    try {
      receipt = text.isEmpty() ? GroupReceipt.createNew(random) : GroupReceipt.decode(text);
    } catch (IllegalArgumentException e) {
      throw new HttpException(
          400,
          "invalid_receipt",
          "the body must be empty, or only the receipt of the last poll; " + e.getMessage());
    }
    long timeoutMillis =
        RecordEndpoints.findNumber(call, "timeoutMillis")
            .orElse((long) SyncMember.DEFAULT_TIMEOUT_MILLIS);
    return new GroupPage.Query(
        call.getPathParameter("job"),
        getGroupId(call),
        receipt,
        (int) Math.min(timeoutMillis, Integer.MAX_VALUE),
        Math.min(
            RecordEndpoints.findNumber(call, "waitMillis").orElse(0L), SinkPage.MAX_WAIT_MILLIS),
        RecordEndpoints.findNumber(call, "maxRecords")
            .map(count -> (int) Math.max(1, Math.min(count, Integer.MAX_VALUE))));
  }

  private <T> CompletableFuture<T> callWithRoutes(
      HttpCall call, Function<RouteWatcher, CompletableFuture<T>> action) {
    return calls.callWithRoutes(
        call.getPathParameter("job"), call.getPathParameter("sink"), call.disconnection(), action);
  }

  private static GroupId getGroupId(HttpCall call) {
    return new GroupId(call.getPathParameter("sink"), call.getPathParameter("group"));
  }

  private static HttpReply createEmptyReply() {
    return HttpReply.createJson(200, Map.of());
  }
}
