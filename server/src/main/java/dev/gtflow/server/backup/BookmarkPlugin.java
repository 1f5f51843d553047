package dev.gtflow.server.backup;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.backup.BookmarkRequest;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps each source's bookmarks in the first partition that it ever had. That is never deleted. */
public final class BookmarkPlugin implements TaskPlugin {
  private record Tables(TaskContext context, Map<String, BookmarkTable> tablesBySource)
      implements TaskComponent {
    @Override
    public void close() {
      tablesBySource.values().forEach(BookmarkTable::close);
    }

    CompletableFuture<BookmarkRequest.Response> handleRequest(BookmarkRequest request) {
      BookmarkTable table = tablesBySource.get(request.partition().sourceName());
      if (table == null) {
        throw new RequestException(
            ProducerErrors.UNKNOWN_SOURCE, "no bookmarks are kept by " + request.partition());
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
    TaskId task = context.getTaskId();
    Map<String, BookmarkTable> tables = new HashMap<>();
    for (JobEndpoints.Endpoint source :
        RouteService.describeEndpoints(context.getJob()).sources()) {
      if (task.partition() == 0 && task.groupId() == source.generations().get(0).groupId()) {
        BookmarkTable table = new BookmarkTable(context::getFeatureLevel, memory.createShare());
        tables.put(source.name(), table);
        context.addParticipant(getSectionName(source.name()), table);
      }
    }
    context.addComponent(new Tables(context, tables));
  }

  private static String getSectionName(String sourceName) {
    return "source/" + sourceName + "/bookmarks";
  }
}
