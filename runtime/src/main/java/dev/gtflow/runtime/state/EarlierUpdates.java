package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.format.OptionalBytes;

/**
 * Reads the map and list updates of sections below version 4, where one column held collections of
 * any size. Later sections continue such a log, so the choice between the small and the large
 * column must depend on the log alone.
 */
final class EarlierUpdates {
  private EarlierUpdates() {}

  /** Applies an update to the selected key, or returns false if it needs no conversion. */
  static boolean tryReadUpdate(Column column, Decoder decoder) {
    if (column instanceof MapColumn<?, ?> map) {
      for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
        map.replayEntry(Codecs.TEXT.read(decoder), OptionalBytes.read(decoder));
      }
    } else if (column instanceof ListColumn<?> list) {
      readListUpdate(list.getLargeLists(), decoder);
    }
    return column instanceof MapColumn || column instanceof ListColumn;
  }

  /** Removes the entries of the selected key's map, if that is large. */
  static void clearLargeMap(Column column) {
    if (column instanceof MapColumn<?, ?> map) {
      map.getLargeMaps().clear();
    }
  }

  /**
   * An update has the first index, the appended elements, and a slice of older ones. Slices go from
   * newest to oldest, and need their indexes, so even a short list becomes a large one.
   */
  private static void readListUpdate(CollectionColumn lists, Decoder decoder) {
    long newFirstIndex = decoder.readUnsigned();
    long endIndex = decoder.readUnsigned();
    long firstIndex = lists.getFirstIndex();
    if (endIndex != firstIndex + lists.getSize()) {
      lists.clear();
      firstIndex = endIndex;
    } else if (newFirstIndex > firstIndex) {
      firstIndex = newFirstIndex;
      lists.removeRange(Long.MIN_VALUE, firstIndex - 1);
    }
    for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
      lists.putElement(endIndex++, Codecs.TEXT.read(decoder));
    }
    long sliceIndex = decoder.readUnsigned();
    long sliceEndIndex = sliceIndex + decoder.readUnsigned();
    if (sliceEndIndex > sliceIndex && sliceEndIndex < firstIndex) {
      throw new IllegalStateException(
          "a list snapshot ends at " + sliceEndIndex + ", before index " + firstIndex);
    }
    for (long index = sliceIndex; index < sliceEndIndex; index++) {
      Text element = Codecs.TEXT.read(decoder);
      if (index < firstIndex) {
        lists.putElement(index, element);
      }
    }
    firstIndex = sliceEndIndex > sliceIndex ? Math.min(firstIndex, sliceIndex) : firstIndex;
    lists.setBounds(firstIndex, endIndex - firstIndex);
  }
}
