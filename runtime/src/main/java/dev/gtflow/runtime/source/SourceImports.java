package dev.gtflow.runtime.source;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The producer tables that a new task builds from those of its parents. */
final class SourceImports implements TaskComponent {
  private final TaskContext context;
  private final SourceSettings settings;
  private final MemoryBudget nodeArchives;
  private final MemoryBudget memory;
  private final List<Supplier<List<ParentSection>>> imports = new ArrayList<>();

  SourceImports(TaskContext context, SourceSettings settings, MemoryBudget nodeArchives) {
    this.context = context;
    this.settings = settings;
    this.nodeArchives = nodeArchives;
    memory = nodeArchives.createShare();
  }

  /** Adds the table of a source whose task only stores what it imports. */
  void addStoredTable(String sourceName, Map<TaskId, HashRange> parents) {
    ProducerTable table = createTable(context.getTaskId(), memory);
    context.addParticipant(SourceReceiver.getSectionName(sourceName), table);
    imports.add(() -> createSections(sourceName, table, parents));
  }

  /** Fills {@code table} if the task turns out to be a child that has no snapshot yet. */
  void addTable(String sourceName, ProducerTable table) {
    imports.add(
        () -> createSections(sourceName, table, SourceParents.collectRangeParents(context)));
  }

  @Override
  public List<ParentSection> listParentSections() {
    return imports.stream().flatMap(sections -> sections.get().stream()).toList();
  }

  @Override
  public void close() {
    memory.close();
  }

  private List<ParentSection> createSections(
      String sourceName, ProducerTable table, Map<TaskId, HashRange> parents) {
    ProducerImport merge = new ProducerImport(table, SourceParents.getRange(context), nodeArchives);
    Map<TaskId, ProducerTable> unmergedTables = new HashMap<>();
    List<ParentSection> sections = new ArrayList<>();
    parents.forEach(
        (parent, range) -> {
          // A parent's table lasts only until the merge, so it is not counted.
          unmergedTables.put(parent, createTable(parent, new MemoryBudget(Long.MAX_VALUE)));
          sections.add(
              new ParentSection(
                  parent,
                  SourceReceiver.getSectionName(sourceName),
                  data -> requireNonNull(unmergedTables.get(parent)).restoreSection(data),
                  () -> {
                    merge.addParent(requireNonNull(unmergedTables.remove(parent)), range);
                    if (unmergedTables.isEmpty()) {
                      merge.finishImport();
                    }
                  }));
        });
    return sections;
  }

  private ProducerTable createTable(TaskId task, MemoryBudget archiveMemory) {
    return new ProducerTable(
        settings.maxProducerCount(),
        archiveMemory,
        context::getFeatureLevel,
        PositionConverter.createForPartition(
            task, context.getJob().getGroup(task.groupId()).getLayout().initialPartitionCount()),
        entry -> {});
  }
}
