package dev.gtflow.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.transport.NetworkSettings;
import dev.gtflow.protocol.transport.TlsSettings;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsFailureTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @MessageType(id = 900)
  record Ping() implements Message {}

  @TempDir private Path directory;
  private Path certificate;
  private Path key;

  @BeforeEach
  void generateCertificate() throws IOException {
    certificate = directory.resolve("certificate.pem");
    key = directory.resolve("key.pem");
    ClusterCertificate.generate(certificate, key, List.of(LOOPBACK.getHostAddress()));
  }

  @Test
  void namesAMissingCertificateFile() throws IOException {
    Files.delete(certificate);

    assertThatThrownBy(this::createClient)
        .isInstanceOf(NoSuchFileException.class)
        .hasMessage(certificate.toString());
  }

  @Test
  void namesAMissingKeyFile() throws IOException {
    Files.delete(key);
    TlsSettings settings = new TlsSettings(certificate, certificate, key);

    assertThatThrownBy(() -> settings.createServerContext(ClientAuth.NONE))
        .isInstanceOf(NoSuchFileException.class)
        .hasMessage(key.toString());
  }

  @Test
  void reportsAPeerThatIgnoresTheHandshakeAsUnreachable() throws IOException {
    // The kernel completes the TCP handshake of a paused process too.
    try (ServerSocket pausedNode = new ServerSocket(0, 1, LOOPBACK);
        SystemEnvironment client = createClient()) {
      CompletableFuture<DisconnectCause> disconnectCause = new CompletableFuture<>();
      client
          .getMainLoop()
          .execute(
              () -> {
                Messenger messenger = new Messenger(client);
                messenger.addDisconnectListener(
                    (peer, cause, detail) -> disconnectCause.complete(cause));
                messenger.send(getAddress(pausedNode), new Ping());
              });

      assertThat(disconnectCause.join()).isEqualTo(DisconnectCause.UNREACHABLE);
    }
  }

  @Test
  void namesAnUntrustedCertificate() throws IOException {
    Path otherCertificate = directory.resolve("other.pem");
    Path otherKey = directory.resolve("other-key.pem");
    ClusterCertificate.generate(otherCertificate, otherKey, List.of(LOOPBACK.getHostAddress()));
    Peer address = findFreeAddress();
    NetworkSettings nodeSettings =
        NetworkSettings.forNode(
            address,
            address,
            Map.of(Permission.NODE, "node-token", Permission.READ, "token"),
            new TlsSettings(otherCertificate, otherCertificate, otherKey));
    try (SystemEnvironment node = SystemEnvironment.createForNode(nodeSettings, directory);
        SystemEnvironment client = createClient()) {
      CompletableFuture.runAsync(() -> new Messenger(node), node.getMainLoop()).join();
      CompletableFuture<String> disconnectDetail = new CompletableFuture<>();
      client
          .getMainLoop()
          .execute(
              () -> {
                Messenger messenger = new Messenger(client);
                messenger.addDisconnectListener(
                    (peer, cause, detail) -> disconnectDetail.complete(detail));
                messenger.send(address, new Ping());
              });

      assertThat(disconnectDetail.join()).contains("certificate is not trusted", "tls.authority");
    }
  }

  @Test
  void reportsACorruptRecordAsATransientFailure() throws IOException {
    ExecutorService forwarders = Executors.newCachedThreadPool();
    ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK);
    Peer proxyAddress = getAddress(proxy);
    Peer bindAddress = findFreeAddress();
    NetworkSettings nodeSettings =
        NetworkSettings.forNode(
            proxyAddress,
            bindAddress,
            Map.of(Permission.NODE, "node-token", Permission.READ, "token"),
            new TlsSettings(certificate, certificate, key));
    try (proxy;
        SystemEnvironment node = SystemEnvironment.createForNode(nodeSettings, directory);
        SystemEnvironment client = createClient()) {
      CompletableFuture.runAsync(
              () ->
                  new Messenger(node)
                      .serve(
                          Ping.class,
                          Permission.READ,
                          (peer, ping) -> CompletableFuture.completedFuture(ping)),
              node.getMainLoop())
          .join();
      Messenger messenger =
          CompletableFuture.supplyAsync(() -> new Messenger(client), client.getMainLoop()).join();
      Supplier<CompletableFuture<Ping>> caller =
          () ->
              CompletableFuture.supplyAsync(
                      () ->
                          messenger.call(
                              proxyAddress, new Ping(), Ping.class, TimeUnit.SECONDS.toNanos(30)),
                      client.getMainLoop())
                  .thenCompose(response -> response);
      CompletableFuture<Ping> firstResponse = caller.get();
      try (Socket clientSocket = proxy.accept();
          Socket nodeSocket = new Socket(LOOPBACK, bindAddress.port())) {
        AtomicBoolean isCorrupting = new AtomicBoolean();
        forwarders.submit(() -> forwardBytes(clientSocket, nodeSocket, () -> false));
        forwarders.submit(() -> forwardBytes(nodeSocket, clientSocket, isCorrupting::get));
        firstResponse.join();

        isCorrupting.set(true);

        assertThat(
                caller.get().handle((ping, cause) -> RequestException.from(cause).getCode()).join())
            .isEqualTo(RequestException.DISCONNECTED);
      }
    } finally {
      forwarders.shutdown();
    }
  }

  private SystemEnvironment createClient() throws IOException {
    return SystemEnvironment.createForClient(
        NetworkSettings.forClient("token", TlsSettings.forClient(certificate)), cause -> {});
  }

  private static Peer findFreeAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, LOOPBACK)) {
      return getAddress(probe);
    }
  }

  private static Peer getAddress(ServerSocket socket) {
    return new Peer(LOOPBACK.getHostAddress(), socket.getLocalPort());
  }

  /** Returns the byte count. */
  private static long forwardBytes(Socket source, Socket target, BooleanSupplier isCorrupting)
      throws IOException {
    byte[] buffer = new byte[16 << 10];
    long byteCount = 0;
    for (int length; (length = source.getInputStream().read(buffer)) > 0; byteCount += length) {
      if (isCorrupting.getAsBoolean()) {
        buffer[length - 1] ^= 1;
      }
      target.getOutputStream().write(buffer, 0, length);
    }
    return byteCount;
  }
}
