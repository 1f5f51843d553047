package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toText;

import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import java.util.List;

/**
 * Passes the entries of runs to the codecs of a migration's new code, whose constructors may refuse
 * any value. Its memory and its steps do not grow with a key's collections.
 */
public final class ValueCheck {
  private static final int MAX_BATCH_BYTES = 32 << 10;

  /** What an entry costs to check besides its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /**
   * Serves one new chain.
   *
   * @param store an empty store with the old states, which holds some entries at a time
   * @param action throws if the new codecs refuse an entry of that store's selected key
   */
  public record Target(KeyedStore store, Runnable action) {}

  private final List<Target> targets;
  private final List<RunImport> imports;
  private long checkedBytes;

  ValueCheck(StoredKeys stored, List<Target> targets) {
    this.targets = targets;
    imports =
        targets.stream()
            .map(target -> new RunImport(target.store, target.store.getLog(), stored))
            .toList();
  }

  long getCheckedBytes() {
    return checkedBytes;
  }

  /** Checks the cursor's next entries, and returns false at its end. It may block. */
  boolean tryCheckEntries(EntryCursor cursor) {
    long endBytes = checkedBytes + MAX_BATCH_BYTES;
    Text importedKey = null;
    boolean hasEntry = !targets.isEmpty();
    while (hasEntry && checkedBytes < endBytes) {
      hasEntry = cursor.next();
      Text key = hasEntry ? toText(cursor.getKey()) : null;
      if (importedKey != null && !importedKey.equals(key)) {
        checkKey(importedKey);
      }
      importedKey = key == null || key.equals(ReservedKeys.TIMER_INDEX) ? null : key;
      if (importedKey == null) {
        cursor.skipKey();
      } else {
        checkedBytes += ENTRY_OVERHEAD_BYTES + cursor.getValue().length();
        for (RunImport entries : imports) {
          entries.importEntry(importedKey, cursor);
        }
        if (cursor.getColumn() == ColumnIds.HEAD) {
          // The head's range deletions and bounds must not apply to the entries that follow.
          checkKey(importedKey);
          importedKey = null;
        }
      }
    }
    if (importedKey != null) {
      checkKey(importedKey);
    }
    return hasEntry;
  }

  private void checkKey(Text key) {
    for (Target target : targets) {
      int result = target.store.insertKey(key);
      int slot = result < 0 ? ~result : result;
      target.store.trySelectForReading(slot);
      target.action.run();
      target.store.cache.releaseEmptySlot(slot);
    }
  }
}
