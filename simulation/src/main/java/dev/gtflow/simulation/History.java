package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import dev.gtflow.simulation.JobHistory.SinkRead;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The history of a {@link ChannelTypesJob}, whose sinks must agree on every stamp. */
final class History implements JobHistory {
  private record InputId(String key, long sequence) {
    static InputId parseLine(String line) {
      String[] fields = line.split(",", -1);
      return new InputId(fields[0], Long.parseLong(fields[1]));
    }
  }

  private final Map<String, Integer> sentCountByKey = new HashMap<>();
  private final Map<String, Integer> acknowledgedCountByKey = new TreeMap<>();
  private final Map<InputId, StampedEvent> eventsByInput = new HashMap<>();
  private final Map<Sink, SinkHistory> sinks = new EnumMap<>(Sink.class);

  private final Map<String, List<Long>> sendNanosByKey = new TreeMap<>();
  private final Optional<LongSupplier> retentionClock;

  History() {
    this(Optional.empty());
  }

  /**
   * With {@code retentionClock}, in nanoseconds, the records of {@link RetainedRead#SINK} expire.
   */
  History(Optional<LongSupplier> retentionClock) {
    this.retentionClock = retentionClock;
  }

  @Override
  public String getJobName() {
    return ChannelTypesJob.NAME;
  }

  @Override
  public List<String> listSinks() {
    return Stream.of(Sink.values()).map(Sink::getName).toList();
  }

  @Override
  public long countFlushedRecords(String sinkName) {
    // A flush does not wait for timers that are not yet due.
    return Sink.parseName(sinkName) == Sink.DEDUPLICATED && retentionClock.isPresent()
        ? 0
        : acknowledgedCountByKey.values().stream().mapToLong(count -> count).sum();
  }

  @Override
  public SinkRead startRead(String sinkName) {
    Sink sink = Sink.parseName(sinkName);
    return sink == RetainedRead.SINK ? new RetainedRead(this) : batch -> recordRead(sink, batch);
  }

  @Override
  public List<String> listOrderKeys(String sinkName, SinkBatch batch) {
    Sink sink = Sink.parseName(sinkName);
    return batch.decode(StampedEvent.OUTPUT.codec()).stream()
        .filter(event -> sink != Sink.UNORDERED)
        .map(event -> sink == Sink.LEDGER ? event.getAccount() : event.key())
        .toList();
  }

  Set<String> getKeys() {
    return sendNanosByKey.keySet();
  }

  /** Returns how many records of {@code key} were generated more than the retention ago. */
  long countExpiredRecords(String key) {
    long cutoffNanos = getNowNanos() - RetainedRead.RETENTION.toNanos();
    return sendNanosByKey.getOrDefault(key, List.of()).stream()
        .filter(nanos -> nanos < cutoffNanos)
        .count();
  }

  @Override
  public void recordSend(String line) {
    InputId input = InputId.parseLine(line);
    sendNanosByKey.computeIfAbsent(input.key, unused -> new ArrayList<>()).add(getNowNanos());
    sentCountByKey.merge(input.key, (int) input.sequence, Math::max);
  }

  @Override
  public void recordAcknowledgment(String sourceName, String line) {
    InputId input = InputId.parseLine(line);
    acknowledgedCountByKey.merge(input.key, (int) input.sequence, Math::max);
  }

  List<StampedEvent> recordRead(Sink sink, SinkBatch batch) {
    List<StampedEvent> events = getSink(sink).addBatch(batch);
    events.forEach(event -> checkStamp(sink, event.withLedgerPosition(0)));
    return events;
  }

  @Override
  public long getRecordCount(String sinkName) {
    return getSink(Sink.parseName(sinkName)).getRecordCount();
  }

  @Override
  public Optional<String> findMissingOutput() {
    for (Sink sink : Sink.values()) {
      for (Map.Entry<String, Integer> acknowledged : acknowledgedCountByKey.entrySet()) {
        int sequence = getSink(sink).findFirstMissingSequence(acknowledged.getKey());
        if (sequence <= acknowledged.getValue()) {
          return Optional.of(
              sink + " lacks acknowledged input " + acknowledged.getKey() + "#" + sequence);
        }
      }
    }
    return Optional.empty();
  }

  private long getNowNanos() {
    return retentionClock.map(LongSupplier::getAsLong).orElse(0L);
  }

  private void checkStamp(Sink sink, StampedEvent event) {
    if (event.sequence() > sentCountByKey.getOrDefault(event.key(), 0)) {
      throw new Violation(sink + " has " + event + ", which was never sent");
    }
    StampedEvent other =
        eventsByInput.putIfAbsent(new InputId(event.key(), event.sequence()), event);
    if (other != null && !other.equals(event)) {
      throw new Violation(sink + " has " + event + ", but a reader has seen " + other);
    }
    StampedEvent previous = eventsByInput.get(new InputId(event.key(), event.sequence() - 1));
    if (previous != null && previous.stamp() != event.previousStamp()) {
      throw new Violation(sink + " has " + event + ", which does not follow " + previous);
    }
  }

  private SinkHistory getSink(Sink sink) {
    return sinks.computeIfAbsent(sink, SinkHistory::new);
  }
}
