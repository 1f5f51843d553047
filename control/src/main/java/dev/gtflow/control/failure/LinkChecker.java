package dev.gtflow.control.failure;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.route.MoveAnnouncement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Opens and tests links before tasks need them, so that no recovery waits for a new connection. The
 * {@link ReachabilityTracker} reports the ones that fail.
 *
 * <p>The target of a planned move probes all that the task will talk to. In a large cluster, each
 * node with tasks also keeps probing those peers whose links are idle. A stalled stage sends
 * nothing, so each later stage's faults would otherwise cost a detection delay of their own.
 */
public final class LinkChecker {
  /** New connections cost both ends CPU time, so only this many are opened at once. */
  private static final int BATCH_SIZE = 8;

  /** Networks forget idle paths, and the next packet then waits for the path to be set up. */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(15);

  /** Among more clients than this, most send through a proxy and need no connection. */
  private static final int MAX_ANNOUNCED_CLIENT_COUNT = 128;

  /** Gets its response when every peer of the task has answered a probe or is down. */
  @MessageType(id = 126, urgent = true)
  public record CheckLinks(TaskId task) implements Message {}

  /** The response to {@link CheckLinks}. */
  public record LinksChecked() {}

  private final ControlContext context;
  private final Replica replica;
  private final ReachabilityTracker reachability;
  private final Random random;
  private boolean isScheduled;

  /**
   * Listing them looks up hundreds of nodes, so only a change of the metadata repeats it at once.
   */
  private List<NodeInfo> taskPeers = List.of();

  private long taskPeersNanos = Network.NEVER;

  public LinkChecker(ControlContext context, ReachabilityTracker reachability) {
    this.context = context;
    this.reachability = reachability;
    replica = context.replica();
    random = new Random(replica.getLocalStartId());
  }

  public void start() {
    context
        .messenger()
        .serve(CheckLinks.class, Permission.NODE, (leader, request) -> checkLinks(request.task()));
    context
        .messenger()
        .subscribe(
            MoveAnnouncement.class,
            Permission.NODE,
            (target, announcement) -> forwardToClients(announcement));
    replica.addListener(
        () -> {
          taskPeersNanos = Network.NEVER;
          scheduleProbes();
        });
  }

  private void forwardToClients(MoveAnnouncement announcement) {
    context.environment().getNetwork().listPeers().stream()
        .filter(Peer::isClient)
        .sorted(Comparator.comparingLong(context.messenger()::getLastReceiveNanos).reversed())
        .limit(MAX_ANNOUNCED_CLIENT_COUNT)
        .forEach(client -> context.messenger().send(client, announcement));
  }

  private void scheduleProbes() {
    if (!isScheduled
        && replica.getServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT
        && !replica.getLocalAssignments().isEmpty()) {
      isScheduled = true;
      context.getLoop().schedule(context.timeouts().getStepNanos(), this::probeIdleLinks);
    }
  }

  private void probeIdleLinks() {
    isScheduled = false;
    long oldestNanos = context.getLoop().nowNanos() - MAX_IDLE_NANOS;
    if (taskPeersNanos < oldestNanos) {
      Stream<String> ownerIds =
          replica.getLocalAssignments().stream().flatMap(owner -> streamOwnerIds(owner.task()));
      taskPeers = listPeers(Stream.concat(streamStripeServerIds(), ownerIds));
      taskPeersNanos = context.getLoop().nowNanos();
    }
    // Peers that never answer must not fill every batch.
    Collections.shuffle(taskPeers, random);
    taskPeers.stream()
        .filter(
            peer ->
                context.messenger().getLastReceiveNanos(peer.address()) < oldestNanos
                    && !reachability.isSuspected(peer.id()))
        .limit(BATCH_SIZE)
        .forEach(peer -> reachability.reportUnresponsive(peer.id()));
    // A failover may give this node a task of any group.
    List<TaskAssignment> owners = List.copyOf(replica.getMetadata().getJobTable().getAssignments());
    if (!owners.isEmpty()) {
      reachability.reportUnresponsive(owners.get(random.nextInt(owners.size())).nodeId());
    }
    scheduleProbes();
  }

  private CompletableFuture<LinksChecked> checkLinks(TaskId task) {
    if (replica.getServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT) {
      replica
          .findOwnerAddress(task)
          .ifPresent(
              owner ->
                  context
                      .messenger()
                      .send(owner, new MoveAnnouncement(context.messenger().getLocalPeer())));
    }
    Iterator<NodeInfo> peers =
        listPeers(
                Stream.of(streamLogServerIds(task), streamStripeServerIds(), streamOwnerIds(task))
                    .flatMap(nodeIds -> nodeIds))
            .iterator();
    return CompletableFuture.allOf(
            Stream.generate(() -> probeRemaining(peers))
                .limit(4L * BATCH_SIZE)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> new LinksChecked());
  }

  private CompletableFuture<Void> probeRemaining(Iterator<NodeInfo> peers) {
    return peers.hasNext()
        ? reachability
            .probeUntilResolved(peers.next())
            .thenCompose(resolved -> probeRemaining(peers))
        : CompletableFuture.completedFuture(null);
  }

  /** The order is random, so that nodes do not all dial the same peer at once. */
  private List<NodeInfo> listPeers(Stream<String> nodeIds) {
    List<NodeInfo> peers =
        nodeIds
            .distinct()
            .flatMap(nodeId -> replica.findNode(nodeId).stream())
            .filter(node -> node.isRunning() && reachability.hasDirectLink(node))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peers, random);
    return peers;
  }

  /** Returns the owners of the job's other groups, if {@code task} exchanges records with any. */
  private Stream<String> streamOwnerIds(TaskId task) {
    return replica.findJob(task.jobId()).stream()
        .filter(
            job ->
                job.groups().stream()
                    .anyMatch(
                        group ->
                            group.id() == task.groupId() && group.kind() == TaskGroup.Kind.CHAIN))
        .flatMap(job -> job.groups().stream())
        .filter(group -> group.id() != task.groupId() && group.kind() == TaskGroup.Kind.CHAIN)
        .flatMap(group -> group.listTasks(task.jobId()).stream())
        .flatMap(other -> replica.findAssignment(other).stream())
        .map(TaskAssignment::nodeId);
  }

  /** Returns this node's stripe group, and the next, from which it replaces failed members. */
  private Stream<String> streamStripeServerIds() {
    List<List<String>> groups = replica.getStripeGroups().groups();
    int index = groups.indexOf(replica.getStripeGroups().findGroup(replica.getLocalNodeId()));
    return index < 0
        ? Stream.empty()
        : Stream.concat(
            groups.get(index).stream(), groups.get((index + 1) % groups.size()).stream());
  }

  /** Returns the servers that a takeover seals and reads. */
  private Stream<String> streamLogServerIds(TaskId task) {
    return replica.getMetadata().getJobTable().getSegmentLists().entrySet().stream()
        .filter(log -> log.getKey().task().equals(task))
        .flatMap(log -> log.getValue().segments().stream())
        .flatMap(segment -> segment.members().stream())
        .map(Member::nodeId);
  }
}
