package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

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
import java.util.stream.Stream;

/** Compares the sinks of the consumer of {@link ChainedJobs} with the upstream job's input. */
final class ChainedHistory implements JobHistory {
  /** An entry by its sequence, or a window by its start. */
  private record ResultId(String key, long index) {}

  private final Map<String, SinkRecords<Result>> recordsBySink = new TreeMap<>();
  private final Map<String, Set<ResultId>> seenIdsBySink = new TreeMap<>();
  private final Set<ResultId> sentEntries = new HashSet<>();
  private final Set<ResultId> acknowledgedEntries = new LinkedHashSet<>();
  private final Map<ResultId, Long> countsByWindow = new LinkedHashMap<>();
  private final Map<String, Long> sentMarksByKey = new HashMap<>();
  private final Map<String, Long> acknowledgedMarksByKey = new HashMap<>();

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
