package dev.gtflow.api.library;

import dev.gtflow.api.internal.window.WindowSpec;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * How each key's records are divided into windows. Event time advances separately for each key, so
 * a slow key or sender delays no other.
 */
public final class Windows<T> {
  private final ToLongFunction<? super T> timeSelector;
  private final long alignmentMillis;
  private final long lengthMillis;
  private final long idleTimeoutMillis;

  private Windows(
      ToLongFunction<? super T> timeSelector,
      Duration alignment,
      Duration length,
      Duration idleTimeout) {
    this.timeSelector = timeSelector;
    this.alignmentMillis = toPositiveMillis(alignment);
    this.lengthMillis = toPositiveMillis(length);
    this.idleTimeoutMillis = toPositiveMillis(idleTimeout);
  }

  /**
   * Returns consecutive windows of {@code size}, aligned to the Unix epoch.
   *
   * @param idleTimeout the time without a record after which a key's window closes
   */
  public static <T> Windows<T> ofTumbling(
      ToLongFunction<? super T> timeMillis, Duration size, Duration idleTimeout) {
    return new Windows<>(timeMillis, size, size, idleTimeout);
  }

  /** Returns windows that end {@code gap} after their last record, or when the key is idle. */
  public static <T> Windows<T> ofSessions(
      ToLongFunction<? super T> timeMillis, Duration gap, Duration idleTimeout) {
    return new Windows<>(timeMillis, Duration.ofMillis(1), gap, idleTimeout);
  }

  /**
   * Returns the definition that an upgrade compares. The idle timeout is no part of it.
   *
   * @hidden Its type is internal.
   */
  @SuppressWarnings("InvalidBlockTag") // Javadoc allows @hidden on methods.
  public WindowSpec toSpec() {
    return alignmentMillis == lengthMillis
        ? WindowSpec.ofFixed(lengthMillis, lengthMillis)
        : WindowSpec.ofSessions(lengthMillis);
  }

  /** Returns the start of the window that {@code record} would have alone. Overlaps merge. */
  long getStartMillis(T record) {
    long timeMillis = timeSelector.applyAsLong(record);
    long startMillis = timeMillis - Math.floorMod(timeMillis, alignmentMillis);
    if (startMillis > timeMillis || startMillis > Long.MAX_VALUE - lengthMillis) {
      throw new ArithmeticException(
          "the window of time " + timeMillis + " exceeds the range of long");
    }
    return startMillis;
  }

  long getLengthMillis() {
    return lengthMillis;
  }

  Duration getIdleTimeout() {
    return Duration.ofMillis(idleTimeoutMillis);
  }

  static long toPositiveMillis(Duration duration) {
    if (duration.toMillis() < 1) {
      throw new IllegalArgumentException("duration " + duration + " must be at least 1 ms");
    }
    return duration.toMillis();
  }
}
