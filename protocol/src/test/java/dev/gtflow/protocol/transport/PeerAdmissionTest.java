package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.PeerPolicy;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.system.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PeerAdmissionTest {
  @MessageType(id = 900)
  record GetName(String name) implements Message {}

  /** A node that answers with its name, and accepts only its own cluster. */
  private static final class TestProcess implements PeerPolicy {
    final SystemEnvironment environment;
    final CompletableFuture<Refusal> duplicateRefusal = new CompletableFuture<>();
    final CompletableFuture<Refusal> localRefusal = new CompletableFuture<>();
    final String name;
    Messenger messenger;
    long clusterId;

    TestProcess(SystemEnvironment environment, String name) {
      this.environment = environment;
      this.name = name;
    }

    @Override
    public ProcessIdentity getLocalIdentity() {
      return new ProcessIdentity(
          environment.getNetwork().getLocalPeer(), name, 0, clusterId, false, 0, 0, DiskClaim.NONE);
    }

    @Override
    public Optional<Refusal> findRefusal(Peer address, ProcessIdentity remote) {
      return name.equals("witness")
          ? getLocalIdentity().findClusterMismatch(remote)
          : Optional.empty();
    }

    @Override
    public void onPeerRefused(Peer address, ProcessIdentity remote, Refusal refusal) {
      localRefusal.complete(refusal);
    }

    @Override
    public void onRefusedByPeer(ProcessIdentity remote, Refusal refusal) {
      if (refusal.kind() == Refusal.Kind.DUPLICATE) {
        duplicateRefusal.complete(refusal);
      }
    }

    void runOnLoop(Runnable action) {
      CompletableFuture.runAsync(action, environment.getMainLoop()).join();
    }

    void setClusterId(long newClusterId) {
      runOnLoop(
          () -> {
            clusterId = newClusterId;
            environment.getNetwork().getPeerFilter().recheckPeers();
          });
    }

    /** Returns the name of the process that answers, or the failure's message. */
    String fetchName(Peer peer) {
      return CompletableFuture.supplyAsync(
              () -> messenger.call(peer, new GetName(""), GetName.class, SECONDS.toNanos(30)),
              environment.getMainLoop())
          .thenCompose(response -> response)
          .handle(
              (response, failure) ->
                  failure == null ? response.name() : RequestException.from(failure).getMessage())
          .join();
    }
  }

  @TempDir Path directory;

  private final List<TestProcess> processes = new ArrayList<>();
  private Peer witnessAddress;
  private Peer serverAddress;
  private TestProcess witness;
  private TestProcess server;

  @BeforeEach
  void connectTwoNodes() throws IOException {
    witnessAddress = SocketNetworkTest.findFreeAddress();
    witness = startProcess("witness", witnessAddress, witnessAddress);
    serverAddress = SocketNetworkTest.findFreeAddress();
    server = startProcess("original", serverAddress, serverAddress);
    witness.setClusterId(1);
    assertThat(witness.fetchName(serverAddress)).isEqualTo("original");
  }

  @AfterEach
  void closeEnvironments() {
    processes.forEach(process -> process.environment.close());
  }

  @Test
  void changedIdentityIsRefusedOnTheOpenConnectionAndOnLaterOnes() {
    server.setClusterId(2);

    assertThat(witness.localRefusal.join().kind()).isEqualTo(Refusal.Kind.FOREIGN_CLUSTER);
    assertThat(witness.fetchName(serverAddress)).contains("belongs to cluster 2");
  }

  @Test
  void cloneDoesNotDisplaceTheProcessThatAnswersAtItsAddress() throws IOException {
    TestProcess clone = startProcess("clone", serverAddress, SocketNetworkTest.findFreeAddress());
    Queue<Peer> disconnectedPeers = new ConcurrentLinkedQueue<>();
    witness.runOnLoop(
        () ->
            witness.messenger.addDisconnectListener(
                (peer, cause, detail) -> disconnectedPeers.add(peer)));

    while (!clone.duplicateRefusal.isDone()) {
      assertThat(clone.fetchName(witnessAddress)).isNotEqualTo("witness");
    }

    assertThat(witness.fetchName(serverAddress)).isEqualTo("original");
    assertThat(disconnectedPeers).isEmpty();
  }

  private TestProcess startProcess(String name, Peer address, Peer bindAddress) throws IOException {
    NetworkSettings settings =
        NetworkSettings.forNode(address, bindAddress, Map.of(Permission.NODE, "token"), null);
    TestProcess process =
        new TestProcess(SystemEnvironment.createForNode(settings, directory.resolve(name)), name);
    processes.add(process);
    process.runOnLoop(
        () -> {
          process.messenger = new Messenger(process.environment);
          process.messenger.serve(
              GetName.class,
              Permission.NODE,
              (peer, request) -> CompletableFuture.completedFuture(new GetName(name)));
          process.environment.getNetwork().getPeerFilter().setPolicy(process);
        });
    return process;
  }
}
