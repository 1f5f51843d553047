package dev.gtflow.bench.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.gtflow.bench.check.OutputRecord.BillingLine;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.client.SinkBatch;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares every record of the fleet job's sinks with a reference computed from the input lines.
 * Each line must reach a {@link #createInput input} before it is sent. One thread may feed each
 * input and each sink. Memory grows with keys and outstanding records, not with the run's length.
 */
public final class OutputChecker {
  private final long windowMillis;
  private final boolean hasArchive;
  private final boolean hasAllInput;
  private final Violations violations = new Violations();
  private final Map<Sink, SinkChecker> sinks = new EnumMap<>(Sink.class);
  private final LedgerChecker ledger = new LedgerChecker(violations);
  private final Set<String> ownTruckIds = ConcurrentHashMap.newKeySet();
  private final List<ArchiveDigest> inputDigests = new CopyOnWriteArrayList<>();
  private final List<AtomicLong> inputTimes = new CopyOnWriteArrayList<>();
  private final ArchiveDigest archiveDigest = new ArchiveDigest();

  /**
   * Creates a checker.
   *
   * @param hasAllInput false if other processes send and check other trucks, whose records are then
   *     checked here only for the consistency of the ledgers
   */
  public OutputChecker(long windowMillis, boolean hasArchive, boolean hasAllInput) {
    if (hasArchive && !hasAllInput) {
      throw new IllegalArgumentException("checking the archive requires all input in one process");
    }
    this.windowMillis = windowMillis;
    this.hasArchive = hasArchive;
    this.hasAllInput = hasAllInput;
    for (Sink sink : Sink.values()) {
      sinks.put(sink, new SinkChecker(sink, violations));
    }
  }

  /** Returns the consumer of one gateway's lines. */
  public LineConsumer createInput() {
    AtomicLong inputTime = new AtomicLong();
    inputTimes.add(inputTime);
    ReferenceModel model =
        new ReferenceModel(
            windowMillis,
            (sink, expected) -> {
              expectRecord(sink, expected);
              inputTime.setRelease(expected.triggerNanos());
            });
    ArchiveDigest digest = new ArchiveDigest();
    inputDigests.add(digest);
    return (source, scheduledNanos, bytes, offset, length) -> {
      model.acceptLine(source, scheduledNanos, bytes, offset, length);
      if (hasArchive && source == Source.TELEMETRY) {
        digest.addLine(bytes, offset, length);
      }
    };
  }

  /** Checks the next record of a sink, and returns the expectation that it meets, if any. */
  public @Nullable ExpectedRecord checkRecord(Sink sink, String json) {
    OutputRecord record = parseRecord(sink, json);
    return record == null ? null : matchRecord(sink, record);
  }

  /** Checks the next batch of a sink, and returns the expectations that its records meet. */
  public List<ExpectedRecord> checkBatch(Sink sink, SinkBatch batch) {
    // JSON costs several times more, but does not depend on the job's field order or type names.
    Stream<@Nullable ExpectedRecord> matches =
        batch.schema().equals(sink.getCodec().getSchema())
            ? batch.decode(sink.getCodec()).stream().map(record -> matchRecord(sink, record))
            : batch.toJson().stream().map(json -> checkRecord(sink, json));
    return matches.filter(Objects::nonNull).toList();
  }

  private @Nullable OutputRecord parseRecord(Sink sink, String json) {
    try {
      return sink.parseRecord(json);
    } catch (JsonProcessingException e) {
      violations.add(sink.getName() + ": malformed record " + json + ": " + e.getOriginalMessage());
      return null;
    }
  }

  private @Nullable ExpectedRecord matchRecord(Sink sink, OutputRecord parsed) {
    OutputRecord record = parsed;
    if (record instanceof BillingLine line) {
      ledger.checkLine(line);
      record = line.withoutLedgerFields();
    }
    boolean isOwn = hasAllInput || ownTruckIds.contains(record.truckId());
    return isOwn ? getChecker(sink).matchRecord(record) : null;
  }

  /** Adds the next record of the {@code archive} sink, which {@link #checkCompleteness} checks. */
  public void addArchivedLine(byte[] bytes, int offset, int length) {
    archiveDigest.addLine(bytes, offset, length);
  }

  /** Reports what is missing. Call it once, after every sink has been read to its end. */
  public void checkCompleteness() {
    sinks.values().forEach(SinkChecker::reportMissingRecords);
    long lineCount = inputDigests.stream().mapToLong(ArchiveDigest::getLineCount).sum();
    long digest = inputDigests.stream().mapToLong(ArchiveDigest::getValue).sum();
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
    return getChecker(sink).getMatchedCount();
  }

  /** Returns whether all records triggered until {@code triggerNanos} have been read. */
  public boolean isCompleteUntil(long triggerNanos) {
    return inputTimes.stream().allMatch(time -> time.get() > triggerNanos)
        && findOldestTriggerNanos() > triggerNanos;
  }

  /** Returns the earliest trigger of an outstanding record, or {@link Long#MAX_VALUE}. */
  public long findOldestTriggerNanos() {
    return sinks.values().stream()
        .mapToLong(SinkChecker::findOldestTriggerNanos)
        .min()
        .orElseThrow();
  }

  private void expectRecord(Sink sink, ExpectedRecord expected) {
    if (!hasAllInput) {
      ownTruckIds.add(expected.record().truckId());
    }
    getChecker(sink).expectRecord(expected);
  }

  private SinkChecker getChecker(Sink sink) {
    return Objects.requireNonNull(sinks.get(sink));
  }
}
