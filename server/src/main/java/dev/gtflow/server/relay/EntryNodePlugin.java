package dev.gtflow.server.relay;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.task.TaskContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the input cutoff of each relay task depend on its {@link EntryNodes}. */
public final class EntryNodePlugin implements TaskPlugin {
  private final NodeServices services;
  private final EntryNodeMonitor monitor;

  public EntryNodePlugin(NodeServices services) {
    this.services = services;
    monitor = new EntryNodeMonitor(services);
  }

  @Override
  public void start(TaskRouter router) {
    monitor.start();
  }

  @Override
  public void install(TaskContext context) {
    if (context.getGroup().kind() != TaskGroup.Kind.RELAY) {
      return;
    }
    JobEndpoints endpoints = RouteService.describeEndpoints(context.getJob());
    EntryNodes nodes = new EntryNodes(services.clock());
    // An upgrade may have removed the idle timers, and the log then still has this section.
    context.addParticipant("relay-entry-nodes", nodes);
    if (endpoints.hasIdleTimers()) {
      context.addComponent(nodes);
      // A task has one input cutoff for all its sources.
      context
          .getSourceQueue(endpoints.sources().get(0).name())
          .setPathCheck(() -> checkNodes(context, nodes));
    }
  }

  private CompletableFuture<Boolean> checkNodes(TaskContext context, EntryNodes nodes) {
    List<Peer> addresses = nodes.listNodes();
    return addresses.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.supplyAsync(
                () -> monitor.checkNodes(addresses), context::executeOnMainLoop)
            .thenCompose(statuses -> statuses)
            .thenApplyAsync(nodes::applyStatuses, context.getLoop());
  }
}
