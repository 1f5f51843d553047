package dev.gtflow.server.http;

import dev.gtflow.protocol.admin.AccessState;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.server.access.AuditLog;
import dev.gtflow.server.inspect.StateService;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The HTTP endpoints that read, replace and delete one key's state. */
public record StateEndpoints(StateService service) {
  private static final String PATH = "/v1/jobs/{job}/stages/{stage}/state/{key}";
  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.of(
          AdminErrors.UNKNOWN_JOB,
          404,
          AdminErrors.INVALID_REQUEST,
          400,
          AccessState.STATE_CHANGED,
          409,
          TaskErrors.TASK_NOT_PROCESSING,
          409,
          AccessState.OUTCOME_UNKNOWN,
          504);

  public List<HttpRoute> listRoutes() {
    return List.of(
        new HttpRoute("GET", PATH, Permission.ADMIN, call -> accessState(call, Optional.empty()))
            .withAccess(Access.READ_STATE, "stage"),
        new HttpRoute(
                "PUT",
                PATH,
                Permission.ADMIN,
                call -> accessState(call, Optional.of(call.body().decodeUtf8())))
            .withAccess(Access.MANAGE, "stage"),
        new HttpRoute(
                "DELETE", PATH, Permission.ADMIN, call -> accessState(call, Optional.of("{}")))
            .withAccess(Access.MANAGE, "stage"));
  }

  private CompletableFuture<HttpReply> accessState(HttpCall call, Optional<String> replacement) {
    AccessState request =
        new AccessState(
            call.getPathParameter("job"),
            call.getPathParameter("stage"),
            call.getPathParameter("key"),
            replacement);
    AuditLog.recordStateAccess(call.getCaller().principal(), request);
    return service
        .accessState(request)
        .thenApply(
            response -> new HttpReply(200, HttpReply.JSON, Bytes.encodeUtf8(response.json())))
        .exceptionally(
            cause -> {
              throw HttpException.convertFailure(RequestException.from(cause), STATUS_BY_CODE);
            });
  }
}
