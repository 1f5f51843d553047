package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One key's queue of encoded elements. An element keeps its index for life, so a checkpoint can
 * name any range, and a restore can join ranges in any adjacent order.
 */
final class ChunkedList {
  // Small, because every one of tens of thousands of keys may keep a last chunk in memory.
  private static final int CHUNK_BYTES = 2048;

  /** A list this long allocates whole chunks, instead of growing each by repeated copies. */
  private static final int MIN_PREALLOCATING_CHUNK_COUNT = 8;

  private final KeyedStore store;
  private final TreeMap<Long, ListChunk> chunks = new TreeMap<>();
  private long headIndex;
  private long endIndex;

  /** The last of {@link #chunks}, or null if that must be looked up. */
  private @Nullable ListChunk lastChunk;

  /** Positioned after {@link #headElement} if that is known, and otherwise at the head. */
  private @Nullable Decoder headDecoder;

  private @Nullable Text headElement;

  ChunkedList(KeyedStore store) {
    this.store = store;
  }

  long getHeadIndex() {
    return headIndex;
  }

  long getEndIndex() {
    return endIndex;
  }

  long getSize() {
    return endIndex - headIndex;
  }

  void append(Text element) {
    if (lastChunk == null && !chunks.isEmpty()) {
      lastChunk = chunks.lastEntry().getValue();
    }
    lastChunk = addElement(lastChunk, endIndex++, element);
  }

  /** Adds {@code count} elements before the head, which must be the start of a chunk. */
  void prepend(long count, Decoder elements) {
    ListChunk chunk = null;
    for (long index = headIndex - count; index < headIndex; index++) {
      chunk = addElement(chunk, index, Codecs.TEXT.read(elements));
    }
    sealChunk(chunk);
    moveHead(headIndex - count);
  }

  Text getFirst() {
    if (headElement == null) {
      if (headDecoder == null || headDecoder.getRemaining() == 0) {
        headDecoder = getChunk(headIndex).readFrom(headIndex);
      }
      headElement = Codecs.TEXT.read(headDecoder);
    }
    return headElement;
  }

  void removeFirst() {
    getFirst();
    headElement = null;
    headIndex++;
  }

  /** Moves the head. Passed chunks are kept until {@link #releaseChunks}, so it can move back. */
  void moveHead(long index) {
    headIndex = index;
    headDecoder = null;
    headElement = null;
  }

  /** Empties the list, and makes {@code index} that of the next element. */
  void reset(long index) {
    chunks.values().forEach(ListChunk::release);
    chunks.clear();
    lastChunk = null;
    endIndex = index;
    moveHead(index);
  }

  /** Returns an action that returns to the present head and end. */
  Runnable createUndoAction() {
    long previousHeadIndex = headIndex;
    long previousEndIndex = endIndex;
    return () -> rollBack(previousHeadIndex, previousEndIndex);
  }

  private void rollBack(long previousHeadIndex, long previousEndIndex) {
    Map<Long, ListChunk> addedChunks = chunks.tailMap(previousEndIndex);
    addedChunks.values().forEach(ListChunk::release);
    addedChunks.clear();
    lastChunk = null;
    if (!chunks.isEmpty() && endIndex > previousEndIndex) {
      getChunk(previousEndIndex).truncate(previousEndIndex);
    }
    endIndex = previousEndIndex;
    moveHead(previousHeadIndex);
  }

  /** Releases the passed chunks, unless the head is still within the chunk that was read last. */
  void releaseChunksAtBoundary() {
    if (headDecoder == null || headDecoder.getRemaining() == 0) {
      releaseChunks();
    }
  }

  void releaseChunks() {
    while (!chunks.isEmpty() && chunks.firstEntry().getValue().getEndIndex() <= headIndex) {
      chunks.pollFirstEntry().getValue().release();
      lastChunk = null;
    }
  }

  boolean canSpillWithKey() {
    return chunks.size() <= KeySpiller.MAX_CELL_BYTES / CHUNK_BYTES
        && chunks.values().stream().mapToLong(ListChunk::getLength).sum()
            <= KeySpiller.MAX_CELL_BYTES;
  }

  /** Also spills the last chunk, and those that were sealed while memory was plentiful. */
  void spillChunks() {
    for (ListChunk chunk : chunks.values()) {
      if (store.spiller.isSpillNeeded()) {
        chunk.spill();
      }
    }
    // The head's decoder refers to the bytes of its chunk.
    moveHead(headIndex);
  }

  void visitRange(long fromIndex, long toIndex, Consumer<Text> visitor) {
    long index = fromIndex;
    while (index < toIndex) {
      for (Decoder decoder = getChunk(index).readFrom(index);
          decoder.getRemaining() > 0 && index < toIndex;
          index++) {
        visitor.accept(Codecs.TEXT.read(decoder));
      }
    }
  }

  /** Appends the elements with their length prefixes, which is how chunks store them. */
  void writeRange(long fromIndex, long toIndex, Encoder encoder) {
    for (long index = fromIndex; index < toIndex; ) {
      ListChunk chunk = getChunk(index);
      Decoder decoder = chunk.readFrom(index);
      int excessBytes = toIndex < chunk.getEndIndex() ? chunk.readFrom(toIndex).getRemaining() : 0;
      Codecs.TEXT.writeRecord(encoder, decoder.readRaw(decoder.getRemaining() - excessBytes));
      index = chunk.getEndIndex();
    }
  }

  /** Returns the start of a range that ends at {@code toIndex} and has about {@code byteCount}. */
  long findRangeStart(long toIndex, long byteCount) {
    long index = toIndex;
    for (long remaining = byteCount; remaining > 0 && index > headIndex; ) {
      ListChunk chunk = getChunk(index - 1);
      remaining -= chunk.getLength();
      index = chunk.firstIndex;
    }
    return Math.max(index, headIndex);
  }

  private ListChunk getChunk(long index) {
    return Objects.requireNonNull(chunks.floorEntry(index)).getValue();
  }

  /** Adds to {@code chunk}, or to a new one after it, and returns the one used. */
  private ListChunk addElement(@Nullable ListChunk chunk, long index, Text element) {
    ListChunk target = chunk;
    if (target == null || target.getLength() + element.getLength() + 2 > CHUNK_BYTES) {
      sealChunk(target);
      target =
          new ListChunk(
              store, index, chunks.size() < MIN_PREALLOCATING_CHUNK_COUNT ? 0 : CHUNK_BYTES);
      chunks.put(index, target);
    } else if (target.isSpilled()) {
      // Loads the chunk, since a new one for each element would take more memory than it spills.
      target.truncate(index);
    }
    target.append(element);
    return target;
  }

  // Spilling blocks the task on the local disk, so it waits until memory is scarce.
  private void sealChunk(@Nullable ListChunk chunk) {
    if (chunk != null && store.account.isNodeUnderPressure()) {
      chunk.spill();
    }
  }
}
