#!/usr/bin/env bash
# Shows that the Raft simulation detects deliberate protocol bugs. Each bug is applied to a
# temporary copy of the sources. Usage: check-mutations.sh [NAME_PATTERN [SEED_COUNT]]
set -euo pipefail

seed_count=${2:-3000}
source_directories=(control/src/main/java/dev/gtflow/control/raft)
run_seeds() {
  mvn -B -q -Dquick -pl control -am test -Dtest='RaftSimulationTest#keeps*' \
    -DseedCount="$seed_count"
}
source "$(dirname "$0")/../config/mutations.sh"

check_mutation half_is_a_quorum Membership \
  'voters.size() / 2 + 1' '(voters.size() + 1) / 2'
check_mutation joint_ignores_previous_voters Membership \
  'Math.min(value, computeMajorityValue(previousVoters, values))' 'value'
check_mutation overlapping_changes Leader \
  ' || log.getMembershipIndex() > replicatedLog.getCommitIndex()' ''
check_mutation commits_earlier_term Leader \
  ' || quorumIndex < firstIndex' ''
check_mutation leader_counts_unsynced_entry Leader \
  'store.runWhenDurable(' 'loop.execute('
check_mutation replies_before_sync RaftNode \
  'store.runWhenDurable(() -> network.sendReply(origin, route, reply));' \
  'network.sendReply(origin, route, reply);'
check_mutation campaigns_before_sync RaftNode \
  'runWhenDurableInRole(() -> requestVotes(candidate.votes()));' 'requestVotes(candidate.votes());'
check_mutation votes_twice RaftNode \
  'store.getVotedFor().isEmpty() && ' ''
check_mutation forgets_vote RaftStore \
  'votedFor = record.votedFor();' ''
check_mutation counts_replies_of_earlier_terms RaftNode \
  'reply.message().term() == store.getTerm()' 'true'
check_mutation compares_logs_by_length RaftLog \
  'getLastTerm() != lastTerm ? getLastTerm() > lastTerm : ' ''
check_mutation keeps_truncated_membership RaftLog \
  'memberships.tailMap(lastKeptIndex, false).clear();' ''
check_mutation commits_unmatched_entries ReplicatedLog \
  'Math.min(append.commitIndex(), append.getLastIndex())' \
  'Math.min(append.commitIndex(), log.getLastIndex())'
check_mutation removed_voter_never_campaigns RaftNode \
  '&& log.isVoterSince(local, replicatedLog.getCommitIndex());' \
  '&& log.getMembership().contains(local);'

exit $((undetected_count > 0))
