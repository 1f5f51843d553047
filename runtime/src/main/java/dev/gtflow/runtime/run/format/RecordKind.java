package dev.gtflow.runtime.run.format;

/** What a record says about its position. */
public enum RecordKind {
  /** The position has a value. */
  PUT,
  /** The position has no value, whatever older runs say. */
  DELETE,
  /** Older runs decide. The record only ends a range tombstone. */
  RANGE_END
}
