package dev.gtflow.control.raft;

/**
 * The origin of a request or reply, which relays forward unchanged.
 *
 * @param startId the run that sent the message
 * @param registeredIndex an index at which the metadata shows that run; 0 until one does
 * @param position the durable position of the voter's store
 */
record Sender(long clusterId, Voter voter, long startId, long registeredIndex, long position) {}
