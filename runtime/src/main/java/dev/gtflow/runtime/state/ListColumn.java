package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ListState;
import dev.gtflow.runtime.state.format.PackedList;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * List state. A key's cell is a {@link PackedList}. A list that outgrows that moves to a {@link
 * CollectionColumn}, until it is empty.
 *
 * <pre>
 * update = first index, appended elements, the other elements if the update is full
 * </pre>
 */
final class ListColumn<T> extends ByteArrayColumn implements ListState<T>, ConvertibleColumn {
  private final StateCodec<T> codec;
  private final CollectionColumn largeLists;

  /**
   * Includes each slot with a cell in either column, so one bit tells that most lists are empty.
   */
  private final SlotSet usedSlots = new SlotSet();

  ListColumn(KeyedStore store, Codec<T> codec, CollectionColumn largeLists) {
    super(store);
    this.codec = new StateCodec<>(store, codec);
    this.largeLists = largeLists;
    cells.recordUsedSlots(usedSlots);
    largeLists.recordUsedSlots(usedSlots);
  }

  /** Returns the element count of all keys together. */
  long countElements() {
    return getTotalSize() + largeLists.getTotalSize();
  }

  CollectionColumn getLargeLists() {
    return largeLists;
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public long size() {
    return usedSlots.contains(store.currentSlot) ? readSize() : 0;
  }

  @Override
  public void add(T element) {
    Text encoded = codec.encode(element);
    byte[] list = findCurrentCell();
    if (isLarge()) {
      largeLists.appendElement(encoded);
    } else if (PackedList.hasRoom(list, encoded)) {
      store.countChangedBytes(encoded.getLength());
      setCell(store.currentSlot, PackedList.append(beginChange(1), encoded));
    } else {
      if (list != null) {
        PackedList.visitElements(list, largeLists::appendElement);
        clearSmallList();
      }
      largeLists.appendElement(encoded);
    }
  }

  @Override
  public @Nullable T peekFirst() {
    if (isLarge()) {
      return codec.decode(largeLists.getFirstElement());
    }
    byte[] list = findCurrentCell();
    return list == null || getSize(list) == 0 ? null : codec.decode(PackedList.getFirst(list));
  }

  @Override
  public void removeFirst() {
    if (isEmpty()) {
      throw new NoSuchElementException("removeFirst was called on an empty list state");
    } else if (isLarge()) {
      largeLists.removeFirstElement();
    } else {
      PackedList.removeFirst(beginChange(-1), 1);
    }
  }

  @Override
  public void forEach(Consumer<? super T> action) {
    Consumer<Text> visitor = element -> action.accept(codec.decode(element));
    byte[] list = findCurrentCell();
    if (isLarge()) {
      largeLists.visitEntries((index, element) -> visitor.accept(element));
    } else if (list != null) {
      PackedList.visitElements(list, visitor);
    }
  }

  @Override
  public void clear() {
    if (isLarge()) {
      largeLists.clear();
    } else {
      clearSmallList();
    }
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    byte[] list = getOrCreateCell(slot);
    int writtenCount = PackedList.getWrittenCount(list);
    encoder.writeUnsigned(PackedList.getFirstIndex(list));
    PackedList.writeRange(list, writtenCount, PackedList.getSize(list) - writtenCount, encoder);
    PackedList.writeRange(list, 0, isFull ? writtenCount : 0, encoder);
    finishUpdate(slot, list);
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    readConvertedUpdate(slot, decoder, UnaryOperator.identity());
  }

  @Override
  public void readConvertedUpdate(int slot, Decoder decoder, UnaryOperator<Text> converter) {
    addToTotal(slot, -1);
    long firstIndex = decoder.readUnsigned();
    long appendedIndex = decoder.readUnsigned();
    byte[] list = getOrCreateCell(slot);
    if (appendedIndex != PackedList.getFirstIndex(list) + getSize(list)) {
      list = PackedList.create(appendedIndex);
    } else {
      PackedList.removeFirst(list, firstIndex - PackedList.getFirstIndex(list));
    }
    list = appendElements(list, decoder.readUnsigned(), decoder, converter);
    long olderIndex = decoder.readUnsigned();
    long olderCount = decoder.readUnsigned();
    if (olderCount > 0 && olderIndex < PackedList.getFirstIndex(list)) {
      byte[] older = appendElements(PackedList.create(olderIndex), olderCount, decoder, converter);
      PackedList.removeFirst(list, appendedIndex - PackedList.getFirstIndex(list));
      list = PackedList.appendAll(older, list);
    } else {
      skipElements(decoder, olderCount);
    }
    finishUpdate(slot, list);
    addToTotal(slot, 1);
  }

  @Override
  public void skipUpdate(int slot, Decoder decoder) {
    decoder.readUnsigned();
    for (int range = 0; range < 2; range++) {
      decoder.readUnsigned();
      skipElements(decoder, decoder.readUnsigned());
    }
  }

  @Override
  public void addToTotal(int slot, int sign) {
    addToTotalSize(sign * getSize(cells.get(slot)));
  }

  @Override
  public void discard(int slot) {
    addToTotal(slot, -1);
    setCell(slot, null);
  }

  private long readSize() {
    if (isEmpty(store.currentSlot) && !largeLists.hasCell(store.currentSlot)) {
      usedSlots.remove(store.currentSlot);
    }
    return isLarge() ? largeLists.getSize() : getSize(findCurrentCell());
  }

  private boolean isLarge() {
    return !largeLists.isEmpty(store.currentSlot);
  }

  private void clearSmallList() {
    long size = getSize(findCurrentCell());
    if (size > 0) {
      PackedList.removeFirst(beginChange(-size), size);
    }
  }

  private byte[] beginChange(long sizeChange) {
    int slot = store.currentSlot;
    byte[] list = getOrCreateCell(slot);
    markChanged(slot);
    addToTotalSize(sizeChange);
    if (store.isInTransaction()) {
      Runnable undoAction = PackedList.createUndoAction(list);
      store.addUndoAction(
          () -> {
            setCell(slot, list);
            undoAction.run();
            addToTotalSize(-sizeChange);
          });
    }
    return list;
  }

  private void finishUpdate(int slot, byte[] list) {
    PackedList.markWritten(list);
    setCell(slot, getSize(list) == 0 ? null : list);
  }

  private byte[] getOrCreateCell(int slot) {
    byte[] list = cells.get(slot);
    if (list == null) {
      list = PackedList.create(0);
      setCell(slot, list);
    }
    return list;
  }

  private static byte[] appendElements(
      byte[] list, long count, Decoder decoder, UnaryOperator<Text> converter) {
    byte[] result = list;
    for (long remaining = count; remaining > 0; remaining--) {
      result = PackedList.append(result, converter.apply(Codecs.TEXT.read(decoder)));
    }
    return result;
  }

  private static void skipElements(Decoder decoder, long count) {
    for (long remaining = count; remaining > 0; remaining--) {
      Codecs.TEXT.read(decoder);
    }
  }

  private static long getSize(byte @Nullable [] list) {
    return list == null ? 0 : PackedList.getSize(list);
  }
}
