package dev.gtflow.server.relay;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Converts a relay's section of format levels 2 and 3, which named the partition of each record and
 * counted the records of each partition. Its unstored records are a bitmap, since their hashes are
 * unknown until the client repeats them.
 */
final class LegacyTransfers {
  /**
   * Where the records of one request were sent.
   *
   * @param targets a varint for each record from {@code firstSequence} on: its partition plus one,
   *     or 0 if it was stored already
   * @param endCounts for each of {@code partitions}, the length of the relay's stream after these
   *     records, or 0 once a successor has noted those that are missing
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Transfer(
      long number,
      String producerId,
      long firstSequence,
      int groupId,
      Bytes targets,
      int[] partitions,
      long[] endCounts) {}

  /** A bit for each record from {@code firstSequence} on, which is set if it is unstored. */
  record MissingRecords(long firstSequence, Bytes bits) {
    BitSet getIndexes() {
      return BitSet.valueOf(bits.asByteBuffer());
    }

    long getEndSequence() {
      return firstSequence + getIndexes().length();
    }
  }

  record Section(
      boolean isSnapshot,
      List<Transfer> transfers,
      List<Long> finishedNumbers,
      Map<String, MissingRecords> missingRecords) {}

  private final Map<Long, Transfer> transfersByNumber = new LinkedHashMap<>();
  private final Map<String, MissingRecords> missingByProducer = new LinkedHashMap<>();
  private boolean isConverted = true;

  /**
   * Fetches the partitions' positions from the main loop. They are final, since no relay uses that
   * id any more. The result completes there, and may be cancelled there.
   */
  CompletableFuture<List<InheritedPositions.Counted>> fetchPositions(
      TaskContext context, ClusterConnection connection, JobEndpoints.Endpoint source) {
    String producerId = ProducerRequest.RELAY_ID_PREFIX + context.getTaskId().partition() + "/2";
    String jobName = context.getJob().name();
    CompletableFuture<List<InheritedPositions.Counted>> result = new CompletableFuture<>();
    context.executeOnMainLoop(
        () -> {
          RouteWatcher routes = connection.watchRoutes(jobName);
          // Older routes could lack the generation that has inherited the positions.
          routes
              .whenSatisfied(() -> routes.countTasks(source.getCurrentGeneration().groupId()) > 0)
              .thenCompose(
                  unused -> {
                    CompletableFuture<List<InheritedPositions.Counted>> call =
                        new ProducerIds(routes, routes.getSource(source.name()))
                            .repeatAfterRepartition(ids -> ids.fetchCountedPositions(producerId));
                    Futures.onCompletion(result, (positions, cause) -> call.cancel(false));
                    return call;
                  })
              .thenApply(result::complete)
              .exceptionally(result::completeExceptionally);
        });
    return result;
  }

  boolean isConverted() {
    return isConverted;
  }

  boolean hasTransfers() {
    return !transfersByNumber.isEmpty();
  }

  void restoreSection(Section section) {
    isConverted = false;
    if (section.isSnapshot()) {
      transfersByNumber.clear();
      missingByProducer.clear();
    }
    section.transfers().forEach(transfer -> transfersByNumber.put(transfer.number(), transfer));
    section.finishedNumbers().forEach(transfersByNumber::remove);
    missingByProducer.putAll(section.missingRecords());
    missingByProducer.values().removeIf(missing -> missing.bits().isEmpty());
  }

  /** Returns everything as a snapshot of the old format, for a checkpoint before the conversion. */
  Section createSnapshot() {
    return new Section(
        /* isSnapshot= */ true,
        List.copyOf(transfersByNumber.values()),
        List.of(),
        missingByProducer);
  }

  /** Adds what the partitions lack at their final {@code positions} to {@code requests}. */
  void convertTransfers(List<InheritedPositions.Counted> positions, OpenRequests requests) {
    Map<List<Integer>, Long> storedCounts = new HashMap<>();
    positions.forEach(
        each ->
            storedCounts.put(
                List.of(each.groupId(), each.partition()), each.position().recordCount()));
    for (Transfer transfer : transfersByNumber.values()) {
      for (int index = 0; index < transfer.partitions().length; index++) {
        int partition = transfer.partitions()[index];
        long lostCount =
            transfer.endCounts()[index]
                - storedCounts.getOrDefault(List.of(transfer.groupId(), partition), 0L);
        if (lostCount > 0) {
          addLostRecords(transfer, partition, lostCount);
        }
      }
    }
    transfersByNumber.clear();
    missingByProducer.forEach(
        (producerId, missing) ->
            requests.addMissingRecords(
                producerId,
                new RecordSet(
                    missing.firstSequence(),
                    missing.getEndSequence(),
                    List.of(new RangeSequence(HashRange.FULL, missing.firstSequence())))));
    isConverted = true;
  }

  /**
   * Returns which of a producer's records were stored before the conversion, although {@link
   * OpenRequests} may count them as missing.
   */
  LongPredicate createStoredTest(String producerId) {
    MissingRecords missing = missingByProducer.get(producerId);
    if (missing == null) {
      return sequence -> false;
    }
    BitSet indexes = missing.getIndexes();
    long endSequence = missing.getEndSequence();
    return sequence ->
        sequence < endSequence && !indexes.get((int) (sequence - missing.firstSequence()));
  }

  /** Returns the bitmaps that are still needed, for a section of the present format. */
  Map<String, MissingRecords> retainBitmaps(OpenRequests requests) {
    missingByProducer
        .entrySet()
        .removeIf(
            entry -> requests.getStoredLimit(entry.getKey()) >= entry.getValue().getEndSequence());
    return missingByProducer;
  }

  void restoreBitmaps(Map<String, MissingRecords> bitmaps) {
    isConverted = true;
    transfersByNumber.clear();
    missingByProducer.clear();
    missingByProducer.putAll(bitmaps);
  }

  /** The partition lacks its last {@code lostCount} records of {@code transfer}, or all of them. */
  private void addLostRecords(Transfer transfer, int partition, long lostCount) {
    MissingRecords known =
        missingByProducer.getOrDefault(
            transfer.producerId(), new MissingRecords(transfer.firstSequence(), Bytes.EMPTY));
    long firstSequence = Math.min(known.firstSequence(), transfer.firstSequence());
    BitSet indexes = new BitSet();
    known.getIndexes().stream()
        .forEach(
            index -> indexes.set(Math.toIntExact(known.firstSequence() - firstSequence + index)));
    List<Integer> sentIndexes = new ArrayList<>();
    WireReader targets = new WireReader(transfer.targets());
    for (int index = Math.toIntExact(transfer.firstSequence() - firstSequence);
        targets.hasRemaining();
        index++) {
      if (targets.readVarInt() == partition + 1) {
        sentIndexes.add(index);
      }
    }
    sentIndexes.stream().skip(Math.max(0, sentIndexes.size() - lostCount)).forEach(indexes::set);
    missingByProducer.put(
        transfer.producerId(),
        new MissingRecords(firstSequence, Bytes.wrap(indexes.toByteArray())));
  }
}
