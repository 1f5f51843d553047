# Deliberate bugs that the Raft simulation must detect. Sourced by .ci/check-mutations.
source_directories=(control/src/main/java/dev/gtflow/control/raft)

use_seeded_test control 'RaftSimulationTest#keeps.*' 3000
add_mutation half_is_a_quorum Membership \
  'voters.size() / 2 + 1' '(voters.size() + 1) / 2'
add_mutation joint_ignores_previous_voters Membership \
  'Math.min(value, computeMajorityValue(previousVoters, values))' 'value'
add_mutation overlapping_changes Leader \
  ' || log.getMembershipIndex() > replicatedLog.getCommitIndex()' ''
add_mutation commits_earlier_term Leader \
  ' || quorumIndex < firstIndex' ''
add_mutation leader_counts_unsynced_entry Leader \
  'store.runWhenDurable(' 'loop.execute('
add_mutation replies_before_sync RaftNode \
  'store.runWhenDurable(() -> network.sendReply(origin, route, reply));' \
  'network.sendReply(origin, route, reply);'
add_mutation campaigns_before_sync RaftNode \
  'runWhenDurableInRole(() -> requestVotes(candidate.votes()));' 'requestVotes(candidate.votes());'
add_mutation votes_twice RaftNode \
  'store.getVotedFor().isEmpty() && ' ''
add_mutation forgets_vote RaftStore \
  'votedFor = record.votedFor();' ''
add_mutation counts_replies_of_earlier_terms RaftNode \
  'reply.message().term() == store.getTerm()' 'true'
add_mutation compares_logs_by_length RaftLog \
  'getLastTerm() != lastTerm ? getLastTerm() > lastTerm : ' ''
add_mutation keeps_truncated_membership RaftLog \
  'memberships.tailMap(lastKeptIndex, false).clear();' ''
add_mutation commits_unmatched_entries ReplicatedLog \
  'Math.min(append.commitIndex(), append.getLastIndex())' \
  'Math.min(append.commitIndex(), log.getLastIndex())'
add_mutation removed_voter_never_campaigns RaftNode \
  '&& log.isVoterSince(local, replicatedLog.getCommitIndex());' \
  '&& log.getMembership().contains(local);'
