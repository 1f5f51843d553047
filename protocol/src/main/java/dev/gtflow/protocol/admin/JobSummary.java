package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.group.GroupSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of one job.
 *
 * @param latencyTargetMillis or {@link Latencies#NONE}
 * @param stallCause the root cause among its tasks' stall causes
 * @param bottleneck null while the job keeps up, or a task does not run
 * @param warnings the defects that an earlier release left: broken type rules, stale HTTP positions
 * @param recordCounts the dropped, held and late records that its running tasks report
 * @param readerGroups as of a few seconds ago
 * @param consumers the jobs that read its sinks
 * @param tasks the tasks that run stages, upstream first
 * @param systemTasks the tasks that relay HTTP input and store the jar
 */
public record JobSummary(
    String name,
    String state,
    long latencyTargetMillis,
    Partitioning partitioning,
    @Nullable String stallCause,
    @Nullable Bottleneck bottleneck,
    List<String> warnings,
    List<RecordCount> recordCounts,
    List<StageState> keyedState,
    List<EventTimeProgress> eventTimeProgress,
    List<LaggingProducer> laggingProducers,
    List<GroupSummary> readerGroups,
    List<SinkConsumer> consumers,
    List<StageSummary> stages,
    List<ChannelSummary> channels,
    List<TaskSummary> tasks,
    List<TaskSummary> systemTasks) {

  /**
   * A source, operator or sink. Stages with equal {@code group} are fused.
   *
   * @param busyPermille the mean share of its tasks' time that their threads spend in it
   */
  public record StageSummary(
      String name,
      String kind,
      int group,
      int partitionCount,
      int busyPermille,
      StageTotals totals) {}

  /** An edge of the graph, with its type and the mechanisms that it pays for. */
  public record ChannelSummary(
      String name,
      String from,
      String to,
      String elementType,
      String ordering,
      String delivery,
      boolean fused,
      String cost) {}
}
