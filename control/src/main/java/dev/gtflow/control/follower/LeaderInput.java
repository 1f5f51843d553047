package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.Tag;
import java.util.List;

/** What any node may tell the leader. Delivery is unreliable, so senders repeat it. */
public sealed interface LeaderInput {
  /** Commands to commit. */
  @Tag(3)
  record Proposal(List<Command> commands) implements LeaderInput {}

  /** A watched run of a node has been silent for {@code silenceNanos}, or refuses connections. */
  @Tag(4)
  record Suspicion(String nodeId, long startId, long silenceNanos) implements LeaderInput {}

  /** The reporter has long failed to reach these nodes, although they are up in the metadata. */
  @Tag(1)
  record BrokenLinks(
      String reporterId, List<String> nodeIds, @Since(FormatLevel.V3) boolean hasHttpClients)
      implements LeaderInput {}

  /** An operation waits for a moment in which none of the job's ranges is changing. */
  @Tag(6)
  record HoldRanges(long jobId) implements LeaderInput {}

  /** A task cannot commit. */
  @Tag(2)
  record CommitStall(TaskId task, long epoch) implements LeaderInput {}

  /** A client has not reached the node for {@code silenceMillis}. Its jobs are empty if unknown. */
  @Tag(0)
  record BrokenClientLink(
      String nodeId,
      int silenceMillis,
      @Since(FormatLevel.V3) List<Long> jobIds,
      @Since(FormatLevel.V4) String clientName)
      implements LeaderInput {}

  /**
   * A node's measurements of itself.
   *
   * @param pauseMillis the total delay of the last three timers on its main loop
   * @param longPauseCount the timers of the last minute that were noticeably late
   * @param cpuPercent the utilization of its {@code millicores}, by all processes
   * @param millicores see {@link Environment#readMillicores}
   * @param collectorPercent the share of the last seconds in which the collector paused it
   * @param clientCount the clients from which it has received input in the last seconds
   * @param stealPercent see {@link Environment#sampleStealPercent}; 0 in a cluster without cells
   */
  @Tag(5)
  record Load(
      String nodeId,
      long pauseMillis,
      int longPauseCount,
      int cpuPercent,
      List<TaskLoad> tasks,
      @Since(FormatLevel.V4) int stealPercent,
      int millicores,
      int collectorPercent,
      int clientCount)
      implements LeaderInput {}
}
