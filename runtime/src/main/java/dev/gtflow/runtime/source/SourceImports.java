package dev.gtflow.runtime.source;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The producer tables that a new task of a repartitioning builds from those of its parents. */
final class SourceImports implements TaskComponent {
  private final TaskContext context;
  private final SourceSettings settings;
  private final MemoryBudget nodeArchives;
  private final MemoryBudget memory;
  private final List<ParentSection> sections = new ArrayList<>();

  SourceImports(TaskContext context, SourceSettings settings, MemoryBudget nodeArchives) {
    this.context = context;
    this.settings = settings;
    this.nodeArchives = nodeArchives;
    memory = nodeArchives.createShare();
    // Until the repartitioning commits, the job's own plan and endpoints are the old ones.
    JobDefinition definition = JobDefinitions.decodeDefinition(context.getJob());
    JobEndpoints oldEndpoints = JobEndpoints.describe(definition);
    for (JobEndpoints.Endpoint source :
        JobEndpoints.describe(definition.commitReconfiguration()).sources()) {
      if (source.hasGroup(context.getTaskId().groupId())) {
        addSource(source, oldEndpoints.firstProducerGroupId());
      }
    }
  }

  @Override
  public List<ParentSection> listParentSections() {
    return sections;
  }

  @Override
  public void close() {
    memory.close();
  }

  private void addSource(JobEndpoints.Endpoint source, int firstGroupId) {
    TaskId task = context.getTaskId();
    HashRange range = context.getGroup().getRangeMap().getRange(task.partition());
    Map<TaskId, RangeMap> parents = new LinkedHashMap<>();
    for (JobEndpoints.Generation generation : source.generations()) {
      if (generation.groupId() >= firstGroupId && generation.groupId() != task.groupId()) {
        RangeMap ranges = context.getJob().getRangeMap(generation.groupId());
        ranges
            .listOverlaps(range)
            .forEach(
                partition ->
                    parents.put(new TaskId(task.jobId(), generation.groupId(), partition), ranges));
      }
    }
    String sectionName = SourceReceiver.getSectionName(source.name());
    ProducerTable table = createTable(task, context.getGroup().partitionCount(), memory);
    context.addParticipant(sectionName, table);
    ProducerImport merge = new ProducerImport(table, range, nodeArchives);
    Map<TaskId, ProducerTable> unmergedTables = new HashMap<>();
    parents.forEach(
        (parent, ranges) -> {
          // A parent's table lasts only until the merge, so it is not counted.
          unmergedTables.put(
              parent,
              createTable(parent, ranges.entries().size(), new MemoryBudget(Long.MAX_VALUE)));
          sections.add(
              new ParentSection(
                  parent,
                  sectionName,
                  data -> requireNonNull(unmergedTables.get(parent)).restoreSection(data),
                  () -> {
                    merge.addParent(
                        requireNonNull(unmergedTables.remove(parent)),
                        ranges.getRange(parent.partition()));
                    if (unmergedTables.isEmpty()) {
                      merge.finishImport();
                    }
                  }));
        });
  }

  private ProducerTable createTable(TaskId task, int partitionCount, MemoryBudget archiveMemory) {
    return new ProducerTable(
        settings.maxProducerCount(),
        archiveMemory,
        context::getFeatureLevel,
        PositionConverter.createForPartition(task, partitionCount),
        entry -> {});
  }
}
