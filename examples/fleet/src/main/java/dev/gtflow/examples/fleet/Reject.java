package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** The start of an invalid line, and the name of its source. */
record Reject(String source, String line) {
  static final Output<Reject> OUTPUT = Output.of("rejects", Reject.class);

  private static final int MAX_LINE_BYTES = 131_072;

  static Reject of(String source, Text line) {
    return new Reject(source, line.slice(0, Math.min(line.getLength(), MAX_LINE_BYTES)).toString());
  }
}
