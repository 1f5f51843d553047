package dev.gtflow.control.raft;

/**
 * A voter's own view of the protocol, including what has not committed.
 *
 * @param hasLeaderRole whether it has won the election of {@code term}, and not resigned
 * @param isChangingVoters whether its log ends in a joint membership
 */
public record RaftStatus(int term, boolean hasLeaderRole, boolean isChangingVoters) {}
