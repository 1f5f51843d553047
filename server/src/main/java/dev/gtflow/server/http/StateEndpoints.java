package dev.gtflow.server.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.client.admin.StateRoute;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.server.access.AuditLog;
import dev.gtflow.server.inspect.StateService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/** The HTTP endpoints that query, replace and delete keyed state. */
public final class StateEndpoints {
  private static final String STAGE_PATH = "/v1/jobs/{job}/stages/{stage}/state";
  private static final String KEY_PATH = STAGE_PATH + "/{key}";
  private static final List<String> QUERY_PARAMETERS = List.of("states");
  private static final int MAX_READER_COUNT = 256;
  private static final int MAX_BATCH_BODY_BYTES = 1 << 20;

  /** Both count encoded state, whose JSON may be ten times as large. */
  private static final int MAX_BATCH_STATE_BYTES = 2 << 20;

  private static final int MAX_HELD_BYTES = 8 << 20;
  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.of(
          AdminErrors.UNKNOWN_JOB,
          404,
          AdminErrors.INVALID_REQUEST,
          400,
          ReadKeys.STATE_TOO_LARGE,
          400,
          ReadKeys.OVERLOADED,
          429,
          ReplaceState.STATE_CHANGED,
          409,
          TaskErrors.TASK_NOT_PROCESSING,
          409,
          ReplaceState.OUTCOME_UNKNOWN,
          504);

  private final StateService service;
  private final StateDirectory directory;

  /** The requests for one stage share a reader, which combines them. Main loop only. */
  private final Map<StateRoute.Request, AsyncStateReader> readers = new HashMap<>();

  /** The state that has arrived for requests whose reply does not exist yet. */
  private final AtomicLong heldBytes = new AtomicLong();

  public StateEndpoints(StateService service) {
    this.service = service;
    directory = service.getDirectory();
  }

  public List<HttpRoute> listRoutes() {
    return List.of(
        new HttpRoute("GET", KEY_PATH, Permission.ADMIN, QUERY_PARAMETERS, this::readState)
            .withAccess(Access.READ_STATE, "stage"),
        new HttpRoute("POST", STAGE_PATH, Permission.ADMIN, QUERY_PARAMETERS, this::readStates)
            .withAccess(Access.READ_STATE, "stage"),
        new HttpRoute(
                "PUT",
                KEY_PATH,
                Permission.ADMIN,
                call -> replaceState(call, call.body().decodeUtf8()))
            .withAccess(Access.MANAGE, "stage"),
        new HttpRoute("DELETE", KEY_PATH, Permission.ADMIN, call -> replaceState(call, "{}"))
            .withAccess(Access.MANAGE, "stage"));
  }

  private CompletableFuture<HttpReply> readState(HttpCall call) {
    return queryKeys(call, List.of(call.getPathParameter("key")), Collectors.joining());
  }

  private CompletableFuture<HttpReply> readStates(HttpCall call) {
    return queryKeys(call, parseKeys(call.body()), Collectors.joining(",", "[", "]"));
  }

  private CompletableFuture<HttpReply> replaceState(HttpCall call, String json) {
    ReplaceState request =
        new ReplaceState(
            call.getPathParameter("job"),
            call.getPathParameter("stage"),
            call.getPathParameter("key"),
            json);
    AuditLog.recordReplacement(call.getCaller().principal(), request);
    return createReply(service.replaceState(request).thenApply(ReplaceState.Response::json));
  }

  private CompletableFuture<HttpReply> queryKeys(
      HttpCall call, List<String> keys, Collector<CharSequence, ?, String> joiner) {
    StateRoute.Request subject =
        new StateRoute.Request(
            call.getPathParameter("job"),
            call.getPathParameter("stage"),
            call.findQueryParameter("states")
                .map(names -> List.of(names.split(",", -1)))
                .orElse(List.of()));
    AtomicLong ownBytes = new AtomicLong();
    IntPredicate tryReserve =
        byteCount -> {
          ownBytes.addAndGet(byteCount);
          return heldBytes.addAndGet(byteCount) <= MAX_HELD_BYTES;
        };
    return createReply(
        CompletableFuture.completedFuture(subject)
            .thenComposeAsync(
                unused -> getReader(subject).readStates(keys, MAX_BATCH_STATE_BYTES, tryReserve),
                directory.loop())
            .thenApplyAsync(
                states -> states.stream().map(KeyState::toJson).collect(joiner), call.executor())
            .whenComplete((json, cause) -> heldBytes.addAndGet(-ownBytes.get())));
  }

  private AsyncStateReader getReader(StateRoute.Request subject) {
    if (readers.size() >= MAX_READER_COUNT && !readers.containsKey(subject)) {
      readers.clear();
    }
    return readers.computeIfAbsent(
        subject,
        unused ->
            new AsyncStateReader(
                directory, subject.jobName(), subject.stageName(), subject.stateNames()));
  }

  private static List<String> parseKeys(Bytes body) {
    try {
      if (body.length() > MAX_BATCH_BODY_BYTES) {
        throw new IllegalArgumentException("the body exceeds " + MAX_BATCH_BODY_BYTES + " bytes");
      }
      if (!(StateService.parseJson(body.decodeUtf8()) instanceof ArrayNode array)) {
        throw new IllegalArgumentException("the body must be a JSON array of keys");
      }
      List<String> keys = new ArrayList<>();
      array.forEach(key -> keys.add(key.isTextual() ? key.textValue() : key.toString()));
      return keys;
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static CompletableFuture<HttpReply> createReply(CompletableFuture<String> json) {
    return json.thenApply(text -> new HttpReply(200, HttpReply.JSON, Bytes.encodeUtf8(text)))
        .exceptionally(
            cause -> {
              throw HttpException.convertFailure(RequestException.from(cause), STATUS_BY_CODE);
            });
  }
}
