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
 * List state. An update holds the head index, the appended elements and, during a snapshot, a slice
 * of older elements. Slices go from newest to oldest, so that no entry has to hold a whole list.
 */
final class ListColumn<T> extends CellColumn<ListColumn.Cell> implements ListState<T> {
  private static final int CELL_BYTES = 128;

  static final class Cell {
    final ChunkedList elements;

    /** Elements from this index on are in no checkpoint yet. */
    long writtenEndIndex;

    /** Elements before this index are still missing from the current snapshot. */
    long snapshotEndIndex;

    Cell(KeyedStore store) {
      elements = new ChunkedList(store);
    }
  }

  private final Codec<T> codec;
  private final AtomicLong totalSize = new AtomicLong();

  ListColumn(KeyedStore store, Codec<T> codec) {
    super(store);
    this.codec = codec;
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
    Cell cell = findCurrentCell();
    return cell == null ? 0 : cell.elements.getSize();
  }

  @Override
  public void add(T element) {
    Text encoded = store.encode(codec, element);
    beginChange(1).append(encoded);
  }

  @Override
  public @Nullable T peekFirst() {
    return isEmpty() ? null : decode(getOrCreateCell(store.currentSlot).elements.getFirst());
  }

  @Override
  public void removeFirst() {
    if (isEmpty()) {
      throw new NoSuchElementException("removeFirst was called on an empty list state");
    }
    ChunkedList elements = beginChange(-1);
    elements.removeFirst();
    if (!store.isInTransaction()) {
      elements.releaseChunksAtBoundary();
    }
  }

  @Override
  public void forEach(Consumer<? super T> action) {
    Cell cell = findCurrentCell();
    if (cell != null) {
      cell.elements.visitRange(
          cell.elements.getHeadIndex(),
          cell.elements.getEndIndex(),
          element -> action.accept(decode(element)));
    }
  }

  @Override
  public void clear() {
    if (!isEmpty()) {
      ChunkedList elements = beginChange(-size());
      elements.moveHead(elements.getEndIndex());
    }
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    Cell cell = getOrCreateCell(slot);
    ChunkedList elements = cell.elements;
    elements.releaseChunks();
    long headIndex = elements.getHeadIndex();
    long appendedIndex = Math.max(headIndex, cell.writtenEndIndex);
    long sliceEndIndex = isFull ? appendedIndex : Math.max(headIndex, cell.snapshotEndIndex);
    cell.writtenEndIndex = elements.getEndIndex();
    cell.snapshotEndIndex = elements.findRangeStart(sliceEndIndex, store.getSnapshotSliceBytes());
    encoder.writeUnsigned(headIndex);
    writeRange(elements, appendedIndex, elements.getEndIndex(), encoder);
    writeRange(elements, cell.snapshotEndIndex, sliceEndIndex, encoder);
    if (cell.snapshotEndIndex > headIndex) {
      store.continueSnapshotWith(() -> markChanged(slot));
    } else if (elements.getSize() == 0) {
      discard(slot);
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    Cell cell = getOrCreateCell(slot);
    ChunkedList elements = cell.elements;
    addToTotalSize(-elements.getSize());
    long headIndex = decoder.readUnsigned();
    long appendedIndex = decoder.readUnsigned();
    if (appendedIndex != elements.getEndIndex()) {
      elements.reset(appendedIndex);
    } else if (headIndex > elements.getHeadIndex()) {
      elements.moveHead(headIndex);
      elements.releaseChunks();
    }
    for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
      elements.append(Codecs.TEXT.read(decoder));
    }
    readSnapshotSlice(elements, decoder);
    cell.writtenEndIndex = elements.getEndIndex();
    addToTotalSize(elements.getSize());
    if (elements.getSize() == 0) {
      discard(slot);
    }
  }

  // A snapshot slice cannot be applied without the slices before it.
  @Override
  public void skipUpdate(int slot, Decoder decoder) {
    decoder.readUnsigned();
    skipRange(decoder);
    skipRange(decoder);
  }

  @Override
  public void discard(int slot) {
    Cell cell = cells.get(slot);
    if (cell != null) {
      addToTotalSize(-cell.elements.getSize());
      cell.elements.reset(0);
      cells.set(slot, null);
      store.account.addBytes(-CELL_BYTES);
    }
  }

  private static void writeRange(
      ChunkedList elements, long fromIndex, long toIndex, Encoder encoder) {
    encoder.writeUnsigned(fromIndex);
    encoder.writeUnsigned(toIndex - fromIndex);
    elements.writeRange(fromIndex, toIndex, encoder);
  }

  private static void readSnapshotSlice(ChunkedList elements, Decoder decoder) {
    long fromIndex = decoder.readUnsigned();
    long count = decoder.readUnsigned();
    long missingCount = count == 0 ? 0 : Math.max(0, elements.getHeadIndex() - fromIndex);
    if (missingCount > count) {
      throw new IllegalStateException(
          "a list snapshot ends at "
              + (fromIndex + count)
              + ", before index "
              + elements.getHeadIndex());
    }
    elements.prepend(missingCount, decoder);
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

  private ChunkedList beginChange(long sizeChange) {
    ChunkedList elements = getOrCreateCell(store.currentSlot).elements;
    markChanged(store.currentSlot);
    addToTotalSize(sizeChange);
    if (store.isInTransaction()) {
      long headIndex = elements.getHeadIndex();
      long endIndex = elements.getEndIndex();
      store.addUndoAction(
          () -> {
            elements.rollBack(headIndex, endIndex);
            addToTotalSize(-sizeChange);
          });
    }
    return elements;
  }

  private void addToTotalSize(long amount) {
    totalSize.setOpaque(totalSize.getPlain() + amount);
  }

  private Cell getOrCreateCell(int slot) {
    Cell cell = cells.get(slot);
    if (cell == null) {
      cell = new Cell(store);
      cells.set(slot, cell);
      store.account.addBytes(CELL_BYTES);
    }
    return cell;
  }

  private T decode(Text element) {
    return codec.decode(element.getArray(), element.getOffset(), element.getLength());
  }
}
