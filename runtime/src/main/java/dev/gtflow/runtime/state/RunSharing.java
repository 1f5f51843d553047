package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toBytes;
import static dev.gtflow.runtime.state.format.StateSection.toText;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a task start on the runs of a task that it replaces, so that a repartitioning does not
 * depend on the size of the state. Its sweeps then copy them in the background.
 *
 * <p>The parent's own keys lie at the first hash of its range, which is therefore not shared. Of
 * those, the replicated keys and the entries of the timer indexes are copied, and so are the job's
 * keys of that hash. A task with the parent's range may instead share it, and delete the parent's
 * own keys but the timer indexes.
 */
final class RunSharing {
  private final KeyedStore store;
  private final StoredKeys parent;
  private final HashRange parentRange;
  private final HashRange range;
  private final long maxFlushBytes;

  RunSharing(KeyedStore store, StoredKeys parent, RunSettings settings) {
    this.store = store;
    this.parent = parent;
    parentRange = parent.runs().getRange();
    range = store.cache.getStoredKeys().runs().getRange();
    maxFlushBytes = settings.maxUnstoredBytes() / 4;
  }

  /** Returns whether the store can read the parent's heads as its own. */
  boolean isPossible(List<String> columnNames, ColumnSet columns) {
    return Math.min(range.end(), parentRange.end())
            > Math.max(range.start(), parentRange.start() + 1)
        && columnNames.stream()
            .allMatch(
                name ->
                    columns.isDeclared(name)
                        || ColumnIds.isRetired(name)
                        || store.getInternalColumns().isRemovedColumn(name));
  }

  /** Copies the entries of the job's keys at the parent's first hash, unchanged, as if shared. */
  CompletableFuture<Void> copyUnsharedKeys() {
    EntryCursor entries = parent.runs().openScan(parent.getReservedHashes());
    return store.getLog().runSteps(() -> flushUnsharedEntries(entries));
  }

  HashRange getSharedHashes() {
    return new HashRange(
        Math.max(range.start(), parentRange.start() + 1), Math.min(range.end(), parentRange.end()));
  }

  /**
   * Returns this task's part of a count of the parent, as an estimate. The parts of all its
   * successors add up to the count.
   */
  long estimateShare(long count) {
    return scaleCount(count, Math.min(range.end(), parentRange.end()))
        - scaleCount(count, Math.max(range.start(), parentRange.start()));
  }

  boolean hasParentRange() {
    return range.equals(parentRange);
  }

  /** Hides the parent's own keys, except its timer indexes, once the store has all its hashes. */
  CompletableFuture<Void> deleteTaskKeys() {
    EntryCursor keys = parent.runs().openScan(parent.getReservedHashes());
    return store.getLog().runSteps(() -> flushKeyDeletions(keys));
  }

  /** Returns whether keys may remain. */
  private boolean flushKeyDeletions(EntryCursor keys) {
    RunWriter writer = store.getLog().getRuns().startFlush();
    boolean hasKey = true;
    boolean isEmpty = true;
    while (hasKey && (isEmpty || writer.getByteCount() < maxFlushBytes)) {
      hasKey = keys.next();
      if (hasKey
          && ReservedKeys.isReserved(toText(keys.getKey()))
          && !toText(keys.getKey()).equals(ReservedKeys.TIMER_INDEX)) {
        writer.startKey(keys.getHash(), keys.getKey());
        writer.deleteKey();
        isEmpty = false;
      }
      keys.skipKey();
    }
    if (!isEmpty) {
      store.getLog().addImportedFlush(writer);
    }
    return hasKey;
  }

  /** Copies the replicated keys and this task's timers, once the store has the shared runs. */
  CompletableFuture<Void> copyTaskKeys() {
    return new RunImport(store, store.getLog(), parent)
        .importReplicatedKeys()
        .thenCompose(imported -> copyTimers());
  }

  CompletableFuture<Void> copyTimers() {

    EntryCursor entries =
        parent
            .runs()
            .openKeyCursor(
                parent.computeHash(ReservedKeys.TIMER_INDEX), toBytes(ReservedKeys.TIMER_INDEX));
    StoredKeys own = store.cache.getStoredKeys();
    return store
        .getLog()
        .runSteps(() -> flushTimerEntries(entries, own))
        .thenRun(() -> store.cache.timerIndexes.forEach(index -> index.restoreIndex(own)));
  }

  /** Returns whether entries may remain. */
  private boolean flushTimerEntries(EntryCursor entries, StoredKeys own) {
    RunWriter writer = own.runs().startFlush();
    writer.startKey(own.computeHash(ReservedKeys.TIMER_INDEX), toBytes(ReservedKeys.TIMER_INDEX));
    boolean hasEntry = true;
    boolean isEmpty = true;
    while (hasEntry && (isEmpty || writer.getByteCount() < maxFlushBytes)) {
      hasEntry = entries.next();
      if (hasEntry && isLocalTimer(toText(entries.getSubkey()))) {
        StoredKeys.writeEntry(
            writer,
            entries.getColumn(),
            StoredKeys.NO_SCHEMA,
            toText(entries.getSubkey()),
            toText(entries.getValue()));
        isEmpty = false;
      }
    }
    if (!isEmpty) {
      store.getLog().addImportedFlush(writer);
    }
    return hasEntry;
  }

  /** Returns whether entries may remain. */
  private boolean flushUnsharedEntries(EntryCursor entries) {
    RunWriter writer = null;
    Bytes writtenKey = null;
    boolean hasEntry = true;
    while (writer == null || writer.getByteCount() < maxFlushBytes) {
      hasEntry = entries.next();
      if (!hasEntry) {
        break;
      }
      Text key = toText(entries.getKey());
      if (ReservedKeys.isReserved(key) || !store.getLog().isImportedKey(key)) {
        entries.skipKey();
        continue;
      }
      writer = writer == null ? store.getLog().getRuns().startFlush() : writer;
      if (!entries.getKey().equals(writtenKey)) {
        writtenKey = entries.getKey();
        writer.startKey(entries.getHash(), writtenKey);
      }
      writer.put(
          entries.getColumn(),
          entries.getSubkey(),
          entries.getSchema(),
          entries.getExpiry(),
          entries.getValue());
    }
    if (writer != null) {
      store.getLog().addImportedFlush(writer);
    }
    return hasEntry;
  }

  private boolean isLocalTimer(Text subkey) {
    return store.getLog().isImportedKey(subkey.slice(Long.BYTES, subkey.getLength()));
  }

  private long scaleCount(long count, long hash) {
    return Math.round(
        count
            * ((double) (hash - parentRange.start())
                / (double) (parentRange.end() - parentRange.start())));
  }
}
