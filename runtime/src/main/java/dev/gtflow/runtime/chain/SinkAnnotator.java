package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.read.RecordAttributes;

/** Takes the {@link RecordAttributes} of a sink's records, each just before its record. */
public interface SinkAnnotator {
  /** Stores nothing. */
  SinkAnnotator NONE = new SinkAnnotator() {};

  /** Called before the first record of an epoch. */
  default void setKind(RecordAttributes.Kind kind) {}

  default void setKeyField(RecordAttributes.KeyField field) {}

  default void addHash(int routingHash) {}

  /** Sets the event time of the following records. */
  default void setTime(long timeMillis) {}

  /** States that no later record has a time before {@code markMillis}. A lower mark is ignored. */
  default void advanceMark(long markMillis) {}
}
