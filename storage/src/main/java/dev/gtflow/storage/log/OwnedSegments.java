package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.shard.ShardMessages.DiscardSegments;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A log's segment list, as its owner publishes it. Publications are serial, and new segments must
 * be published in the order of their identifiers, because members delete an unpublished segment as
 * soon as the segment list has a higher one.
 */
final class OwnedSegments {
  private final LogContext context;
  private final LogId log;
  private final long epoch;
  private final Runnable onPublished;
  private final Runnable onFenced;
  private SegmentList segmentList;
  private final Deque<Runnable> waitingActions = new ArrayDeque<>();

  /** The segment created last, until its publication is requested. */
  private @Nullable Segment unpublishedSegment;

  private int lastPublishedAttempt;
  private int attemptCount;
  private boolean isPublishing;

  OwnedSegments(
      LogContext context, LogId log, long epoch, Runnable onPublished, Runnable onFenced) {
    this.context = context;
    this.log = log;
    this.epoch = epoch;
    this.onPublished = onPublished;
    this.onFenced = onFenced;
    segmentList = context.catalog().getSegmentList(log);
  }

  List<Segment> getSegments() {
    return segmentList.segments();
  }

  long getVersion() {
    return segmentList.version();
  }

  /** Runs {@code action} once no publication is in progress. */
  void awaitPublication(Runnable action) {
    waitingActions.add(action);
    runWaitingActions();
  }

  boolean isPublishing() {
    return isPublishing;
  }

  boolean endsWith(SegmentId id) {
    return !getSegments().isEmpty() && getSegments().get(getSegments().size() - 1).id().equals(id);
  }

  /** Creates the next segment, and abandons the previous one unless it is being published. */
  Segment createSegment(long firstIndex, List<Member> members) {
    if (unpublishedSegment != null) {
      discardSegment(unpublishedSegment);
    }
    attemptCount++;
    unpublishedSegment =
        context
            .selector()
            .createSegment(new SegmentId(log, epoch, attemptCount), firstIndex, members);
    return unpublishedSegment;
  }

  /** Makes one attempt to read durable entries from the segment that has {@code fromIndex}. */
  void readEntries(long fromIndex, long endIndex, int maxBytes, Consumer<List<Bytes>> callback) {
    List<Segment> suffix = sliceFrom(getSegments(), fromIndex);
    long segmentEnd = suffix.size() > 1 ? Math.min(endIndex, suffix.get(1).firstIndex()) : endIndex;
    SegmentRead.readEntries(context, suffix.get(0), fromIndex, segmentEnd, maxBytes, callback);
  }

  /** Publishes {@code segment} as the last one. */
  void publishOpenSegment(Segment segment, long trimIndex) {
    recordPublication(segment);
    publishSegments(replaceSuffix(segment), trimIndex);
  }

  /** Publishes {@code segment} as the holder of the entries up to {@code endIndex}. */
  void publishRepairedSegment(Segment segment, long endIndex, long trimIndex) {
    recordPublication(segment);
    List<Segment> segments = replaceSuffix(segment);
    segments.addAll(sliceFrom(getSegments(), endIndex));
    publishSegments(segments, trimIndex);
  }

  /** Publishes a higher trim index, unless a publication is in progress. */
  void publishTrim(long trimIndex) {
    if (!isPublishing
        && !getSegments().isEmpty()
        && getSegments().get(0).firstIndex() < trimIndex) {
      publishSegments(getSegments(), trimIndex);
    }
  }

  private void recordPublication(Segment segment) {
    unpublishedSegment = null;
    lastPublishedAttempt = segment.id().attempt();
  }

  // The message covers all earlier failed attempts too, so the loss of one leaks no space.
  private void discardSegment(Segment segment) {
    DiscardSegments discard =
        new DiscardSegments(new SegmentId(log, epoch, lastPublishedAttempt + 1), segment.id());
    for (Member member : segment.members()) {
      context
          .findAddress(member)
          .ifPresent(address -> context.messenger().send(address, discard, Route.SECONDARY));
    }
  }

  private void runWaitingActions() {
    while (!isPublishing && !waitingActions.isEmpty()) {
      waitingActions.remove().run();
    }
  }

  private List<Segment> replaceSuffix(Segment last) {
    List<Segment> segments = new ArrayList<>(getSegments());
    segments.removeIf(segment -> segment.firstIndex() >= last.firstIndex());
    segments.add(last);
    return segments;
  }

  // The segment list starts at the trim index, which a new segment's members would otherwise not
  // know.
  void publishSegments(List<Segment> segments, long trimIndex) {
    if (isPublishing) {
      throw new IllegalStateException("log " + log + " is already publishing a segment list");
    }
    isPublishing = true;
    Futures.onCompletion(
        context
            .catalog()
            .publishSegments(log, epoch, segmentList.version(), sliceFrom(segments, trimIndex)),
        (published, failure) -> context.loop().execute(() -> completePublication(published)));
  }

  private void completePublication(@Nullable SegmentList published) {
    isPublishing = false;
    if (published == null || published.version() != segmentList.version() + 1) {
      onFenced.run();
    } else {
      segmentList = published;
      onPublished.run();
      runWaitingActions();
    }
  }

  /** Returns the segments that hold entries from {@code index} on, the first one starting there. */
  private static List<Segment> sliceFrom(List<Segment> segments, long index) {
    int start = segments.size() - 1;
    while (segments.get(start).firstIndex() > index) {
      start--;
    }
    List<Segment> suffix = new ArrayList<>(segments.subList(start, segments.size()));
    Segment first = suffix.get(0);
    suffix.set(
        0,
        new Segment(
            first.id(), index, first.members(), first.dataShardCount(), first.writeQuorum()));
    return suffix;
  }
}
