package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;

/** Finds the key that a line carries, in its codec's record form. Thread-safe. */
@FunctionalInterface
public interface KeyExtractor {
  Text extractKey(Text line);

  /** Returns the hash that selects the partition of a line. */
  default int computeRoutingHash(byte[] line, int offset, int length) {
    Text key = extractKey(Text.wrap(line, offset, length));
    return Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
  }
}
