package dev.gtflow.simulation.jobs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the lines of a {@link GeneratedJob}, and keeps the model of each key that has any. */
public final class GeneratedInput {
  /** Lengths around those at which a store may keep a key elsewhere, and unusual characters. */
  private static final List<String> KEY_SUFFIXES =
      List.of("", "\0", "é😀", ".".repeat(5), ".".repeat(11), ".".repeat(12), "long".repeat(30));

  private static final int MAX_PROGRESS_KEY_COUNT = 24;
  private static final String FORBIDDEN_LINE = new Item("superseded", 1, 0, false).toString();

  private final GeneratedJob job;
  private final KeyDistribution keys;
  private final Map<String, KeyModel> modelsByKey = new LinkedHashMap<>();

  /** {@code job} must have been defined. Each producer has its own {@code keys}. */
  public GeneratedInput(GeneratedJob job, KeyDistribution keys) {
    this.job = job;
    this.keys = keys;
  }

  public Optional<KeyModel> findModel(String key) {
    return Optional.ofNullable(modelsByKey.get(key));
  }

  /**
   * Returns one generator for each of {@link GeneratedJob#SOURCES}. The second repeats the lines of
   * the first, at its own pace.
   */
  public List<LineGenerator> createGenerators(String keyPrefix, RandomGenerator random) {
    Original original = new Original(keyPrefix, random);
    return List.of(original, new Copy(original::takeUncopiedLines));
  }

  public String drawKey(String keyPrefix, RandomGenerator random) {
    return formatKey(keyPrefix, keys.drawIndex(random));
  }

  private static String formatKey(String keyPrefix, int index) {
    return keyPrefix + (index == 0 ? "" : index) + KEY_SUFFIXES.get(index % KEY_SUFFIXES.size());
  }

  private final class Original implements LineGenerator {
    private final String keyPrefix;
    private final RandomGenerator random;
    private final List<String> uncopiedLines = new ArrayList<>();

    Original(String keyPrefix, RandomGenerator random) {
      this.keyPrefix = keyPrefix;
      this.random = random;
    }

    @Override
    public List<String> drawLines() {
      return drawItems(
          IntStream.range(0, keys.drawLineCount(random)).map(unused -> keys.drawIndex(random)),
          /* isAudit= */ false);
    }

    @Override
    public List<String> drawProgressLines() {
      return drawItems(
          IntStream.range(0, Math.min(keys.keyCount(), MAX_PROGRESS_KEY_COUNT)),
          /* isAudit= */ false);
    }

    @Override
    public List<String> drawAuditLines() {
      return drawItems(
          IntStream.range(0, keys.keyCount())
              .filter(index -> modelsByKey.containsKey(formatKey(keyPrefix, index))),
          /* isAudit= */ true);
    }

    @Override
    public String getForbiddenLine() {
      return FORBIDDEN_LINE;
    }

    List<String> takeUncopiedLines() {
      List<String> lines = List.copyOf(uncopiedLines);
      uncopiedLines.clear();
      return lines;
    }

    private List<String> drawItems(IntStream keyIndexes, boolean isAudit) {
      List<String> lines = keyIndexes.mapToObj(index -> drawLine(index, isAudit)).toList();
      uncopiedLines.addAll(lines);
      return lines;
    }

    private String drawLine(int keyIndex, boolean isAudit) {
      String key = formatKey(keyPrefix, keyIndex);
      KeyModel model = modelsByKey.computeIfAbsent(key, unused -> job.createKeyModel());
      Item item = new Item(key, model.getInputCount() + 1L, random.nextInt(), isAudit);
      model.addInput(item);
      return item.toString();
    }
  }

  private record Copy(Supplier<List<String>> newLines) implements LineGenerator {
    @Override
    public List<String> drawLines() {
      return newLines.get();
    }

    @Override
    public List<String> drawProgressLines() {
      return newLines.get();
    }

    @Override
    public List<String> drawAuditLines() {
      return newLines.get();
    }

    @Override
    public String getForbiddenLine() {
      return FORBIDDEN_LINE;
    }
  }
}
