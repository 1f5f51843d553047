package dev.gtflow.control.raft;

/**
 * The origin of a request or reply, which relays forward unchanged.
 *
 * @param startId the run that sent the message
 * @param position the durable position of the voter's store
 */
record Sender(long clusterId, Voter voter, long startId, long position) {}
