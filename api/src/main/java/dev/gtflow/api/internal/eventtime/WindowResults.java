package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.library.Window;
import java.util.function.Consumer;

/** The results that a stage with event-time windows or sessions has yet to emit. */
public interface WindowResults {
  /**
   * Returns an upper bound for the ends of the windows of the selected key's stored data, or {@link
   * Long#MIN_VALUE} if it has none. It only reads.
   */
  long computeLastEndMillis();

  /** {@code listener} runs before the result of each window, with its key active. */
  void setResultListener(Consumer<Window> listener);
}
