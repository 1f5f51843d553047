package dev.gtflow.bench.workload;

import java.util.SplittableRandom;

/** Generates lines that the job must reject. */
final class InvalidLines {
  /** Each makes a line invalid in both sources when it follows a truck identifier. */
  private static final String[] INVALID_SUFFIXES = {
    ",17,1799366400040,41.87",
    ",17,1799366400040,90.000001,-87.629798,1000,100,88.5,1,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,188.5,2,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,88.5,1,,0,",
    ",17,1799366400040,41.878114,-87.629798,1000,\t100,88.5,1,,0",
    ",17,1799366400040,41.878114,-87.629798,1000,100,88.,1,,0",
    ",9,\"C" + (char) 0xE9 + "\\\",185,41.0,-89.5,43.25,-86.0",
    ",0,C0042,185,41.0,-89.5,43.25,-86.0"
  };

  private InvalidLines() {}

  /** Completes a line that holds a truck identifier, and returns the source to send it to. */
  static Source completeLine(LineBuilder line, SplittableRandom random) {
    line.appendText(INVALID_SUFFIXES[random.nextInt(INVALID_SUFFIXES.length)]);
    return random.nextInt(4) == 0 ? Source.PLANS : Source.TELEMETRY;
  }
}
