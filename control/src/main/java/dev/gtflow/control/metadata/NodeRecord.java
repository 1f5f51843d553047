package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.NodeInfo;

/**
 * A node with what only the controller needs to know about it.
 *
 * @param changedIndex the Raft index at which it last went up or down
 * @param isDraining whether this run takes no tasks
 * @param isLeaving whether the node is being removed, which outlasts a restart
 */
public record NodeRecord(NodeInfo info, long changedIndex, boolean isDraining, boolean isLeaving) {}
