package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;

/**
 * How a replay passes a decoded record to a binary source, whose format only the job can encode. It
 * is a binary record with the timestamp {@link #TIMESTAMP_MILLIS}. Its value has four bytes of the
 * schema's fingerprint, most significant first, and then the record in the job's own encoding.
 */
public final class DecodedInput {
  /** Whoever converts records of another system must not pass this timestamp. */
  public static final long TIMESTAMP_MILLIS = Long.MIN_VALUE;

  private DecodedInput() {}

  /** Differs after an upgrade that changes the encoding. */
  public static int computeFingerprint(Schema schema) {
    return schema.describeStructure().hashCode();
  }

  /** Returns a timestamp for a record that the job's decoder must check. */
  public static long excludeTimestamp(long timestampMillis) {
    return Math.max(timestampMillis, TIMESTAMP_MILLIS + 1);
  }
}
