package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A binary heap for each key, stored in a map state by index. */
final class StateHeap<E> {
  private enum Field {
    SIZE
  }

  private final RowState<Field> row;
  private final MapState<Long, E> elements;
  private final Comparator<E> order;

  StateHeap(KeyedContext<?> context, String name, Codec<E> codec, Comparator<E> order) {
    row = context.getRowState(name + "-size", Field.class);
    elements = context.getMapState(name, Codecs.LONG, codec);
    this.order = order;
  }

  long getSize() {
    return row.get(Field.SIZE);
  }

  @Nullable E peekFirst() {
    return row.get(Field.SIZE) == 0 ? null : getElement(0);
  }

  void forEach(Consumer<E> action) {
    elements.forEach((index, element) -> action.accept(element));
  }

  void addElement(E element) {
    long index = row.add(Field.SIZE, 1) - 1;
    while (index > 0) {
      E parent = getElement((index - 1) / 2);
      if (order.compare(parent, element) <= 0) {
        break;
      }
      elements.put(index, parent);
      index = (index - 1) / 2;
    }
    elements.put(index, element);
  }

  void removeFirst() {
    long size = row.add(Field.SIZE, -1);
    E last = getElement(size);
    elements.remove(size);
    long index = 0;
    for (long childIndex = 1; childIndex < size; childIndex = 2 * index + 1) {
      E child = getElement(childIndex);
      E sibling = elements.get(childIndex + 1);
      if (sibling != null && order.compare(sibling, child) < 0) {
        child = sibling;
        childIndex++;
      }
      if (order.compare(last, child) <= 0) {
        break;
      }
      elements.put(index, child);
      index = childIndex;
    }
    if (size > 0) {
      elements.put(index, last);
    }
  }

  private E getElement(long index) {
    return requireNonNull(elements.get(index));
  }
}
