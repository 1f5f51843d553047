package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Optional;

/**
 * A log entry, on the wire and on disk.
 *
 * @param batch commands for the state machine, or empty
 * @param membership takes effect when the entry is appended, not when it commits
 */
record RaftEntry(long index, int term, Bytes batch, Optional<Membership> membership) {}
