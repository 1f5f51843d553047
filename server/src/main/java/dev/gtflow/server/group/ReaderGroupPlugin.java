package dev.gtflow.server.group;

import dev.gtflow.client.ReaderGroups;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.group.ReplaceGroup;
import dev.gtflow.protocol.group.SyncMember;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.TaskContext;

/** Runs each job's {@link GroupCoordinator}. */
public final class ReaderGroupPlugin implements TaskPlugin {
  private final NodeServices services;
  private final LagMonitor lagMonitor;

  public ReaderGroupPlugin(NodeServices services, LagMonitor lagMonitor) {
    this.services = services;
    this.lagMonitor = lagMonitor;
  }

  @Override
  public void start(TaskRouter router) {
    Messenger messenger = services.messenger();
    messenger.serve(
        SyncMember.class,
        Permission.READ,
        (sender, request) ->
            router.call(
                request.task(),
                GroupCoordinator.class,
                coordinator -> coordinator.syncMember(request)));
    messenger.serve(
        ListGroups.class,
        Permission.READ,
        (sender, request) ->
            router.call(
                request.task(),
                GroupCoordinator.class,
                coordinator -> coordinator.listGroups(request.sinkName())));
    messenger.serve(
        ReplaceGroup.class,
        Permission.ADMIN,
        (sender, request) ->
            router.call(
                request.task(),
                GroupCoordinator.class,
                coordinator -> coordinator.replaceGroup(request)));
    lagMonitor.start(router);
  }

  @Override
  public void install(TaskContext context) {
    if (!context.getTaskId().equals(ReaderGroups.getCoordinatorTask(context.getJob().id()))) {
      return;
    }
    GroupTable table = new GroupTable(services.environment().createRandom());
    context.addParticipant(GroupTable.SECTION_NAME, table);
    context.addComponent(
        new GroupCoordinator(
            context,
            table,
            () -> context.executeOnMainLoop(() -> lagMonitor.watchJob(context.getJob().id()))));
  }
}
