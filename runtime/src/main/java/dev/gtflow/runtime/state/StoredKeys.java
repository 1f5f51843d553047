package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.StateSection.toBytes;
import static dev.gtflow.runtime.state.StateSection.toText;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.collection.StoredEntries;
import dev.gtflow.runtime.collection.Subkeys;
import dev.gtflow.runtime.run.RunStore;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.run.read.Lookup;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How keyed state lies in runs. A key has one <em>head</em> entry with all its small state and the
 * bounds of its large collections, and one entry for each element of those.
 *
 * <pre>head = (column id, full update)*, as in a section</pre>
 */
record StoredKeys(RunStore runs, ColumnIds ids) {
  /** No entry needs a schema number, since a migration converts all of them. */
  private static final int NO_SCHEMA = 0;

  /** The keys that belong to the task itself have the first hash of its range. */
  int computeHash(Text key) {
    int hash = Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
    return runs.getRange().containsHash(hash) && !InternalColumns.isReservedKey(key)
        ? hash
        : (int) runs.getRange().start();
  }

  HashRange getReservedHashes() {
    return new HashRange(runs.getRange().start(), runs.getRange().start() + 1);
  }

  /** {@code key} must not change until the lookup has ended. */
  Lookup createHeadLookup(Text key) {
    return new Lookup(computeHash(key), toBytes(key), ColumnIds.HEAD, Bytes.EMPTY);
  }

  @Nullable Bytes findHead(Text key) {
    return findValue(createHeadLookup(key));
  }

  StoredEntries getEntries(Text key, String columnName) {
    int hash = computeHash(key);
    Bytes storedKey = Bytes.wrap(key.toByteArray());
    int id = ids.getId(columnName);
    return new StoredEntries() {
      @Override
      public @Nullable Text findValue(Text subkey) {
        Bytes value = StoredKeys.this.findValue(new Lookup(hash, storedKey, id, toBytes(subkey)));
        return value == null ? null : toText(value);
      }

      @Override
      public void scanEntries(Text fromSubkey, long lastPosition, BiPredicate<Text, Text> visitor) {
        EntryCursor cursor =
            runs.openCursor(hash, storedKey, id, toBytes(fromSubkey), createEnd(lastPosition));
        boolean isContinued = true;
        while (isContinued && cursor.next()) {
          isContinued = visitor.test(toText(cursor.getSubkey()), toText(cursor.getValue()));
        }
      }
    };
  }

  /** Writes one column of the writer's present key. */
  static StoredEntries.Writer createWriter(RunWriter writer, int columnId) {
    return new StoredEntries.Writer() {
      @Override
      public boolean tryWriteSimilarEntry(
          long previousPosition, long position, byte[] source, int offset) {
        return writer.tryPutSimilar(
            columnId, previousPosition ^ Long.MIN_VALUE, position ^ Long.MIN_VALUE, source, offset);
      }

      @Override
      public void filterSubkeys() {
        writer.getFilteredColumns().set(columnId);
      }

      @Override
      public void deleteRange(long first, long last) {
        writer.deleteRange(columnId, toBytes(Subkeys.createLowest(first)), createEnd(last));
      }

      @Override
      public void writeEntry(Text subkey, @Nullable Text value) {
        StoredKeys.writeEntry(writer, columnId, subkey, value);
      }
    };
  }

  /** Sets an entry of the writer's present key, or deletes it if {@code value} is null. */
  static void writeEntry(RunWriter writer, int columnId, Text subkey, @Nullable Text value) {
    if (value == null) {
      writer.delete(columnId, toBytes(subkey));
    } else {
      writer.put(columnId, toBytes(subkey), NO_SCHEMA, RunWriter.NO_EXPIRY, toBytes(value));
    }
  }

  private static @Nullable Bytes createEnd(long lastPosition) {
    return lastPosition == Long.MAX_VALUE ? null : toBytes(Subkeys.createLowest(lastPosition + 1));
  }

  private @Nullable Bytes findValue(Lookup lookup) {
    runs.lookUp(lookup);
    return lookup.isFound() ? lookup.getValue() : null;
  }
}
