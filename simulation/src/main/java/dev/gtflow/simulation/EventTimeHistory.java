package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.simulation.jobs.EventTimeInput;
import dev.gtflow.simulation.jobs.EventTimeJob;
import dev.gtflow.simulation.jobs.EventTimeJob.Item;
import dev.gtflow.simulation.jobs.EventTimeJob.Line;
import dev.gtflow.simulation.jobs.ExpectedResults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares the sinks of an {@link EventTimeJob} with a batch computation over all lines that were
 * sent. A result is final when it is emitted, so it must be in the batch of any later time.
 */
final class EventTimeHistory implements JobHistory {
  private record Producer(String sourceName, String gateway) {}

  private final EventTimeJob job;
  private final EventTimeInput input;
  private final Map<String, SinkRecords<Item>> resultsBySink = new TreeMap<>();
  private final Map<String, SinkRecords<Line>> lateLinesBySink = new TreeMap<>();
  private final Map<Producer, Long> completeMillisByProducer = new HashMap<>();
  private long sentCount;
  private long acknowledgedCount;

  /** Empty after each change of the input. */
  private Optional<Map<String, ExpectedResults>> batch = Optional.empty();

  EventTimeHistory(EventTimeJob job, EventTimeInput input) {
    this.job = job;
    this.input = input;
    for (String sink : getBatch().keySet()) {
      resultsBySink.put(sink, new SinkRecords<>(sink, EventTimeJob.ITEMS, item -> {}));
    }
    for (String source : EventTimeJob.SOURCES) {
      String sink = nameLateSink(source);
      lateLinesBySink.put(sink, new SinkRecords<>(sink, Codecs.ofRecord(Line.class), line -> {}));
      EventTimeJob.GATEWAYS.forEach(
          gateway -> completeMillisByProducer.put(new Producer(source, gateway), Long.MIN_VALUE));
    }
  }

  @Override
  public String getJobName() {
    return EventTimeJobSpec.JOB_NAME;
  }

  @Override
  public List<String> listSinks() {
    return Stream.concat(resultsBySink.keySet().stream(), lateLinesBySink.keySet().stream())
        .toList();
  }

  @Override
  public void recordSend(String line) {
    sentCount++;
    batch = Optional.empty();
  }

  @Override
  public void recordAcknowledgment(String sourceName, String line) {
    acknowledgedCount++;
    EventTimeInput.parseMark(sourceName, line)
        .ifPresent(
            mark ->
                completeMillisByProducer.merge(
                    new Producer(sourceName, mark.gateway()), mark.completeMillis(), Math::max));
  }

  @Override
  public SinkRead startRead(String sinkName) {
    return getRecords(sinkName)::addBatch;
  }

  @Override
  public long getRecordCount(String sinkName) {
    return getRecords(sinkName).getRecords().size();
  }

  @Override
  public long countFlushedRecords(String sinkName) {
    ExpectedResults expected = getBatch().get(sinkName);
    return expected == null ? 0 : expected.countResultsBefore(getCompleteMillis());
  }

  @Override
  public Optional<StateModel> findStateModel() {
    return Optional.of(new DigestModel(input, this::getCompleteMillis));
  }

  /** A batch is too slow to compute at each read, so this also checks for wrong output. */
  @Override
  public Optional<String> findMissingOutput() {
    List<Optional<String>> missing = new ArrayList<>();
    getBatch()
        .forEach(
            (sink, expected) -> {
              List<Item> items = requireNonNull(resultsBySink.get(sink)).getRecords();
              expected.findWrongResult(items).ifPresent(EventTimeHistory::reportViolation);
              missing.add(expected.findMissingResult(items, getCompleteMillis()));
            });
    EventTimeJob.SOURCES.forEach(source -> missing.add(checkLateLines(source)));
    return missing.stream().flatMap(Optional::stream).findFirst();
  }

  /** Throws for a line that is not late, and describes a missing one. */
  private Optional<String> checkLateLines(String source) {
    String sink = nameLateSink(source);
    List<Line> actual = requireNonNull(lateLinesBySink.get(sink)).getRecords();
    List<Line> expected = input.getLateLines(source);
    ExpectedResults.findExcess(actual, expected)
        .ifPresent(line -> reportViolation(sink + " has " + line + " more often than it was late"));
    return acknowledgedCount < sentCount
        ? Optional.empty()
        : ExpectedResults.findExcess(expected, actual).map(line -> sink + " lacks " + line);
  }

  private long getCompleteMillis() {
    return Collections.min(completeMillisByProducer.values());
  }

  private Map<String, ExpectedResults> getBatch() {
    if (batch.isEmpty()) {
      batch = Optional.of(job.computeResults(input.getAcceptedLines()));
    }
    return batch.orElseThrow();
  }

  private SinkRecords<?> getRecords(String sinkName) {
    SinkRecords<?> results = resultsBySink.get(sinkName);
    return results == null ? requireNonNull(lateLinesBySink.get(sinkName)) : results;
  }

  private static String nameLateSink(String sourceName) {
    return sourceName + "-late";
  }

  private static void reportViolation(String message) {
    throw new Violation(message);
  }
}
