package dev.gtflow.simulation;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The history of a {@link ChannelTypesJob}, whose sinks must agree on every stamp. */
final class History implements JobHistory, StateModel {
  private record InputId(String key, long sequence) {
    static InputId parseLine(String line) {
      String[] fields = line.split(",", -1);
      return new InputId(fields[0], Long.parseLong(fields[1]));
    }
  }

  private final Map<String, Integer> sentCountByKey = new HashMap<>();
  private final Map<String, Integer> acknowledgedCountByKey = new TreeMap<>();
  private final Map<InputId, StampedEvent> eventsByInput = new HashMap<>();
  private final Map<InputId, Long> queriedStamps = new HashMap<>();
  private final Map<String, Integer> readCountByKey = new HashMap<>();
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

  @Override
  public Optional<StateModel> findStateModel() {
    return Optional.of(this);
  }

  @Override
  public List<String> listQueriedStages() {
    return List.of("stamp");
  }

  @Override
  public String drawKey(RandomGenerator random) {
    List<String> keys = List.copyOf(getKeys());
    int index = random.nextInt(keys.size() + 1);
    return index < keys.size() ? keys.get(index) : "unused";
  }

  @Override
  public Map<String, Integer> collectFlushedSequences(String stageName) {
    return Map.copyOf(acknowledgedCountByKey);
  }

  @Override
  public int getReadSequence(String stageName, String key) {
    return readCountByKey.getOrDefault(key, 0);
  }

  /** A stamp is random, so one that was not committed differs from that of the repeated line. */
  @Override
  public int findSequence(String stageName, String key, JsonNode state, int minSequence) {
    int sequence = Stamper.getQueriedSequence(state);
    if (sequence < minSequence || sequence > sentCountByKey.getOrDefault(key, 0)) {
      throw new Violation(
          "a query of "
              + key
              + " returned "
              + state
              + " after line "
              + minSequence
              + " was committed");
    }
    InputId input = new InputId(key, sequence);
    long stamp = state.get("last").asLong();
    StampedEvent event = eventsByInput.get(input);
    if (queriedStamps.computeIfAbsent(input, unused -> stamp) != stamp
        || (event != null && event.stamp() != stamp)) {
      throw new Violation(
          "a query of " + key + " returned " + state + ", but the line has another stamp");
    }
    return sequence;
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
    Long queriedStamp = queriedStamps.get(new InputId(event.key(), event.sequence()));
    if (queriedStamp != null && queriedStamp != event.stamp()) {
      throw new Violation(sink + " has " + event + ", but a query returned stamp " + queriedStamp);
    }
    readCountByKey.merge(event.key(), (int) event.sequence(), Math::max);
    StampedEvent previous = eventsByInput.get(new InputId(event.key(), event.sequence() - 1));
    if (previous != null && previous.stamp() != event.previousStamp()) {
      throw new Violation(sink + " has " + event + ", which does not follow " + previous);
    }
  }

  private SinkHistory getSink(Sink sink) {
    return sinks.computeIfAbsent(sink, SinkHistory::new);
  }
}
