package dev.gtflow.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gtflow.simulation.jobs.DigestProgram;
import dev.gtflow.simulation.jobs.EventTimeInput;
import dev.gtflow.simulation.jobs.EventTimeJob;
import dev.gtflow.simulation.jobs.EventTimeJob.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The states of the {@link DigestProgram} in an {@link EventTimeJob}. The stage gets a line only
 * when its time is complete, so each state is that after a prefix of the device's sorted lines.
 */
final class DigestModel implements StateModel {
  private final EventTimeInput input;
  private final LongSupplier completeMillis;
  private final Map<String, List<Line>> linesByDevice = new HashMap<>();
  private int indexedLineCount;

  /** {@code completeMillis} returns the least of the acknowledged marks. */
  DigestModel(EventTimeInput input, LongSupplier completeMillis) {
    this.input = input;
    this.completeMillis = completeMillis;
  }

  @Override
  public List<String> listQueriedStages() {
    return List.of(DigestProgram.STAGE);
  }

  @Override
  public String drawKey(RandomGenerator random) {
    return input.drawDevice(random);
  }

  @Override
  public Map<String, Integer> collectFlushedSequences(String stageName) {
    long endMillis = completeMillis.getAsLong();
    Map<String, Integer> counts = new HashMap<>();
    getLines().stream()
        .filter(line -> line.time().toEpochMilli() < endMillis)
        .forEach(line -> counts.merge(line.device(), 1, Integer::sum));
    return counts;
  }

  @Override
  public int findSequence(String stageName, String key, JsonNode state, int minSequence) {
    int count = state.required(DigestProgram.COUNT_STATE).asInt();
    List<Line> lines = sortLines(key);
    long expectedDigest =
        lines.stream().limit(count).mapToLong(Line::value).reduce(0, DigestProgram::extendDigest);
    if (count < minSequence
        || count > lines.size()
        || state.required(DigestProgram.DIGEST_STATE).asLong() != expectedDigest) {
      throw new Violation(
          "a query of %s must have %d to %d lines, and with %d of them the digest %d, but returned %.500s"
              .formatted(key, minSequence, lines.size(), count, expectedDigest, state));
    }
    return count;
  }

  private List<Line> sortLines(String device) {
    for (Line line : getLines().subList(indexedLineCount, getLines().size())) {
      linesByDevice.computeIfAbsent(line.device(), unused -> new ArrayList<>()).add(line);
    }
    indexedLineCount = getLines().size();
    List<Line> lines = linesByDevice.computeIfAbsent(device, unused -> new ArrayList<>());
    lines.sort(EventTimeJob.LINE_ORDER);
    return lines;
  }

  private List<Line> getLines() {
    return input.getAcceptedLines().getOrDefault(EventTimeJob.SOURCES.get(0), List.of());
  }
}
