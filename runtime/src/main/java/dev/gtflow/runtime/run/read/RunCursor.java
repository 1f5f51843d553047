package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.IndexPage;
import dev.gtflow.runtime.run.format.KeyFilter;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates over the keys of one reference, and over each key's records. */
final class RunCursor {
  private static final int MAX_READ_AHEAD_PAGE_COUNT = 64;
  private static final int READ_AHEAD_GROWTH_FACTOR = 4;

  /** The progress among keys. */
  enum State {
    UNSTARTED,
    /** The decoder is at a key, possibly before the start of the iteration. */
    SEEKING,
    AT_KEY,
    /** The decoder's key is no longer needed. */
    AFTER_KEY,
    ENDED
  }

  final PageDecoder decoder = new PageDecoder();
  final PageSource source;

  /** The index of the reference; lower is newer. */
  final int age;

  State state = State.UNSTARTED;

  /** Whether the decoder is at a record of the present key. */
  boolean hasRecord;

  /** Whether a range tombstone covers the positions before the record, or up to the key's end. */
  boolean isCovering;

  /** Whether the merge has used the record, so that the cursor must advance. */
  boolean isConsumed;

  private final Run run;
  private final Address start;
  private final long endHash;
  private final boolean isSingleKey;
  private Run.@Nullable TopIndex top;
  private @Nullable IndexPage partition;
  private int partitionIndex = -1;
  private int pageIndex = -1;

  /** The pages that the next miss in a pass over one key requests. */
  private int readAheadPageCount = 1;

  /** With {@code isSingleKey}, only the key of {@code start} is visited. */
  RunCursor(Run run, int age, Address start, long endHash, boolean isSingleKey, PageSource source) {
    this.run = run;
    this.age = age;
    this.start = start;
    this.endHash = endHash;
    this.isSingleKey = isSingleKey;
    this.source = source;
  }

  long getStartHash() {
    return start.hash();
  }

  /** Moves to the first record of the next key, or ends. It does nothing while at a key. */
  boolean tryReachKey() {
    if (state == State.UNSTARTED && !trySeekStart()) {
      return false;
    }
    if (state == State.SEEKING) {
      if (!trySkipTo(start.position())) {
        return false;
      }
      state = State.AT_KEY;
    }
    return state != State.AFTER_KEY || tryNextKey();
  }

  /** Moves to the key's next record, if it has one. */
  boolean tryAdvance() {
    boolean covers = decoder.coversSuccessors();
    if (!decoder.nextRecord()) {
      if (!decoder.isKeyContinued()) {
        hasRecord = false;
      } else if (tryOpenNextPage()) {
        decoder.nextKey();
        decoder.nextRecord();
      } else {
        return false;
      }
    }
    isCovering = covers;
    return true;
  }

  /** Moves to the key's first record that is not below {@code target}, if it has one. */
  boolean trySkipTo(Position target) {
    if (!hasRecord || decoder.getPosition().compareWith(target) >= 0) {
      return true;
    }
    if (decoder.isKeyContinued() && !tryJumpWithinKey(target)) {
      return false;
    }
    while (hasRecord && decoder.getPosition().compareWith(target) < 0) {
      decoder.skipSimilarRecords(target, Integer.MAX_VALUE);
      if (!tryAdvance()) {
        return false;
      }
    }
    return true;
  }

  private boolean trySeekStart() {
    top = run.tryGetTopIndex(source);
    if (top == null) {
      return false;
    }
    int startPartition = top.page().findChild(start);
    IndexPage index = tryGetPartition(startPartition);
    if (index == null) {
      return false;
    }
    Bytes key = start.key();
    if (isSingleKey
        && !index.mayContainKey(
            KeyFilter.computeFingerprint(start.hash(), key.array(), key.offset(), key.length()))) {
      state = State.ENDED;
      return true;
    }
    if (!tryOpenPage(startPartition, index, index.findChild(start))) {
      return false;
    }
    boolean hasKey = decoder.seekKey(start);
    if (hasKey && decoder.compareKey(start) == 0) {
      enterKey();
      state = state == State.AT_KEY ? State.SEEKING : state;
    } else if (isSingleKey) {
      state = State.ENDED;
    } else if (hasKey) {
      enterKey();
    } else {
      state = State.AFTER_KEY;
    }
    return true;
  }

  private boolean tryNextKey() {
    if (decoder.isKeyContinued() && !tryJumpWithinKey(Position.KEY_END)) {
      return false;
    }
    if (!decoder.nextKey()) {
      if (isLastPage()) {
        state = State.ENDED;
        return true;
      }
      if (!tryOpenNextPage()) {
        return false;
      }
      decoder.nextKey();
    }
    enterKey();
    return true;
  }

  private void enterKey() {
    state = decoder.getHash() < endHash ? State.AT_KEY : State.ENDED;
    hasRecord = decoder.nextRecord();
    isCovering = false;
    isConsumed = false;
  }

  /** If {@code position} of the present key is in a later page, moves to its first record. */
  private boolean tryJumpWithinKey(Position position) {
    Address target = new Address(decoder.getHash(), decoder.getKey(), position);
    int targetPartition = Objects.requireNonNull(top).page().findChild(target);
    IndexPage index = tryGetPartition(targetPartition);
    if (index == null) {
      return false;
    }
    int targetPage = index.findChild(target);
    if (targetPartition == partitionIndex && targetPage == pageIndex) {
      return true;
    }
    if (!tryOpenPage(targetPartition, index, targetPage)) {
      return false;
    }
    decoder.nextKey();
    decoder.nextRecord();
    return true;
  }

  private boolean isLastPage() {
    return pageIndex + 1 == Objects.requireNonNull(partition).getChildCount()
        && partitionIndex + 1 == Objects.requireNonNull(top).page().getChildCount();
  }

  private boolean tryOpenNextPage() {
    if (pageIndex + 1 < Objects.requireNonNull(partition).getChildCount()) {
      boolean isOpen = tryOpenPage(partitionIndex, partition, pageIndex + 1);
      if (!isOpen && isSingleKey) {
        requestFollowingPages(partition);
      }
      return isOpen;
    }
    IndexPage next = tryGetPartition(partitionIndex + 1);
    return next != null && tryOpenPage(partitionIndex + 1, next, 0);
  }

  /** A scan of many keys reads blocks, but one of a single key would wait for each page. */
  private void requestFollowingPages(IndexPage index) {
    int endIndex = Math.min(index.getChildCount(), pageIndex + 1 + readAheadPageCount);
    for (int page = pageIndex + 2; page < endIndex; page++) {
      source.tryGetDataPage(run, index, page);
    }
    readAheadPageCount =
        Math.min(MAX_READ_AHEAD_PAGE_COUNT, READ_AHEAD_GROWTH_FACTOR * readAheadPageCount);
  }

  private @Nullable IndexPage tryGetPartition(int index) {
    return index == partitionIndex
        ? partition
        : source.tryGetPartition(run, Objects.requireNonNull(top), index);
  }

  private boolean tryOpenPage(int nextPartitionIndex, IndexPage nextPartition, int nextPageIndex) {
    Bytes page = source.tryGetDataPage(run, nextPartition, nextPageIndex);
    if (page == null) {
      return false;
    }
    partitionIndex = nextPartitionIndex;
    partition = nextPartition;
    pageIndex = nextPageIndex;
    decoder.openPage(page);
    return true;
  }
}
