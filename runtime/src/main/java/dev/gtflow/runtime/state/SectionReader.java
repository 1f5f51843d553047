package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Applies the sections that a {@link SectionWriter} wrote, in order. */
final class SectionReader {
  private final KeyedStore store;
  private final KeyTable table;
  private final ColumnSet columns;
  private final RowDeltas rowDeltas;

  /** The keys by their writer's slots, which differ from this table's. */
  private SlotArray<byte[]> boundKeys = new SlotArray<>();

  private long writerId;

  SectionReader(KeyedStore store, KeyTable table, ColumnSet columns, RowDeltas rowDeltas) {
    this.store = store;
    this.table = table;
    this.columns = columns;
    this.rowDeltas = rowDeltas;
  }

  void readSection(Bytes section, Predicate<Text> isLocalKey) {
    Decoder decoder = new Decoder().reset(section.array(), section.offset(), section.length());
    long version = decoder.readUnsigned();
    if (version != SectionWriter.FORMAT_VERSION) {
      throw new MalformedDataException(
          "keyed state has format version "
              + version
              + "; this release reads "
              + SectionWriter.FORMAT_VERSION);
    }
    long sectionWriterId = decoder.readUnsigned();
    if (sectionWriterId != writerId) {
      writerId = sectionWriterId;
      releaseBindings();
    }
    List<Column> sectionColumns =
        SectionWriter.NAMES_CODEC.read(decoder).stream().map(columns::getColumn).toList();
    readRowDeltas(decoder, sectionColumns);
    while (decoder.getRemaining() > 0) {
      readKeyUpdate(decoder, sectionColumns, isLocalKey);
    }
  }

  void releaseBindings() {
    boundKeys = new SlotArray<>();
  }

  private void readRowDeltas(Decoder decoder, List<Column> sectionColumns) {
    int[] wordIndexes =
        sectionColumns.stream()
            .flatMapToInt(
                column ->
                    column instanceof RowColumn<?> row ? row.getWordIndexes() : IntStream.empty())
            .toArray();
    long[] differences = new long[wordIndexes.length];
    int writerSlot = -1;
    for (long distance = decoder.readUnsigned(); distance != 0; distance = decoder.readUnsigned()) {
      writerSlot += (int) distance;
      RowDeltas.readDelta(decoder, differences);
      byte[] key = boundKeys.get(writerSlot);
      if (key != null) {
        applyRowDelta(key, wordIndexes, differences);
      }
    }
  }

  private void applyRowDelta(byte[] key, int[] wordIndexes, long[] differences) {
    int result = store.findOrInsert(key, 0, key.length);
    int slot = result < 0 ? ~result : result;
    int row = table.getRowOffset(slot);
    for (int field = 0; field < wordIndexes.length; field++) {
      table.rows[row + wordIndexes[field]] += differences[field];
    }
    finishUpdate(slot);
  }

  private void readKeyUpdate(
      Decoder decoder, List<Column> sectionColumns, Predicate<Text> isLocalKey) {
    Text key = Codecs.TEXT.read(decoder);
    int result = store.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    int slot = result < 0 ? ~result : result;
    boolean isForeign = result < 0 && !isLocalKey.test(key);
    int writerSlot = (int) decoder.readUnsigned() - 1;
    if (writerSlot >= 0) {
      boundKeys.set(writerSlot, isForeign ? null : key.toByteArray());
    }
    for (long number = decoder.readUnsigned(); number != 0; number = decoder.readUnsigned()) {
      Column column = sectionColumns.get((int) number - 1);
      if (isForeign) {
        column.skipUpdate(slot, decoder);
      } else {
        column.readUpdate(slot, decoder);
      }
    }
    finishUpdate(slot);
  }

  private void finishUpdate(int slot) {
    rowDeltas.ensureCapacity();
    rowDeltas.markCheckpointed(slot);
    if (columns.isEmpty(slot)) {
      table.remove(slot);
    }
  }
}
