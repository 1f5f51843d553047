package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.storage.witness.PositionWitness;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What all logs of a node share. */
record LogContext(
    EventLoop loop,
    Messenger messenger,
    Metrics metrics,
    ClusterView view,
    LogCatalog catalog,
    FailureReporter failures,
    PositionWitness witness,
    MemberSelector selector,
    RepairScheduler repairs,
    DialLimiter dials,
    StorageSettings settings) {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  Optional<Peer> findAddress(Member member) {
    return view.findNode(member.nodeId()).map(NodeInfo::address);
  }

  boolean hasConnectedSince(Member member, long nanos) {
    return findAddress(member)
        .filter(address -> messenger.getConnectNanos(address) > nanos)
        .isPresent();
  }

  boolean isCongested(Member member) {
    return findAddress(member).filter(messenger::isCongested).isPresent();
  }

  /**
   * Returns whether {@code awaited} and most other members are congested, so that none would be
   * faster.
   */
  boolean isCongestionCommon(Segment segment, List<Member> awaited) {
    return awaited.stream().allMatch(this::isCongested)
        && 2 * segment.members().stream().filter(this::isCongested).count()
            >= segment.members().size();
  }

  /** Returns false if the caller must skip {@code member} until its next retry. */
  boolean tryContact(Segment segment, Member member) {
    return tryContact(segment, member, 0);
  }

  /** The same for a frame of about {@code byteCount} bytes, which may be too large for relays. */
  boolean tryContact(Segment segment, Member member, int byteCount) {
    return segment.members().size() <= StripeGroups.BASE_MAX_WIDTH
        || isConnected(member, byteCount)
        || dials.tryDial(member);
  }

  /** Returns whether a small frame to {@code member} needs no new connection. */
  boolean isConnected(Member member) {
    return isConnected(member, 0);
  }

  private boolean isConnected(Member member, int byteCount) {
    return findAddress(member)
        .filter(
            address ->
                messenger.isRelayed(address, byteCount)
                    || messenger.getLastReceiveNanos(address) != Network.NEVER)
        .isPresent();
  }

  /**
   * Sends a request once, and passes on the reply, or empty after any failure. The callback runs as
   * an action of the loop, so that an exception in it is not swallowed by a future.
   */
  <R extends Record> void callMember(
      Member member, Message request, Class<R> replyType, Consumer<Optional<R>> callback) {
    callMember(member, request, Route.SECONDARY, replyType, callback);
  }

  <R extends Record> void callMember(
      Member member,
      Message request,
      Route route,
      Class<R> replyType,
      Consumer<Optional<R>> callback) {
    Futures.onCompletion(
        findAddress(member)
            .map(
                address ->
                    messenger.call(
                        address,
                        request,
                        replyType,
                        messenger.isCongested(address)
                            ? 4 * CALL_TIMEOUT_NANOS
                            : CALL_TIMEOUT_NANOS,
                        route))
            .orElseGet(() -> CompletableFuture.completedFuture(null)),
        (reply, failure) -> loop.execute(() -> callback.accept(Optional.ofNullable(reply))));
  }
}
