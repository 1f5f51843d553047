package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimiterTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 1_000_000})
  void neverExceedsTheRate(int permitsPerSecond) {
    long startNanos = System.nanoTime();
    RateLimiter limiter = new RateLimiter(permitsPerSecond, 0);

    for (int count = 0; count <= permitsPerSecond / 10; count++) {
      limiter.acquirePermit();
    }

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
  }
}
