package dev.gtflow.control.raft;

/**
 * The origin of a request or reply, which relays forward unchanged.
 *
 * @param position the durable position of the voter's store
 */
record Sender(long clusterId, Voter voter, long position) {}
