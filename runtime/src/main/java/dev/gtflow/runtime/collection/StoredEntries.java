package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries that runs hold for one collection. Reads may block or, within a prefetch, throw an
 * error, which must leave the collection usable.
 */
public interface StoredEntries {
  /**
   * Receives the changes of one collection: in order, with a range deletion at its first position.
   */
  interface Writer {
    /** Makes lookups of absent entries read less, for about ten bits of memory an entry. */
    void filterSubkeys();

    /** Deletes the stored entries of the positions from {@code first} to {@code last}. */
    void deleteRange(long first, long last);

    /** Sets an entry, or deletes it if {@code value} is null. */
    void writeEntry(Text subkey, @Nullable Text value);

    /**
     * May set an entry whose lengths are those of the last write, which has set one at {@code
     * previousPosition}. Its id and its value are at {@code offset}.
     */
    default boolean tryWriteSimilarEntry(
        long previousPosition, long position, byte[] source, int offset) {
      return false;
    }
  }

  @Nullable Text findValue(Text subkey);

  /**
   * Passes the entries from {@code fromSubkey} through {@code lastPosition} in order to {@code
   * visitor}, until that returns false. The texts are valid only during the visit.
   */
  void scanEntries(Text fromSubkey, long lastPosition, BiPredicate<Text, Text> visitor);

  /**
   * Like {@link #scanEntries}, but it ends with the page that has {@code subkey}, which must exist.
   * It reads no newer run for the other entries, so those must never have been replaced or deleted.
   */
  void scanPage(Text subkey, BiPredicate<Text, Text> visitor);
}
