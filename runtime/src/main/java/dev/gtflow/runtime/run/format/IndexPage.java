package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A decoded index. A partition's index lists data pages and has a filter of their keys; the top
 * index lists the partitions' indexes. Each child has a separator, which is above all records of
 * the earlier children and not above any of its own. It is only a hash where that suffices.
 */
public final class IndexPage {
  /** The headers of this object and of its eight arrays. */
  private static final int HEADER_BYTES = 176;

  private static final int BYTES_PER_CHILD = 5 * Integer.BYTES + Long.BYTES;

  private final int[] hashes;
  private final long[] offsets;
  private final int[] lengths;

  /**
   * Each child's separator key and position and its {@link SubkeyBounds}, and the ends of those.
   */
  private final byte[] separators;

  private final int[] keyEnds;
  private final int[] positionEnds;
  private final int[] boundsEnds;
  private final long[] filterWords;

  /** Decodes a verified page, and retains none of its bytes. */
  public IndexPage(Bytes page) {
    WireReader reader = new WireReader(PageLayout.getContent(page));
    int childCount = reader.readCount();
    hashes = new int[childCount];
    offsets = new long[childCount];
    lengths = new int[childCount];
    keyEnds = new int[childCount];
    positionEnds = new int[childCount];
    boundsEnds = new int[childCount];
    WireWriter separatorBytes = new WireWriter();
    long hash = 0;
    long offset = 0;
    for (int i = 0; i < childCount; i++) {
      hash += reader.readVarLong();
      hashes[i] = (int) hash;
      offsets[i] = offset + reader.readVarLong();
      lengths[i] = reader.readVarInt();
      offset = offsets[i] + lengths[i];
      separatorBytes.writeRaw(reader.readBytes());
      keyEnds[i] = separatorBytes.getSize();
      separatorBytes.writeRaw(reader.readBytes());
      positionEnds[i] = separatorBytes.getSize();
      separatorBytes.writeRaw(reader.readBytes());
      boundsEnds[i] = separatorBytes.getSize();
    }
    separators = separatorBytes.toBytes().toArray();
    filterWords = new long[reader.getRemaining() / Long.BYTES];
    Arrays.setAll(filterWords, i -> reader.readFixedLong());
  }

  public int getChildCount() {
    return hashes.length;
  }

  public long getChildOffset(int child) {
    return offsets[child];
  }

  public int getChildLength(int child) {
    return lengths[child];
  }

  public long getHeapBytes() {
    return HEADER_BYTES
        + (long) BYTES_PER_CHILD * hashes.length
        + separators.length
        + (long) Long.BYTES * filterWords.length;
  }

  /** Only a partition's index has a filter. */
  public boolean mayContainKey(long fingerprint) {
    return KeyFilter.mayContain(filterWords, fingerprint);
  }

  /** Returns false if a data page says nothing about {@code position}, which must have a subkey. */
  public boolean mayMentionSubkey(int child, long fingerprint, Position position) {
    Bytes summaries =
        new Bytes(separators, positionEnds[child], boundsEnds[child] - positionEnds[child]);
    return switch (SubkeyBounds.findMention(summaries, fingerprint, position)) {
      case NONE -> false;
      case IF_IN_FILTER -> mayContainKey(KeyFilter.computeFingerprint(fingerprint, position));
      case POSSIBLE -> true;
    };
  }

  /**
   * Returns the last child whose separator is not above {@code target}, or else the first. If the
   * run has any record of the target's key, this child has one, and it has the last that is not
   * above the target.
   */
  public int findChild(Address target) {
    int low = 0;
    for (int count = hashes.length; count > 1; ) {
      int half = count >>> 1;
      low = isAbove(low + half, target) ? low : low + half;
      count -= half;
    }
    return low;
  }

  private boolean isAbove(int child, Address target) {
    long hash = Integer.toUnsignedLong(hashes[child]);
    if (hash != target.hash()) {
      return hash > target.hash();
    }
    Bytes key = target.key();
    int order =
        Arrays.compareUnsigned(
            separators,
            boundsEnds[child - 1],
            keyEnds[child],
            key.array(),
            key.offset(),
            key.end());
    Position position = target.position();
    return order != 0
        ? order > 0
        : Arrays.compareUnsigned(
                separators, keyEnds[child], positionEnds[child], position.bytes, 0, position.length)
            > 0;
  }
}
