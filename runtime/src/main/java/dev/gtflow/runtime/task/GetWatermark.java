package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.ArrayList;
import java.util.List;

/** Asks {@code sender} for its {@link InputWatermark}; the response is {@link WatermarkAges}. */
@MessageType(id = 317)
public record GetWatermark(TaskId sender, int channelId) implements Message {
  /** Stands for the channel from a job's HTTP relay to its sources. */
  static final int RELAY_CHANNEL_ID = -1;

  /**
   * Returns a request for each task that sends to {@code spec}'s task. A child answers for its
   * ancestors too.
   */
  static List<GetWatermark> listRequests(TaskSpec spec, JobInfo job) {
    List<GetWatermark> requests = new ArrayList<>();
    for (TaskId task :
        job.groups().stream().flatMap(group -> group.listRoutedTasks(job.id()).stream()).toList()) {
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
}
