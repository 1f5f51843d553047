package dev.gtflow.bench.check;

import java.util.ArrayList;
import java.util.List;

/** Counts violations and keeps the first descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long omittedCount;

  public synchronized void add(String description) {
    if (descriptions.size() < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    } else {
      omittedCount++;
    }
  }

  public synchronized List<String> getDescriptions() {
    List<String> result = new ArrayList<>(descriptions);
    if (omittedCount > 0) {
      result.add(omittedCount + " more violations");
    }
    return result;
  }
}
