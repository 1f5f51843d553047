package dev.gtflow.control.raft;

import dev.gtflow.control.raft.RaftEnvelope.Append;
import dev.gtflow.control.raft.RaftEnvelope.AppendAccepted;
import dev.gtflow.control.raft.RaftEnvelope.AppendRejected;
import dev.gtflow.control.raft.RaftEnvelope.Body;
import dev.gtflow.control.raft.RaftEnvelope.FetchSnapshot;
import dev.gtflow.control.raft.RaftEnvelope.InstallSnapshot;
import dev.gtflow.control.raft.RaftEnvelope.PreVote;
import dev.gtflow.control.raft.RaftEnvelope.RequestPreVote;
import dev.gtflow.control.raft.RaftEnvelope.RequestVote;
import dev.gtflow.control.raft.RaftEnvelope.StartElection;
import dev.gtflow.control.raft.RaftEnvelope.Vote;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/**
 * Converts between MicroRaft's messages and their wire records. The group has no learners and runs
 * no queries, so the fields for those are omitted.
 */
final class RaftCodec {
  static final String GROUP_ID = "controller";
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private RaftCodec() {}

  static RaftGroupMembersView createMembersView(long index, List<Voter> voters) {
    List<RaftEndpoint> members = List.copyOf(voters);
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(members)
        .setVotingMembers(members)
        .build();
  }

  static Body toBody(RaftMessage message) {
    if (message instanceof AppendEntriesRequest append) {
      return new Append(
          append.getPreviousLogTerm(),
          append.getPreviousLogIndex(),
          append.getCommitIndex(),
          append.getLogEntries().stream().map(RaftEntry::fromModel).toList(),
          append.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesSuccessResponse success) {
      return new AppendAccepted(success.getLastLogIndex(), success.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesFailureResponse failure) {
      return new AppendRejected(
          failure.getExpectedNextIndex(), failure.getFlowControlSequenceNumber());
    } else if (message instanceof InstallSnapshotRequest install) {
      return new InstallSnapshot(
          RaftSnapshot.fromRequest(install),
          install.isSenderLeader(),
          install.getFlowControlSequenceNumber());
    } else if (message instanceof InstallSnapshotResponse fetch) {
      return new FetchSnapshot(fetch.getSnapshotIndex(), fetch.getFlowControlSequenceNumber());
    } else if (message instanceof PreVoteRequest request) {
      return new RequestPreVote(request.getLastLogTerm(), request.getLastLogIndex());
    } else if (message instanceof PreVoteResponse response) {
      return new PreVote(response.isGranted());
    } else if (message instanceof VoteRequest request) {
      return new RequestVote(
          request.getLastLogTerm(), request.getLastLogIndex(), request.isSticky());
    } else if (message instanceof VoteResponse response) {
      return new Vote(response.isGranted());
    }
    TriggerLeaderElectionRequest trigger = (TriggerLeaderElectionRequest) message;
    return new StartElection(trigger.getLastLogTerm(), trigger.getLastLogIndex());
  }

  static RaftMessage toMessage(RaftEnvelope envelope) {
    Voter sender = envelope.sender();
    int term = envelope.term();
    Body body = envelope.body();
    if (body instanceof Append append) {
      return MODELS
          .createAppendEntriesRequestBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setPreviousLogTerm(append.previousTerm())
          .setPreviousLogIndex(append.previousIndex())
          .setCommitIndex(append.commitIndex())
          .setLogEntries(append.entries().stream().map(RaftEntry::toModel).toList())
          .setFlowControlSequenceNumber(append.sequence())
          .build();
    } else if (body instanceof AppendAccepted accepted) {
      return MODELS
          .createAppendEntriesSuccessResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setLastLogIndex(accepted.lastIndex())
          .setFlowControlSequenceNumber(accepted.sequence())
          .build();
    } else if (body instanceof AppendRejected rejected) {
      return MODELS
          .createAppendEntriesFailureResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setExpectedNextIndex(rejected.expectedNextIndex())
          .setFlowControlSequenceNumber(rejected.sequence())
          .build();
    } else if (body instanceof InstallSnapshot install) {
      RaftSnapshot snapshot = install.snapshot();
      return MODELS
          .createInstallSnapshotRequestBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setSenderLeader(install.isSenderLeader())
          .setSnapshotTerm(snapshot.term())
          .setSnapshotIndex(snapshot.index())
          .setTotalSnapshotChunkCount(1)
          .setSnapshotChunk(snapshot.state().isEmpty() ? null : snapshot.toChunk())
          .setSnapshottedMembers(List.of(sender))
          .setGroupMembersView(snapshot.toMembersView())
          .setFlowControlSequenceNumber(install.sequence())
          .build();
    } else if (body instanceof FetchSnapshot fetch) {
      return MODELS
          .createInstallSnapshotResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setSnapshotIndex(fetch.snapshotIndex())
          .setRequestedSnapshotChunkIndex(0)
          .setFlowControlSequenceNumber(fetch.sequence())
          .build();
    }
    return toElectionMessage(sender, term, body);
  }

  private static RaftMessage toElectionMessage(Voter sender, int term, Body body) {
    if (body instanceof RequestPreVote request) {
      return MODELS
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setLastLogTerm(request.lastTerm())
          .setLastLogIndex(request.lastIndex())
          .build();
    } else if (body instanceof PreVote vote) {
      return MODELS
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setGranted(vote.isGranted())
          .build();
    } else if (body instanceof RequestVote request) {
      return MODELS
          .createVoteRequestBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setLastLogTerm(request.lastTerm())
          .setLastLogIndex(request.lastIndex())
          .setSticky(request.isSticky())
          .build();
    } else if (body instanceof Vote vote) {
      return MODELS
          .createVoteResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(sender)
          .setTerm(term)
          .setGranted(vote.isGranted())
          .build();
    }
    StartElection start = (StartElection) body;
    return MODELS
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setLastLogTerm(start.lastTerm())
        .setLastLogIndex(start.lastIndex())
        .build();
  }
}
