package dev.gtflow.protocol.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.forward.ForwardMessages.ForwardRequest;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's side of forwarding: sends the frames of one pass of the loop to its server as one
 * request. If a receipt is late, it repeats its recent frames directly, and sends directly until
 * the server answers an empty request in time.
 */
final class ForwardingClient {
  static final long RECEIPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(3);

  /** After a pause of this process, the receipt may still be in the socket. */
  private static final long RECHECK_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** A server may stop between writing a receipt and writing the frames that it covers. */
  private static final long RETENTION_NANOS = MILLISECONDS.toNanos(500);

  /** Also limits the forwarded rate, since copying more costs a server more than it saves. */
  private static final int MAX_RETAINED_BYTES = 512 << 10;

  private record SentRequest(long sequence, long sendNanos, Bytes bundle) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final long localStartId;
  private final ObjLongConsumer<Bytes> directSender;
  private final Deque<SentRequest> sentRequests = new ArrayDeque<>();
  private @Nullable WireWriter unsentBundle;
  private @Nullable Peer lastServer;
  private @Nullable Cancellable receiptTimer;
  private long retainedBytes;
  private long lastSequence;
  private long lastReceipt;
  private long nextProbeNanos;
  private boolean isBypassing;

  /** {@code directSender} sends a frame to the process with a start identifier. */
  ForwardingClient(
      EventLoop loop, Messenger messenger, long localStartId, ObjLongConsumer<Bytes> directSender) {
    this.loop = loop;
    this.messenger = messenger;
    this.localStartId = localStartId;
    this.directSender = directSender;
  }

  boolean tryForwardFrame(Peer server, NodeInfo target, List<Bytes> parts) {
    if (isBypassing) {
      if (receiptTimer == null && loop.nowNanos() >= nextProbeNanos) {
        sendRequest(server, Bytes.EMPTY);
      }
      return false;
    }
    if (retainedBytes + (unsentBundle == null ? 0 : unsentBundle.getSize()) > MAX_RETAINED_BYTES) {
      discardOldRequests();
      return false;
    }
    if (unsentBundle == null) {
      WireWriter bundle = new WireWriter();
      unsentBundle = bundle;
      loop.execute(
          () -> {
            unsentBundle = null;
            sendRequest(server, bundle.toBytes());
          });
    }
    ForwardMessages.appendFrame(unsentBundle, target.startId(), parts);
    return true;
  }

  void handleReceipt(long receipt) {
    if (receipt > lastReceipt) {
      lastReceipt = receipt;
      isBypassing = false;
      cancelTimer();
      if (lastReceipt < lastSequence) {
        startTimer();
      }
    }
  }

  void handleDisconnect(Peer peer) {
    if (peer.equals(lastServer)) {
      bypassServer();
    }
  }

  private void sendRequest(Peer server, Bytes bundle) {
    discardOldRequests();
    lastServer = server;
    lastSequence++;
    sentRequests.add(new SentRequest(lastSequence, loop.nowNanos(), bundle));
    retainedBytes += bundle.length();
    messenger.send(server, new ForwardRequest(localStartId, lastSequence, bundle));
    if (receiptTimer == null) {
      startTimer();
    }
  }

  private void discardOldRequests() {
    long oldestNanos = loop.nowNanos() - RETENTION_NANOS;
    while (!sentRequests.isEmpty()
        && sentRequests.getFirst().sequence() <= lastReceipt
        && sentRequests.getFirst().sendNanos() < oldestNanos) {
      retainedBytes -= sentRequests.removeFirst().bundle().length();
    }
  }

  private void startTimer() {
    receiptTimer =
        loop.schedule(
            RECEIPT_TIMEOUT_NANOS,
            () -> receiptTimer = loop.schedule(RECHECK_DELAY_NANOS, this::bypassServer));
  }

  private void cancelTimer() {
    if (receiptTimer != null) {
      receiptTimer.cancel();
      receiptTimer = null;
    }
  }

  private void bypassServer() {
    cancelTimer();
    isBypassing = true;
    lastReceipt = lastSequence;
    nextProbeNanos = loop.nowNanos() + PROBE_INTERVAL_NANOS;
    sentRequests.forEach(request -> ForwardMessages.forEachFrame(request.bundle(), directSender));
    sentRequests.clear();
    retainedBytes = 0;
  }
}
