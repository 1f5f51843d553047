package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.collection.Subkeys;
import dev.gtflow.runtime.run.format.RunWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One flush's changes to a {@code TimerIndex}. Their subkeys share one array. */
public final class TimerChanges {
  private static final Text NO_VALUE = Text.of("");

  /** The subkey below which the stored entries are deleted; null for all. */
  private final @Nullable Bytes consumedEnd;

  private final Encoder subkeys = new Encoder();
  private final BitSet deletions = new BitSet();
  private final byte[] deadlineBytes = new byte[Long.BYTES];

  /** For each entry the start of its subkey, and then the end of the last. */
  private int[] offsets = new int[1];

  private int entryCount;

  public TimerChanges(@Nullable Bytes consumedEnd) {
    this.consumedEnd = consumedEnd;
  }

  public void addEntry(long deadline, Text key, boolean isDeletion) {
    Subkeys.setPosition(deadlineBytes, 0, deadline);
    subkeys.writeRaw(deadlineBytes, 0, Long.BYTES);
    subkeys.writeRaw(key.getArray(), key.getOffset(), key.getLength());
    if (isDeletion) {
      deletions.set(entryCount);
    }
    if (++entryCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
    }
    offsets[entryCount] = subkeys.getLength();
  }

  public void writeEntries(RunWriter writer, int columnId) {
    if (!Bytes.EMPTY.equals(consumedEnd)) {
      writer.deleteRange(columnId, Bytes.EMPTY, consumedEnd);
    }
    long[] order = new long[entryCount];
    Arrays.setAll(order, entry -> entry);
    PrefixSort.sortEntries(order, 0, entryCount, this::getSubkey);
    for (long entry : order) {
      StoredKeys.writeEntry(
          writer,
          columnId,
          StoredKeys.NO_SCHEMA,
          getSubkey((int) entry),
          deletions.get((int) entry) ? null : NO_VALUE);
    }
  }

  private Text getSubkey(int entry) {
    return Text.wrap(subkeys.getArray(), offsets[entry], offsets[entry + 1] - offsets[entry]);
  }
}
