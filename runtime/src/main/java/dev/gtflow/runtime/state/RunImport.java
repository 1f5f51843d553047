package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toText;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies the runs of another task into a store, as if a log held their content as changes. */
final class RunImport {
  private final KeyedStore store;
  private final StateLog log;
  private final StoredKeys source;

  private final HeadReader heads;

  RunImport(KeyedStore store, StateLog log, StoredKeys source) {
    this.store = store;
    this.log = log;
    this.source = source;
    heads = new HeadReader(store);
  }

  CompletableFuture<Void> importEntries(HashRange hashes) {
    return importReplicatedKeys()
        .thenCompose(
            imported ->
                importKeys(hashes, key -> !ReservedKeys.isReserved(key) && log.isImportedKey(key)));
  }

  CompletableFuture<Void> importReplicatedKeys() {
    return importKeys(source.getReservedHashes(), ReservedKeys::isReplicated);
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
    importEntry(key, cursor);
    log.limitUnloggedState();
    return true;
  }

  /** Applies the cursor's entry, whose key is {@code key}. */
  void importEntry(Text key, EntryCursor cursor) {
    int id = cursor.getColumn();
    if (id == ColumnIds.HEAD) {
      int slot = findSlot(key);
      heads.importHead(source, slot, cursor.getValue(), cursor.getSchema());
      store.getReader().finishKeyUpdate(slot);
    } else if (findColumn(id) instanceof CollectionColumn column) {
      Text value =
          source.conversions().convertEntry(id, cursor.getSchema(), toText(cursor.getValue()));
      column.importEntry(findSlot(key), toText(cursor.getSubkey()), value);
    }
  }

  private int findSlot(Text key) {
    int result = store.findOrInsert(key.getArray(), key.getOffset(), key.getLength());
    int slot = result < 0 ? ~result : result;
    log.getCache().markDirty(slot);
    return slot;
  }

  /** Returns null for a column that was removed, or whose stage has moved to another task. */
  private @Nullable Column findColumn(int id) {
    String name = source.ids().getName(id);
    Column column =
        ColumnIds.isRetired(name)
            ? null
            : store.getReader().resolveColumn(name, /* isImport= */ true);
    return column == null || store.getReader().isSkipped(column) ? null : column;
  }
}
