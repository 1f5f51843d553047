package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Spreads a node's new connections to members over several passes of its loop. Dialing a wide
 * stripe at once would block the loop for longer than the failure timeout.
 */
final class DialLimiter {
  /** A batch of TLS handshakes must be shorter than the pauses that mark a node as slow. */
  private static final int BATCH_SIZE = 2;

  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  /** A member that has no connection after this time waits for another batch. */
  private static final long DIAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final FailureReporter failures;
  private final Random random;
  private final Set<Member> waitingMembers = new LinkedHashSet<>();
  private final Set<Member> dialedMembers = new HashSet<>();

  DialLimiter(EventLoop loop, FailureReporter failures, long seed) {
    this.loop = loop;
    this.failures = failures;
    random = new Random(seed);
  }

  /** Returns whether {@code member}, which has no connection, was dialed; otherwise queues it. */
  boolean tryDial(Member member) {
    if (dialedMembers.contains(member)) {
      return true;
    }
    if (waitingMembers.isEmpty()) {
      loop.execute(this::dialBatch);
    }
    waitingMembers.add(member);
    return false;
  }

  private void dialBatch() {
    // Otherwise all owners would dial the same members at once.
    List<Member> members = new ArrayList<>(waitingMembers);
    Collections.shuffle(members, random);
    List<Member> batch = List.copyOf(members.subList(0, Math.min(BATCH_SIZE, members.size())));
    batch.forEach(waitingMembers::remove);
    dialedMembers.addAll(batch);
    // The probe opens the connection or, if small frames are relayed, the next large one does.
    batch.forEach(member -> failures.reportUnresponsive(member.nodeId()));
    loop.schedule(DIAL_LIFETIME_NANOS, () -> batch.forEach(dialedMembers::remove));
    if (!waitingMembers.isEmpty()) {
      loop.schedule(BATCH_INTERVAL_NANOS, this::dialBatch);
    }
  }
}
