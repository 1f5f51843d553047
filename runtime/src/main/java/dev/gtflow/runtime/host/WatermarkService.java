package dev.gtflow.runtime.host;

import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.GetWatermark;
import dev.gtflow.runtime.task.InputWatermark;
import dev.gtflow.runtime.task.WatermarkAges;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a task ask its senders for their {@link InputWatermark}. Main loop only. */
final class WatermarkService {

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private WatermarkService() {}

  static void serveRequests(NodeServices services, LocalTasks tasks) {
    services
        .messenger()
        .serve(
            GetWatermark.class,
            Permission.NODE,
            (peer, request) ->
                tasks.call(
                    request.sender(),
                    InputWatermark.class,
                    watermark -> watermark.answerReceiver(request.channelId())));
  }

  /** Returns the answers that arrive in time. It never fails. */
  static CompletableFuture<List<WatermarkAges>> askSenders(
      NodeServices services, List<GetWatermark> requests) {
    List<WatermarkAges> answers = new ArrayList<>();
    CompletableFuture<?>[] calls =
        requests.stream()
            .flatMap(
                request ->
                    services.cluster().findOwnerAddress(request.sender()).stream()
                        .map(
                            owner ->
                                services
                                    .messenger()
                                    .call(owner, request, WatermarkAges.class, CALL_TIMEOUT_NANOS)
                                    .thenAccept(answers::add)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((ignored, failure) -> List.copyOf(answers));
  }
}
