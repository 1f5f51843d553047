package dev.gtflow.runtime.source;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Finds the tasks from which a new task of a source imports positions, bookmarks and samples. */
public final class SourceParents {
  private SourceParents() {}

  /** Returns the parents of a split or merge, with their ranges. */
  public static NavigableMap<TaskId, HashRange> collectRangeParents(TaskContext context) {
    TaskId task = context.getTaskId();
    NavigableMap<TaskId, HashRange> parents = new TreeMap<>();
    context
        .listParents()
        .forEach(
            parent ->
                parents.put(
                    new TaskId(task.jobId(), task.groupId(), parent.partition()), parent.range()));
    return parents;
  }

  /** Returns, by source name, the tasks of earlier generations that an importing task replaces. */
  public static Map<String, NavigableMap<TaskId, HashRange>> collectGenerationParents(
      TaskContext context) {
    return collectGenerationParents(context, source -> true);
  }

  /** Like {@link #collectGenerationParents(TaskContext)}, for the selected sources. */
  public static Map<String, NavigableMap<TaskId, HashRange>> collectGenerationParents(
      TaskContext context, Predicate<JobEndpoints.Endpoint> isSelected) {
    TaskId task = context.getTaskId();
    // Until the change commits, the job's own plan and endpoints are the old ones.
    JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
    Map<String, NavigableMap<TaskId, HashRange>> parentsBySource = new LinkedHashMap<>();
    for (JobEndpoints.Endpoint source :
        JobEndpoints.describe(definition.commitReconfiguration()).sources()) {
      if (isSelected.test(source) && source.hasGroup(task.groupId())) {
        NavigableMap<TaskId, HashRange> parents = new TreeMap<>();
        source.generations().stream()
            .map(JobEndpoints.Generation::groupId)
            .filter(
                groupId ->
                    groupId >= definition.firstProducerGroupId() && groupId != task.groupId())
            .forEach(
                groupId ->
                    context.getJob().getRangeMap(groupId).entries().stream()
                        .filter(entry -> entry.range().overlaps(getRange(context)))
                        .forEach(
                            entry ->
                                parents.put(
                                    new TaskId(task.jobId(), groupId, entry.partition()),
                                    entry.range())));
        parentsBySource.put(source.name(), parents);
      }
    }
    return parentsBySource;
  }

  public static HashRange getRange(TaskContext context) {
    return context.getGroup().getLayout().getRange(context.getTaskId().partition());
  }
}
