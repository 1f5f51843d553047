package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What the members of one reader group got and committed. A record may be delivered again only
 * while no commit of it has succeeded, and only its latest delivery may be committed.
 */
final class GroupHistory {
  private record RecordId(int groupId, int partition, long offset) {}

  private record Delivery(RecordId record, Transaction transaction, long time) {}

  private final String group;
  private final Function<SinkBatch, List<String>> keyLister;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<RecordId, Transaction> lastTransactions = new HashMap<>();

  /** For each record, when the first commit of it began. That one may have applied unnoticed. */
  private final Map<RecordId, Long> commitTimes = new HashMap<>();

  private long time;

  /** {@code keyLister} returns the key by which each record is ordered, or nothing. */
  GroupHistory(String group, Function<SinkBatch, List<String>> keyLister) {
    this.group = group;
    this.keyLister = keyLister;
  }

  Transaction beginTransaction() {
    return new Transaction();
  }

  /** Counts the records that a member has processed, and tried to commit. */
  long countProcessedRecords() {
    return commitTimes.size();
  }

  /**
   * Requires each record to follow its predecessor's commit, or its delivery in one transaction.
   */
  void checkOrder(List<SinkBatch> wholeSink) {
    Map<RecordId, RecordId> predecessors = new HashMap<>();
    Map<String, RecordId> lastRecords = new HashMap<>();
    for (SinkBatch batch : wholeSink) {
      List<RecordId> records = listRecords(batch);
      List<String> keys = keyLister.apply(batch);
      for (int index = 0; index < keys.size(); index++) {
        RecordId record = records.get(index);
        Optional.ofNullable(lastRecords.put(keys.get(index), record))
            .ifPresent(previous -> predecessors.put(record, previous));
      }
    }
    for (Delivery delivery : deliveries) {
      RecordId previous = predecessors.get(delivery.record);
      if (previous != null
          && commitTimes.getOrDefault(previous, Long.MAX_VALUE) > delivery.time
          && delivery.transaction.deliveryTimes.getOrDefault(previous, Long.MAX_VALUE)
              > delivery.time) {
        throw new Violation(
            "%s delivered %s before %s, which has the same key"
                .formatted(group, delivery.record, previous));
      }
    }
  }

  private static List<RecordId> listRecords(SinkBatch batch) {
    return batch
        .streamOffsets()
        .mapToObj(offset -> new RecordId(batch.groupId(), batch.partition(), offset))
        .toList();
  }

  /** The records that one member gets between two commits. */
  final class Transaction {
    private final Map<RecordId, Long> deliveryTimes = new LinkedHashMap<>();
    private boolean isCommitted;

    /** Returns whether there are any. */
    boolean addBatches(List<SinkBatch> batches) {
      for (SinkBatch batch : batches) {
        for (RecordId record : listRecords(batch)) {
          Transaction earlier = lastTransactions.put(record, this);
          if (earlier != null && (earlier.isCommitted || earlier.equals(this))) {
            throw new Violation(
                "%s delivered %s again, without a failure since its delivery"
                    .formatted(group, record));
          }
          deliveryTimes.put(record, ++time);
          deliveries.add(new Delivery(record, this, time));
        }
      }
      return !batches.isEmpty();
    }

    void startCommit() {
      deliveryTimes.keySet().forEach(record -> commitTimes.putIfAbsent(record, time));
    }

    void finishCommit() {
      isCommitted = true;
      for (RecordId record : deliveryTimes.keySet()) {
        if (!equals(lastTransactions.get(record))) {
          throw new Violation("a superseded member of %s committed %s".formatted(group, record));
        }
      }
    }
  }
}
