package dev.gtflow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.kafka.KafkaPort;
import dev.gtflow.kafka.KafkaSession;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.server.Node;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * A client's connection to a node's Kafka port. Like TCP, it delays messages and keeps their order.
 * Requests that were sent before the client closed it still arrive.
 */
final class KafkaLink {
  static final String TOKEN = "the-token-of-kafka-producers";
  static final short PRODUCE_VERSION = 9;

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_RARE_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** The Kafka port of one process. */
  record Port(SimulatedProcess process, EventLoop loop, CompletableFuture<KafkaPort> port) {
    static Port start(SimulatedNode target, RandomGenerator random) {
      Authenticator authenticator = target.getAuthenticator();
      SimulatedProcess process = target.getProcess();
      Node node = target.getNode();
      EventLoop loop = process.createLoop("kafka");
      return new Port(
          process,
          loop,
          CompletableFuture.supplyAsync(
              () -> new KafkaPort(node, loop, process.getMemoryBudget(), authenticator, random),
              process.getMainLoop()));
    }
  }

  private record Request(
      RequestHeader header, long sendNanos, Consumer<AbstractResponse> handler, Runnable onLoss) {}

  private final Simulator simulator;
  private final Port port;
  private final RandomGenerator random;
  private final Deque<Request> requests = new ArrayDeque<>();

  /** Completes on the port's loop, after the last message so far. */
  private CompletableFuture<KafkaSession> session;

  private long lastRequestNanos;
  private long lastResponseNanos;
  private int correlationId;
  private boolean isOpen = true;

  /** Connects and authenticates. */
  KafkaLink(Simulator simulator, Port port, RandomGenerator random, String token) {
    this.simulator = simulator;
    this.port = port;
    this.random = random;
    session =
        port.port().thenApplyAsync(each -> each.openSession(new Inbox(), "client"), port.loop());
    sendRequest(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1, unused -> {}, () -> {});
    sendRequest(
        new SaslAuthenticateRequestData().setAuthBytes(("\0any\0" + token).getBytes(UTF_8)),
        2,
        unused -> {},
        () -> {});
  }

  static ProduceRequestData createProduceRequest(
      String topic, Map<Integer, MemoryRecords> batches) {
    ProduceRequestData.TopicProduceData data =
        new ProduceRequestData.TopicProduceData().setName(topic);
    batches.forEach(
        (partition, records) ->
            data.partitionData()
                .add(
                    new ProduceRequestData.PartitionProduceData()
                        .setIndex(partition)
                        .setRecords(records)));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(5000);
    request.topicData().add(data);
    return request;
  }

  boolean isOpen() {
    return isOpen;
  }

  int getRequestCount() {
    return requests.size();
  }

  /** Calls {@code handler} with the response, or {@code onLoss} if the connection closes first. */
  void sendRequest(
      ApiMessage body, int version, Consumer<AbstractResponse> handler, Runnable onLoss) {
    RequestHeader header =
        new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "client", correlationId++);
    requests.add(new Request(header, simulator.nowNanos(), handler, onLoss));
    ByteBuffer frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version);
    sendToNode(
        each -> {
          if (each.checkRequestSize(frame.remaining())) {
            each.handleRequest(frame);
          }
        });
  }

  /** Closes the connection if its process has ended, or a request is older than {@code timeout}. */
  void checkLiveness(Duration timeout) {
    if (!port.process().isAlive()
        || (!requests.isEmpty()
            && simulator.nowNanos() - requests.element().sendNanos() > timeout.toNanos())) {
      close();
    }
  }

  void close() {
    if (isOpen) {
      isOpen = false;
      sendToNode(KafkaSession::close);
      while (!requests.isEmpty()) {
        requests.remove().onLoss().run();
      }
    }
  }

  private void sendToNode(Consumer<KafkaSession> action) {
    lastRequestNanos = drawArrivalNanos(lastRequestNanos);
    simulator.schedule(
        lastRequestNanos - simulator.nowNanos(),
        () ->
            session =
                session.thenApplyAsync(
                    each -> {
                      // A separate action, because a future would swallow an exception.
                      port.loop().execute(() -> action.accept(each));
                      return each;
                    },
                    port.loop()));
  }

  private long drawArrivalNanos(long previousNanos) {
    long delayNanos =
        random.nextLong(random.nextInt(200) == 0 ? MAX_RARE_DELAY_NANOS : MAX_DELAY_NANOS);
    return Math.max(previousNanos + 1, simulator.nowNanos() + delayNanos);
  }

  private final class Inbox implements KafkaSession.Transport {
    @Override
    public void sendResponses(List<ByteBuffer> responses) {
      responses.forEach(response -> sendToClient(() -> receiveResponse(response)));
    }

    @Override
    public void close() {
      sendToClient(KafkaLink.this::close);
    }

    private void sendToClient(Runnable action) {
      lastResponseNanos = drawArrivalNanos(lastResponseNanos);
      simulator.schedule(lastResponseNanos - simulator.nowNanos(), action);
    }

    /** The parser fails if responses come in another order than their requests. */
    private void receiveResponse(ByteBuffer response) {
      if (isOpen) {
        Request request = requests.remove();
        request.handler().accept(AbstractResponse.parseResponse(response, request.header()));
      }
    }
  }
}
