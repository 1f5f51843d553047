package dev.gtflow.api.operator;

/** A checkpointed deadline for each key, in the cluster's time. It refers to the current key. */
public interface KeyedTimer {
  /** Sets the deadline, in milliseconds since the Unix epoch, replacing any earlier one. */
  void set(long timeMillis);

  void cancel();

  /** Returns whether the current key has a deadline that has not fired. */
  boolean isSet();

  /** Returns the deadline, which must be set. */
  long getTimeMillis();
}
