package dev.gtflow.server.backup;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.backup.BookmarkRequest;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.restore.ParentSection;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.source.SourceParents;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps each source's bookmarks in the task that has hash 0, which passes them to its child. Of the
 * generations that format level 3 has left, that is the first.
 */
public final class BookmarkPlugin implements TaskPlugin {
  private static final class Tables implements TaskComponent {
    private final TaskContext context;
    private final MemoryBudget nodeMemory;
    private final Function<String, NavigableMap<TaskId, HashRange>> parentsBySource;
    private final Map<String, BookmarkTable> tablesBySource = new TreeMap<>();

    Tables(
        TaskContext context,
        MemoryBudget nodeMemory,
        Function<String, NavigableMap<TaskId, HashRange>> parentsBySource) {
      this.context = context;
      this.nodeMemory = nodeMemory;
      this.parentsBySource = parentsBySource;
    }

    void addTable(String sourceName) {
      if (SourceParents.getRange(context).start() == 0) {
        BookmarkTable table = new BookmarkTable(context::getFeatureLevel, nodeMemory.createShare());
        tablesBySource.put(sourceName, table);
        context.addParticipant(getSectionName(sourceName), table);
      }
    }

    @Override
    public List<ParentSection> listParentSections() {
      List<ParentSection> sections = new ArrayList<>();
      tablesBySource.forEach(
          (sourceName, table) ->
              parentsBySource.apply(sourceName).entrySet().stream()
                  .filter(parent -> parent.getValue().start() == 0)
                  .limit(1)
                  .forEach(
                      parent ->
                          sections.add(
                              new ParentSection(
                                  parent.getKey(), getSectionName(sourceName), table, () -> {}))));
      return sections;
    }

    @Override
    public void close() {
      tablesBySource.values().forEach(BookmarkTable::close);
    }

    CompletableFuture<BookmarkRequest.Response> handleRequest(BookmarkRequest request) {
      BookmarkTable table = tablesBySource.get(request.partition().sourceName());
      if (table == null || context.isClosed()) {
        throw TaskErrors.createUnavailableError(context.getTaskId(), "does not have the bookmarks");
      }
      CompletableFuture<Void> confirmed;
      if (request.bookmark().isEmpty()) {
        confirmed = context.confirmOwnershipForQuery();
      } else {
        table.setBookmark(request.producerId(), request.bookmark().get());
        confirmed = table.whenDurable();
        if (!context.isProcessing() && !context.isRetired()) {
          context.tryCommitSection(
              getSectionName(request.partition().sourceName()), table::writeSection);
        }
      }
      return confirmed.thenApply(
          unused ->
              new BookmarkRequest.Response(
                  context.getEpoch(), table.findBookmark(request.producerId())));
    }
  }

  private final Messenger messenger;
  private final MemoryBudget memory;

  public BookmarkPlugin(Messenger messenger, MemoryBudget nodeMemory) {
    memory = nodeMemory.createShare();
    this.messenger = messenger;
  }

  @Override
  public void start(TaskRouter router) {
    messenger.serve(
        BookmarkRequest.class,
        Permission.PRODUCE,
        (sender, request) ->
            router.call(
                request.partition().task(), Tables.class, tables -> tables.handleRequest(request)));
  }

  @Override
  public void install(TaskContext context) {
    JobEndpoints endpoints = RouteService.describeEndpoints(context.getJob());
    Tables tables =
        new Tables(context, memory, sourceName -> SourceParents.collectRangeParents(context));
    for (JobEndpoints.Endpoint source : endpoints.sources()) {
      if (endpoints.listProducerGenerations(source).get(0).groupId()
          == context.getTaskId().groupId()) {
        tables.addTable(source.name());
      }
    }
    context.addComponent(tables);
  }

  @Override
  public void installImport(TaskContext context) {
    Map<String, NavigableMap<TaskId, HashRange>> parents =
        SourceParents.collectGenerationParents(context);
    Tables tables =
        new Tables(context, memory, sourceName -> requireNonNull(parents.get(sourceName)));
    parents.keySet().forEach(tables::addTable);
    context.addComponent(tables);
  }

  private static String getSectionName(String sourceName) {
    return "source/" + sourceName + "/bookmarks";
  }
}
