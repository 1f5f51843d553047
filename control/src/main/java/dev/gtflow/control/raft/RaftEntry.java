package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.Optional;

/** A log entry on the wire and on disk: a batch of commands, or else a change of the voters. */
record RaftEntry(long index, int term, Bytes batch, Optional<VoterChange> voterChange) {
  /** Adds {@code changed} if it is among the resulting {@code voters}, otherwise removes it. */
  record VoterChange(List<Voter> voters, Voter changed) {}

  static RaftEntry fromModel(LogEntry entry) {
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp update) {
      VoterChange change =
          new VoterChange(Voter.castAll(update.getMembers()), (Voter) update.getEndpoint());
      return new RaftEntry(entry.getIndex(), entry.getTerm(), Bytes.EMPTY, Optional.of(change));
    }
    return new RaftEntry(
        entry.getIndex(), entry.getTerm(), (Bytes) entry.getOperation(), Optional.empty());
  }

  LogEntry toModel() {
    Object operation = voterChange.map(RaftEntry::createOperation).orElse(batch);
    return RaftCodec.MODELS
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(operation)
        .build();
  }

  private static Object createOperation(VoterChange change) {
    List<RaftEndpoint> voters = List.copyOf(change.voters());
    return RaftCodec.MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(voters)
        .setVotingMembers(voters)
        .setEndpoint(change.changed())
        .setMode(
            voters.contains(change.changed())
                ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
                : MembershipChangeMode.REMOVE_MEMBER)
        .build();
  }
}
