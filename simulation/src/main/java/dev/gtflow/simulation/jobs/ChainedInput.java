package dev.gtflow.simulation.jobs;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Draws the lines of some keys of {@link ChainedJobs}. No line is late. */
public final class ChainedInput implements LineGenerator {
  private static final int MAX_DISORDER_MILLIS = 120;

  private final RandomGenerator random;
  private final List<String> keys;
  private final long[] nextSequences;
  private final boolean isJson;

  /** All generators of a run share it, so that no key holds the others' windows back for long. */
  private final AtomicLong clockMillis;

  public ChainedInput(
      RandomGenerator random, List<String> keys, AtomicLong clockMillis, boolean isJson) {
    this.isJson = isJson;
    this.random = random;
    this.keys = keys;
    this.clockMillis = clockMillis;
    nextSequences = new long[keys.size()];
  }

  @Override
  public List<String> drawLines() {
    List<String> lines = new ArrayList<>();
    for (int count = random.nextInt(20) == 0 ? 60 : random.nextInt(4); count > 0; count--) {
      lines.add(drawEntry(random.nextInt(keys.size())));
    }
    if (random.nextInt(8) == 0) {
      lines.addAll(createMarks());
    }
    return lines;
  }

  @Override
  public List<String> drawProgressLines() {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      lines.add(drawEntry(index));
    }
    lines.addAll(createMarks());
    return lines;
  }

  /** Only marks follow, so they must pass to the consumer without any record. */
  @Override
  public List<String> drawAuditLines() {
    clockMillis.addAndGet(MAX_DISORDER_MILLIS + ChainedJobs.WINDOW_MILLIS);
    return createMarks();
  }

  @Override
  public byte[] encodeLine(String line) {
    return (isJson ? ChainedJobs.PlainEntry.parseLine(line).formatJson() : line)
        .getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public String getForbiddenLine() {
    return keys.get(0) + ",1000000000,1000000000";
  }

  private String drawEntry(int keyIndex) {
    return "%s,%d,%d"
        .formatted(
            keys.get(keyIndex),
            nextSequences[keyIndex]++,
            clockMillis.incrementAndGet() + random.nextInt(MAX_DISORDER_MILLIS));
  }

  private List<String> createMarks() {
    return keys.stream()
        .map(key -> "%s,%d,%d".formatted(key, ChainedJobs.MARK_SEQUENCE, clockMillis.get()))
        .toList();
  }
}
