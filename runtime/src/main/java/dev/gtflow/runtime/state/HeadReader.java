package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.Conversions.Change;
import dev.gtflow.runtime.state.format.Conversions.Conversion;
import dev.gtflow.runtime.state.format.StoredKeys;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies the heads of runs to slots, and converts those that are older than a migration. */
final class HeadReader {
  private final KeyedStore store;
  private final RowTexts texts;
  private final Decoder decoder = new Decoder();
  private final IdentityHashMap<Change, Column> skippingColumns = new IdentityHashMap<>();

  HeadReader(KeyedStore store) {
    this.store = store;
    texts = new RowTexts(store);
  }

  /** Fills a free slot from the store's own runs, whose entries the totals already include. */
  void loadHead(StoredKeys stored, int slot, Bytes head, int schemaNumber) {
    decoder.reset(head.array(), head.offset(), head.length());
    while (decoder.getRemaining() > 0) {
      int id = (int) decoder.readUnsigned();
      int remainingBytes = decoder.getRemaining();
      Column column = readColumn(stored, id, schemaNumber, slot, /* isImport= */ false);
      store.cache.getMeter().sampleHead(id, remainingBytes - decoder.getRemaining());
      if (column != null) {
        column.addToTotal(slot, -1);
      }
    }
  }

  /** Applies a head of another task's runs. */
  void importHead(StoredKeys source, int slot, Bytes head, int schemaNumber) {
    decoder.reset(head.array(), head.offset(), head.length());
    while (decoder.getRemaining() > 0) {
      readColumn(source, (int) decoder.readUnsigned(), schemaNumber, slot, /* isImport= */ true);
    }
  }

  /** Returns the column that has got the content, unless that was skipped. */
  private @Nullable Column readColumn(
      StoredKeys stored, int id, int schemaNumber, int slot, boolean isImport) {
    SectionReader reader = store.getReader();
    Optional<Conversion> conversion = stored.conversions().findConversion(id, schemaNumber);
    if (conversion.isEmpty()) {
      return reader.applyUpdate(
          reader.resolveColumn(stored.ids().getName(id), isImport), slot, decoder);
    }
    Change change = conversion.get().first();
    String name = stored.ids().getName(change.targetId());
    Column column = ColumnIds.isRetired(name) ? null : reader.resolveColumn(name, isImport);
    if (column == null || reader.isSkipped(column)) {
      skippingColumns.computeIfAbsent(change, this::createSkippingColumn).skipUpdate(slot, decoder);
      return null;
    }
    if (change.from().kind() == StateSpec.Kind.ROW) {
      long[] stale = readWords(change.from().schemas().get(0).constants().size());
      ((RowColumn<?>) column).setFields(slot, conversion.get().convertRow(stale));
    } else if (change.suffix().equals(KeyedStore.VALUE_ROW_SUFFIX)) {
      readValueRow(change.from().schemas().get(0), slot, (ValueColumn<?>) column, conversion.get());
    } else {
      ((ConvertibleColumn) column)
          .readConvertedUpdate(slot, decoder, conversion.get()::convertValue);
    }
    return column;
  }

  /** The value stays encoded until it is next set, as one that does not fit in a row would. */
  private void readValueRow(Schema schema, int slot, ValueColumn<?> column, Conversion conversion) {
    long[] words = readWords(RowLayout.countStateWords(schema));
    Encoder encoder = new Encoder();
    // A text may refer to the key.
    Text stored =
        store.readSlot(
            slot,
            () -> {
              RowLayout.encodeWords(schema, words, 1, texts, encoder);
              return Text.wrap(encoder.getArray(), 0, encoder.getLength());
            });
    column.loadValue(slot, conversion.convertValue(stored));
  }

  private long[] readWords(int count) {
    long[] words = new long[count];
    Arrays.setAll(words, index -> decoder.readLong());
    return words;
  }

  private Column createSkippingColumn(Change change) {
    return requireNonNull(
        SkippedColumns.createColumns(store, "", change.from()).get(change.suffix()));
  }
}
