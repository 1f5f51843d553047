package dev.gtflow.server.backup;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the requests that copy logs out of this node and into it. Main loop only. */
public final class BackupService {
  private BackupService() {}

  /** {@code viewRefresher} completes when the node's view includes every earlier commit. */
  public static void serveRequests(
      NodeServices services,
      ControlPlane control,
      CopyableLogs logs,
      Supplier<CompletableFuture<Void>> viewRefresher) {
    LogCatalog catalog = control.getLogCatalog();
    Messenger messenger = services.messenger();
    ClusterView cluster = services.cluster();
    new LogExporter(services, catalog, logs).start();
    JobCutter cutter = new JobCutter(services, viewRefresher, control::holdRangeChanges);
    messenger.serve(
        BackupMessages.CutJob.class, Permission.ADMIN, (peer, request) -> cutter.cutJob(request));
    messenger.serve(
        BackupMessages.PinLogs.class,
        Permission.ADMIN,
        (peer, request) -> {
          cutter.forwardPins(request);
          return CompletableFuture.completedFuture(new BackupMessages.Done());
        });
    messenger.serve(
        BackupMessages.FindOwner.class,
        Permission.ADMIN,
        (peer, request) ->
            CompletableFuture.completedFuture(getOwner(cluster, catalog, request.task())));
    LogImporter importer = new LogImporter(cluster, catalog, logs);
    messenger.serve(
        BackupMessages.WriteLog.class,
        Permission.ADMIN,
        (peer, request) -> importer.writeEntries(request));
    cluster.addListener(importer::applyAssignments);
    importer.applyAssignments();
  }

  private static BackupMessages.Owner getOwner(
      ClusterView cluster, LogCatalog catalog, TaskId task) {
    if (catalog.isDeleted(new LogId(task, LogId.Kind.CHECKPOINT))) {
      throw new RequestException(
          BackupMessages.LOG_DELETED, "task " + task + " or its job was deleted");
    }
    return new BackupMessages.Owner(
        cluster
            .findOwnerAddress(task)
            .orElseThrow(() -> Retries.createUnavailable("task " + task + " has no owner")));
  }
}
