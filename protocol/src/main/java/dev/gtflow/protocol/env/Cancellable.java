package dev.gtflow.protocol.env;

/** A scheduled action or a registration that can be withdrawn. */
@FunctionalInterface
public interface Cancellable {
  /** Stands for "nothing is scheduled". */
  Cancellable NONE = () -> {};

  /** Has no effect if the action has run or is already cancelled. */
  void cancel();
}
