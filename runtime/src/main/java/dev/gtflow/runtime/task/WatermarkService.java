package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a task ask its senders for their {@link InputWatermark}. Main loop only. */
final class WatermarkService {
  /** Stands for the channel from a job's HTTP relay to its sources. */
  static final int RELAY_CHANNEL_ID = -1;

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  @MessageType(id = 317)
  record GetWatermark(TaskId sender, int channelId) implements Message {}

  /** A watermark as durations before the request, because the nodes share no monotonic clock. */
  record WatermarkAges(long watermarkAgeNanos, long interruptionAgeNanos) {}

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

  /** Returns a request for each task that sends to {@code spec}'s task. */
  static List<GetWatermark> listRequests(TaskSpec spec) {
    List<GetWatermark> requests = new ArrayList<>();
    for (TaskId task : spec.job().listTasks()) {
      if (task.groupId() == JobDefinition.RELAY_GROUP_ID && spec.hasSource()) {
        requests.add(new GetWatermark(task, RELAY_CHANNEL_ID));
      }
      for (ChannelPlan channel : spec.getInboundChannels()) {
        if (task.groupId() == channel.fromGroupId()) {
          requests.add(new GetWatermark(task, channel.id()));
        }
      }
    }
    return requests;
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
