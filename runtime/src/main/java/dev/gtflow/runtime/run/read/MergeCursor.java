package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RecordKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges references into the records of one equivalent run, tombstones included. Records that a
 * range tombstone hides are skipped through the index. It allocates nothing for a record.
 */
public final class MergeCursor {
  /** The outcome of a step. */
  public enum Step {
    FOUND,
    END,
    /** A page is missing. The same call must be repeated once it is loaded. */
    BLOCKED
  }

  private static final Comparator<RunCursor> AGE_ORDER =
      Comparator.comparingInt(cursor -> cursor.age);

  /** By start hash. They read nothing until the merge gets there. */
  private final Deque<RunCursor> waitingCursors;

  private final List<RunCursor> openCursors = new ArrayList<>();
  private final boolean isSingleKey;

  /** The cursors that are at the present key, newest first. */
  private final RunCursor[] keyCursors;

  private int keyCursorCount;
  private boolean hasEnteredKey;

  /** The only cursor at the present position, if there is just one. */
  private @Nullable RunCursor leader;

  /** The least position of the other cursors. The leader needs no comparison with them below it. */
  private Position leaderLimit = Position.KEY_END;

  private boolean isCoveredByOthers;
  private PageDecoder record = new PageDecoder();
  private RecordKind kind = RecordKind.RANGE_END;
  private boolean coversSuccessors;

  private MergeCursor(
      List<RunReference> references,
      Address start,
      long endHash,
      boolean isSingleKey,
      Supplier<PageSource> sources) {
    this.isSingleKey = isSingleKey;
    List<RunCursor> cursors = new ArrayList<>();
    for (RunReference reference : references) {
      HashRange range = reference.range();
      if (range.start() < endHash && start.hash() < range.end()) {
        cursors.add(
            new RunCursor(
                reference.run(),
                cursors.size(),
                start.hash() < range.start() ? Address.createHashStart(range.start()) : start,
                Math.min(endHash, range.end()),
                isSingleKey,
                sources.get()));
      }
    }
    cursors.sort(Comparator.comparingLong(RunCursor::getStartHash));
    waitingCursors = new ArrayDeque<>(cursors);
    keyCursors = new RunCursor[cursors.size()];
  }

  /** Visits {@code references}, which are newest first, from {@code start} up to a hash. */
  public static MergeCursor openScan(
      List<RunReference> references,
      Address start,
      long endHash,
      RunFetcher fetcher,
      int blockBytes) {
    return new MergeCursor(
        references, start, endHash, false, () -> new SequentialPageSource(fetcher, blockBytes));
  }

  static MergeCursor openKey(List<RunReference> references, Address start, PageSource source) {
    return new MergeCursor(references, start, start.hash() + 1, true, () -> source);
  }

  /** Returns the reads that a blocked scan needs. */
  public CompletableFuture<Void> getAwaitedReads() {
    return CompletableFuture.allOf(
        openCursors.stream()
            .map(cursor -> ((SequentialPageSource) cursor.source).getAwaitedRead())
            .toArray(CompletableFuture<?>[]::new));
  }

  void awaitPages(ReadWaiter waiter) {
    openCursors.stream()
        .map(cursor -> cursor.source)
        .distinct()
        .forEach(source -> source.awaitPages(waiter));
  }

  /** Returns a decoder whose hash and key are the present ones. */
  public PageDecoder getKey() {
    return keyCursors[0].decoder;
  }

  /** Returns a decoder that is at the present position, and has the value of a put. */
  public PageDecoder getRecord() {
    return record;
  }

  public RecordKind getKind() {
    return kind;
  }

  /** See {@link PageDecoder#coversSuccessors}. */
  public boolean coversSuccessors() {
    return coversSuccessors;
  }

  /**
   * Returns the position below which the present record's successors in its page are also the next
   * records of the merge, so that the caller may move its decoder over them. Null if there is none.
   */
  public @Nullable Position findUncontestedLimit() {
    return leader == null ? null : leaderLimit;
  }

  /** Moves before the first record of the next key. */
  public Step tryNextKey() {
    if (isSingleKey && hasEnteredKey) {
      return Step.END;
    }
    for (int i = 0; i < keyCursorCount; i++) {
      keyCursors[i].state = RunCursor.State.AFTER_KEY;
    }
    leader = null;
    do {
      keyCursorCount = 0;
      if (!tryReachKeys()) {
        return Step.BLOCKED;
      }
      selectKeyCursors();
    } while (openWaitingCursors());
    hasEnteredKey = true;
    return keyCursorCount == 0 ? Step.END : Step.FOUND;
  }

  /** Moves to the present key's next record. */
  public Step tryNextRecord() {
    RunCursor cursor = leader;
    if (cursor != null) {
      if (!cursor.tryAdvance()) {
        return Step.BLOCKED;
      }
      if (cursor.hasRecord && cursor.decoder.getPosition().compareWith(leaderLimit) < 0) {
        acceptLeaderRecord();
        return Step.FOUND;
      }
      leader = null;
    }
    return tryAdvanceConsumedCursors() && trySkipCoveredRecords() ? selectRecord() : Step.BLOCKED;
  }

  private boolean tryReachKeys() {
    boolean isComplete = true;
    for (int i = openCursors.size() - 1; i >= 0; i--) {
      RunCursor cursor = openCursors.get(i);
      if (cursor.state != RunCursor.State.AT_KEY) {
        isComplete &= cursor.tryReachKey();
        if (cursor.state == RunCursor.State.ENDED) {
          openCursors.remove(i);
        }
      }
    }
    return isComplete;
  }

  private void selectKeyCursors() {
    for (int i = 0; i < openCursors.size(); i++) {
      RunCursor cursor = openCursors.get(i);
      int order = keyCursorCount == 0 ? 0 : cursor.decoder.compareKey(getKey());
      if (order <= 0) {
        keyCursorCount = order < 0 ? 0 : keyCursorCount;
        keyCursors[keyCursorCount++] = cursor;
      }
    }
  }

  /** Opens the cursors that may have a key at or below the selected one, if there are any. */
  private boolean openWaitingCursors() {
    if (waitingCursors.isEmpty()) {
      return false;
    }
    long hash = waitingCursors.element().getStartHash();
    if (keyCursorCount > 0 && getKey().getHash() < hash) {
      return false;
    }
    while (!waitingCursors.isEmpty() && waitingCursors.element().getStartHash() == hash) {
      openCursors.add(waitingCursors.remove());
    }
    openCursors.sort(AGE_ORDER);
    return true;
  }

  private boolean tryAdvanceConsumedCursors() {
    boolean isComplete = true;
    for (int i = 0; i < keyCursorCount; i++) {
      RunCursor cursor = keyCursors[i];
      if (cursor.isConsumed) {
        cursor.isConsumed = !cursor.tryAdvance();
        isComplete &= !cursor.isConsumed;
      }
    }
    return isComplete;
  }

  /** Moves all cursors past the range tombstones of newer ones. */
  private boolean trySkipCoveredRecords() {
    boolean isComplete = true;
    RunCursor covering = null;
    for (int i = 0; i < keyCursorCount; i++) {
      RunCursor cursor = keyCursors[i];
      if (covering != null && !covering.hasRecord) {
        cursor.hasRecord = false;
      } else if (covering != null && !cursor.trySkipTo(covering.decoder.getPosition())) {
        isComplete = false;
      } else if (covering == null && cursor.isCovering) {
        covering = cursor;
      }
    }
    return isComplete;
  }

  private Step selectRecord() {
    RunCursor least = null;
    boolean isShared = false;
    leaderLimit = Position.KEY_END;
    for (int i = 0; i < keyCursorCount; i++) {
      RunCursor cursor = keyCursors[i];
      if (!cursor.hasRecord) {
        continue;
      }
      Position position = cursor.decoder.getPosition();
      int order = least == null ? -1 : position.compareWith(least.decoder.getPosition());
      if (order < 0) {
        leaderLimit = least == null ? Position.KEY_END : least.decoder.getPosition();
        least = cursor;
        isShared = false;
      } else if (order == 0) {
        isShared = true;
      } else if (position.compareWith(leaderLimit) < 0) {
        leaderLimit = position;
      }
    }
    if (least == null) {
      return Step.END;
    }
    record = least.decoder;
    if (isShared) {
      acceptSharedPosition(record.getPosition());
    } else {
      leader = least;
      isCoveredByOthers = false;
      for (int i = 0; i < keyCursorCount; i++) {
        isCoveredByOthers |= keyCursors[i].isCovering && keyCursors[i].age != least.age;
      }
      acceptLeaderRecord();
    }
    return Step.FOUND;
  }

  // A newer cursor that covered the leader's position would have made the leader skip it.
  private void acceptLeaderRecord() {
    kind = record.getKind();
    if (kind == RecordKind.RANGE_END && isCoveredByOthers) {
      kind = RecordKind.DELETE;
    }
    coversSuccessors = isCoveredByOthers || record.coversSuccessors();
  }

  private void acceptSharedPosition(Position position) {
    kind = RecordKind.RANGE_END;
    coversSuccessors = false;
    for (int i = 0; i < keyCursorCount; i++) {
      RunCursor cursor = keyCursors[i];
      PageDecoder decoder = cursor.decoder;
      cursor.isConsumed = cursor.hasRecord && decoder.getPosition().compareWith(position) == 0;
      coversSuccessors |= cursor.isConsumed ? decoder.coversSuccessors() : cursor.isCovering;
      if (kind == RecordKind.RANGE_END && cursor.isConsumed) {
        kind = decoder.getKind();
        record = decoder;
      } else if (kind == RecordKind.RANGE_END && cursor.isCovering) {
        kind = RecordKind.DELETE;
      }
    }
  }
}
