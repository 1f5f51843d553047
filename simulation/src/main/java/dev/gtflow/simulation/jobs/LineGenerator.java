package dev.gtflow.simulation.jobs;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** Draws the input of one producer. The caller must send every drawn line, in order. */
public interface LineGenerator {
  /** Returns a few lines, or sometimes a burst. */
  List<String> drawLines();

  /** Returns lines whose output shows that every task makes progress. */
  List<String> drawProgressLines();

  /** Returns lines whose output depends on the state of every key. */
  List<String> drawAuditLines();

  /** Returns a line that the job accepts, but whose output would be a violation. */
  String getForbiddenLine();

  /** Returns the record that a producer sends for {@code line}. */
  default byte[] encodeLine(String line) {
    return line.getBytes(StandardCharsets.UTF_8);
  }
}
