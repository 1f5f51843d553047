package dev.gtflow.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  private static final RequestException TIMEOUT =
      new RequestException(RequestException.TIMEOUT, "no response");

  @Test
  void logsAnExceptionOfACallbackThatHandlesAFailure() {
    String log =
        captureLog(
            () ->
                Futures.onCompletion(
                    CompletableFuture.failedFuture(TIMEOUT),
                    (value, failure) -> {
                      throw new IllegalStateException("callback failed");
                    }));
    assertThat(log).contains("ERROR", "callback failed");
  }

  @Test
  void logsOnlyUnexpectedFailuresOfADroppedFuture() {
    String log =
        captureLog(
            () -> {
              Futures.reportFailure(CompletableFuture.failedFuture(TIMEOUT).thenRun(() -> {}));
              Futures.reportFailure(
                  CompletableFuture.completedFuture("x").thenAccept(Long::parseLong));
            });
    assertThat(log).contains("NumberFormatException").doesNotContain("no response");
  }

  private static String captureLog(Runnable action) {
    PrintStream original = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      action.run();
    } finally {
      System.setErr(original);
    }
    return output.toString(UTF_8);
  }
}
