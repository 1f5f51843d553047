package dev.gtflow.api.internal.operator;

import java.util.List;
import java.util.function.BiPredicate;

/**
 * Versions of rows, by an encoded table key and a time. Each task has all of them, and any may
 * exceed memory. Only {@link #findVersions} may be called within an invocation.
 */
public interface VersionTable<V> {
  /** Adds a version, unless the table has an equal one. */
  void addVersion(byte[] tableKey, long timeMillis, V version);

  /** Returns the versions of the latest time that is not after {@code timeMillis}. */
  List<V> findVersions(byte[] tableKey, long timeMillis);

  /**
   * Removes and returns the versions for which {@code isRemoved} accepts the key and the version.
   */
  List<V> removeVersions(BiPredicate<byte[], V> isRemoved);
}
