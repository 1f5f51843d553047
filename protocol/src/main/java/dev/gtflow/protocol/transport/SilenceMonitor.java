package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection to a node that has fallen silent although a new connection works, as after a
 * NAT or proxy has lost its state. The next message then opens a new one.
 *
 * <p>A node that has not answered a message is pinged after half of the timeout, and its address is
 * probed after the timeout. A node that is merely paused fails the probe too, and keeps its
 * connections. Counting ticks keeps a pause of this process from looking like silence.
 */
final class SilenceMonitor {
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int MIN_TIMEOUT_TICKS = 4;
  private static final int MAX_TIMEOUT_TICKS = 20;
  private static final long PROBE_GRACE_NANOS = TICK_NANOS / 4;
  private static final Bytes PING = Bytes.wrap(new byte[] {Network.KEEPALIVE_FRAME_TYPE, 1});
  private static final Bytes PONG = Bytes.wrap(new byte[] {Network.KEEPALIVE_FRAME_TYPE, 0});

  /** The state of one session. */
  static final class Activity {
    private boolean isAwaitingInput;
    private int silentTickCount;
    private @Nullable CompletableFuture<?> probe;
    private long lastSendNanos = Network.NEVER;
    private long firstUnansweredReadNanos = Network.NEVER;
    private double timeoutTicks = MIN_TIMEOUT_TICKS;

    /** A node that answers late is overloaded, and thousands of probes would add to its load. */
    private void endSilence() {
      timeoutTicks =
          Math.max(
              Math.max(MIN_TIMEOUT_TICKS, timeoutTicks * 15 / 16),
              Math.min(MAX_TIMEOUT_TICKS, 4 * silentTickCount));
      silentTickCount = 0;
      if (probe != null) {
        probe.cancel(false);
        probe = null;
      }
    }
  }

  private final SocketNetwork network;
  private final EventLoop loop;
  private final Collection<PeerSession> sessions;
  private boolean isTickScheduled;

  SilenceMonitor(SocketNetwork network, EventLoop loop, Collection<PeerSession> sessions) {
    this.network = network;
    this.loop = loop;
    this.sessions = sessions;
  }

  void recordSend(PeerSession session) {
    Activity activity = session.getActivity();
    activity.lastSendNanos = loop.nowNanos();
    // A client cannot be dialed, so it is the client that watches its connections.
    if (!session.getPeer().isClient()) {
      activity.isAwaitingInput = true;
      scheduleTick();
    }
  }

  /** On a slow link a ping waits behind the data, so input is acknowledged without being asked. */
  void recordRead(PeerSession session, boolean isWithinFrame) {
    Activity activity = session.getActivity();
    activity.isAwaitingInput = session.getQueue().getByteCount() > 0 && activity.isAwaitingInput;
    activity.endSilence();
    long now = loop.nowNanos();
    if (activity.firstUnansweredReadNanos <= activity.lastSendNanos) {
      activity.firstUnansweredReadNanos = now;
    }
    long sinceNanos = isWithinFrame ? activity.lastSendNanos : activity.firstUnansweredReadNanos;
    if (now - sinceNanos > TICK_NANOS) {
      sendKeepalive(session, PONG);
    }
  }

  /** Handles a frame that starts with {@link Network#KEEPALIVE_FRAME_TYPE}. */
  void handleKeepalive(PeerSession session, Bytes frame) {
    if (frame.equals(PING)) {
      sendKeepalive(session, PONG);
    }
  }

  private void sendKeepalive(PeerSession session, Bytes frame) {
    session.getActivity().lastSendNanos = loop.nowNanos();
    network.enqueueFrame(session, List.of(frame), /* isUrgent= */ true);
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      loop.schedule(loop.getAlignedDelayNanos(TICK_NANOS), this::runTick);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    for (PeerSession session :
        sessions.stream().filter(candidate -> candidate.getActivity().isAwaitingInput).toList()) {
      scheduleTick();
      // The time that the handshake takes counts too, and so sets the first timeout.
      session.getActivity().silentTickCount++;
      if (session.isEstablished() && !session.isClosed()) {
        checkSession(session);
      }
    }
  }

  private void checkSession(PeerSession session) {
    Activity activity = session.getActivity();
    int timeoutTicks = (int) activity.timeoutTicks;
    if (activity.silentTickCount == timeoutTicks / 2) {
      sendKeepalive(session, PING);
    } else if (activity.silentTickCount >= timeoutTicks
        && (activity.probe == null || activity.probe.isCompletedExceptionally())) {
      activity.probe = network.startProbe(session.getPeer());
      Futures.reportFailure(
          activity.probe.thenRun(
              () -> loop.schedule(PROBE_GRACE_NANOS, () -> closeIfSilent(session))));
    }
  }

  private void closeIfSilent(PeerSession session) {
    if (session.getActivity().probe != null) {
      network.closeSession(
          session, DisconnectCause.UNREACHABLE, "the connection is silent, but a new one works");
    }
  }
}
