package dev.gtflow.api.operator;

/** An operator with one input. */
@FunctionalInterface
public interface OneInputOperator<T> extends Operator {
  void process(T record);

  /**
   * Reads the entries of maps and lists that {@link #process} will read for {@code record}, so that
   * other keys can run while those come from disk. It must neither change state nor emit: the
   * runtime may omit the call, abort it at a read with an {@link Error}, and repeat it. It ignores
   * exceptions.
   *
   * <p>Only a task's first keyed stage gets this call, and only while its state exceeds memory.
   */
  default void prefetch(T record) {}
}
