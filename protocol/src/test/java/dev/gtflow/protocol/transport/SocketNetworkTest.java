package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SocketNetworkTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Map<Permission, String> TOKENS =
      Map.of(
          Permission.NODE,
          "node-token",
          Permission.PRODUCE,
          "produce-token",
          Permission.READ,
          "read-token");

  @MessageType(id = 900)
  record Echo(Bytes payload) implements Message {}

  @MessageType(id = 901)
  record Unserved() implements Message {}

  private record Endpoint(SystemEnvironment environment, Messenger messenger) {
    CompletableFuture<Echo> call(Peer peer, Message request) {
      return CompletableFuture.supplyAsync(
              () -> messenger.call(peer, request, Echo.class, TIMEOUT_NANOS),
              environment.getMainLoop())
          .thenCompose(response -> response);
    }

    RequestException callForFailure(Peer peer, Message request) {
      return call(peer, request)
          .handle((response, failure) -> RequestException.from(failure))
          .join();
    }
  }

  @TempDir Path directory;
  private final List<SystemEnvironment> environments = new ArrayList<>();
  private final Queue<Throwable> haltCauses = new ConcurrentLinkedQueue<>();
  private final Echo greeting = new Echo(Bytes.encodeUtf8("hello"));
  private Peer address;
  private Endpoint node;

  @BeforeEach
  void startFirstNode() throws IOException {
    address = findFreeAddress();
    node = startNode(address);
  }

  @AfterEach
  void closeEnvironments() {
    environments.forEach(SystemEnvironment::close);
    assertThat(haltCauses).isEmpty();
  }

  // Netty's timer has the same duration as Connection's, so a test on sockets rarely sees it win.
  @Test
  void tlsHandlerHasNoTimerOfItsOwn() throws IOException {
    SslContext tls = SslContextBuilder.forClient().build();

    assertThat(
            Dialer.createTlsHandler(tls, ByteBufAllocator.DEFAULT, /* isNode= */ false)
                .getHandshakeTimeoutMillis())
        .isZero();
  }

  @Test
  void carriesFramesOfEverySize() throws IOException {
    Endpoint client = startClient("produce-token");
    Map<Echo, CompletableFuture<Echo>> calls = new LinkedHashMap<>();
    for (int length : new int[] {0, 1, 1023, 1024, 262_136, 262_144, 15 << 20, 7}) {
      byte[] payload = new byte[length];
      new Random(length).nextBytes(payload);
      Echo request = new Echo(Bytes.wrap(payload));
      calls.put(request, client.call(address, request));
    }
    calls.forEach((request, response) -> assertThat(response.join()).isEqualTo(request));
  }

  @Test
  void answersMoreClientsThanOnePassWritesTo() throws IOException {
    SystemEnvironment parent = startClient("produce-token").environment();
    List<Peer> clients = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      NetworkSettings settings = NetworkSettings.forClient("produce-token", null);
      startEndpoint(parent.createForChildClient(settings)).call(address, greeting).join();
      clients.add(settings.address());
    }

    CompletableFuture<Void> allSubmitted = new CompletableFuture<>();
    node.environment().getMainLoop().execute(allSubmitted::join);
    List<CompletableFuture<Echo>> responses =
        clients.stream().map(client -> node.call(client, greeting)).toList();
    allSubmitted.complete(null);

    assertThat(responses).allSatisfy(response -> assertThat(response.join()).isEqualTo(greeting));
  }

  @Test
  void refusesAnOversizedFrameAtTheSender() throws IOException {
    Echo request = new Echo(Bytes.wrap(new byte[Network.MAX_FRAME_BYTES]));
    assertThat(startClient("produce-token").callForFailure(address, request))
        .hasMessageContaining("frame limit");
  }

  @Test
  void refusesAWrongToken() throws IOException {
    RequestException failure = startClient("wrong").callForFailure(address, greeting);
    assertThat(failure.getCode()).isEqualTo(RequestException.UNAUTHENTICATED);
    assertThat(failure).hasMessageContaining("token is not valid");
  }

  @Test
  void refusesATokenWithoutThePermission() throws IOException {
    assertThat(startClient("read-token").callForFailure(address, greeting).getCode())
        .isEqualTo(RequestException.FORBIDDEN);
  }

  @Test
  void refusesAClientThatClaimsANodeAddress() throws IOException {
    Endpoint client =
        startClient(
            new NetworkSettings(
                findFreeAddress(), null, "produce-token", new Authenticator(Map.of()), null));
    assertThat(client.callForFailure(address, greeting))
        .hasMessageContaining("needs the node token");
  }

  @Test
  void reportsAnUnservedRequest() throws IOException {
    assertThat(startClient("read-token").callForFailure(address, new Unserved()).getCode())
        .isEqualTo(RequestException.UNAVAILABLE);
  }

  @Test
  void closesAConnectionThatSpeaksAnotherProtocol() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(startClient("produce-token").call(address, greeting).join()).isEqualTo(greeting);
  }

  @Test
  void tellsAnEarlierReleaseTheUpgradeStepsInItsOwnWireVersion() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      WireWriter version = new WireWriter();
      version.writeFixedInt(4);
      WireWriter hello = new WireWriter();
      hello.writeFixedInt(Integer.BYTES);
      hello.writeFixedInt(version.toBytes().computeChecksum());
      hello.writeRaw(version.toBytes());
      socket.getOutputStream().write(hello.toBytes().toArray());

      byte[] reply = socket.getInputStream().readAllBytes();

      assertThat(Bytes.wrap(reply).slice(FrameDecoder.HEADER_BYTES, Integer.BYTES))
          .isEqualTo(version.toBytes());
      assertThat(reply).asString(StandardCharsets.UTF_8).contains("stop all nodes");
    }
  }

  @Test
  void reconnectsAfterARestart() throws IOException {
    Endpoint client = startClient("produce-token");
    client.call(address, greeting).join();
    node.environment().close();
    assertThat(client.callForFailure(address, greeting).getCode())
        .isEqualTo(RequestException.DISCONNECTED);
    startNode(address);
    assertThat(client.call(address, greeting).join()).isEqualTo(greeting);
  }

  @Test
  void connectsNodesThatDialEachOtherAtOnce() throws IOException {
    Peer otherAddress = findFreeAddress();
    Endpoint other = startNode(otherAddress);
    List<CompletableFuture<Echo>> responses =
        List.of(
            node.call(otherAddress, greeting),
            other.call(address, greeting),
            node.call(address, greeting));
    assertThat(responses).allSatisfy(response -> assertThat(response.join()).isEqualTo(greeting));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesAConnectionThatOnlyTheCallerKnowsToBeClosed(boolean isClient) throws IOException {
    try (TestProxy proxy = restartNodeBehindProxy()) {
      Endpoint caller = isClient ? startClient("produce-token") : startNode(findFreeAddress());
      caller.call(address, greeting).join();

      proxy.resetCallers();

      assertThat(measureUntilResponse(caller)).isLessThan(Duration.ofSeconds(2));
    }
  }

  @Test
  void redialsASilentConnection() throws IOException {
    try (TestProxy proxy = restartNodeBehindProxy()) {
      Endpoint client = startClient("produce-token");
      client.call(address, greeting).join();

      proxy.silenceConnections();

      assertThat(measureUntilResponse(client)).isLessThan(Duration.ofSeconds(6));
    }
  }

  @Test
  void keepsTheConnectionToAPausedNode() throws IOException, InterruptedException {
    Endpoint client = startClient("produce-token");
    client.call(address, greeting).join();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Void> pause = new CompletableFuture<>();
    node.environment()
        .getMainLoop()
        .execute(
            () -> {
              pause.complete(null);
              resumption.join();
            });
    pause.join();

    CompletableFuture<Echo> response = client.call(address, greeting);
    Thread.sleep(4500);
    resumption.complete(null);

    assertThat(response.join()).isEqualTo(greeting);
  }

  @Test
  void opensNoConnectionAfterAMessageThatNeedsNoResponse()
      throws IOException, InterruptedException {
    try (TestProxy proxy = restartNodeBehindProxy()) {
      NetworkSettings settings = NetworkSettings.forClient("produce-token", null);
      startClient(settings).call(address, greeting).join();

      // The last message is the client's response.
      node.call(settings.address(), greeting).join();
      Thread.sleep(3500);

      assertThat(proxy.getConnectionCount()).isOne();
    }
  }

  private Duration measureUntilResponse(Endpoint caller) {
    long startNanos = System.nanoTime();
    boolean hasResponse = false;
    while (!hasResponse) {
      hasResponse =
          caller.call(address, greeting).handle((echo, failure) -> failure == null).join();
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private TestProxy restartNodeBehindProxy() throws IOException {
    node.environment().close();
    TestProxy proxy = new TestProxy(address.port());
    node = startNode(proxy.getAddress(), address);
    address = proxy.getAddress();
    return proxy;
  }

  private Endpoint startNode(Peer peer) throws IOException {
    return startNode(peer, peer);
  }

  private Endpoint startNode(Peer peer, Peer bindAddress) throws IOException {
    NetworkSettings settings = NetworkSettings.forNode(peer, bindAddress, TOKENS, null);
    return startEndpoint(
        SystemEnvironment.createForNode(settings, directory.resolve("node-" + peer.port())));
  }

  private Endpoint startClient(String token) throws IOException {
    return startClient(NetworkSettings.forClient(token, null));
  }

  private Endpoint startClient(NetworkSettings settings) throws IOException {
    return startEndpoint(SystemEnvironment.createForClient(settings, haltCauses::add));
  }

  private Endpoint startEndpoint(SystemEnvironment environment) {
    environments.add(environment);
    return CompletableFuture.supplyAsync(
            () -> {
              Messenger messenger = new Messenger(environment);
              messenger.serve(
                  Echo.class,
                  Permission.PRODUCE,
                  (peer, request) -> CompletableFuture.completedFuture(request));
              return new Endpoint(environment, messenger);
            },
            environment.getMainLoop())
        .join();
  }

  static Peer findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Peer("127.0.0.1", socket.getLocalPort());
    }
  }
}
