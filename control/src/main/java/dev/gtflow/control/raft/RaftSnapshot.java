package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.List;

/**
 * A snapshot on the wire and on disk. It always has one chunk.
 *
 * @param votersIndex the index of the entry that established {@code voters}
 * @param state the encoded metadata; empty when the leader merely offers the snapshot
 */
record RaftSnapshot(long index, int term, long votersIndex, List<Voter> voters, Bytes state) {
  static RaftSnapshot fromChunk(SnapshotChunk chunk) {
    return create(
        chunk.getIndex(),
        chunk.getTerm(),
        chunk.getGroupMembersView(),
        (Bytes) chunk.getOperation());
  }

  static RaftSnapshot fromRequest(InstallSnapshotRequest request) {
    SnapshotChunk chunk = request.getSnapshotChunk();
    return chunk != null
        ? fromChunk(chunk)
        : create(
            request.getSnapshotIndex(),
            request.getSnapshotTerm(),
            request.getGroupMembersView(),
            Bytes.EMPTY);
  }

  private static RaftSnapshot create(long index, int term, RaftGroupMembersView view, Bytes state) {
    return new RaftSnapshot(
        index, term, view.getLogIndex(), Voter.castAll(view.getMembers()), state);
  }

  RaftGroupMembersView toMembersView() {
    return RaftCodec.createMembersView(votersIndex, voters);
  }

  SnapshotChunk toChunk() {
    return RaftCodec.MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(state)
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(toMembersView())
        .build();
  }

  SnapshotEntry toEntry() {
    return RaftCodec.MODELS
        .createSnapshotEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setSnapshotChunks(List.of(toChunk()))
        .setGroupMembersView(toMembersView())
        .build();
  }
}
