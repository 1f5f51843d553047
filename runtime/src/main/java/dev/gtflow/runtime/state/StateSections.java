package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tracks the keys used since the last checkpoint, and writes and reads the checkpoint sections.
 *
 * <p>A section is a version, the column names, and then for each key its bytes, any number of
 * (column number, update) pairs, and a 0. Names identify columns, so an upgrade may add states.
 */
final class StateSections {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;
  private static final Codec<List<String>> NAMES_CODEC = Codecs.ofList(Codecs.STRING);

  private final KeyTable table;
  private final Runnable onInsert;
  private final List<String> names;

  /** Row columns come first, because most keys change nothing else. */
  private final Column[] columns;

  private final int rowColumnCount;
  private final List<Runnable> continuations = new ArrayList<>();

  /** Bit sets stay in the cache, and make a checkpoint read the rows in address order. */
  private final BitSet selectedSlots = new BitSet();

  private final BitSet slotsWithChangedCells = new BitSet();
  private Encoder encoder = new Encoder();
  private boolean isSnapshotComplete = true;
  private int snapshotSlot;
  private int snapshotSlotLimit;

  StateSections(KeyTable table, Map<String, Column> columnsByName, Runnable onInsert) {
    this.table = table;
    this.onInsert = onInsert;
    names =
        columnsByName.keySet().stream()
            .sorted(Comparator.comparing(name -> !(columnsByName.get(name) instanceof RowColumn)))
            .toList();
    columns = names.stream().map(columnsByName::get).toArray(Column[]::new);
    rowColumnCount = (int) Arrays.stream(columns).filter(RowColumn.class::isInstance).count();
  }

  void markSelected(int slot) {
    selectedSlots.set(slot);
  }

  void markCellChanged(int slot) {
    selectedSlots.set(slot);
    slotsWithChangedCells.set(slot);
  }

  boolean hasChanges() {
    return !selectedSlots.isEmpty();
  }

  // Keys that are inserted later need no visit: their updates hold all of their state.
  void beginSnapshot() {
    isSnapshotComplete = false;
    snapshotSlot = 0;
    snapshotSlotLimit = table.getSlotLimit();
  }

  boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  /**
   * Holds the pass at a partly written key, and runs {@code continuation} before the next section.
   */
  void continueSnapshotWith(Runnable continuation) {
    continuations.add(continuation);
  }

  Bytes writeSection(int sliceBytes) {
    if (encoder.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
      encoder = new Encoder();
    }
    encoder.reset();
    encoder.writeUnsigned(FORMAT_VERSION);
    NAMES_CODEC.write(encoder, names);
    continuations.forEach(Runnable::run);
    continuations.clear();
    for (int slot = selectedSlots.nextSetBit(0);
        slot >= 0;
        slot = selectedSlots.nextSetBit(slot + 1)) {
      writeKey(slot, slotsWithChangedCells.get(slot) ? columns.length : rowColumnCount, false);
      removeIfEmpty(slot);
    }
    selectedSlots.clear();
    slotsWithChangedCells.clear();
    if (!isSnapshotComplete) {
      // A slice at least as large as the changes bounds the log's growth during a pass.
      writeSnapshotSlice((long) encoder.getLength() + Math.max(sliceBytes, encoder.getLength()));
    }
    return new Bytes(encoder.getArray(), 0, encoder.getLength());
  }

  void readSection(Bytes section, Predicate<Text> isLocalKey) {
    Decoder decoder = new Decoder().reset(section.array(), section.offset(), section.length());
    long version = decoder.readUnsigned();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "keyed state has format version " + version + "; this release reads " + FORMAT_VERSION);
    }
    Column[] sectionColumns =
        NAMES_CODEC.read(decoder).stream().map(this::getColumn).toArray(Column[]::new);
    while (decoder.getRemaining() > 0) {
      Text key = decoder.readRaw(decoder.readLength());
      int slot = table.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
      boolean isForeign = slot < 0 && !isLocalKey.test(key);
      if (slot < 0) {
        slot = ~slot;
        onInsert.run();
      }
      for (long number = decoder.readUnsigned(); number != 0; number = decoder.readUnsigned()) {
        Column column = sectionColumns[(int) number - 1];
        column.readUpdate(slot, decoder);
        if (isForeign) {
          column.discard(slot);
        }
      }
      removeIfEmpty(slot);
    }
  }

  private void writeSnapshotSlice(long lengthLimit) {
    while (snapshotSlot < snapshotSlotLimit
        && continuations.isEmpty()
        && encoder.getLength() < lengthLimit) {
      if (table.isOccupied(snapshotSlot)) {
        writeKey(snapshotSlot, columns.length, true);
      }
      snapshotSlot++;
    }
    isSnapshotComplete = snapshotSlot == snapshotSlotLimit && continuations.isEmpty();
  }

  private void writeKey(int slot, int columnLimit, boolean isFull) {
    boolean isKeyWritten = false;
    for (int index = 0; index < columnLimit; index++) {
      Column column = columns[index];
      if (isFull ? !column.isEmpty(slot) : column.hasChanges(slot)) {
        if (!isKeyWritten) {
          Codecs.TEXT.write(encoder, table.getKey(slot));
          isKeyWritten = true;
        }
        encoder.writeUnsigned(index + 1L);
        column.writeUpdate(slot, isFull, encoder);
      }
    }
    if (isKeyWritten) {
      encoder.writeUnsigned(0);
    }
  }

  private void removeIfEmpty(int slot) {
    for (Column column : columns) {
      if (!column.isEmpty(slot)) {
        return;
      }
    }
    table.remove(slot);
  }

  private Column getColumn(String name) {
    if (!names.contains(name)) {
      throw new IllegalStateException(
          "the checkpoint has state \"" + name + "\", but the job declares only " + names);
    }
    return columns[names.indexOf(name)];
  }
}
