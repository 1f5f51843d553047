package dev.gtflow.runtime.state.format;

import static dev.gtflow.runtime.state.format.StateSection.toBytes;
import static dev.gtflow.runtime.state.format.StateSection.toText;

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
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How keyed state lies in runs. A key has one <em>head</em> entry with all its small state and the
 * bounds of its large collections, and one entry for each element of those.
 *
 * <pre>head = (column id, full update)*, as in a section</pre>
 */
public record StoredKeys(RunStore runs, ColumnIds ids, Conversions conversions) {
  /** The schema number of entries that no migration changes. */
  public static final int NO_SCHEMA = 0;

  /**
   * Takes the numbering of columns and schemas of runs that it will share, unless it has another.
   */
  public boolean tryAdopt(List<String> columnNames, List<Conversions.Step> steps) {
    boolean isAdopted =
        (runs.isEmpty() || steps.equals(conversions.getSteps())) && ids.tryAdopt(columnNames);
    if (isAdopted && runs.isEmpty()) {
      conversions.setSteps(steps);
    }
    return isAdopted;
  }

  /** Lets merges free the large collections and the timer indexes of removed states. */
  public void dropRetiredColumns() {
    for (String name : ids.getNames()) {
      if (ColumnIds.isRetired(name)) {
        runs.dropColumn(ids.getId(name));
      }
    }
  }

  /** The keys that belong to the task itself have the first hash of its range. */
  public int computeHash(Text key) {
    int hash = Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
    return runs.getRange().containsHash(hash) && !ReservedKeys.isReserved(key)
        ? hash
        : (int) runs.getRange().start();
  }

  public HashRange getReservedHashes() {
    return new HashRange(runs.getRange().start(), runs.getRange().start() + 1);
  }

  /** {@code key} must not change until the lookup has ended. */
  public Lookup createHeadLookup(Text key) {
    return new Lookup(computeHash(key), toBytes(key), ColumnIds.HEAD, Bytes.EMPTY);
  }

  public StoredEntries getEntries(Text key, String columnName) {
    int hash = computeHash(key);
    Bytes storedKey = Bytes.wrap(key.toByteArray());
    int id = ids.getId(columnName);
    return new StoredEntries() {
      @Override
      public @Nullable Text findValue(Text subkey) {
        Lookup lookup = new Lookup(hash, storedKey, id, toBytes(subkey));
        runs.lookUp(lookup);
        return lookup.isFound()
            ? conversions.convertEntry(id, lookup.getSchema(), toText(lookup.getValue()))
            : null;
      }

      @Override
      public void scanPage(Text subkey, BiPredicate<Text, Text> visitor) {
        Lookup lookup = new Lookup(hash, storedKey, id, toBytes(subkey));
        lookup.keepRecord();
        runs.lookUp(lookup);
        Bytes next = lookup.isFound() ? toBytes(subkey) : null;
        while (next != null
            && visitor.test(
                toText(next),
                conversions.convertEntry(id, lookup.getSchema(), toText(lookup.getValue())))) {
          next = lookup.tryAdvance();
        }
      }

      @Override
      public void scanEntries(Text fromSubkey, long lastPosition, BiPredicate<Text, Text> visitor) {
        EntryCursor cursor =
            runs.openCursor(hash, storedKey, id, toBytes(fromSubkey), createEnd(lastPosition));
        boolean isContinued = true;
        while (isContinued && cursor.next()) {
          isContinued =
              visitor.test(
                  toText(cursor.getSubkey()),
                  conversions.convertEntry(id, cursor.getSchema(), toText(cursor.getValue())));
        }
      }
    };
  }

  /** Writes one column of the writer's present key. */
  public StoredEntries.Writer createWriter(RunWriter writer, int columnId) {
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
        StoredKeys.writeEntry(writer, columnId, conversions.getSchemaNumber(), subkey, value);
      }
    };
  }

  /** Sets an entry of the writer's present key, or deletes it if {@code value} is null. */
  public static void writeEntry(
      RunWriter writer, int columnId, int schemaNumber, Text subkey, @Nullable Text value) {
    if (value == null) {
      writer.delete(columnId, toBytes(subkey));
    } else {
      writer.put(columnId, toBytes(subkey), schemaNumber, RunWriter.NO_EXPIRY, toBytes(value));
    }
  }

  private static @Nullable Bytes createEnd(long lastPosition) {
    return lastPosition == Long.MAX_VALUE ? null : toBytes(Subkeys.createLowest(lastPosition + 1));
  }
}
