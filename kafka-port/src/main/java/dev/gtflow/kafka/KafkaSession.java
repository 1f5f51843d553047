package dev.gtflow.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.server.access.Caller;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of one connection: authentication, and then requests, which are served
 * concurrently and answered in order. As in Kafka, a violation closes the connection.
 */
public final class KafkaSession {
  private static final String MECHANISM = "PLAIN";
  private static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;
  private static final int MAX_CONTROL_REQUEST_BYTES = 64 << 10;
  private static final int MAX_PENDING_REQUEST_COUNT = 16;
  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final int MAX_CLIENT_ID_LENGTH = 64;
  private static final long AUTHENTICATION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Kafka's default of {@code connections.max.idle.ms}; the Java client closes before that. */
  private static final long IDLE_TIMEOUT_NANOS = MINUTES.toNanos(10);

  /** The connection. Its messages have no length prefix. */
  public interface Transport {
    /** Afterwards, {@link #hasCapacity} may be true again. */
    void sendResponses(List<ByteBuffer> responses);

    /** Closes the connection after the responses that it can send at once. */
    void close();
  }

  private sealed interface State {
    record AwaitingHandshake() implements State {}

    /** After version 0 of the handshake, the credentials come without a request around them. */
    record AwaitingCredentials(boolean isRaw) implements State {}

    record Authenticated(Principal principal) implements State {}

    record Closed() implements State {}
  }

  private static final class PendingResponse {
    final RequestHeader header;
    @Nullable ByteBuffer encoded;

    /** Runs once, when all earlier responses are sent. */
    Runnable deferredAction = () -> {};

    PendingResponse(RequestHeader header) {
      this.header = header;
    }

    void setBody(ApiMessage body) {
      encoded = Protocol.encodeResponse(header, body, header.apiVersion());
    }
  }

  private final KafkaPort port;
  private final Transport transport;
  private final String clientHost;
  private final ProduceHandler producer;
  private final Deque<PendingResponse> responses = new ArrayDeque<>();
  private State state = new State.AwaitingHandshake();
  private String clientName;
  private long deadlineNanos;

  /**
   * Whether the client states its software, as Kafka's protocol has since 2019. kafkajs does not.
   * If one of its requests fails, it repeats only those to brokers that have not yet answered, and
   * so loses a partition that has moved to one that has. It needs one leader for all partitions.
   */
  private boolean supportsSeveralLeaders;

  KafkaSession(KafkaPort port, Transport transport, String clientHost) {
    this.port = port;
    this.transport = transport;
    this.clientHost = clientHost;
    clientName = "kafka:" + clientHost;
    producer = new ProduceHandler(port, this::sendResponses);
    deadlineNanos = port.loop.nowNanos() + AUTHENTICATION_TIMEOUT_NANOS;
  }

  /** Returns false while the transport should read no further request. */
  public boolean hasCapacity() {
    return !(state instanceof State.Closed)
        && responses.size() < MAX_PENDING_REQUEST_COUNT
        && producer.getPendingBytes() < MAX_PENDING_BYTES;
  }

  /** Returns true if the next request may have {@code byteCount}, and otherwise closes. */
  public boolean checkRequestSize(int byteCount) {
    boolean isAuthenticated = state instanceof State.Authenticated;
    int maxBytes = isAuthenticated ? BatchDecoder.MAX_BATCH_BYTES : MAX_UNAUTHENTICATED_BYTES;
    if (byteCount > 0 && byteCount <= maxBytes) {
      return true;
    }
    refuseConnection(
        "a request has %d bytes, and the limit is %d%s"
            .formatted(byteCount, maxBytes, isAuthenticated ? "" : "; check security.protocol"));
    return false;
  }

  /** Serves one request, and does not retain {@code frame}. */
  public void handleRequest(ByteBuffer frame) {
    if (state instanceof State.Closed) {
      return;
    }
    try {
      if (state instanceof State.AwaitingCredentials credentials && credentials.isRaw()) {
        acceptRawCredentials(frame);
      } else {
        dispatchRequest(frame);
      }
    } catch (RuntimeException e) {
      // Kafka's parsers report malformed input by many unchecked exceptions.
      refuseConnection(e.getMessage() == null ? e.toString() : e.getMessage());
    }
    sendResponses();
  }

  /** Ends the session, also after the client has closed its connection. */
  public void close() {
    if (!(state instanceof State.Closed)) {
      state = new State.Closed();
      port.removeSession(this);
      producer.abortRequests("the connection is closed");
      responses.clear();
      transport.close();
    }
  }

  void refuseConnection(String message) {
    port.reportRefusal(clientName, message);
    sendResponses();
    close();
  }

  /** A closed connection makes a client ask for new metadata, and so leave an isolated node. */
  void reviewConnection(boolean isNodeConnected) {
    if (!isNodeConnected
        || port.loop.nowNanos() >= deadlineNanos
        || (state instanceof State.Authenticated authenticated
            && !port.authenticator.isValid(authenticated.principal()))) {
      close();
    } else {
      producer.expireRequests();
      sendResponses();
    }
  }

  private void dispatchRequest(ByteBuffer frame) {
    RequestHeader header = RequestHeader.parse(frame);
    if (header.apiKey() != ApiKeys.PRODUCE && frame.remaining() > MAX_CONTROL_REQUEST_BYTES) {
      throw new InvalidRequestException(
          "a request " + header.apiKey() + " has over " + MAX_CONTROL_REQUEST_BYTES + " bytes");
    }
    PendingResponse response = new PendingResponse(header);
    responses.add(response);
    if (header.apiKey() == ApiKeys.API_VERSIONS) {
      supportsSeveralLeaders = header.apiVersion() >= 3;
      // Every client can read version 0, and then repeats its request with a version from it.
      boolean isKnown = Protocol.isAnnounced(header);
      response.encoded =
          Protocol.encodeResponse(
              header,
              Protocol.describeVersions(isKnown ? Errors.NONE : Errors.UNSUPPORTED_VERSION),
              isKnown ? header.apiVersion() : 0);
      return;
    }
    if (!header.isApiVersionSupported()) {
      throw new InvalidRequestException(
          "version %d of %s is not supported".formatted(header.apiVersion(), header.apiKey()));
    }
    if (state instanceof State.Authenticated authenticated) {
      deadlineNanos = port.loop.nowNanos() + IDLE_TIMEOUT_NANOS;
      serveRequest(
          Caller.of(authenticated.principal(), port.authenticator),
          parseRequest(header, frame),
          response);
    } else if (state instanceof State.AwaitingHandshake
        && header.apiKey() == ApiKeys.SASL_HANDSHAKE) {
      acceptHandshake((SaslHandshakeRequest) parseRequest(header, frame), response);
    } else if (state instanceof State.AwaitingCredentials
        && header.apiKey() == ApiKeys.SASL_AUTHENTICATE) {
      acceptCredentials((SaslAuthenticateRequest) parseRequest(header, frame), response);
    } else {
      throw new InvalidRequestException(
          "the client is not authenticated; use SASL/PLAIN with a token as the password");
    }
  }

  private static AbstractRequest parseRequest(RequestHeader header, ByteBuffer body) {
    return AbstractRequest.parseRequest(
            header.apiKey(), header.apiVersion(), Protocol.createReader(body))
        .request;
  }

  private void acceptHandshake(SaslHandshakeRequest request, PendingResponse response) {
    boolean isPlain = request.data().mechanism().equals(MECHANISM);
    response.setBody(
        new SaslHandshakeResponseData()
            .setErrorCode((isPlain ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code())
            .setMechanisms(List.of(MECHANISM)));
    if (!isPlain) {
      throw new InvalidRequestException("the SASL mechanism must be " + MECHANISM);
    }
    String clientId = response.header.clientId().replaceAll("[^\\w.-]", "_");
    clientName =
        "kafka:%s@%s"
            .formatted(
                clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH)),
                clientHost);
    state = new State.AwaitingCredentials(request.version() == 0);
  }

  private void acceptCredentials(SaslAuthenticateRequest request, PendingResponse response) {
    if (!tryAuthenticate(ByteBuffer.wrap(request.data().authBytes()))) {
      response.setBody(
          new SaslAuthenticateResponseData()
              .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
              .setErrorMessage(Authenticator.INVALID_TOKEN_MESSAGE));
      throw new InvalidRequestException(Authenticator.INVALID_TOKEN_MESSAGE);
    }
    response.setBody(new SaslAuthenticateResponseData());
  }

  private void acceptRawCredentials(ByteBuffer credentials) {
    if (!tryAuthenticate(credentials)) {
      throw new InvalidRequestException(Authenticator.INVALID_TOKEN_MESSAGE);
    }
    transport.sendResponses(List.of(ByteBuffer.allocate(0)));
  }

  /**
   * Reads the message of RFC 4616, whose third field is the password.
   *
   * @throws RequestException if this node cannot tell yet. Clients retry after a closed connection,
   *     but not after a failed authentication
   */
  private boolean tryAuthenticate(ByteBuffer credentials) {
    String[] fields = UTF_8.decode(credentials).toString().split("\0", -1);
    Optional<Principal> principal =
        fields.length == 3
            ? port.authenticator.authenticateBearer(fields[2].strip())
            : Optional.empty();
    principal.ifPresent(
        known -> {
          state = new State.Authenticated(known);
          deadlineNanos = port.loop.nowNanos() + IDLE_TIMEOUT_NANOS;
        });
    return principal.isPresent();
  }

  private void serveRequest(Caller caller, AbstractRequest request, PendingResponse response) {
    if (request instanceof ProduceRequest produce && produce.acks() == 0) {
      // Such a request has no response, so only this can tell the client.
      throw new InvalidRequestException(
          "acks=0 is refused; set enable.idempotence=true and acks=all");
    }
    if (!Protocol.isAnnounced(response.header)) {
      refuseRequest(request, Errors.UNSUPPORTED_VERSION, response);
    } else if (request instanceof ProduceRequest produce) {
      producer.handleRequest(caller, clientName, produce.data(), response::setBody);
    } else if (request instanceof MetadataRequest metadata) {
      // Behind a slow request, it would arrive after newer metadata from another node. librdkafka
      // can then stay with a dead leader for good.
      response.deferredAction = () -> describeCluster(caller, metadata, response);
    } else if (request instanceof InitProducerIdRequest init) {
      if (init.data().transactionalId() == null) {
        response.setBody(new InitProducerIdResponseData().setProducerId(port.drawProducerId()));
      } else {
        refuseRequest(request, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, response);
      }
    } else if (request instanceof FindCoordinatorRequest find) {
      // After any other error, librdkafka keeps asking.
      boolean isTransactional =
          find.data().keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id();
      refuseRequest(
          request,
          isTransactional
              ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED
              : Errors.GROUP_AUTHORIZATION_FAILED,
          response);
    } else {
      boolean isRead =
          request.apiKey() == ApiKeys.FETCH || request.apiKey() == ApiKeys.LIST_OFFSETS;
      refuseRequest(
          request,
          isRead ? Errors.TOPIC_AUTHORIZATION_FAILED : Errors.ILLEGAL_SASL_STATE,
          response);
    }
  }

  private void refuseRequest(AbstractRequest request, Errors error, PendingResponse response) {
    String message =
        "gtflow serves only producers without transactions, and not this request "
            + request.apiKey();
    port.reportRefusal(clientName, message);
    AbstractResponse refusal = request.getErrorResponse(error.exception(message));
    response.setBody(refusal.data());
  }

  private void describeCluster(Caller caller, MetadataRequest request, PendingResponse response) {
    Optional<String> singleLeaderKey =
        supportsSeveralLeaders ? Optional.empty() : Optional.of(clientName);
    port.mainLoop.execute(
        () -> {
          Optional<MetadataResponseData> description =
              port.isConnected()
                  ? port.metadata.describeCluster(caller, request, singleLeaderKey)
                  : Optional.empty();
          port.loop.execute(
              () -> {
                description.ifPresentOrElse(response::setBody, this::close);
                sendResponses();
              });
        });
  }

  private void sendResponses() {
    List<ByteBuffer> ready = new ArrayList<>();
    while (!responses.isEmpty() && responses.element().encoded != null) {
      ready.add(responses.remove().encoded);
    }
    if (!ready.isEmpty()) {
      transport.sendResponses(ready);
    }
    PendingResponse next = responses.peek();
    if (next != null) {
      next.deferredAction.run();
      next.deferredAction = () -> {};
    }
  }
}
