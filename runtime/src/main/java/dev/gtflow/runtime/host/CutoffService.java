package dev.gtflow.runtime.host;

import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.CutoffAges;
import dev.gtflow.runtime.task.GetCutoff;
import dev.gtflow.runtime.task.InputCutoff;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a task ask its senders for their {@link InputCutoff}. Main loop only. */
final class CutoffService {

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private CutoffService() {}

  static void serveRequests(NodeServices services, LocalTasks tasks) {
    services
        .messenger()
        .serve(
            GetCutoff.class,
            Permission.NODE,
            (peer, request) ->
                tasks.call(
                    request.sender(),
                    InputCutoff.class,
                    cutoff -> cutoff.answerReceiver(request.channelId())));
  }

  /** Returns the answers that arrive in time. It never fails. */
  static CompletableFuture<List<CutoffAges>> askSenders(
      NodeServices services, List<GetCutoff> requests) {
    List<CutoffAges> answers = new ArrayList<>();
    CompletableFuture<?>[] calls =
        requests.stream()
            .flatMap(
                request ->
                    services.cluster().findOwnerAddress(request.sender()).stream()
                        .map(
                            owner ->
                                services
                                    .messenger()
                                    .call(owner, request, CutoffAges.class, CALL_TIMEOUT_NANOS)
                                    .thenAccept(answers::add)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((ignored, failure) -> List.copyOf(answers));
  }
}
