package dev.gtflow.simulation;

import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.server.Node;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Additions and removals of servers and workers, and changes of their role. */
final class MembershipFaults {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipFaults.class);
  private static final int MAX_SERVER_COUNT = 7;
  private static final int MAX_OVERLAPPED_CHANGE_COUNT = 2;
  private static final Duration WORKER_REMOVAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration CLIENT_REFRESH_TIMEOUT = Duration.ofSeconds(32);

  private final FaultSchedule schedule;
  private final Workload workload;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final RandomGenerator random;
  private int changeCount;
  private boolean hasNewServers;

  MembershipFaults(FaultSchedule schedule) {
    this.schedule = schedule;
    workload = schedule.getWorkload();
    cluster = workload.getCluster();
    administrator = workload.getAdministrator();
    random = schedule.getRandom();
  }

  /** Starts one addition or removal, which later faults overlap. */
  void changeMembership() {
    if (cluster.getServers().size() < 3 || changeCount++ >= MAX_OVERLAPPED_CHANGE_COUNT) {
      return;
    }
    schedule.repairCluster();
    if (cluster.getServers().size() <= 3 || random.nextInt(3) == 0) {
      addServer();
    } else {
      administrator.removeServer(schedule.choose(cluster.getServers()));
    }
    schedule.recordMembershipChange();
  }

  /**
   * Grows or shrinks the cluster by up to two servers, down to a single one. One server may miss
   * all of it, and any bare majority of the result must be able to restart.
   */
  void resizeCluster() {
    schedule.repairCluster();
    awaitClientRefresh();
    int oldSize = cluster.getServers().size();
    int step = random.nextInt(1, 3);
    int newSize =
        oldSize > step && (oldSize + step > MAX_SERVER_COUNT || random.nextBoolean())
            ? oldSize - step
            : oldSize + step;
    List<SimulatedNode> servers = schedule.shuffle(cluster.getServers());
    LOG.info("resizing {} to {} servers", servers, newSize);
    if (Math.min(oldSize, newSize) >= 3 && random.nextBoolean()) {
      schedule.choose(servers).getProcess().losePower();
    }
    for (int index = 0; index < step; index++) {
      if (newSize > oldSize) {
        awaitAdmission(addServer());
      } else {
        administrator.removeServer(servers.get(index));
        workload.awaitCommand();
      }
    }
    schedule.recordMembershipChange();
    if (random.nextBoolean()) {
      restartBareMajority();
    }
    schedule.repairCluster();
    if (oldSize <= cluster.getTolerance()) {
      awaitClientRefresh();
    }
  }

  /**
   * Runs a server as a worker, with or without removing it first, and then as a server again. The
   * cluster may refuse its old directory, and must then accept an empty one.
   */
  void changeRole() {
    if (cluster.getServers().size() <= 3) {
      return;
    }
    schedule.repairCluster();
    awaitClientRefresh();
    SimulatedNode server = schedule.choose(cluster.getServers());
    if (random.nextBoolean()) {
      administrator.removeServer(server);
      workload.awaitCommand();
    } else {
      cluster.beginRemoval(server);
      cluster.finishRemoval(server);
    }
    server.setHeld(false);
    restartInRole(server, NodeRole.WORKER);
    SimulatedProcess worker = server.getProcess();
    workload.waitUntil(
        "the start or refusal of worker " + server,
        () -> server.isConnected() || !worker.isAlive(),
        FaultSchedule.PROGRESS_TIMEOUT);
    if (worker.isAlive()) {
      workload.runFor(schedule.drawDuration());
      administrator.removeWorker(server);
      workload.awaitCommand();
    }
    restartInRole(server, NodeRole.SERVER);
    if (!awaitAdmission(server)) {
      server.replaceDisk(schedule.getSimulator().createDisk());
    }
    cluster.readmitServer(server);
    hasNewServers = true;
    schedule.repairCluster();
  }

  /**
   * Stops a worker as SIGTERM does with {@code remove.on.stop}, and starts an empty one of the same
   * name. If the worker has learned of its removal, the cluster must forget it.
   */
  void replaceWorker() {
    List<SimulatedNode> workers =
        cluster.getNodes().stream().filter(node -> node.getRole() == NodeRole.WORKER).toList();
    SimulatedNode worker = workers.isEmpty() ? cluster.addWorker(0) : schedule.choose(workers);
    awaitConnection(worker);
    if (administrator.isDraining(worker)) {
      return;
    }
    tryCall(worker, Node::drain, schedule.drawDuration());
    boolean isRemoved = tryCall(worker, Node::leaveCluster, WORKER_REMOVAL_TIMEOUT);
    LOG.info("{} stops, and knows of its removal: {}", worker, isRemoved);
    worker.setHeld(true);
    worker.replaceDisk(schedule.getSimulator().createDisk());
    if (isRemoved) {
      workload.waitUntil(
          "the removal of " + worker,
          () ->
              cluster
                  .findController()
                  .filter(server -> server.getView().findNode(worker.getId()).isEmpty())
                  .isPresent(),
          FaultSchedule.REPAIR_TIMEOUT);
    }
    workload.runFor(schedule.drawDuration().dividedBy(2));
    worker.setHeld(false);
    worker.ensureRunning();
    awaitConnection(worker);
  }

  private void awaitConnection(SimulatedNode worker) {
    workload.waitUntil("the start of " + worker, worker::isConnected, FaultSchedule.REPAIR_TIMEOUT);
  }

  /** Calls the node on its main loop, and returns whether that succeeded within the timeout. */
  private boolean tryCall(
      SimulatedNode target, Function<Node, CompletableFuture<?>> call, Duration timeout) {
    Node node = target.getNode();
    CompletableFuture<?> result =
        CompletableFuture.completedFuture(node)
            .thenComposeAsync(each -> call.apply(each), target.getProcess().getMainLoop());
    long deadlineNanos = schedule.getSimulator().nowNanos() + timeout.toNanos();
    while (!result.isDone() && schedule.getSimulator().nowNanos() < deadlineNanos) {
      workload.runFor(POLL_INTERVAL);
    }
    return result.isDone() && !result.isCompletedExceptionally();
  }

  private SimulatedNode addServer() {
    hasNewServers = true;
    return cluster.addServer();
  }

  /** A client that knows none of the remaining servers is lost, so it gets time to learn them. */
  private void awaitClientRefresh() {
    if (hasNewServers) {
      hasNewServers = false;
      workload.suspendInput();
      workload.runFor(CLIENT_REFRESH_TIMEOUT);
      workload.resumeInput();
    }
  }

  private void restartInRole(SimulatedNode node, NodeRole role) {
    LOG.info("restarting {} as a {}", node, role);
    node.expectExits(Exits::isIdentityConflict);
    node.changeConfiguration(role, cluster.getSeedServers());
    node.restartProcess();
  }

  /** Returns whether {@code server} became a voter, or false if its process exited. */
  private boolean awaitAdmission(SimulatedNode server) {
    workload.waitUntil(
        "the admission of " + server,
        () ->
            !server.getProcess().isAlive()
                || (server.isConnected() && server.getNode().getControl().isVoter()),
        FaultSchedule.PROGRESS_TIMEOUT);
    return server.getProcess().isAlive();
  }

  /** Logs may need more servers until their repair ends, so only the controller has to resume. */
  private void restartBareMajority() {
    List<SimulatedNode> servers = schedule.shuffle(cluster.getServers());
    List<SimulatedNode> majority = servers.subList(0, servers.size() / 2 + 1);
    LOG.info("restarting only {}", majority);
    servers.forEach(server -> server.getProcess().losePower());
    majority.forEach(SimulatedNode::ensureRunning);
    workload.waitUntil(
        "the restart of the majority " + majority,
        () -> majority.stream().allMatch(SimulatedNode::isConnected),
        FaultSchedule.PROGRESS_TIMEOUT);
  }
}
