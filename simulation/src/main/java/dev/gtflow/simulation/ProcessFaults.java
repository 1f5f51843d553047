package dev.gtflow.simulation;

import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Crashes, pauses and power losses. */
final class ProcessFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessFaults.class);
  private static final long MIN_MEMORY_LIMIT_BYTES = 256 << 10;

  private final FaultSchedule schedule;
  private final Workload workload;
  private final RandomGenerator random;

  ProcessFaults(FaultSchedule schedule) {
    this.schedule = schedule;
    workload = schedule.getWorkload();
    random = schedule.getRandom();
  }

  void killProcess(SimulatedNode node) {
    schedule.applyTemporarily(node.getProcess()::kill, node::ensureRunning);
  }

  void pauseProcess(SimulatedNode node) {
    // Relays are then replaced by the controller too.
    node.getProcess().setStealPercent(50);
    schedule.applyTemporarily(node.getProcess()::pause, node::resumeProcess);
  }

  void cutPower(SimulatedNode node) {
    schedule.applyTemporarily(node.getProcess()::losePower, node::ensureRunning);
  }

  /**
   * Shrinks all caches of state, and restarts servers with a budget so small that their buffers
   * compete for it.
   */
  void lowerMemoryLimits() {
    for (SimulatedNode node : workload.getCluster().getNodes()) {
      if (node.getProcess().isAlive()) {
        node.getProcess()
            .getMainLoop()
            .execute(() -> node.getNode().getTaskHost().getStateMemory().setCacheBytes(0));
      }
    }
    for (SimulatedNode server : schedule.drawServers()) {
      server.setMemoryLimit(MIN_MEMORY_LIMIT_BYTES << random.nextInt(4));
      server.restartProcess();
    }
  }

  /** Stops {@code server} until the next repair, without resetting its connections. */
  void silenceServer(SimulatedNode server) {
    LOG.info("silencing {}", server);
    stopSilently(server);
    server.setHeld(true);
    schedule.addLastingFault(server, () -> server.setHeld(false));
  }

  /**
   * Lets one majority work, stops all servers, and starts another bare majority before the rest.
   * What the first committed may then depend on a single server.
   */
  void switchMajority(Runnable afterMinorityStopped, Runnable afterAllStopped) {
    List<SimulatedNode> servers = schedule.shuffle(workload.getCluster().getServers());
    int majoritySize = servers.size() / 2 + 1;
    LOG.info("the first majority is {}", servers.subList(0, majoritySize));
    servers.subList(majoritySize, servers.size()).forEach(this::stopSilently);
    afterMinorityStopped.run();
    workload.runFor(schedule.drawDuration());
    servers.forEach(server -> server.getProcess().kill());
    afterAllStopped.run();
    List<SimulatedNode> restartOrder = schedule.shuffle(servers);
    LOG.info("the second majority is {}", restartOrder.subList(0, majoritySize));
    schedule.runDeferredActions();
    for (int index = 0; index < restartOrder.size(); index++) {
      if (index < majoritySize && random.nextInt(4) > 0) {
        restartOrder.get(index).ensureRunning();
      } else {
        schedule.applyTemporarily(() -> {}, restartOrder.get(index)::ensureRunning);
      }
    }
    workload.runFor(schedule.drawDuration());
  }

  private void stopSilently(SimulatedNode server) {
    if (random.nextBoolean()) {
      server.getProcess().pause();
    } else {
      server.getProcess().losePower();
    }
  }
}
