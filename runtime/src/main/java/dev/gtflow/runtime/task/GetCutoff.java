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

/** Asks {@code sender} for its {@link InputCutoff}; the response is {@link CutoffAges}. */
@MessageType(id = 317)
public record GetCutoff(TaskId sender, int channelId) implements Message {
  /** Stands for the channel from a job's relay tasks to its sources. */
  static final int RELAY_CHANNEL_ID = -1;

  /**
   * Returns a request for each task that sends to {@code spec}'s task. A child answers for its
   * ancestors too.
   */
  static List<GetCutoff> listRequests(TaskSpec spec, JobInfo job) {
    List<GetCutoff> requests = new ArrayList<>();
    for (TaskId task :
        job.groups().stream().flatMap(group -> group.listRoutedTasks(job.id()).stream()).toList()) {
      if (task.groupId() == JobDefinition.RELAY_GROUP_ID && spec.hasSource()) {
        requests.add(new GetCutoff(task, RELAY_CHANNEL_ID));
      }
      for (ChannelPlan channel : spec.getInboundChannels()) {
        if (task.groupId() == channel.fromGroupId()) {
          requests.add(new GetCutoff(task, channel.id()));
        }
      }
    }
    return requests;
  }
}
