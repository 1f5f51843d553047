package dev.gtflow.client.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.admin.CheckUpgradeSupport;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.FlushJob;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  private final Simulator simulator = new Simulator(1);
  private final List<Messenger> messengers = new ArrayList<>();

  @Test
  void anUpgradeGoesToTheOnlyServerOfThisRelease() {
    List<Peer> servers =
        IntStream.range(0, 40).mapToObj(index -> new Peer("host-" + index, 7400)).toList();
    servers.forEach(server -> startServer(server, servers, true));
    List<Peer> receivers = new ArrayList<>();
    for (Messenger messenger : messengers) {
      messenger.serve(
          FindJob.class,
          Permission.ANY,
          (peer, request) -> CompletableFuture.completedFuture(new FindJob.JobVersion(1, 1, 0)));
      messenger.serve(
          UpgradeJob.class,
          Permission.ANY,
          (peer, request) -> {
            receivers.add(messenger.getLocalPeer());
            return CompletableFuture.completedFuture(new Operation.Progress(true, false));
          });
    }
    AdminClient client = createClient(servers);

    simulator.await(client.upgradeJob("job", UpgradeOptions.DEFAULT), Duration.ofMinutes(1));
    assertThat(receivers).containsOnly(servers.get(0));
    receivers.clear();
    messengers
        .get(39)
        .serve(
            CheckUpgradeSupport.class,
            Permission.ANY,
            (peer, request) -> CompletableFuture.completedFuture(new CheckHealth.Health(true)));
    simulator.await(client.upgradeJob("job", UpgradeOptions.DEFAULT), Duration.ofMinutes(1));

    assertThat(receivers).containsOnly(servers.get(39));
  }

  @Test
  void reachesTheMajorityQuicklyWhenTheFirst499ServersAreSilent() {
    List<Peer> servers =
        IntStream.range(0, 1000).mapToObj(index -> new Peer("host-" + index, 7400)).toList();
    List<SimulatedProcess> processes =
        servers.stream().map(server -> startServer(server, servers, true)).toList();
    processes.subList(0, 499).forEach(SimulatedProcess::pause);

    CompletableFuture<Void> flush = createClient(servers).flushJob("job", Duration.ofMinutes(1));
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(flush).isCompletedWithValue(null);
  }

  @Test
  void incompleteOperationFailsAtItsTimeout() {
    Peer server = new Peer("host", 7400);
    startServer(server, List.of(server), false);

    CompletableFuture<Void> flush =
        createClient(List.of(server)).flushJob("job", Duration.ofSeconds(5));

    assertThatThrownBy(() -> simulator.await(flush, Duration.ofSeconds(6)))
        .hasMessageContaining("timed out after 5 s: the cluster is still working");
  }

  @Test
  void anOperationOutlivesItsTimeoutWhileItAdvances() {
    Peer server = new Peer("host", 7400);
    SimulatedProcess process = startServer(server, List.of(server), false);
    AtomicBoolean isAdvancing = new AtomicBoolean(true);
    messengers
        .get(0)
        .serve(
            FindJob.class,
            Permission.ANY,
            (peer, request) -> CompletableFuture.completedFuture(new FindJob.JobVersion(1, 1, 0)));
    messengers
        .get(0)
        .serve(
            UpgradeJob.class,
            Permission.ANY,
            (peer, request) -> {
              CompletableFuture<Operation.Progress> progress = new CompletableFuture<>();
              process
                  .getMainLoop()
                  .schedule(
                      Duration.ofSeconds(1).toNanos(),
                      () -> progress.complete(new Operation.Progress(false, isAdvancing.get())));
              return progress;
            });

    CompletableFuture<Void> upgrade =
        createClient(List.of(server)).upgradeJob("job", UpgradeOptions.DEFAULT);
    simulator.runFor(Duration.ofMinutes(10));
    assertThat(upgrade).isNotDone();
    isAdvancing.set(false);

    assertThatThrownBy(() -> simulator.await(upgrade, Duration.ofMinutes(4)))
        .hasMessageContaining("timed out");
  }

  private SimulatedProcess startServer(Peer address, List<Peer> servers, boolean isFlushComplete) {
    SimulatedProcess process = simulator.startNode(address, simulator.createDisk());
    Messenger messenger = new Messenger(process);
    messengers.add(messenger);
    messenger.serve(
        Membership.Query.class,
        Permission.ANY,
        (peer, query) ->
            CompletableFuture.completedFuture(
                new Membership(
                    1,
                    true,
                    1,
                    servers.stream()
                        .map(server -> new ServerAddress(server.host(), server))
                        .toList(),
                    List.of())));
    messenger.serve(
        CheckHealth.class,
        Permission.ANY,
        (peer, request) -> CompletableFuture.completedFuture(new CheckHealth.Health(true)));
    messenger.serve(
        FlushJob.class,
        Permission.ANY,
        (peer, request) ->
            CompletableFuture.completedFuture(new Operation.Progress(isFlushComplete, false)));
    return process;
  }

  private AdminClient createClient(List<Peer> servers) {
    SimulatedProcess process = simulator.startClient(Permission.ADMIN);
    return new AdminClient(process, new Messenger(process), servers);
  }
}
