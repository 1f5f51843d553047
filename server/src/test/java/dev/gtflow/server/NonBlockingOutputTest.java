package dev.gtflow.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class NonBlockingOutputTest {
  @Test
  void dropsAndCountsOutputWhileTheTargetIsBlocked() throws IOException {
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    NonBlockingOutput output =
        new NonBlockingOutput(new PrintStream(written, true, StandardCharsets.UTF_8));
    byte[] line = "x".repeat(1024).getBytes(StandardCharsets.UTF_8);

    // The target's methods need this lock.
    synchronized (written) {
      for (int count = 0; count < 4096; count++) {
        output.write(line);
      }
      output.awaitWritten(Duration.ofMillis(10));
    }
    output.awaitWritten(Duration.ofSeconds(20));
    output.write("last".getBytes(StandardCharsets.UTF_8));
    output.awaitWritten(Duration.ofSeconds(20));

    assertThat(written.size()).isLessThan(2 * NonBlockingOutput.MAX_QUEUED_BYTES + 1024);
    assertThat(written.toString(StandardCharsets.UTF_8).replace("x", ""))
        .contains("gtflow: dropped")
        .endsWith("last");
  }

  /** A new thread also inherits the context class loader and the callers' protection domains. */
  @Test
  void writerThreadInheritsNothingFromAThreadThatLogs() {
    InheritableThreadLocal<String> jobValue = new InheritableThreadLocal<>();
    CompletableFuture<Boolean> isInherited = new CompletableFuture<>();
    NonBlockingOutput output =
        new NonBlockingOutput(
            new PrintStream(new ByteArrayOutputStream(), false, StandardCharsets.UTF_8) {
              @Override
              public void flush() {
                isInherited.complete(jobValue.get() != null);
              }
            });

    jobValue.set("job");
    output.write('x');
    jobValue.remove();

    assertThat(isInherited.join()).isFalse();
  }
}
