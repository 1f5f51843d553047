package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that echoes frames while its sockets move between loops. */
@Timeout(120)
class SocketLoopTest {
  private static final Map<Permission, String> TOKENS =
      Map.of(Permission.NODE, "node-token", Permission.PRODUCE, "produce-token");
  private static final Bytes FILLER = createFiller();

  /** The documented thresholds. They are no references, so that changing one fails a test. */
  private static final long BUSY_BYTES_PER_PERIOD = 60 << 20;

  private static final int IDLE_PERIOD_COUNT = 20;

  @TempDir Path directory;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Queue<Throwable> haltCauses = new ConcurrentLinkedQueue<>();
  private final Random random = new Random(1);
  private @Nullable TlsSettings tls;
  private Peer address;
  private Endpoint node;
  private long nowNanos;
  private long mainCpuNanos;
  private long workBytes;
  private long workBytesPerPeriod = BUSY_BYTES_PER_PERIOD - 1;

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(endpoint -> endpoint.environment.close());
    assertThat(haltCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesStayCompleteAndInOrderWhileSocketsMove(boolean hasTls) throws Exception {
    startNode(hasTls);
    List<Endpoint> clients = List.of(connectClient(), connectClient());
    List<SocketLoop> loops = createLoops();

    for (int round = 0; round < 100; round++) {
      List<List<Bytes>> frames = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        frames.add(createFrame(8 * round + index, random.nextInt(1 << random.nextInt(1, 22))));
      }
      clients.forEach(client -> client.sendFrames(frames));
      for (List<Bytes> frame : frames) {
        moveSockets(loops.get(random.nextInt(loops.size())));
        for (Endpoint client : clients) {
          assertThat(client.frames.take()).isEqualTo(Bytes.concatenate(frame));
        }
      }
    }

    assertThat(node.disconnects).isEmpty();
    assertThat(node.compute(() -> node.network.getSentByteCount())).isGreaterThan(100 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outputThatWaitsForAFullSocketFollowsItsMove(boolean hasTls) throws Exception {
    startNode(hasTls);
    Endpoint client = connectClient();
    CompletableFuture<Void> resumption = client.pauseMainLoop();
    List<Bytes> frame = createFrame(1, FILLER.length());
    Peer clientAddress = client.network.getLocalPeer();
    node.run(
        () ->
            Stream.generate(() -> frame)
                .limit(8)
                .forEach(parts -> node.network.send(clientAddress, parts, false)));
    assertThat(node.compute(() -> node.network.getQueuedBytes(clientAddress))).isPositive();

    moveSockets(node.compute(node.network::createIoLoop));
    Thread.sleep(200);
    resumption.complete(null);

    for (int index = 0; index < 8; index++) {
      assertThat(client.frames.take()).isEqualTo(Bytes.concatenate(frame));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothSidesNoticeACloseDuringAMove(boolean hasTls) throws Exception {
    startNode(hasTls);
    List<SocketLoop> loops = createLoops();
    for (int round = 0; round < 40; round++) {
      Endpoint client = connectClient();
      moveSockets(loops.get(round % loops.size()));
      client.exchangeFrame(1);
      SocketLoop target = loops.get((round + 1) % loops.size());

      if (round % 2 == 0) {
        node.run(
            () -> {
              node.network.listConnections().forEach(each -> each.moveSocket(target));
              node.network.closeConnection(client.network.getLocalPeer());
            });
      } else {
        CompletableFuture<Void> resumption = node.pauseMainLoop();
        node.environment
            .getMainLoop()
            .execute(() -> node.network.listConnections().forEach(each -> each.moveSocket(target)));
        client.run(() -> client.network.closeConnection(address));
        resumption.complete(null);
      }

      assertThat(node.disconnects.take()).isEqualTo(client.network.getLocalPeer());
      assertThat(client.disconnects.take()).isEqualTo(address);
      client.environment.close();
    }
  }

  @Test
  void anIoLoopStopsReadingWhileTheMainLoopIsBlocked() throws Exception {
    startNode(/* hasTls= */ false);
    Endpoint client = connectClient();
    moveSockets(node.compute(node.network::createIoLoop));
    client.exchangeFrame(1);
    CompletableFuture<Void> resumption = node.pauseMainLoop();

    client.sendFrames(Stream.generate(() -> createFrame(0, 1 << 20)).limit(24).toList());
    Thread.sleep(500);
    long receivedBytes = node.network.getReceivedByteCount();
    resumption.complete(null);

    assertThat(receivedBytes).isLessThan(8 << 20);
    for (int index = 0; index < 24; index++) {
      assertThat(client.frames.take().length()).isGreaterThan(1 << 20);
    }
  }

  @Test
  void closingTheNodeClosesTheSocketsOfItsIoLoops() throws Exception {
    startNode(/* hasTls= */ false);
    Endpoint client = connectClient();
    moveSockets(node.compute(node.network::createIoLoop));
    client.exchangeFrame(1);

    node.environment.close();

    assertThat(client.disconnects.take()).isEqualTo(address);
  }

  @Test
  void busySocketsLeaveABusyMainLoopAndReturnWhenItIsIdle() throws Exception {
    startNode(/* hasTls= */ false);
    List<Endpoint> clients = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      clients.add(connectClient());
    }
    Thread mainThread = node.compute(Thread::currentThread);
    SocketBalancer balancer =
        node.network.createBalancer(
            2, thread -> thread == mainThread ? mainCpuNanos : 0, () -> workBytes);

    runPeriods(balancer, clients, 4, 0.9);
    assertThat(listSocketLoops()).allMatch(SocketLoop::isMainLoop);

    workBytesPerPeriod = BUSY_BYTES_PER_PERIOD;
    runPeriods(balancer, clients, 4, 0.49);
    assertThat(listSocketLoops()).allMatch(SocketLoop::isMainLoop);

    runPeriods(balancer, clients, 1, 0.51);
    assertThat(listSocketLoops()).allMatch(SocketLoop::isMainLoop);
    runPeriods(balancer, clients, 1, 0.51);
    assertThat(listSocketLoops()).anyMatch(SocketLoop::isMainLoop);
    assertThat(listSocketLoops().stream().distinct()).hasSize(3);

    runPeriods(balancer, clients, IDLE_PERIOD_COUNT + 1, 0.31);
    runPeriods(balancer, clients, IDLE_PERIOD_COUNT - 1, 0.29);
    assertThat(listSocketLoops().stream().distinct()).hasSize(3);
    runPeriods(balancer, clients, 2, 0.29);
    assertThat(listSocketLoops()).allMatch(SocketLoop::isMainLoop);
  }

  private void runPeriods(
      SocketBalancer balancer, List<Endpoint> clients, int periodCount, double mainShare)
      throws InterruptedException {
    for (int period = 0; period < periodCount; period++) {
      for (Endpoint client : clients) {
        client.exchangeFrame(100_000);
      }
      workBytes += workBytesPerPeriod;
      nowNanos += SocketBalancer.PERIOD_NANOS;
      mainCpuNanos += (long) (mainShare * SocketBalancer.PERIOD_NANOS);
      node.run(() -> balancer.sampleIfDue(nowNanos));
    }
  }

  private List<SocketLoop> listSocketLoops() {
    return node.compute(
        () -> node.network.listConnections().stream().map(Connection::getSocketLoop).toList());
  }

  private List<SocketLoop> createLoops() {
    SocketNetwork network = node.network;
    return node.compute(
        () -> List.of(network.getMainSocketLoop(), network.createIoLoop(), network.createIoLoop()));
  }

  private void moveSockets(SocketLoop target) {
    node.run(() -> node.network.listConnections().forEach(each -> each.moveSocket(target)));
  }

  private void startNode(boolean hasTls) throws Exception {
    tls = hasTls ? createCertificate() : null;
    address = SocketNetworkTest.findFreeAddress();
    node =
        new Endpoint(
            SystemEnvironment.createForNode(
                NetworkSettings.forNode(address, address, TOKENS, tls),
                directory.resolve("node"),
                haltCauses::add));
  }

  private Endpoint connectClient() throws IOException, InterruptedException {
    TlsSettings clientTls = tls == null ? null : TlsSettings.forClient(tls.authorityFile());
    Endpoint client =
        new Endpoint(
            SystemEnvironment.createForClient(
                NetworkSettings.forClient("produce-token", clientTls), haltCauses::add));
    client.exchangeFrame(1);
    return client;
  }

  /** The JDK has no public API for this. */
  private TlsSettings createCertificate() throws Exception {
    Path storeFile = directory.resolve("store.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    List<String> command = new ArrayList<>(List.of(keytool, "-keystore", storeFile.toString()));
    command.addAll(
        List.of("-genkeypair -keyalg EC -alias node -dname CN=node -storepass secret".split(" ")));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    Path certificate = writePemFile("CERTIFICATE", store.getCertificate("node").getEncoded());
    Path key = writePemFile("PRIVATE KEY", store.getKey("node", password).getEncoded());
    return new TlsSettings(certificate, certificate, key);
  }

  private Path writePemFile(String label, byte[] content) throws IOException {
    return Files.writeString(
        directory.resolve(label + ".pem"),
        "-----BEGIN %1$s-----%n%2$s%n-----END %1$s-----%n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }

  private static List<Bytes> createFrame(int number, int fillerBytes) {
    WireWriter header = new WireWriter();
    header.writeByte(Network.KEEPALIVE_FRAME_TYPE + 1);
    header.writeFixedInt(number);
    return List.of(header.toBytes(), FILLER.slice(0, fillerBytes));
  }

  private static Bytes createFiller() {
    byte[] filler = new byte[3 << 20];
    new Random(1).nextBytes(filler);
    return Bytes.wrap(filler);
  }

  /** A node echoes its frames, and a client collects them. */
  private final class Endpoint implements Network.Receiver {
    final SystemEnvironment environment;
    final SocketNetwork network;
    final BlockingQueue<Bytes> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnects = new LinkedBlockingQueue<>();

    Endpoint(SystemEnvironment environment) {
      this.environment = environment;
      network = (SocketNetwork) environment.getNetwork();
      endpoints.add(this);
      run(() -> network.setReceiver(this));
    }

    @Override
    public boolean onFrame(Peer sender, Principal principal, Bytes frame) {
      environment.getMainLoop().checkCurrentThread();
      if (sender.isClient()) {
        network.send(sender, List.of(frame), /* isUrgent= */ false);
      } else {
        frames.add(frame);
      }
      return true;
    }

    @Override
    public void onDisconnect(Peer peer, DisconnectCause cause, String detail) {
      environment.getMainLoop().checkCurrentThread();
      disconnects.add(peer);
    }

    void sendFrames(List<List<Bytes>> sentFrames) {
      run(() -> sentFrames.forEach(parts -> network.send(address, parts, /* isUrgent= */ false)));
    }

    void exchangeFrame(int fillerBytes) throws InterruptedException {
      List<Bytes> frame = createFrame(0, fillerBytes);
      sendFrames(List.of(frame));
      assertThat(frames.take()).isEqualTo(Bytes.concatenate(frame));
    }

    /** Blocks the main loop until the result is completed. */
    CompletableFuture<Void> pauseMainLoop() {
      CompletableFuture<Void> paused = new CompletableFuture<>();
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      environment
          .getMainLoop()
          .execute(
              () -> {
                paused.complete(null);
                resumption.join();
              });
      paused.join();
      return resumption;
    }

    void run(Runnable action) {
      CompletableFuture.runAsync(action, environment.getMainLoop()).join();
    }

    <T> T compute(Supplier<T> action) {
      return CompletableFuture.supplyAsync(action, environment.getMainLoop()).join();
    }
  }
}
