package dev.gtflow.bench.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.gtflow.bench.check.OutputRecord.BillingLine;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.Source;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Compares every record of the fleet job's sinks with a reference computed from the input lines.
 * Each line must reach an {@link #createInput input}, and be flushed, before it is sent. One thread
 * may feed each input and each sink. Memory grows with keys and outstanding records, not with the
 * run's length.
 */
public final class OutputChecker {
  private final JobSettings settings;
  private final LongSupplier clock;
  private final boolean hasArchive;
  private final boolean hasAllInput;
  private final Violations violations = new Violations();
  private final Map<Sink, SinkChecker> sinks = new EnumMap<>(Sink.class);
  private final LedgerChecker ledger = new LedgerChecker(violations);
  private final RetirementChecker retirements = new RetirementChecker(violations);
  private final Set<String> ownTruckIds = ConcurrentHashMap.newKeySet();
  private final List<Input> inputs = new CopyOnWriteArrayList<>();
  private final ArchiveDigest archiveDigest;

  /** Creates a checker for a job that has only a window, and reads comma-separated lines. */
  public OutputChecker(long windowMillis, boolean hasArchive, boolean hasAllInput) {
    this(JobSettings.ofWindow(windowMillis), hasArchive, hasAllInput, () -> 0);
  }

  /**
   * Creates a checker.
   *
   * @param hasAllInput false if other processes send and check other trucks, whose records are then
   *     checked here only for the consistency of the ledgers
   * @param clock returns the time on the scale of the lines' scheduled times
   */
  public OutputChecker(
      JobSettings settings, boolean hasArchive, boolean hasAllInput, LongSupplier clock) {
    if (hasArchive && !hasAllInput) {
      throw new IllegalArgumentException("checking the archive requires all input in one process");
    }
    this.settings = settings;
    this.clock = clock;
    archiveDigest = new ArchiveDigest(settings.syntax());
    this.hasArchive = hasArchive;
    this.hasAllInput = hasAllInput;
    for (Sink sink : Sink.values()) {
      if (sink != Sink.RETIRED) {
        sinks.put(sink, new SinkChecker(sink, violations));
      }
    }
  }

  /** Returns the consumer of one gateway's lines. */
  public LineConsumer createInput() {
    Input input = new Input();
    inputs.add(input);
    return input;
  }

  /** Checks the next record of a sink. */
  public void checkRecord(Sink sink, String json) {
    checkJsonRecords(sink, List.of(json));
  }

  /** Like {@link #checkRecords}, for the records' JSON form. */
  public List<ExpectedRecord> checkJsonRecords(Sink sink, List<String> jsonRecords) {
    return checkRecords(sink, parseRecords(sink, jsonRecords));
  }

  private List<OutputRecord> parseRecords(Sink sink, List<String> jsonRecords) {
    List<OutputRecord> records = new ArrayList<>();
    for (String json : jsonRecords) {
      try {
        records.add(sink.parseRecord(json));
      } catch (JsonProcessingException e) {
        violations.add(
            sink.getName() + ": malformed record " + json + ": " + e.getOriginalMessage());
      }
    }
    return records;
  }

  /** Checks consecutive records of a sink, and returns the expectations that they meet. */
  public List<ExpectedRecord> checkRecords(Sink sink, List<? extends OutputRecord> records) {
    List<OutputRecord> ownRecords = new ArrayList<>();
    for (OutputRecord record : records) {
      if (record instanceof BillingLine line) {
        ledger.checkLine(line);
      }
      if (hasAllInput || ownTruckIds.contains(record.truckId())) {
        ownRecords.add(record instanceof BillingLine line ? line.withoutLedgerFields() : record);
      }
    }
    return sink == Sink.RETIRED
        ? retirements.matchRecords(ownRecords, clock.getAsLong())
        : getChecker(sink).matchRecords(ownRecords);
  }

  /** Adds the next record of the {@code archive} sink, which {@link #checkCompleteness} checks. */
  public void addArchivedLine(byte[] bytes, int offset, int length) {
    archiveDigest.addLine(bytes, offset, length);
  }

  /** Reports what is missing. Call it once, after every sink has been read to its end. */
  public void checkCompleteness() {
    sinks.values().forEach(SinkChecker::reportMissingRecords);
    retirements.reportMissingRecords();
    long lineCount = inputs.stream().mapToLong(input -> input.digest.getLineCount()).sum();
    long digest = inputs.stream().mapToLong(input -> input.digest.getValue()).sum();
    if (archiveDigest.getLineCount() != lineCount || archiveDigest.getValue() != digest) {
      violations.add(
          "archive: read %d lines with digest %x, expected %d with digest %x"
              .formatted(
                  archiveDigest.getLineCount(), archiveDigest.getValue(), lineCount, digest));
    }
  }

  public Violations getViolations() {
    return violations;
  }

  public long getMatchedCount(Sink sink) {
    return sink == Sink.RETIRED
        ? retirements.getMatchedCount()
        : getChecker(sink).getMatchedCount();
  }

  /** Returns the sinks that the job has, except {@code archive}. */
  public List<Sink> listSinks() {
    return settings.listSinks();
  }

  /** Returns the events that the job must remember once it has processed the flushed lines. */
  public long countRememberedEvents() {
    return inputs.stream().mapToLong(input -> input.flushedRememberedCount).sum()
        - retirements.getDeletedEventCount();
  }

  /** Returns whether a truck's retirement has been read, and it has had no line since. */
  public boolean isRetired(String truckId) {
    return retirements.isRetired(truckId);
  }

  /** Returns whether a record of {@code retired} is outstanding. */
  public boolean hasParkedTrucks() {
    return retirements.hasParkedTrucks();
  }

  /** Returns whether all records triggered until {@code triggerNanos} have been read. */
  public boolean isCompleteUntil(long triggerNanos) {
    return inputs.stream().allMatch(input -> input.flushedTriggerNanos > triggerNanos)
        && findOldestTriggerNanos() > triggerNanos;
  }

  /** Returns the earliest trigger of an outstanding record, or {@link Long#MAX_VALUE}. */
  public long findOldestTriggerNanos() {
    return sinks.values().stream()
        .mapToLong(SinkChecker::findOldestTriggerNanos)
        .min()
        .orElseThrow();
  }

  private SinkChecker getChecker(Sink sink) {
    return Objects.requireNonNull(sinks.get(sink));
  }

  /** One gateway's reference model, and its output since the last flush. */
  private final class Input implements LineConsumer {
    private final ReferenceModel model =
        new ReferenceModel(
            settings, retirements, this::bufferRecord, getChecker(Sink.ALERTS)::permitRepeats);
    private final ArchiveDigest digest = new ArchiveDigest(settings.syntax());
    private final LineConsumer archive =
        settings
            .syntax()
            .convertLines(
                (source, scheduledNanos, bytes, offset, length) ->
                    digest.addLine(bytes, offset, length));
    private final Map<Sink, List<ExpectedRecord>> buffers = new EnumMap<>(Sink.class);
    private long bufferedTriggerNanos;
    private volatile long flushedTriggerNanos;
    private volatile long flushedRememberedCount;

    @Override
    public void acceptLine(
        Source source, long scheduledNanos, byte[] bytes, int offset, int length) {
      model.acceptLine(source, scheduledNanos, bytes, offset, length);
      if (hasArchive && source == Source.TELEMETRY) {
        archive.acceptLine(source, scheduledNanos, bytes, offset, length);
      }
    }

    @Override
    public void flush() {
      buffers.forEach((sink, records) -> getChecker(sink).expectRecords(records));
      buffers.clear();
      flushedTriggerNanos = bufferedTriggerNanos;
      flushedRememberedCount = model.getRememberedCount();
    }

    private void bufferRecord(Sink sink, ExpectedRecord expected) {
      if (!hasAllInput) {
        ownTruckIds.add(expected.record().truckId());
      }
      buffers.computeIfAbsent(sink, key -> new ArrayList<>()).add(expected);
      bufferedTriggerNanos = expected.triggerNanos();
    }
  }
}
