package dev.gtflow.api.operator;

import java.time.Duration;
import java.util.function.Predicate;

/**
 * The limits of a {@code mapAsync} stage. By default it retries a call until that succeeds, so an
 * outage of the service delays records and loses none.
 *
 * @param maxInFlight the calls that one task may have started, including those that await a retry
 * @param timeout fails an attempt with a {@link java.util.concurrent.TimeoutException}
 * @param maxAttempts the attempts for one record. A restart of the task resets their count
 * @param initialBackoff the delay before the first retry, which doubles up to {@code maxBackoff}.
 *     Jitter shortens each delay by up to a half
 * @param isRetryable tests the exception of an attempt
 * @param hasDeadLetters whether a failed call goes to the sink {@code NAME-dead-letters}, instead
 *     of suspending the task
 */
public record AsyncOptions(
    int maxInFlight,
    Duration timeout,
    int maxAttempts,
    Duration initialBackoff,
    Duration maxBackoff,
    Predicate<? super Exception> isRetryable,
    boolean hasDeadLetters) {
  private static final int MAX_IN_FLIGHT = 16_384;
  private static final Duration MIN_DURATION = Duration.ofMillis(1);
  private static final Duration MAX_DURATION = Duration.ofDays(1);

  public AsyncOptions {
    if (maxInFlight < 1 || maxInFlight > MAX_IN_FLIGHT) {
      throw new IllegalArgumentException(
          "maxInFlight " + maxInFlight + " must be from 1 to " + MAX_IN_FLIGHT);
    }
    if (maxAttempts < 1) {
      throw new IllegalArgumentException("maxAttempts " + maxAttempts + " must be at least 1");
    }
    checkDuration("timeout", timeout, MIN_DURATION);
    checkDuration("initialBackoff", initialBackoff, MIN_DURATION);
    checkDuration("maxBackoff", maxBackoff, initialBackoff);
  }

  /** Retries every failure without a limit, after 100 ms to 10 s. */
  public static AsyncOptions of(int maxInFlight, Duration timeout) {
    return new AsyncOptions(
        maxInFlight,
        timeout,
        Integer.MAX_VALUE,
        Duration.ofMillis(100),
        Duration.ofSeconds(10),
        failure -> true,
        /* hasDeadLetters= */ false);
  }

  /** Fails a call after {@code count} attempts. */
  public AsyncOptions withMaxAttempts(int count) {
    return new AsyncOptions(
        maxInFlight, timeout, count, initialBackoff, maxBackoff, isRetryable, hasDeadLetters);
  }

  public AsyncOptions withBackoff(Duration initial, Duration max) {
    return new AsyncOptions(
        maxInFlight, timeout, maxAttempts, initial, max, isRetryable, hasDeadLetters);
  }

  /** Fails a call at the first exception for which {@code predicate} is false. */
  public AsyncOptions withRetryIf(Predicate<? super Exception> predicate) {
    return new AsyncOptions(
        maxInFlight, timeout, maxAttempts, initialBackoff, maxBackoff, predicate, hasDeadLetters);
  }

  /** Writes each failed call to the sink {@code NAME-dead-letters}. */
  public AsyncOptions withDeadLetters() {
    return new AsyncOptions(
        maxInFlight,
        timeout,
        maxAttempts,
        initialBackoff,
        maxBackoff,
        isRetryable,
        /* hasDeadLetters= */ true);
  }

  private static void checkDuration(String name, Duration value, Duration minimum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "%s %s must be from %d ms to 1 day".formatted(name, value, minimum.toMillis()));
    }
  }
}
