package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.List;

/**
 * A {@link Segment} whose members stay encoded. After a mass failure every node applies hundreds of
 * publications that repeat a few wide member lists, and it decodes each list only once.
 */
public record EncodedSegment(
    SegmentId id, long firstIndex, Bytes members, int dataShardCount, int writeQuorum) {
  /** The stored content of {@code members}. */
  record MemberList(List<Member> members) {}

  static EncodedSegment of(Segment segment) {
    return new EncodedSegment(
        segment.id(),
        segment.firstIndex(),
        encodeMembers(segment.members()),
        segment.dataShardCount(),
        segment.writeQuorum());
  }

  static Bytes encodeMembers(List<Member> members) {
    return WireFormat.of(MemberList.class).encode(new MemberList(members), FormatLevel.V4);
  }

  static List<Member> decodeMembers(Bytes members) {
    return WireFormat.of(MemberList.class).decode(members, FormatLevel.V4).members();
  }
}
