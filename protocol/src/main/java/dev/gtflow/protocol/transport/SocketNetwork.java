package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.PeerFilter;
import dev.gtflow.protocol.identity.ProbeResult;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Network} on TCP. All frames queued for a peer in one pass of the loop share a write.
 * Sockets may be on other loops, which use only the counters and the memory accounts here.
 */
public final class SocketNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SocketNetwork.class);
  private static final long REFUSAL_LOG_INTERVAL_SECONDS = 10;
  private static final long SLOW_CONNECT_MILLIS = 1000;

  // A last resort: the protocols above bound their own unacknowledged bytes.
  private static final long MIN_QUEUE_LIMIT_BYTES = 2L * MAX_FRAME_BYTES;

  private final NetworkSettings settings;
  private final EventLoopGroup socketLoop;
  private final EventLoop loop;
  private final Function<EventLoopGroup, EventLoop> loopWrapper;
  private final Consumer<Throwable> haltHandler;
  private final long instanceId = Handshake.createInstanceId();
  private final Dialer dialer;
  private final ConnectionMemory memory;
  private final MemoryBudget queueMemory;
  private final SilenceMonitor silenceMonitor;
  private final SocketLoop mainSocketLoop;
  private final SocketBalancer balancer;
  private final PeerAdmission admission;
  private final Map<Peer, PeerSession> sessions = new HashMap<>();
  private final Set<PeerSession> unflushedNodes = new LinkedHashSet<>();
  private final Set<PeerSession> unflushedClients = new LinkedHashSet<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong sentByteCount = new AtomicLong();
  private final AtomicLong receivedByteCount = new AtomicLong();
  private final AtomicLong writeCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private @Nullable Receiver receiver;
  private boolean isFlushScheduled;
  private long nextRefusalLogNanos;
  private long nextConnectLogNanos = NEVER;

  /**
   * Creates a network on {@code socketLoop}, which {@code loop} must wrap.
   *
   * @param loopWrapper wraps a new I/O loop, which closing the result must end
   */
  public SocketNetwork(
      NetworkSettings settings,
      EventLoopGroup socketLoop,
      EventLoop loop,
      Function<EventLoopGroup, EventLoop> loopWrapper,
      MemoryBudget budget,
      Consumer<Throwable> haltHandler)
      throws IOException {
    this.settings = settings;
    this.socketLoop = socketLoop;
    this.loop = loop;
    this.haltHandler = haltHandler;
    dialer =
        new Dialer(
            this, socketLoop, settings.tls() == null ? null : settings.tls().createClientContext());
    this.loopWrapper = loopWrapper;
    mainSocketLoop = new SocketLoop(socketLoop, loop, loop);
    // A client's process and threads are its user's.
    balancer =
        createBalancer(
            settings.address().isClient() ? 0 : Sockets.computeMaxIoLoopCount(),
            SocketBalancer::readCpuNanos,
            this::computeWorkBytes);
    admission = new PeerAdmission(this, sessions, settings.address());
    memory = new ConnectionMemory(budget.createShare());
    queueMemory = budget.createShare();
    silenceMonitor = new SilenceMonitor(this, loop, sessions.values());
  }

  /** Accepts connections, if the settings have a bind address. Not for the main loop. */
  public void listen() throws IOException {
    if (settings.bindAddress() != null) {
      Consumer<Channel> tlsInstaller =
          settings.tls() == null
              ? channel -> {}
              : new TlsAcceptor(settings.tls().createServerContext(ClientAuth.OPTIONAL))
                  ::addHandlers;
      Sockets.bind(
          Sockets.createServerBootstrap(socketLoop, socketLoop, AcceptLimiter.createForNodes())
              .childHandler(createInitializer(null, tlsInstaller)),
          settings.bindAddress());
    }
  }

  @Override
  public Peer getLocalPeer() {
    return settings.address();
  }

  @Override
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public PeerFilter getPeerFilter() {
    return admission;
  }

  @Override
  public CompletableFuture<ProbeResult> probeAddress(Peer address) {
    return startProbe(address)
        .thenApply(
            result ->
                new ProbeResult(result.remote(), result.membership().orElse(Membership.UNKNOWN)));
  }

  @Override
  public void closeConnection(Peer peer, String reason) {
    PeerSession session = sessions.get(peer);
    if (session != null) {
      closeSession(session, DisconnectCause.UNREACHABLE, reason);
    }
  }

  CompletableFuture<Handshake.Result> startProbe(Peer address) {
    return startDialing(PeerSession.createProbe(address)).getProbeResult();
  }

  @Override
  public void send(Peer peer, List<Bytes> parts, boolean isUrgent) {
    PeerSession session = sessions.computeIfAbsent(peer, key -> startDialing(new PeerSession(key)));
    silenceMonitor.recordSend(session);
    enqueueFrame(session, parts, isUrgent);
  }

  @Override
  public void closeConnection(Peer peer) {
    PeerSession session = sessions.get(peer);
    if (session != null) {
      closeSession(session, DisconnectCause.CLOSED, "the connection is no longer needed");
    }
  }

  @Override
  public Cancellable expectInput() {
    return CoalescingIoHandler.expectInput();
  }

  @Override
  public long getLastReceiveNanos(Peer peer) {
    PeerSession session = sessions.get(peer);
    return session == null ? NEVER : session.getLastReceiveNanos();
  }

  @Override
  public List<Peer> listPeers() {
    return List.copyOf(sessions.keySet());
  }

  @Override
  public long getQueuedBytes(Peer peer) {
    PeerSession session = sessions.get(peer);
    return session == null ? 0 : session.getQueue().getByteCount();
  }

  @Override
  public long getConnectNanos(Peer peer) {
    PeerSession session = sessions.get(peer);
    return session != null && session.isEstablished() ? session.getEstablishedNanos() : NEVER;
  }

  @Override
  public boolean isCongested(Peer peer) {
    PeerSession session = sessions.get(peer);
    return session != null
        && session.getCongestion().isCongested(loop.nowNanos(), session.getQueue().getByteCount());
  }

  @Override
  public long getSentByteCount() {
    return sentByteCount.get();
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  @Override
  public long getWriteCount() {
    return writeCount.get();
  }

  @Override
  public long getReadCount() {
    return readCount.get();
  }

  EventLoop getLoop() {
    return loop;
  }

  boolean isOnMainLoop() {
    return socketLoop.next().inEventLoop();
  }

  SocketLoop getMainSocketLoop() {
    return mainSocketLoop;
  }

  SocketBalancer createBalancer(
      int maxIoLoopCount, ToLongFunction<Thread> cpuClock, LongSupplier workCounter) {
    return new SocketBalancer(
        mainSocketLoop,
        maxIoLoopCount,
        this::createIoLoop,
        this::listConnections,
        cpuClock,
        workCounter);
  }

  private long computeWorkBytes() {
    return getSentByteCount()
        + getReceivedByteCount()
        + (getWriteCount() + getReadCount()) * FrameSocket.BYTES_PER_CALL;
  }

  SocketLoop createIoLoop() {
    EventLoopGroup group = Sockets.createLoop("gtflow-io");
    SocketLoop ioLoop = new SocketLoop(group, loopWrapper.apply(group), loop);
    socketLoop.terminationFuture().addListener(terminated -> ioLoop.close());
    return ioLoop;
  }

  /** Returns the established connections. */
  List<Connection> listConnections() {
    return sessions.values().stream()
        .flatMap(session -> session.getConnections().stream())
        .toList();
  }

  Dialer getDialer() {
    return dialer;
  }

  ConnectionMemory getMemory() {
    return memory;
  }

  SilenceMonitor getSilenceMonitor() {
    return silenceMonitor;
  }

  boolean usesTls() {
    return settings.tls() != null;
  }

  void halt(Throwable cause) {
    haltHandler.accept(cause);
  }

  void countWrite(int byteCount) {
    writeCount.incrementAndGet();
    sentByteCount.addAndGet(byteCount);
    queuedBytes.addAndGet(-byteCount);
  }

  void countRead() {
    readCount.incrementAndGet();
  }

  void countReceivedBytes(int byteCount) {
    receivedByteCount.addAndGet(byteCount);
  }

  PeerAdmission getAdmission() {
    return admission;
  }

  Handshake createHandshake(@Nullable PeerSession target, Consumer<Bytes> output) {
    return new Handshake(
        settings, instanceId, admission.getPolicy(), admission::checkAddress, target, output);
  }

  /** Adds an authenticated socket to its peer's session. */
  PeerSession attachConnection(Connection connection, Handshake.Identity identity) {
    PeerSession previous = sessions.get(identity.address());
    if (previous != null && !previous.matchesIdentity(identity)) {
      closeSession(previous, DisconnectCause.CLOSED, "the peer restarted");
    } else if (previous != null && previous.isSupersededBy(connection)) {
      closeSession(previous, DisconnectCause.CLOSED, "the peer reconnected");
    }
    dialer.recordSuccess(identity.address());
    long connectMillis =
        TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - connection.getStartNanos());
    if (connectMillis > SLOW_CONNECT_MILLIS
        && !connection.isInbound()
        && !getLocalPeer().isClient()
        && loop.nowNanos() >= nextConnectLogNanos) {
      nextConnectLogNanos = loop.nowNanos() + TimeUnit.MILLISECONDS.toNanos(SLOW_CONNECT_MILLIS);
      LOG.info("connecting to {} took {} ms", identity.address(), connectMillis);
    }
    PeerSession session = sessions.computeIfAbsent(identity.address(), PeerSession::new);
    session.addConnection(connection, identity, loop.nowNanos());
    session.recordReceive(loop.nowNanos());
    scheduleFlush(session);
    return session;
  }

  void deliverFrame(PeerSession session, Bytes frame) {
    if (frame.array()[frame.offset()] == IDENTITY_FRAME_TYPE) {
      admission.handleIdentityFrame(session, frame);
    } else if (frame.array()[frame.offset()] == KEEPALIVE_FRAME_TYPE) {
      silenceMonitor.handleKeepalive(session, frame);
    } else if (receiver != null
        && !receiver.onFrame(session.getPeer(), session.getPrincipal(), frame)) {
      closeSession(session, DisconnectCause.MALFORMED, "the peer sent a malformed message");
    }
  }

  void enqueueFrame(PeerSession session, List<Bytes> parts, boolean isUrgent) {
    // Counted first, since the socket's loop may write the frame at once.
    queuedBytes.addAndGet(FrameQueue.computeWireBytes(parts));
    session.getQueue().add(parts, isUrgent);
    scheduleFlush(session);
  }

  void scheduleFlush(PeerSession session) {
    if (session.getQueue().getByteCount() == 0) {
      return;
    }
    (session.getPeer().isClient() ? unflushedClients : unflushedNodes).add(session);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flushSessions);
    }
  }

  /** Ends a session that could not connect, unless its peer has connected meanwhile. */
  void failSession(PeerSession session, DisconnectCause cause, String detail) {
    if (session.isProbe()) {
      session
          .getProbeResult()
          .completeExceptionally(new RequestException(RequestException.DISCONNECTED, detail));
    } else if (!session.isEstablished()) {
      closeSession(session, cause, detail);
    }
  }

  void closeSession(PeerSession session, DisconnectCause cause, String detail) {
    if (!sessions.remove(session.getPeer(), session)) {
      return;
    }
    LOG.debug("session to {} ended, {}: {}", session.getPeer(), cause, detail);
    queuedBytes.addAndGet(-session.close());
    accountQueues();
    try {
      if (receiver != null && !socketLoop.isShuttingDown()) {
        receiver.onDisconnect(session.getPeer(), cause, detail);
      }
    } catch (RuntimeException | Error e) {
      halt(e);
    }
  }

  private void flushFirstSessions(Set<PeerSession> unflushed, int maxCount) {
    for (int count = Math.min(maxCount, unflushed.size()); count > 0; count--) {
      PeerSession session = unflushed.iterator().next();
      unflushed.remove(session);
      session.flush();
    }
  }

  /** Output that the sockets have not accepted leaves less memory for new input. */
  synchronized void accountQueues() {
    long addedBytes = queuedBytes.get() - queueMemory.getUsedBytes();
    if (addedBytes != 0) {
      queueMemory.acquireBytes(addedBytes);
    }
  }

  private void flushSessions() {
    isFlushScheduled = unflushedClients.size() > Sockets.CLIENTS_PER_PASS;
    if (isFlushScheduled) {
      // Unlike a submitted action, a timer lets the loop poll its sockets first.
      loop.schedule(0, this::flushSessions);
    }
    flushFirstSessions(unflushedNodes, Integer.MAX_VALUE);
    flushFirstSessions(unflushedClients, Sockets.CLIENTS_PER_PASS);
    accountQueues();
    balancer.sampleIfDue(loop.nowNanos());
    long limitBytes = Math.max(MIN_QUEUE_LIMIT_BYTES, queueMemory.getLimitBytes());
    while (queuedBytes.get() > limitBytes) {
      PeerSession longest =
          Collections.max(
              sessions.values(),
              Comparator.comparingLong(session -> session.getQueue().getByteCount()));
      LOG.warn(
          "dropping {} bytes queued for {}", longest.getQueue().getByteCount(), longest.getPeer());
      closeSession(
          longest, DisconnectCause.OVERFLOW, "send queues exceed " + limitBytes + " bytes");
    }
  }

  private PeerSession startDialing(PeerSession session) {
    dialer.startDialing(session);
    return session;
  }

  /** Sets up an outbound socket for {@code dialedSession}, or inbound ones if that is null. */
  ChannelInitializer<Channel> createInitializer(
      @Nullable PeerSession dialedSession, Consumer<Channel> tlsInstaller) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        Sockets.configure(channel);
        tlsInstaller.accept(channel);
        channel
            .pipeline()
            .addLast(new Connection(SocketNetwork.this, channel, dialedSession).getSocket());
      }
    };
  }

  /** Logs a refused inbound connection, rarely, because a misconfigured peer keeps retrying. */
  void reportRefusal(String description) {
    if (loop.nowNanos() >= nextRefusalLogNanos) {
      nextRefusalLogNanos =
          loop.nowNanos() + TimeUnit.SECONDS.toNanos(REFUSAL_LOG_INTERVAL_SECONDS);
      LOG.warn(
          "refused a connection from {} (logged at most every {} s)",
          description,
          REFUSAL_LOG_INTERVAL_SECONDS);
    }
  }
}
