package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.RetiredTruck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Checks the sink {@code retired}. A parked truck must retire once, not before its deadline, unless
 * another line comes first. Such a line must be sent well before the deadline or after the record
 * has been read; otherwise both outcomes are valid, and one is reported as a violation.
 * Thread-safe.
 */
final class RetirementChecker {
  /** Allows for the resolution of the cluster's time, and for its drift from this clock. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private sealed interface Status {}

  private record Parked(ExpectedRecord expected, long rememberedCount) implements Status {}

  private enum Retired implements Status {
    INSTANCE
  }

  private final Violations violations;
  private final Map<String, Status> statuses = new ConcurrentHashMap<>();
  private final LongAdder matchedCount = new LongAdder();
  private final LongAdder deletedEventCount = new LongAdder();

  RetirementChecker(Violations violations) {
    this.violations = violations;
  }

  /**
   * Expects a retirement at {@code deadlineNanos}, which deletes {@code rememberedCount} events.
   */
  void parkTruck(RetiredTruck record, long deadlineNanos, long rememberedCount) {
    statuses.put(
        record.truckId(), new Parked(new ExpectedRecord(record, deadlineNanos), rememberedCount));
  }

  /** Cancels the expectation for a truck that has another line, and returns whether it retired. */
  boolean unparkTruck(String truckId) {
    return statuses.remove(truckId) == Retired.INSTANCE;
  }

  boolean isRetired(String truckId) {
    return statuses.get(truckId) == Retired.INSTANCE;
  }

  boolean hasParkedTrucks() {
    return statuses.values().stream().anyMatch(Parked.class::isInstance);
  }

  long getMatchedCount() {
    return matchedCount.sum();
  }

  long getDeletedEventCount() {
    return deletedEventCount.sum();
  }

  /** Returns the expectations that {@code records}, read at {@code nowNanos}, meet. */
  List<ExpectedRecord> matchRecords(List<OutputRecord> records, long nowNanos) {
    List<ExpectedRecord> matches = new ArrayList<>();
    for (OutputRecord record : records) {
      Status status = statuses.get(record.truckId());
      if (status instanceof Parked parked
          && parked.expected().record().equals(record)
          && nowNanos >= parked.expected().triggerNanos() - TOLERANCE_NANOS
          && statuses.replace(record.truckId(), parked, Retired.INSTANCE)) {
        matches.add(parked.expected());
        deletedEventCount.add(parked.rememberedCount());
      } else {
        violations.add(
            "retired: read %s at %d ns, expected %s"
                .formatted(
                    record,
                    nowNanos,
                    status instanceof Parked parked ? parked.expected() : "no record"));
      }
    }
    matchedCount.add(matches.size());
    return matches;
  }

  void reportMissingRecords() {
    List<Status> missing = statuses.values().stream().filter(Parked.class::isInstance).toList();
    if (!missing.isEmpty()) {
      violations.add(
          "retired: %d records are missing, such as %s".formatted(missing.size(), missing.get(0)));
    }
  }
}
