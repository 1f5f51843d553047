package dev.gtflow.client.admin;

import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a healthy server. Probes overlap, because waiting out each silent server in turn would take
 * minutes when a large minority is down.
 */
final class ServerSearch {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Messenger messenger;
  private final Iterator<Peer> candidates;
  private final CompletableFuture<Peer> result = new CompletableFuture<>();
  private int unansweredCount;
  private @Nullable Peer disconnectedServer;

  ServerSearch(EventLoop loop, Messenger messenger, List<Peer> candidates) {
    this.loop = loop;
    this.messenger = messenger;
    this.candidates = candidates.iterator();
    unansweredCount = candidates.size();
  }

  /** Returns the first candidate in contact with the controller, or else any that answered. */
  CompletableFuture<Peer> findServer() {
    probeNextCandidate();
    return result;
  }

  private void probeNextCandidate() {
    if (candidates.hasNext() && !result.isDone()) {
      Peer server = candidates.next();
      Futures.onCompletion(
          messenger.call(server, new CheckHealth(), CheckHealth.Health.class, PROBE_TIMEOUT_NANOS),
          (health, cause) -> handleAnswer(server, health, cause));
      loop.schedule(PROBE_INTERVAL_NANOS, this::probeNextCandidate);
    }
  }

  private void handleAnswer(Peer server, CheckHealth.@Nullable Health health, Throwable cause) {
    if (health == null) {
      // Another cluster may answer at one address, so only a refusal by the last candidate counts.
      RequestException failure = RequestException.from(cause);
      if (!failure.isTransient() && !failure.getCode().equals(RequestException.UNAUTHENTICATED)) {
        result.completeExceptionally(cause);
      }
    } else if (health.isConnected()) {
      result.complete(server);
    } else {
      disconnectedServer = server;
    }
    if (--unansweredCount == 0 && !result.isDone()) {
      if (disconnectedServer == null) {
        result.completeExceptionally(cause);
      } else {
        result.complete(disconnectedServer);
      }
    }
  }
}
