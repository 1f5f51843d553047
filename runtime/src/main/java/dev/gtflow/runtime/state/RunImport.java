package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.StateSection.toText;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.read.EntryCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies the runs of another task into a store, as if a log held their content as changes. */
final class RunImport {
  private final KeyedStore store;
  private final StateLog log;
  private final StoredKeys source;

  private final Decoder decoder = new Decoder();

  RunImport(KeyedStore store, StateLog log, StoredKeys source) {
    this.store = store;
    this.log = log;
    this.source = source;
  }

  CompletableFuture<Void> importEntries(HashRange hashes) {
    return importReplicatedKeys()
        .thenCompose(
            imported ->
                importKeys(
                    hashes, key -> !InternalColumns.isReservedKey(key) && log.isImportedKey(key)));
  }

  CompletableFuture<Void> importReplicatedKeys() {
    return importKeys(source.getReservedHashes(), InternalColumns::isReplicatedKey);
  }

  private CompletableFuture<Void> importKeys(HashRange hashes, Predicate<Text> isImported) {
    EntryCursor cursor = source.runs().openScan(hashes);
    return log.runSteps(() -> tryImportEntry(cursor, isImported));
  }

  private boolean tryImportEntry(EntryCursor cursor, Predicate<Text> isImported) {
    if (!cursor.next()) {
      return false;
    }
    Text key = toText(cursor.getKey());
    if (!isImported.test(key)) {
      cursor.skipKey();
      return true;
    }
    if (cursor.getColumn() == ColumnIds.HEAD) {
      importHead(findSlot(key), cursor.getValue());
    } else if (findColumn(cursor.getColumn()) instanceof CollectionColumn column) {
      column.importEntry(findSlot(key), toText(cursor.getSubkey()), toText(cursor.getValue()));
    }
    log.limitUnloggedState();
    return true;
  }

  private int findSlot(Text key) {
    int result = store.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    int slot = result < 0 ? ~result : result;
    log.getCache().markDirty(slot);
    return slot;
  }

  private @Nullable Column findColumn(int id) {
    return store.getReader().findImportedColumn(source.ids().getName(id));
  }

  private void importHead(int slot, Bytes head) {
    decoder.reset(head.array(), head.offset(), head.length());
    while (decoder.getRemaining() > 0) {
      store
          .getReader()
          .importColumn(source.ids().getName((int) decoder.readUnsigned()), slot, decoder);
    }
    store.getReader().finishKeyUpdate(slot);
  }
}
