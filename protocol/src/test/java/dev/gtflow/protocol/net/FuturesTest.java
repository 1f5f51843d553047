package dev.gtflow.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.system.SystemEnvironment;
import dev.gtflow.protocol.transport.NetworkSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

  @Test
  void runsManyCallbacksOfOneFutureAtTheSameStackDepth() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    List<Long> depths = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Futures.onCompletion(
          future, (value, failure) -> depths.add(StackWalker.getInstance().walk(Stream::count)));
    }

    future.complete(null);

    assertThat(depths).hasSize(100).containsOnly(depths.get(0));
  }

  @Test
  void errorOfACallbackOnTheMainLoopHaltsTheEnvironment() throws IOException {
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    Error error = new StackOverflowError();
    try (SystemEnvironment environment =
        SystemEnvironment.createForClient(
            NetworkSettings.forClient("token", null), haltCause::complete)) {
      Futures.onCompletion(
          CompletableFuture.completedFuture(1),
          (value, failure) -> {
            throw error;
          },
          environment.getMainLoop());
      CompletableFuture.runAsync(() -> {}, environment.getMainLoop()).join();
    }

    assertThat(haltCause).isCompletedWithValue(error);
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
