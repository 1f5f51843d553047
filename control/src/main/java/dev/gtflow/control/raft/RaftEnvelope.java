package dev.gtflow.control.raft;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Tag;
import java.util.List;

/**
 * A Raft message on the wire. A {@code sequence} is MicroRaft's flow control number.
 *
 * @param senderPosition the durable position of the sender's store
 * @param targetIncarnation any other incarnation at the target's address ignores the message
 */
@MessageType(id = 100, urgent = true)
record RaftEnvelope(
    long clusterId,
    Voter sender,
    long senderPosition,
    String targetId,
    long targetIncarnation,
    int term,
    Body body)
    implements Message {
  sealed interface Body {}

  @Tag(0)
  record Append(
      int previousTerm,
      long previousIndex,
      long commitIndex,
      List<RaftEntry> entries,
      long sequence)
      implements Body {}

  @Tag(1)
  record AppendAccepted(long lastIndex, long sequence) implements Body {}

  @Tag(2)
  record AppendRejected(long expectedNextIndex, long sequence) implements Body {}

  @Tag(4)
  record InstallSnapshot(RaftSnapshot snapshot, boolean isSenderLeader, long sequence)
      implements Body {}

  @Tag(3)
  record FetchSnapshot(long snapshotIndex, long sequence) implements Body {}

  @Tag(6)
  record RequestPreVote(int lastTerm, long lastIndex) implements Body {}

  @Tag(5)
  record PreVote(boolean isGranted) implements Body {}

  @Tag(7)
  record RequestVote(int lastTerm, long lastIndex, boolean isSticky) implements Body {}

  @Tag(9)
  record Vote(boolean isGranted) implements Body {}

  @Tag(8)
  record StartElection(int lastTerm, long lastIndex) implements Body {}
}
