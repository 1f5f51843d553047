package dev.gtflow.api.internal.eventtime;

import java.util.function.BooleanSupplier;

/** The results that a stage with event-time windows or timers has yet to emit. */
public interface WindowResults {
  /**
   * Returns an upper bound for the times at which the selected key's stored data is due, or {@link
   * Long#MIN_VALUE} if it has none. It only reads.
   */
  long computeLastEndMillis();

  /**
   * States that an upgrade may have changed the keys of the data that is due until {@code
   * endMillis}. {@code markKeyObsolete} runs before its results, with their key active. {@code
   * isKeyObsolete} tells whether a fused earlier stage has run it for the present record.
   */
  void acceptRegrouping(long endMillis, Runnable markKeyObsolete, BooleanSupplier isKeyObsolete);
}
