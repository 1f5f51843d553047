package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ListState;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * List state. A key's cell is a {@link PackedList}, until it outgrows that.
 *
 * <p>An update holds the head index, the appended elements and, during a snapshot, a slice of older
 * elements. Slices go from newest to oldest, so that no entry has to hold a whole list.
 */
final class ListColumn<T> extends CellColumn<Object> implements ListState<T> {
  private static final int CELL_BYTES = 128;

  static final class ChunkedCell {
    final ChunkedList elements;

    /** Elements from this index on are in no checkpoint yet. */
    long writtenEndIndex;

    /** Elements before this index are still missing from the current snapshot. */
    long snapshotEndIndex;

    ChunkedCell(KeyedStore store) {
      elements = new ChunkedList(store);
    }
  }

  private final StateCodec<T> codec;
  private final AtomicLong totalSize = new AtomicLong();

  ListColumn(KeyedStore store, Codec<T> codec) {
    super(store);
    this.codec = new StateCodec<>(store, codec);
  }

  /** Returns the element count of all keys together. */
  long getTotalSize() {
    return totalSize.get();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public long size() {
    return getSize(findCurrentCell());
  }

  @Override
  public void add(T element) {
    Text encoded = codec.encode(element);
    store.countChangedBytes(encoded.getLength());
    beginChange(1);
    append(store.currentSlot, encoded);
  }

  @Override
  public @Nullable T peekFirst() {
    Object cell = findCurrentCell();
    if (cell == null || getSize(cell) == 0) {
      return null;
    }
    return codec.decode(
        cell instanceof ChunkedCell large
            ? large.elements.getFirst()
            : PackedList.getFirst((byte[]) cell));
  }

  @Override
  public void removeFirst() {
    if (isEmpty()) {
      throw new NoSuchElementException("removeFirst was called on an empty list state");
    }
    Object cell = beginChange(-1);
    if (cell instanceof ChunkedCell large) {
      large.elements.removeFirst();
      if (!store.isInTransaction()) {
        large.elements.releaseChunksAtBoundary();
      }
    } else {
      PackedList.removeFirst((byte[]) cell, 1);
    }
  }

  @Override
  public void forEach(Consumer<? super T> action) {
    Consumer<Text> visitor = element -> action.accept(codec.decode(element));
    Object cell = findCurrentCell();
    if (cell instanceof ChunkedCell large) {
      large.elements.visitRange(
          large.elements.getHeadIndex(), large.elements.getEndIndex(), visitor);
    } else if (cell instanceof byte[] list) {
      PackedList.visitElements(list, visitor);
    }
  }

  @Override
  public void clear() {
    long size = size();
    if (size > 0) {
      Object cell = beginChange(-size);
      moveHead(cell, getHeadIndex(cell) + size);
    }
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    Object cell = getOrCreateCell(slot);
    encoder.writeUnsigned(getHeadIndex(cell));
    if (cell instanceof byte[] list) {
      int writtenCount = PackedList.getWrittenCount(list);
      PackedList.writeRange(list, writtenCount, PackedList.getSize(list) - writtenCount, encoder);
      PackedList.writeRange(list, 0, isFull ? writtenCount : 0, encoder);
    } else {
      writeChunks(slot, (ChunkedCell) cell, isFull, encoder);
    }
    markWritten(slot);
  }

  @Override
  boolean canSpillKey(int slot) {
    return !(cells.get(slot) instanceof ChunkedCell large)
        || (large.snapshotEndIndex <= large.elements.getHeadIndex()
            && large.elements.canSpillWithKey());
  }

  @Override
  public void addToTotal(int slot, int sign) {
    addToTotalSize(sign * getSize(cells.get(slot)));
  }

  @Override
  void spillCell(int slot) {
    if (cells.get(slot) instanceof ChunkedCell large) {
      large.elements.spillChunks();
    }
  }

  private void writeChunks(int slot, ChunkedCell cell, boolean isFull, Encoder encoder) {
    ChunkedList elements = cell.elements;
    long headIndex = elements.getHeadIndex();
    long appendedIndex = Math.max(headIndex, cell.writtenEndIndex);
    long sliceEndIndex = isFull ? appendedIndex : Math.max(headIndex, cell.snapshotEndIndex);

    cell.snapshotEndIndex = elements.findRangeStart(sliceEndIndex, store.getSnapshotSliceBytes());

    writeRange(elements, appendedIndex, elements.getEndIndex(), encoder);
    int sliceOffset = encoder.getLength();
    writeRange(elements, cell.snapshotEndIndex, sliceEndIndex, encoder);
    store.countSliceBytes(encoder.getLength() - sliceOffset);
    if (cell.snapshotEndIndex > headIndex) {
      store.continueSnapshotWith(() -> markChanged(slot));
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    addToTotalSize(-getSize(cells.get(slot)));
    long headIndex = decoder.readUnsigned();
    long appendedIndex = decoder.readUnsigned();
    Object cell = getOrCreateCell(slot);
    if (appendedIndex != getHeadIndex(cell) + getSize(cell)) {
      setCell(slot, PackedList.create(appendedIndex));
    } else if (headIndex > getHeadIndex(cell)) {
      moveHead(cell, headIndex);
    }
    appendElements(slot, decoder.readUnsigned(), decoder);
    readSnapshotSlice(slot, decoder);
    addToTotalSize(getSize(cells.get(slot)));
    markWritten(slot);
  }

  @Override
  public void discard(int slot) {
    addToTotalSize(-getSize(cells.get(slot)));
    setCell(slot, null);
  }

  // A snapshot slice cannot be applied without the slices before it.
  @Override
  public void skipUpdate(int slot, Decoder decoder) {
    decoder.readUnsigned();
    skipRange(decoder);
    skipRange(decoder);
  }

  private static void writeRange(
      ChunkedList elements, long fromIndex, long toIndex, Encoder encoder) {
    encoder.writeUnsigned(fromIndex);
    encoder.writeUnsigned(toIndex - fromIndex);
    elements.writeRange(fromIndex, toIndex, encoder);
  }

  private void readSnapshotSlice(int slot, Decoder decoder) {
    Object cell = getOrCreateCell(slot);
    long fromIndex = decoder.readUnsigned();
    long count = decoder.readUnsigned();
    long missingCount = count == 0 ? 0 : Math.max(0, getHeadIndex(cell) - fromIndex);
    if (missingCount > count) {
      throw new IllegalStateException(
          "a list snapshot ends at "
              + (fromIndex + count)
              + ", before index "
              + getHeadIndex(cell));
    }
    if (cell instanceof ChunkedCell large) {
      large.elements.prepend(missingCount, decoder);
    } else if (missingCount > 0) {
      setCell(slot, PackedList.create(fromIndex));
      appendElements(slot, missingCount, decoder);
      PackedList.visitElements((byte[]) cell, element -> append(slot, element));
    }
    skipElements(decoder, count - missingCount);
  }

  private static void skipRange(Decoder decoder) {
    decoder.readUnsigned();
    skipElements(decoder, decoder.readUnsigned());
  }

  private static void skipElements(Decoder decoder, long count) {
    for (long remaining = count; remaining > 0; remaining--) {
      Codecs.TEXT.read(decoder);
    }
  }

  private Object beginChange(long sizeChange) {
    int slot = store.currentSlot;
    Object cell = getOrCreateCell(slot);
    markChanged(slot);
    addToTotalSize(sizeChange);
    if (store.isInTransaction()) {
      Runnable undoAction =
          cell instanceof ChunkedCell large
              ? large.elements.createUndoAction()
              : PackedList.createUndoAction((byte[]) cell);
      store.addUndoAction(
          () -> {
            setCell(slot, cell);
            undoAction.run();
            addToTotalSize(-sizeChange);
          });
    }
    return cell;
  }

  private void appendElements(int slot, long count, Decoder decoder) {
    for (long remaining = count; remaining > 0; remaining--) {
      append(slot, Codecs.TEXT.read(decoder));
    }
  }

  private void append(int slot, Text element) {
    Object cell = getOrCreateCell(slot);
    if (!(cell instanceof byte[] list)) {
      ((ChunkedCell) cell).elements.append(element);
    } else if (PackedList.hasRoom(list, element)) {
      setCell(slot, PackedList.append(list, element));
    } else {
      ChunkedCell large = new ChunkedCell(store);
      large.elements.reset(PackedList.getHeadIndex(list));
      large.writtenEndIndex = PackedList.getHeadIndex(list) + PackedList.getWrittenCount(list);
      PackedList.visitElements(list, large.elements::append);
      large.elements.append(element);
      setCell(slot, large);
    }
  }

  private void markWritten(int slot) {
    Object cell = cells.get(slot);
    if (getSize(cell) == 0) {
      setCell(slot, null);
    } else if (cell instanceof ChunkedCell large) {
      large.elements.releaseChunks();
      large.writtenEndIndex = large.elements.getEndIndex();
    } else if (cell instanceof byte[] list) {
      PackedList.markWritten(list);
    }
  }

  private void addToTotalSize(long amount) {
    totalSize.setOpaque(totalSize.getPlain() + amount);
  }

  private Object getOrCreateCell(int slot) {
    Object cell = cells.get(slot);
    if (cell == null) {
      cell = PackedList.create(0);
      setCell(slot, cell);
    }
    return cell;
  }

  @SuppressWarnings("ReferenceEquality") // Cells are changed in place.
  private void setCell(int slot, @Nullable Object cell) {
    Object previous = cells.get(slot);
    if (previous != cell) {
      if (previous instanceof ChunkedCell large) {
        large.elements.reset(0);
      }
      store.account.addBytes(estimateBytes(cell) - estimateBytes(previous));
      cells.set(slot, cell);
    }
  }

  private static long estimateBytes(@Nullable Object cell) {
    return cell instanceof ChunkedCell ? CELL_BYTES : SlotArray.estimateBytes((byte[]) cell);
  }

  private static long getSize(@Nullable Object cell) {
    if (cell == null) {
      return 0;
    }
    return cell instanceof ChunkedCell large
        ? large.elements.getSize()
        : PackedList.getSize((byte[]) cell);
  }

  private static long getHeadIndex(Object cell) {
    return cell instanceof ChunkedCell large
        ? large.elements.getHeadIndex()
        : PackedList.getHeadIndex((byte[]) cell);
  }

  private static void moveHead(Object cell, long index) {
    if (cell instanceof ChunkedCell large) {
      large.elements.moveHead(index);
    } else {
      PackedList.removeFirst((byte[]) cell, index - getHeadIndex(cell));
    }
  }
}
