package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.simulation.JobHistory.SinkRead;
import dev.gtflow.simulation.jobs.ChainedJobs;
import dev.gtflow.simulation.jobs.ChainedJobs.PlainEntry;
import dev.gtflow.simulation.jobs.ChainedJobs.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Compares the sinks of the consumer of {@link ChainedJobs} with the upstream job's input. */
final class ChainedHistory implements JobHistory, StateModel {
  /** An entry by its sequence, or a window by its start. */
  private record ResultId(String key, long index) {}

  private final Map<String, SinkRecords<Result>> recordsBySink = new TreeMap<>();
  private final Map<String, Set<ResultId>> seenIdsBySink = new TreeMap<>();
  private final Set<ResultId> sentEntries = new HashSet<>();
  private final Set<ResultId> acknowledgedEntries = new LinkedHashSet<>();
  private final Map<ResultId, Long> countsByWindow = new LinkedHashMap<>();
  private final Map<String, Long> sentMarksByKey = new HashMap<>();
  private final Map<String, Long> acknowledgedMarksByKey = new HashMap<>();

  /** The counts in the results that readers have seen. */
  private final Map<String, Map<String, Integer>> readCountsByStage = new HashMap<>();

  ChainedHistory() {
    for (String sink : ChainedJobs.SINKS) {
      seenIdsBySink.put(sink, new HashSet<>());
      recordsBySink.put(
          sink, new SinkRecords<>(sink, ChainedJobs.RESULTS, result -> checkResult(sink, result)));
    }
  }

  @Override
  public String getJobName() {
    return ChainedJobs.CONSUMER;
  }

  @Override
  public String getInputJobName() {
    return ChainedJobs.UPSTREAM;
  }

  @Override
  public List<String> listSinks() {
    return ChainedJobs.SINKS;
  }

  @Override
  public void recordSend(String line) {
    PlainEntry entry = PlainEntry.parseLine(line);
    if (entry.sequence() == ChainedJobs.MARK_SEQUENCE) {
      sentMarksByKey.put(entry.key(), entry.timeMillis());
      return;
    }
    sentEntries.add(new ResultId(entry.key(), entry.sequence()));
    long startMillis = entry.timeMillis() - entry.timeMillis() % ChainedJobs.WINDOW_MILLIS;
    countsByWindow.merge(
        new ResultId(ChainedJobs.selectGroup(entry.key()), startMillis), 1L, Long::sum);
  }

  @Override
  public void recordAcknowledgment(String sourceName, String line) {
    PlainEntry entry = PlainEntry.parseLine(line);
    if (entry.sequence() == ChainedJobs.MARK_SEQUENCE) {
      acknowledgedMarksByKey.put(entry.key(), entry.timeMillis());
    } else {
      acknowledgedEntries.add(new ResultId(entry.key(), entry.sequence()));
    }
  }

  @Override
  public List<String> listOrderKeys(String sinkName, SinkBatch batch) {
    return sinkName.equals(ChainedJobs.UNORDERED)
        ? List.of()
        : batch.decode(ChainedJobs.RESULTS).stream().map(ChainedJobs.Result::key).toList();
  }

  @Override
  public SinkRead startRead(String sinkName) {
    return requireNonNull(recordsBySink.get(sinkName))::addBatch;
  }

  @Override
  public long getRecordCount(String sinkName) {
    return requireNonNull(recordsBySink.get(sinkName)).getRecords().size();
  }

  @Override
  public long countFlushedRecords(String sinkName) {
    return streamDueResults(sinkName).count();
  }

  @Override
  public Optional<String> findMissingOutput() {
    return ChainedJobs.SINKS.stream()
        .flatMap(
            sink ->
                streamDueResults(sink)
                    .filter(id -> !getSeenIds(sink).contains(id))
                    .limit(1)
                    .map(id -> "the consumer's sink " + sink + " lacks " + id))
        .findFirst();
  }

  @Override
  public Optional<StateModel> findStateModel() {
    return Optional.of(this);
  }

  @Override
  public List<String> listQueriedStages() {
    return ChainedJobs.COUNTED_SINKS.stream().map(ChainedJobs::nameCounter).toList();
  }

  @Override
  public String drawKey(RandomGenerator random) {
    return ChainedJobs.KEYS.get(random.nextInt(ChainedJobs.KEYS.size()));
  }

  @Override
  public Map<String, Integer> collectFlushedSequences(String stageName) {
    Map<String, Integer> counts = new HashMap<>();
    acknowledgedEntries.forEach(id -> counts.merge(id.key(), (int) id.index() + 1, Math::max));
    return counts;
  }

  @Override
  public int getReadSequence(String stageName, String key) {
    return readCountsByStage.getOrDefault(stageName, Map.of()).getOrDefault(key, 0);
  }

  @Override
  public int findSequence(String stageName, String key, JsonNode state, int minSequence) {
    int count = state.required("count").asInt();
    if (count < minSequence || (count > 0 && !sentEntries.contains(new ResultId(key, count - 1)))) {
      throw new Violation(
          "a query of %s in %s returned %s, which is below %d or above the sent entries"
              .formatted(key, stageName, state, minSequence));
    }
    return count;
  }

  private Stream<ResultId> streamDueResults(String sinkName) {
    long markMillis = computeMarkMillis(acknowledgedMarksByKey);
    return sinkName.equals(ChainedJobs.TIMED)
        ? countsByWindow.keySet().stream().filter(window -> isClosed(window, markMillis))
        : acknowledgedEntries.stream();
  }

  /**
   * An ordered entry's count equals its sequence only if the consumer had each earlier one once.
   */
  private void checkResult(String sinkName, Result result) {
    ResultId id = new ResultId(result.key(), result.index());
    boolean isValid =
        sinkName.equals(ChainedJobs.TIMED)
            ? countsByWindow.getOrDefault(id, 0L) == result.count()
                && isClosed(id, computeMarkMillis(sentMarksByKey))
            : sentEntries.contains(id) && result.count() == result.index();
    if (!isValid || !getSeenIds(sinkName).add(id)) {
      throw new Violation(
          "the consumer's sink %s has the %s %s"
              .formatted(sinkName, isValid ? "repeated" : "wrong or early", result));
    }
    if (ChainedJobs.COUNTED_SINKS.contains(sinkName)) {
      readCountsByStage
          .computeIfAbsent(ChainedJobs.nameCounter(sinkName), unused -> new HashMap<>())
          .merge(result.key(), (int) result.count() + 1, Math::max);
    }
  }

  private Set<ResultId> getSeenIds(String sinkName) {
    return requireNonNull(seenIdsBySink.get(sinkName));
  }

  private static boolean isClosed(ResultId window, long markMillis) {
    return window.index() + ChainedJobs.WINDOW_MILLIS <= markMillis;
  }

  private static long computeMarkMillis(Map<String, Long> marksByKey) {
    return ChainedJobs.KEYS.stream()
        .mapToLong(key -> marksByKey.getOrDefault(key, Long.MIN_VALUE))
        .min()
        .orElseThrow();
  }
}
