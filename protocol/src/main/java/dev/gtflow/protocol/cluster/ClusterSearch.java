package dev.gtflow.protocol.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.ClusterSelector;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at the first contact with a cluster. Queries overlap, because waiting out each silent
 * server in turn would take minutes when a large minority is down.
 */
public final class ClusterSearch {
  private static final long QUERY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** With a majority up, a random sample of this size almost surely has a healthy server. */
  private static final int MAX_REJECTION_COUNT = 16;

  /**
   * The outcome of a search.
   *
   * @param membership {@link Membership#UNKNOWN} if the nodes that answered have no cluster yet
   * @param contacts the configured addresses that answered so
   */
  public record Result(Membership membership, List<Peer> contacts) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final List<Peer> addresses;
  private final ClusterSelector selector;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private int sentCount;
  private int completedCount;
  private int rejectionCount;
  private @Nullable RequestException failure;

  private ClusterSearch(EventLoop loop, Messenger messenger, List<Peer> addresses) {
    this.loop = loop;
    this.messenger = messenger;
    this.addresses = addresses;
    selector = new ClusterSelector(addresses);
  }

  /** Asks the addresses in random order. Fails permanently only if most reject the credentials. */
  public static CompletableFuture<Result> findCluster(
      EventLoop loop, Messenger messenger, List<Peer> configuredAddresses, RandomGenerator random) {
    List<Peer> addresses = new ArrayList<>(new LinkedHashSet<>(configuredAddresses));
    // Neighbors in the configured list tend to fail together.
    Collections.shuffle(addresses, new Random(random.nextLong()));
    ClusterSearch search = new ClusterSearch(loop, messenger, addresses);
    search.queryAtIntervals();
    return search.result;
  }

  /** Sends a {@link Membership.Query} to one node. */
  public static CompletableFuture<Membership> fetchMembership(
      Messenger messenger, Peer node, long knownIndex) {
    return messenger.call(
        node, new Membership.Query(knownIndex), Membership.class, QUERY_TIMEOUT_NANOS);
  }

  private void queryAtIntervals() {
    if (queryNextAddress()) {
      loop.schedule(QUERY_INTERVAL_NANOS, this::queryAtIntervals);
    }
  }

  private boolean queryNextAddress() {
    if (sentCount == addresses.size() || result.isDone()) {
      return false;
    }
    Peer address = addresses.get(sentCount++);
    Futures.onCompletion(
        fetchMembership(messenger, address, /* knownIndex= */ -1),
        (membership, cause) -> loop.execute(() -> handleAnswer(address, membership, cause)));
    return true;
  }

  private void handleAnswer(Peer address, @Nullable Membership membership, Throwable cause) {
    completedCount++;
    if (membership != null) {
      selector.putAnswer(address, membership);
      selector.findMajorityCluster().ifPresent(this::completeSearch);
    } else {
      recordFailure(RequestException.from(cause));
    }
    if (completedCount == addresses.size()) {
      selector
          .findBestCluster()
          .ifPresentOrElse(this::completeSearch, this::completeWithoutCluster);
    }
    queryNextAddress();
  }

  private void recordFailure(RequestException cause) {
    if (rejectionCount == 0 || !cause.isTransient()) {
      failure = cause;
    }
    if (!cause.isTransient()
        && ++rejectionCount >= Math.min(addresses.size() / 2 + 1, MAX_REJECTION_COUNT)) {
      result.completeExceptionally(cause);
    }
  }

  private void completeWithoutCluster() {
    if (selector.hasAnyCluster()) {
      failTransiently(selector.describeAmbiguity());
    } else if (selector.listAnsweringAddresses(0).isEmpty()) {
      failTransiently(requireNonNull(failure).getMessage());
    } else {
      completeSearch(Membership.UNKNOWN);
    }
  }

  private void failTransiently(String message) {
    result.completeExceptionally(new RequestException(RequestException.UNAVAILABLE, message));
  }

  private void completeSearch(Membership membership) {
    result.complete(
        new Result(membership, selector.listAnsweringAddresses(membership.clusterId())));
  }
}
