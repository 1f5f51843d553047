package dev.gtflow.examples.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** The start of an invalid line, and the name of its source. */
record Reject(String source, String line) {
  static final Output<Reject> OUTPUT = Output.of("rejects", Reject.class);

  private static final int MAX_LINE_BYTES = 131_072;

  static Reject of(String source, Text line) {
    int length = Math.min(line.getLength(), MAX_LINE_BYTES);
    return new Reject(source, new String(line.getArray(), line.getOffset(), length, UTF_8));
  }
}
