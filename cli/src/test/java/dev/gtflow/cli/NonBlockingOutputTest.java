package dev.gtflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputTest {
  @Test
  @Timeout(10)
  void fullPipeDoesNotBlockAndKeepsTheLatestWrite() throws IOException {
    PipedInputStream pipe = new PipedInputStream(512);
    NonBlockingOutput output = new NonBlockingOutput(new PrintStream(new PipedOutputStream(pipe)));
    for (int index = 0; index < 10_000; index++) {
      output.write(0);
    }
    output.write(1);

    int zeroCount = 0;
    while (pipe.read() == 0) {
      zeroCount++;
    }
    assertThat(zeroCount).isBetween(255, 1024);
  }
}
