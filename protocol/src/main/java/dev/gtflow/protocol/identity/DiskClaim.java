package dev.gtflow.protocol.identity;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The incarnations for which a server speaks, with the recent starts of its disk as evidence. From
 * those, a peer can tell whether the disk has every write that the peer has observed.
 *
 * @param starts oldest first
 */
public record DiskClaim(Incarnations incarnations, List<Start> starts) {
  public static final DiskClaim NONE = new DiskClaim(Incarnations.NONE, List.of());

  private static final int MAX_START_COUNT = 16;

  /**
   * One start of a server.
   *
   * @param token a start count in the high half, and random bits in the low half
   * @param counts no earlier start has confirmed more writes to this disk
   */
  public record Start(long token, WriteCounts counts) {}

  /** Returns the token of the latest start, or 0. */
  public long getStartToken() {
    return starts.isEmpty() ? 0 : starts.get(starts.size() - 1).token();
  }

  public DiskClaim withIncarnations(Incarnations newIncarnations) {
    return new DiskClaim(newIncarnations, starts);
  }

  /** Returns the claim after one more start, which found {@code counts} on the disk. */
  public DiskClaim withStart(WriteCounts counts, int randomBits) {
    long token =
        (getStartCount(getStartToken()) + 1) << Integer.SIZE | Integer.toUnsignedLong(randomBits);
    return new DiskClaim(
        incarnations,
        Stream.concat(starts.stream(), Stream.of(new Start(token, counts)))
            .skip(Math.max(0, starts.size() + 1 - MAX_START_COUNT))
            .toList());
  }

  /** Returns why the journals lack something that {@code seen} records of their incarnation. */
  public Optional<String> findJournalLoss(Observation seen) {
    if (!sharesJournal(seen)) {
      return Optional.empty();
    }
    return findLoss(seen, "checkpoint journal", WriteCounts::checkpoint)
        .or(() -> findLoss(seen, "output journal", WriteCounts::output));
  }

  /** Returns why the Raft store lacks something that {@code seen} records of its incarnation. */
  public Optional<String> findVoterLoss(Observation seen) {
    return sharesVoter(seen) ? findLoss(seen, "Raft store", WriteCounts::raft) : Optional.empty();
  }

  /** Returns whether either store lacks something that {@code seen} records. */
  public boolean hasLoss(Observation seen) {
    return findVoterLoss(seen).isPresent() || findJournalLoss(seen).isPresent();
  }

  /**
   * Returns whether one of the starts has followed or replaced that of {@code seen}, and found
   * fewer writes. A start on another copy that wrote nothing is a {@link #hasLoss loss}, but not
   * this.
   */
  public boolean hasStartedWithoutWrites(Observation seen) {
    return hasLoss(seen)
        && starts.stream()
            .filter(start -> getStartCount(start.token()) >= getStartCount(seen.startToken()))
            .anyMatch(start -> !start.counts().mergeWith(seen.counts()).equals(start.counts()));
  }

  /** Returns whether {@code seen} names one of this claim's incarnations. */
  public boolean sharesIncarnation(Observation seen) {
    return sharesJournal(seen) || sharesVoter(seen);
  }

  /** Returns whether {@code seen} is of a start that used another copy of this disk. */
  public boolean lacksStart(Observation seen) {
    long firstStartCount = starts.isEmpty() ? 1 : getStartCount(starts.get(0).token());
    return sharesIncarnation(seen)
        && getStartCount(seen.startToken()) >= firstStartCount
        && starts.stream().noneMatch(start -> start.token() == seen.startToken());
  }

  private boolean sharesJournal(Observation seen) {
    return incarnations.hasJournal() && incarnations.journal() == seen.incarnations().journal();
  }

  private boolean sharesVoter(Observation seen) {
    return incarnations.hasVoter() && incarnations.voter() == seen.incarnations().voter();
  }

  private Optional<String> findLoss(
      Observation seen, String storeName, ToLongFunction<WriteCounts> selector) {
    long seenStartCount = getStartCount(seen.startToken());
    if (lacksStart(seen)) {
      return Optional.of("the disk is old: start " + seenStartCount + " used another copy of it");
    }
    long seenCount = selector.applyAsLong(seen.counts());
    return starts.stream()
        .filter(start -> getStartCount(start.token()) > seenStartCount)
        .map(start -> selector.applyAsLong(start.counts()))
        .filter(count -> count < seenCount)
        .findFirst()
        .map(
            count ->
                "the disk is old or truncated: its %s has %d writes, but had %d"
                    .formatted(storeName, count, seenCount));
  }

  static long getStartCount(long token) {
    return token >>> Integer.SIZE;
  }
}
