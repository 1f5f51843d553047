package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.AsyncGroupReader;
import dev.gtflow.client.GroupOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.group.GroupId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Follows one sink with a reader group, whose members join, leave, pause and die at random. They
 * commit after random delays. {@link GroupHistory} checks what they get.
 */
final class GroupMembers {
  private static final int MAX_MEMBER_COUNT = 5;
  private static final long POLL_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_CHANGE_GAP_NANOS = SECONDS.toNanos(6);
  private static final long RESTART_NANOS = SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(10);

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final JobHistory job;
  private final GroupId group;
  private final GroupHistory history;
  private final RandomGenerator random;
  private final List<Member> members = new ArrayList<>();
  private boolean isChanging = true;
  private boolean isSuspended;

  GroupMembers(Simulator simulator, SimulatedCluster cluster, JobHistory job, String sinkName) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.job = job;
    random = simulator.createRandom();
    group = new GroupId(sinkName, "group");
    history = new GroupHistory(group.toString(), batch -> job.listOrderKeys(sinkName, batch));
    members.add(new Member());
    changeMembers();
  }

  void stopChanges() {
    isChanging = false;
  }

  /** A change of the members is input to the coordinator, which writes it. */
  void setSuspended(boolean shouldSuspend) {
    isSuspended = shouldSuspend;
  }

  List<Peer> listAddresses() {
    return members.stream().map(member -> member.process.getAddress()).toList();
  }

  /** Describes records that other readers have seen, and that the group has not processed. */
  Optional<String> findMissingRecords() {
    long expectedCount = job.getRecordCount(group.sinkName());
    return history.countProcessedRecords() >= expectedCount
        ? Optional.empty()
        : Optional.of(
            "%s has committed %d of %d records"
                .formatted(group, history.countProcessedRecords(), expectedCount));
  }

  CompletableFuture<List<SinkBatch>> readWholeSink() {
    return WholeSink.readBatches(simulator, cluster, job.getJobName(), group.sinkName());
  }

  /** Compares the deliveries with the order in which a reader of the whole sink gets each key. */
  void checkOrder(List<SinkBatch> wholeSink) {
    history.checkOrder(wholeSink);
  }

  private void changeMembers() {
    if (!isChanging) {
      return;
    }
    simulator.schedule(random.nextLong(MAX_CHANGE_GAP_NANOS), this::changeMembers);
    if (isSuspended) {
      return;
    }
    if (random.nextInt(1, MAX_MEMBER_COUNT + 1) > members.size()) {
      members.add(new Member());
      return;
    }
    Member member = members.get(random.nextInt(members.size()));
    if (member.process.isPaused()) {
      return;
    }
    if (members.size() == 1 || random.nextInt(3) == 0) {
      if (random.nextBoolean()) {
        member.pauseProcess();
      } else {
        member.pausesBeforeCommit = true;
      }
      return;
    }
    members.remove(member);
    if (random.nextBoolean()) {
      member.process.kill();
    } else {
      member.isLeaving = true;
    }
  }

  private final class Member {
    final SimulatedProcess process = cluster.startClient(Permission.READ);
    boolean isLeaving;

    /** After other pauses, a heartbeat usually tells the member that it is superseded. */
    boolean pausesBeforeCommit;

    private final EventLoop loop = process.getMainLoop();
    private GroupHistory.Transaction transaction = history.beginTransaction();

    Member() {
      ClusterConnection connection = cluster.connect(process);
      RouteWatcher routes = connection.watchRoutes(job.getJobName());
      Futures.onCompletion(
          routes
              .whenEndpointResolved(group.sinkName())
              .thenApply(
                  resolved ->
                      new AsyncGroupReader(routes, job.getJobName(), group, GroupOptions.FOLLOW)),
          (reader, cause) -> {
            if (cause == null) {
              pollBatches(reader);
            } else {
              loop.execute(() -> restartProcess(RequestException.from(cause), connection));
            }
          });
    }

    /** A new client cannot tell that the servers have wrong volumes, so it exits. */
    private void restartProcess(RequestException failure, ClusterConnection connection) {
      if (!cluster.isJobRightlyUnknown(failure, connection, process.getNetwork())) {
        throw new Violation("a member of " + group + " cannot start: " + failure.getMessage());
      }
      simulator.schedule(
          RESTART_NANOS,
          () -> {
            process.kill();
            if (members.remove(this)) {
              members.add(new Member());
            }
          });
    }

    void pauseProcess() {
      process.pause();
      simulator.schedule(random.nextLong(MAX_PAUSE_NANOS), process::resume);
    }

    private void pollBatches(AsyncGroupReader reader) {
      if (isLeaving) {
        Futures.onCompletion(
            reader.close(), (unused, cause) -> simulator.schedule(0, process::kill));
        return;
      }
      continueWith(
          reader,
          reader.poll(POLL_NANOS, 1 << random.nextInt(4, 12)).thenApply(transaction::addBatches),
          hasRecords -> {
            if (hasRecords && pausesBeforeCommit) {
              pausesBeforeCommit = false;
              loop.execute(() -> commitBatches(reader));
              pauseProcess();
            } else if (hasRecords && random.nextInt(3) == 0) {
              pollBatches(reader);
            } else {
              loop.schedule(
                  random.nextInt(8) == 0 ? random.nextLong(SECONDS.toNanos(1)) : 0,
                  () -> commitBatches(reader));
            }
          });
    }

    private void commitBatches(AsyncGroupReader reader) {
      transaction.startCommit();
      continueWith(
          reader,
          reader.commit().thenRun(transaction::finishCommit),
          unused -> {
            transaction = history.beginTransaction();
            pollBatches(reader);
          });
    }

    /** A separate action, because a future would swallow a violation. */
    private <T> void continueWith(
        AsyncGroupReader reader, CompletableFuture<T> step, Consumer<T> action) {
      Futures.onCompletion(
          step,
          (value, cause) ->
              loop.execute(
                  () -> {
                    if (cause == null) {
                      action.accept(value);
                    } else if (RequestException.from(cause)
                        .getCode()
                        .equals(GroupErrors.SUPERSEDED)) {
                      transaction = history.beginTransaction();
                      pollBatches(reader);
                    } else {
                      throw new Violation(
                          "a member of "
                              + group
                              + " failed: "
                              + RequestException.from(cause).getMessage());
                    }
                  }));
    }
  }
}
