package dev.gtflow.runtime.node;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.run.RunServices;
import dev.gtflow.storage.LogService;

/**
 * What the tasks of one node use. All but the environment, metrics, clock and runs are main loop
 * only.
 */
public record NodeServices(
    Environment environment,
    Messenger messenger,
    ClusterView cluster,
    FailureReporter failureReporter,
    LogService logService,
    Metrics metrics,
    ClusterClock clock,
    ChannelMemory channelMemory,
    RunServices runs) {

  public NodeServices(
      Environment environment,
      Messenger messenger,
      ClusterView cluster,
      FailureReporter failureReporter,
      LogService logService,
      Metrics metrics,
      ClusterClock clock) {
    this(
        environment,
        messenger,
        cluster,
        failureReporter,
        logService,
        metrics,
        clock,
        new ChannelMemory(environment.getMemoryBudget(), cluster),
        new RunServices(
            environment, logService.getRangeReader(), HeapShares.CURRENT.getRunIndexBytes()));
  }

  public EventLoop getMainLoop() {
    return environment.getMainLoop();
  }

  /** Only the replies to messages on {@link Route#PRIMARY} may wait for the next socket poll. */
  public void sendTaskMessage(Peer peer, Message message, Route route) {
    messenger.send(peer, message, route);
    if (route != Route.PRIMARY) {
      messenger.expectReply();
    }
  }
}
