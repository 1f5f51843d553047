package dev.gtflow.protocol.wire;

/** Encodes the values of one declared type. */
interface ValueFormat {
  void write(WireWriter writer, Object value);

  /** Reads a value that is nested in {@code depth} records. */
  Object read(WireReader reader, int depth);
}
