package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.DisconnectListener;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed messages and requests over a {@link Network}. One per process; main loop only. Messages may
 * be lost, duplicated or reordered. No handler or future runs inside {@link #send} or {@link
 * #call}.
 *
 * <p>A frame is a varint type, a varint call identifier (0 if no response is expected) and the
 * record in its {@link WireFormat}.
 */
public final class Messenger {
  private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);
  private static final int RESPONSE_TYPE = 0;
  private static final int FAILURE_TYPE = 1;

  /**
   * Precedes the type of a frame whose {@link FormatLevel} is above the minimum, and that level.
   */
  private static final int LEVEL_PREFIX = 99;

  private static final long NO_CALL = 0;

  private record Failure(String code, String message) {}

  private interface Dispatcher {
    void dispatch(Peer sender, long callId, Object message);
  }

  private record Handler(Class<?> type, Permission required, Dispatcher dispatcher) {}

  private final Environment environment;
  private final EventLoop loop;
  private final Network network;
  private final PendingCalls calls;
  private final Map<Integer, Handler> handlers = new HashMap<>();
  private final List<DisconnectListener> disconnectListeners = new ArrayList<>();
  private final FrameReceiver receiver = new FrameReceiver();
  private final FrameCounters sentFrames = new FrameCounters("sent");
  private final FrameCounters receivedFrames = new FrameCounters("received");
  private FrameRouter router = FrameRouter.NONE;
  private Route inboundRoute = Route.DIRECT;
  private Principal inboundPrincipal = Principal.NODE;
  private MessageAuthorizer authorizer = MessageAuthorizer.NO_SCOPED_TOKENS;
  private Predicate<Peer> isOfOtherHistory = peer -> false;
  private IntSupplier featureLevel = () -> FormatLevel.MIN_RUNNING;

  public Messenger(Environment environment) {
    this.environment = environment;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    calls = new PendingCalls(loop, environment.createRandom());
    network.setReceiver(receiver);
  }

  /** Sets the source of the {@link FormatLevel} of frames for other nodes. */
  public void setFeatureLevel(IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
  }

  /** Exports the frames by kind, and the network's writes, reads and connections. */
  public void registerMetrics(Metrics metrics) {
    metrics.addCollector(sentFrames::collectSamples);
    metrics.addCollector(receivedFrames::collectSamples);
    metrics.gauge(
        "gtflow_network_writes",
        "Socket writes since the node started.",
        () -> (double) network.getWriteCount());
    metrics.gauge(
        "gtflow_network_reads",
        "Socket reads since the node started.",
        () -> (double) network.getReadCount());
    metrics.gauge(
        "gtflow_network_connections",
        "Nodes and clients that have a connection, or are getting one.",
        () -> network.listPeers().size());
  }

  public Peer getLocalPeer() {
    return network.getLocalPeer();
  }

  /** See {@link Network#getLastReceiveNanos}. */
  public long getLastReceiveNanos(Peer peer) {
    return peer.equals(getLocalPeer()) ? loop.nowNanos() : network.getLastReceiveNanos(peer);
  }

  /** Returns the number of clients from which bytes have arrived within {@code maxAgeNanos}. */
  public int countActiveClients(long maxAgeNanos) {
    long oldestNanos = loop.nowNanos() - maxAgeNanos;
    return (int)
        network.listPeers().stream()
            .filter(peer -> peer.isClient() && network.getLastReceiveNanos(peer) >= oldestNanos)
            .count();
  }

  /** See {@link Network#getQueuedBytes}. Retransmitting is useless while this is positive. */
  public long getQueuedBytes(Peer peer) {
    return network.getQueuedBytes(peer);
  }

  /** Like {@link #getQueuedBytes}, with the queue of the first relay towards {@code peer}. */
  public long getRoutedQueuedBytes(Peer peer) {
    return network.getQueuedBytes(peer) + router.getQueuedBytes(peer);
  }

  /** See {@link FrameRouter#isRelayed}. */
  public boolean isRelayed(Peer peer, long byteCount) {
    return router.isRelayed(peer, byteCount);
  }

  /** Returns whether small frames to {@code peer} are relayed, and it has no connection. */
  public boolean isOnlyRelayed(Peer peer) {
    return router.isRelayed(peer, 0) && getLastReceiveNanos(peer) == Network.NEVER;
  }

  /** See {@link FrameRouter#getRerouteNanos}. */
  public long getRerouteNanos() {
    return router.getRerouteNanos();
  }

  /** See {@link Network#getConnectNanos}. Frames that were sent earlier may be lost. */
  public long getConnectNanos(Peer peer) {
    return network.getConnectNanos(peer);
  }

  /** See {@link Network#isCongested}. */
  public boolean isCongested(Peer peer) {
    return network.isCongested(peer);
  }

  /**
   * Closes the connection to {@code peer} if no call waits and nothing arrived for {@code
   * idleNanos}.
   */
  public void closeIdleConnection(Peer peer, long idleNanos) {
    long lastReceiveNanos = getLastReceiveNanos(peer);
    if (lastReceiveNanos != Network.NEVER
        && lastReceiveNanos <= loop.nowNanos() - idleNanos
        && !calls.hasCallTo(peer)) {
      network.closeConnection(peer);
    }
  }

  /** See {@link Network#expectInput}. */
  public Cancellable expectInput() {
    return network.expectInput();
  }

  /** Reads the next input without delay, even if the process polls its sockets. */
  public void expectReply() {
    network.expectInput().cancel();
  }

  public Cancellable addDisconnectListener(DisconnectListener listener) {
    disconnectListeners.add(listener);
    return () -> disconnectListeners.remove(listener);
  }

  /** Sets the only handler of a one-way message type. Without a handler, messages are dropped. */
  public <M extends Message> void subscribe(
      Class<M> type, Permission required, BiConsumer<Peer, M> handler) {
    register(
        new Handler(
            type,
            required,
            (sender, callId, message) -> handler.accept(sender, type.cast(message))));
  }

  /**
   * Sets the only handler of a request type. Its future may complete on any loop. A {@link
   * RequestException} that it throws or completes with reaches the caller.
   */
  public <M extends Message> void serve(
      Class<M> type,
      Permission required,
      BiFunction<Peer, M, CompletableFuture<? extends Record>> handler) {
    boolean isUrgent = TypeInfo.of(type).urgent();
    Dispatcher dispatcher =
        (sender, callId, request) -> {
          Route route = inboundRoute;
          CompletableFuture<? extends Record> result;
          try {
            result = handler.apply(sender, type.cast(request));
          } catch (RequestException e) {
            result = CompletableFuture.failedFuture(e);
          }
          Executor executor = result.isDone() ? Runnable::run : loop;
          Futures.onCompletion(
              result,
              (response, failure) -> respond(sender, callId, response, failure, isUrgent, route),
              executor);
        };
    register(new Handler(type, required, dispatcher));
  }

  public void send(Peer peer, Message message) {
    send(peer, message, Route.DIRECT);
  }

  /** Each relay on {@code route} adds a few milliseconds. A large frame is sent directly. */
  public void send(Peer peer, Message message, Route route) {
    TypeInfo type = TypeInfo.of(message.getClass());
    transmit(peer, type.id(), NO_CALL, message, type.urgent(), route);
  }

  /**
   * Sends each of {@code messages} to the node with the same index in {@code peers}. Their first
   * {@code commonCount} components must be equal, and relays carry those once for each cell.
   */
  public <M extends Message> void sendMulticast(
      List<Peer> peers, List<M> messages, int commonCount, Route route) {
    BitSet takenMask =
        route == Route.DIRECT || messages.isEmpty() || getRerouteNanos() == 0
            ? new BitSet()
            : forwardMulticast(peers, messages, commonCount, route);
    for (int index = takenMask.nextClearBit(0);
        index < peers.size();
        index = takenMask.nextClearBit(index + 1)) {
      send(peers.get(index), messages.get(index), route);
    }
  }

  /** Returns the route of the message whose handler is running, which a reply should take too. */
  public Route getInboundRoute() {
    return inboundRoute;
  }

  /** Refuses the messages of the matching peers, except {@link MessageType#crossesHistories}. */
  public void setHistoryFilter(Predicate<Peer> isOfOtherHistory) {
    this.isOfOtherHistory = isOfOtherHistory;
  }

  /** Returns the sender's token while the handler of its message runs. */
  public Principal getInboundPrincipal() {
    return inboundPrincipal;
  }

  public void setAuthorizer(MessageAuthorizer authorizer) {
    this.authorizer = authorizer;
  }

  /** Returns the types that have a handler, and need no node token. */
  public List<Class<?>> listClientMessageTypes() {
    return handlers.values().stream()
        .filter(handler -> handler.required() != Permission.NODE)
        .<Class<?>>map(Handler::type)
        .toList();
  }

  public void setRouter(FrameRouter router) {
    this.router = router;
  }

  /** Handles a frame that the router has received from the node at {@code origin}. */
  public void deliverForwardedFrame(Peer origin, Bytes frame, Route route) {
    inboundRoute = route;
    try {
      receiver.onFrame(origin, Principal.NODE, frame);
    } finally {
      inboundRoute = Route.DIRECT;
    }
  }

  /** Fails the relayed calls to a process that has ended, since no disconnection will. */
  public void failRelayedCalls(Peer peer) {
    loop.execute(
        () ->
            calls.failRelayed(
                peer, new RequestException(RequestException.DISCONNECTED, peer + " is down")));
  }

  /**
   * Sends a request once. The future completes on the main loop, with a record of exactly {@code
   * responseType} or with a {@link RequestException}.
   */
  public <R extends Record> CompletableFuture<R> call(
      Peer peer, Message request, Class<R> responseType, long timeoutNanos) {
    return call(peer, request, responseType, timeoutNanos, Route.DIRECT);
  }

  /** The response takes {@code route} too, unless it is large. */
  public <R extends Record> CompletableFuture<R> call(
      Peer peer, Message request, Class<R> responseType, long timeoutNanos, Route route) {
    TypeInfo type = TypeInfo.of(request.getClass());
    CompletableFuture<R> future = new CompletableFuture<>();
    long callId =
        calls.add(
            peer,
            route != Route.DIRECT && isRelayed(peer, 0),
            request.getClass(),
            responseType,
            future,
            timeoutNanos);
    transmit(peer, type.id(), callId, request, type.urgent(), route);
    return future;
  }

  private void register(Handler handler) {
    int typeId = TypeInfo.of(handler.type()).id();
    Handler previous = handlers.putIfAbsent(typeId, handler);
    if (previous != null) {
      throw new IllegalStateException(
          "message type " + typeId + " already has a handler, for " + previous.type().getName());
    }
  }

  private void respond(
      Peer peer,
      long callId,
      Record response,
      @Nullable Throwable failure,
      boolean isUrgent,
      Route route) {
    if (failure != null) {
      sendFailure(peer, callId, failure, route);
      return;
    }
    try {
      transmit(peer, RESPONSE_TYPE, callId, response, isUrgent, route);
    } catch (RuntimeException e) {
      sendFailure(peer, callId, e, route);
    }
  }

  private void sendFailure(Peer peer, long callId, Throwable cause, Route route) {
    RequestException failure = RequestException.from(cause);
    if (failure.getCode().equals(RequestException.INTERNAL)) {
      LOG.error("a request from {} failed unexpectedly", peer, cause);
    }
    if (callId != NO_CALL) {
      transmit(
          peer,
          FAILURE_TYPE,
          callId,
          new Failure(failure.getCode(), failure.getMessage()),
          true,
          route);
    }
  }

  private void transmit(
      Peer peer, int typeId, long callId, Object body, boolean isUrgent, Route route) {
    if (peer.equals(getLocalPeer())) {
      loop.execute(() -> deliver(peer, typeId, callId, body));
      return;
    }
    List<Bytes> parts = encodeFrame(peer, typeId, callId, body);
    if (route == Route.DIRECT || !router.tryForwardFrame(peer, parts, route)) {
      network.send(peer, parts, isUrgent);
    }
  }

  private List<Bytes> encodeFrame(Peer peer, int typeId, long callId, Object body) {
    // A client may be of any release that can connect.
    int level = peer.isClient() ? FormatLevel.MIN_RUNNING : featureLevel.getAsInt();
    List<Bytes> parts =
        WireWriter.collectParts(
            writer -> {
              writeHeader(writer, level, typeId, callId);
              writeBody(writer, body.getClass(), body, level);
            });
    long length = Bytes.sumLengths(parts);
    if (length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          body.getClass().getSimpleName()
              + " has "
              + length
              + " bytes; the frame limit is "
              + Network.MAX_FRAME_BYTES);
    }
    sentFrames.countFrame(body.getClass(), length);
    return parts;
  }

  private BitSet forwardMulticast(
      List<Peer> peers, List<? extends Message> messages, int commonCount, Route route) {
    Message first = messages.get(0);
    TypeInfo type = TypeInfo.of(first.getClass());
    int level = featureLevel.getAsInt();
    WireWriter prefix = new WireWriter();
    writeHeader(prefix, level, type.id(), NO_CALL);
    WireFormat.writeComponents(prefix, first, level, 0, commonCount);
    WireWriter suffix = new WireWriter();
    return router.forwardMulticast(
        peers,
        prefix.toBytes(),
        index -> {
          suffix.reset();
          WireFormat.writeComponents(
              suffix, messages.get(index), level, commonCount, Integer.MAX_VALUE);
          sentFrames.countFrame(first.getClass(), suffix.getSize());
          return suffix.toBytes();
        },
        route,
        type.urgent());
  }

  private static void writeHeader(WireWriter writer, int level, int typeId, long callId) {
    if (level != FormatLevel.MIN_RUNNING) {
      writer.writeVarInt(LEVEL_PREFIX);
      writer.writeVarInt(level);
    }
    writer.writeVarInt(typeId);
    writer.writeVarLong(callId);
  }

  private static <T> void writeBody(WireWriter writer, Class<T> type, Object body, int level) {
    WireFormat.of(type).write(writer, type.cast(body), level);
  }

  private void deliver(Peer sender, int typeId, long callId, Object body) {
    Handler handler = handlers.get(typeId);
    if (body instanceof Failure failure) {
      calls.fail(callId, new RequestException(failure.code(), failure.message()));
    } else if (typeId == RESPONSE_TYPE) {
      calls.complete(callId, body);
    } else if (handler == null) {
      refuseUnknownType(sender, typeId, callId);
    } else {
      handler.dispatcher().dispatch(sender, callId, body);
    }
  }

  private void refuseUnknownType(Peer sender, int typeId, long callId) {
    String message = getLocalPeer() + " is starting, or does not serve message type " + typeId;
    sendFailure(
        sender, callId, new RequestException(RequestException.UNAVAILABLE, message), inboundRoute);
  }

  private final class FrameReceiver implements Network.Receiver {
    @Override
    public boolean onFrame(Peer sender, Principal principal, Bytes frame) {
      WireReader reader = new WireReader(frame);
      int typeId;
      long callId;
      Object body;
      try {
        typeId = reader.readVarInt();
        int level = FormatLevel.MIN_RUNNING;
        if (typeId == LEVEL_PREFIX) {
          level = reader.readVarInt();
          if (level > FormatLevel.CURRENT && !sender.isClient() && !getLocalPeer().isClient()) {
            environment.halt(
                new IllegalStateException(
                    "the cluster's upgrade to format level %d was finalized, but this release reads up to level %d; install the release of %s"
                        .formatted(level, FormatLevel.CURRENT, sender)));
            return false;
          }
          if (level < FormatLevel.MIN_RUNNING || level > FormatLevel.CURRENT) {
            throw new MalformedDataException("unknown format level " + level);
          }
          typeId = reader.readVarInt();
        }
        callId = reader.readVarLong();
        Class<?> bodyType =
            typeId <= FAILURE_TYPE
                ? findResponseType(sender, typeId, callId)
                : admitMessage(sender, principal.permission(), typeId, callId);
        if (bodyType == null) {
          return true;
        }
        body = WireFormat.of(bodyType).decode(reader.readRaw(reader.getRemaining()), level);
      } catch (MalformedDataException e) {
        LOG.warn("malformed frame from {}: {}", sender, e.getMessage());
        return false;
      }
      receivedFrames.countFrame(body.getClass(), frame.length());
      if (sender.isClient() && typeId > FAILURE_TYPE) {
        deliverFromClient(sender, principal, typeId, callId, (Message) body);
      } else {
        deliver(sender, typeId, callId, body);
      }
      return true;
    }

    private void deliverFromClient(
        Peer sender, Principal principal, int typeId, long callId, Message message) {
      try {
        authorizer.authorizeMessage(sender, principal, message);
      } catch (RequestException e) {
        sendFailure(sender, callId, e, Route.DIRECT);
        return;
      }
      inboundPrincipal = principal;
      try {
        deliver(sender, typeId, callId, message);
      } finally {
        inboundPrincipal = Principal.NODE;
      }
    }

    private @Nullable Class<?> findResponseType(Peer sender, int typeId, long callId) {
      Class<?> responseType = calls.findResponseType(callId, sender);
      return responseType != null && typeId == FAILURE_TYPE ? Failure.class : responseType;
    }

    /** Returns the message's class, or refuses the message and returns null. */
    private @Nullable Class<?> admitMessage(
        Peer sender, Permission permission, int typeId, long callId) {
      Handler handler = handlers.get(typeId);
      if (handler == null) {
        refuseUnknownType(sender, typeId, callId);
        return null;
      }
      // The authorizer decides on a scoped token's message once that is decoded.
      boolean isScopedClient = permission == Permission.SCOPED && sender.isClient();
      if (isScopedClient
          ? handler.required() == Permission.NODE
          : permission == Permission.SCOPED || !permission.includes(handler.required())) {
        String message =
            handler.type().getSimpleName()
                + " requires a token with permission "
                + handler.required()
                + ", but this token has "
                + permission;
        sendFailure(
            sender,
            callId,
            new RequestException(RequestException.FORBIDDEN, message),
            inboundRoute);
        return null;
      }
      // The router has compared the histories, and the sender's handshake may be long past.
      if (inboundRoute == Route.DIRECT
          && isOfOtherHistory.test(sender)
          && !TypeInfo.of(handler.type()).crossesHistories()) {
        String message = sender + " and " + getLocalPeer() + " have different history ids";
        sendFailure(
            sender,
            callId,
            new RequestException(RequestException.UNAVAILABLE, message),
            inboundRoute);
        return null;
      }
      return handler.type();
    }

    @Override
    public void onDisconnect(Peer peer, DisconnectCause cause, String detail) {
      String code =
          cause.isRejection() ? RequestException.UNAUTHENTICATED : RequestException.DISCONNECTED;
      calls.failAll(
          peer, new RequestException(code, "connection to " + peer + " failed: " + detail));
      for (DisconnectListener listener : List.copyOf(disconnectListeners)) {
        listener.onDisconnect(peer, cause, detail);
      }
    }
  }
}
