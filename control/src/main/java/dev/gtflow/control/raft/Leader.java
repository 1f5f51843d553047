package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The leader's role in one term: it replicates and commits entries, and changes the membership.
 *
 * <p>Each new entry is broadcast once, in the same request for all members, so that relays can
 * forward it. A member that lacks earlier entries rejects that request or the next heartbeat, and
 * is then sent what it lacks, one request at a time.
 */
final class Leader implements Role {
  /** An upper estimate, which keeps a request within its limit without encoding it. */
  private static final int ENCODED_VOTER_BYTES = 400;

  private final EventLoop loop;
  private final RaftSettings settings;
  private final Voter local;
  private final RaftStore store;
  private final RaftLog log;
  private final ReplicatedLog replicatedLog;
  private final Broadcaster broadcaster;
  private final int term;
  private final long startNanos;
  private final long firstIndex;
  private final Map<Voter, MemberProgress> progressByMember = new HashMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> pendingCommits = new TreeMap<>();
  private List<Voter> targetVoters = List.of();
  private List<Voter> permanentLearners = List.of();
  private boolean hasResigned;

  Leader(
      EventLoop loop,
      RaftSettings settings,
      Voter local,
      RaftStore store,
      ReplicatedLog replicatedLog,
      Broadcaster broadcaster) {
    this.loop = loop;
    this.settings = settings;
    this.local = local;
    this.store = store;
    this.replicatedLog = replicatedLog;
    this.broadcaster = broadcaster;
    log = store.getLog();
    term = store.getTerm();
    startNanos = loop.nowNanos();
    firstIndex = log.getLastIndex() + 1;
  }

  /** Appends the term's first entry. The first of all replaces each server's configured voters. */
  void start(Bytes firstBatch) {
    appendEntry(
        firstBatch,
        log.getMembershipIndex() == 0 ? Optional.of(log.getMembership()) : Optional.empty());
  }

  /** Returns whether an entry of this term has committed, and with it those of all earlier ones. */
  boolean isEstablished() {
    return replicatedLog.getCommitIndex() >= firstIndex;
  }

  /** Returns the latest time since which a quorum has replied. */
  long getQuorumReplyNanos() {
    return Math.max(startNanos, log.getMembership().computeQuorumValue(broadcaster::getReplyNanos));
  }

  CompletableFuture<Void> replicateBatch(Bytes batch) {
    CompletableFuture<Void> commit = new CompletableFuture<>();
    pendingCommits.put(log.getLastIndex() + 1, commit);
    appendEntry(batch, Optional.empty());
    return commit;
  }

  /** Sets the voters to change to. New ones are learners until they have caught up. */
  void setTargetVoters(List<Voter> voters) {
    setTargetMembers(voters, List.of());
  }

  /** Like {@link #setTargetVoters}, and also replicates the log to {@code learners}. */
  void setTargetMembers(List<Voter> voters, List<Voter> learners) {
    if (!voters.equals(targetVoters) || !learners.equals(permanentLearners)) {
      targetVoters = voters;
      permanentLearners = learners;
      updateMembers();
      broadcastEntries(log.getLastIndex() + 1);
      changeMembership();
    }
  }

  void sendHeartbeat(Predicate<Voter> isRunning) {
    broadcastEntries(log.getLastIndex() + 1);
    broadcaster.sendDetours(isRunning);
    changeMembership();
  }

  void transferLeadership(Voter successor) {
    if (broadcaster.isMember(successor) && !successor.equals(local)) {
      broadcaster.send(List.of(successor), new RaftMessage.StartElection(term, log.getLastIndex()));
    }
  }

  /** Returns the other voter with the longest log. */
  Optional<Voter> findSuccessor() {
    return log.getMembership().voters().stream()
        .filter(voter -> !voter.equals(local))
        .max(Comparator.comparingLong(this::getMatchIndex));
  }

  /** Fails the pending commits, although a later leader may still commit their entries. */
  void resign() {
    hasResigned = true;
    RuntimeException failure =
        new RequestException(RequestException.UNAVAILABLE, "Raft term " + term + " has ended");
    pendingCommits.values().forEach(commit -> commit.completeExceptionally(failure));
  }

  /** Handles replies of this term from members. */
  void handleReplies(List<RaftNetwork.Reply> replies) {
    Map<Voter, Long> nextIndexes = new LinkedHashMap<>();
    for (RaftNetwork.Reply reply : replies) {
      Voter member = reply.sender().voter();
      OptionalLong nextIndex = OptionalLong.empty();
      if (reply.message() instanceof RaftMessage.AppendAccepted accepted) {
        nextIndex = getProgress(member).handleAcceptance(accepted, log.getLastIndex());
      } else if (reply.message() instanceof RaftMessage.AppendRejected rejected) {
        nextIndex = getProgress(member).handleRejection(rejected, loop.nowNanos());
      }
      // A rejected request may be from an earlier term of this leader, when its log was longer.
      nextIndex.ifPresent(
          index -> nextIndexes.put(member, Math.min(index, log.getLastIndex() + 1)));
    }
    nextIndexes.keySet().stream()
        .collect(Collectors.groupingBy(nextIndexes::get))
        .forEach(this::sendCatchUp);
    advanceCommitIndex();
  }

  private void sendCatchUp(long nextIndex, List<Voter> members) {
    long now = loop.nowNanos();
    long commitIndex = replicatedLog.getCommitIndex();
    MemberProgress.CatchUp catchUp;
    // A snapshot also gives an empty member the real voters, in place of its configured ones.
    if (nextIndex <= log.getSnapshot().index() || (nextIndex == 1 && commitIndex > 0)) {
      broadcaster.send(
          members, new RaftMessage.InstallSnapshot(term, replicatedLog.createSnapshot()));
      catchUp =
          new MemberProgress.CatchUp(0, commitIndex, now + settings.electionTimeoutNanos() / 2);
    } else {
      RaftMessage.Append append = createAppend(nextIndex);
      broadcaster.send(members, append);
      catchUp =
          new MemberProgress.CatchUp(
              nextIndex - 1, append.getLastIndex(), now + settings.getHeartbeatNanos() / 2);
    }
    members.forEach(member -> getProgress(member).startCatchUp(catchUp));
  }

  /** The members sync the entry while the leader does, which counts itself only afterwards. */
  private void appendEntry(Bytes batch, Optional<Membership> membership) {
    long index = log.getLastIndex() + 1;
    store.appendEntries(List.of(new RaftEntry(index, term, batch, membership)));
    if (membership.isPresent()) {
      updateMembers();
    }
    broadcastEntries(index);
    store.runWhenDurable(
        () -> {
          if (!hasResigned) {
            getProgress(local).recordMatch(index);
            advanceCommitIndex();
          }
        });
  }

  private void broadcastEntries(long nextIndex) {
    broadcaster.broadcast(createAppend(nextIndex));
  }

  private RaftMessage.Append createAppend(long nextIndex) {
    List<RaftEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (RaftEntry entry : log.getEntriesFrom(nextIndex)) {
      int voterCount =
          entry
              .membership()
              .map(membership -> membership.voters().size() + membership.previousVoters().size())
              .orElse(0);
      byteCount += entry.batch().length() + (long) voterCount * ENCODED_VOTER_BYTES;
      if (byteCount > settings.maxAppendBytes() && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return new RaftMessage.Append(
        term, nextIndex - 1, log.getTerm(nextIndex - 1), entries, replicatedLog.getCommitIndex());
  }

  private void advanceCommitIndex() {
    long commitIndex = replicatedLog.getCommitIndex();
    if (commitIndex == log.getLastIndex()) {
      return;
    }
    long quorumIndex = log.getMembership().computeQuorumValue(this::getMatchIndex);
    // An entry of an earlier term can still be replaced, even if a quorum has it.
    if (quorumIndex <= commitIndex || quorumIndex < firstIndex) {
      return;
    }
    replicatedLog.commitUpTo(quorumIndex);
    broadcastEntries(log.getLastIndex() + 1);
    while (!pendingCommits.isEmpty() && pendingCommits.firstKey() <= quorumIndex) {
      pendingCommits.pollFirstEntry().getValue().complete(null);
    }
    changeMembership();
  }

  /** Takes the next step towards the target voters, once the previous one has committed. */
  private void changeMembership() {
    if (!isEstablished() || log.getMembershipIndex() > replicatedLog.getCommitIndex()) {
      return;
    }
    Membership membership = log.getMembership();
    if (membership.isJoint()) {
      appendEntry(Bytes.EMPTY, Optional.of(Membership.of(membership.voters())));
      return;
    }
    Set<Voter> voters = new HashSet<>(membership.voters());
    Set<Voter> nextVoters =
        targetVoters.stream()
            .filter(voter -> voters.contains(voter) || hasCaughtUp(voter))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    // A voter stays until its successor replaces it: that process may have ended, and its disk
    // returned.
    Set<String> learnerIds =
        targetVoters.stream()
            .filter(voter -> !nextVoters.contains(voter))
            .map(Voter::nodeId)
            .collect(Collectors.toSet());
    membership.voters().stream()
        .filter(voter -> learnerIds.contains(voter.nodeId()))
        .forEach(nextVoters::add);
    // A change to voters that lack a responsive majority would stop the group.
    if (!nextVoters.isEmpty()
        && !nextVoters.equals(voters)
        && Membership.of(List.copyOf(nextVoters)).isQuorum(this::isResponsive)) {
      appendEntry(Bytes.EMPTY, Optional.of(membership.startChange(nextVoters)));
    }
  }

  /** Returns whether the learner accepts the broadcasts, and so needs no catch-up. */
  private boolean hasCaughtUp(Voter learner) {
    MemberProgress progress = getProgress(learner);
    return progress.getMatchIndex() >= firstIndex
        && !progress.isCatchingUp()
        && isResponsive(learner);
  }

  private boolean isResponsive(Voter member) {
    return loop.nowNanos() - broadcaster.getReplyNanos(member) < settings.electionTimeoutNanos();
  }

  private void updateMembers() {
    broadcaster.setMembers(
        log.getMembership(),
        Stream.concat(targetVoters.stream(), permanentLearners.stream()).toList());
    progressByMember.keySet().removeIf(member -> !broadcaster.isMember(member));
  }

  private long getMatchIndex(Voter member) {
    return getProgress(member).getMatchIndex();
  }

  private MemberProgress getProgress(Voter member) {
    return progressByMember.computeIfAbsent(member, key -> new MemberProgress());
  }
}
