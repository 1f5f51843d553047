package dev.gtflow.api.operator;

/**
 * A timer for a key's inactivity. It fires only after the task has processed all input that was
 * sent before the deadline, so a stop, a failover or a backlog does not make a key look idle.
 */
public interface IdleTimer extends KeyedTimer {
  /** Sets the deadline to one timeout from now. It is cheap enough to call for every record. */
  void restart();
}
