package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.IndexRanges;
import dev.gtflow.storage.journal.Journal;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.shard.ShardMessages.AppendStatus;
import dev.gtflow.storage.shard.ShardMessages.RestoreReply;
import dev.gtflow.storage.shard.ShardMessages.RestoreShards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads durable entries, and stores their shards on those members of {@code target} that lack them.
 * A member that fails gets no more. Nothing is retried, and a failed read ends the transfer.
 */
final class ShardTransfer {
  private static final int STEP_BYTES = 2 << 20;

  private final LogContext context;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Segment target;
  private final ReedSolomon code;
  private final Set<Integer> receivers;
  private final int minReceiverCount;
  private final Counter repairedBytes;
  private ShardHolders holders = new ShardHolders();
  private IndexRanges unreadIndexes = new IndexRanges();
  private Runnable onEnd = () -> {};
  private long remainingBytes;
  private int stepCount;
  private boolean isStopped;

  /**
   * Prepares a transfer to the members with the indexes {@code receivers}, from which it removes
   * those that fail. It stops when fewer than {@code minReceiverCount} remain.
   */
  ShardTransfer(
      LogContext context,
      StripedLog log,
      OwnedSegments segmentList,
      Segment target,
      Set<Integer> receivers,
      int minReceiverCount) {
    this.context = context;
    this.log = log;
    this.segmentList = segmentList;
    this.target = target;
    this.receivers = receivers;
    this.minReceiverCount = minReceiverCount;
    code = new ReedSolomon(target.dataShardCount(), target.members().size());
    repairedBytes =
        context
            .metrics()
            .counter("gtflow_log_repaired_bytes_total", "Shard bytes stored by repair.");
  }

  /**
   * Transfers about {@code maxBytes} of the entries {@code indexes}, in ascending order, and adds
   * each stored shard to {@code holders}. It may be called again once {@code onEnd} has run.
   */
  void transferEntries(IndexRanges indexes, long maxBytes, ShardHolders holders, Runnable onEnd) {
    this.holders = holders;
    this.onEnd = onEnd;
    unreadIndexes = indexes;
    remainingBytes = maxBytes;
    submitStep();
  }

  /** Starts no more steps. */
  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped || receivers.size() < minReceiverCount;
  }

  private void submitStep() {
    stepCount++;
    context
        .repairs()
        .submitStep(
            onDone ->
                readEntries(
                    () -> {
                      onDone.run();
                      if (--stepCount == 0) {
                        onEnd.run();
                      }
                    }));
  }

  private void readEntries(Runnable onDone) {
    unreadIndexes.removeRange(0, log.getFirstIndex());
    if (isStopped() || unreadIndexes.isEmpty() || remainingBytes <= 0) {
      onDone.run();
      return;
    }
    long fromIndex = unreadIndexes.getFirstIndex();
    long endIndex =
        Math.min(unreadIndexes.findRunEnd(fromIndex), Journal.getExtentRange(fromIndex).end());
    long receiverCount =
        receivers.stream()
            .filter(member -> !holders.getIndexes(member).contains(fromIndex))
            .count();
    int maxBytes = (int) (STEP_BYTES / Math.max(1, receiverCount / target.dataShardCount()));
    segmentList.readEntries(
        fromIndex,
        endIndex,
        maxBytes,
        entries -> {
          isStopped |= entries.isEmpty() && fromIndex >= log.getFirstIndex();
          if (isStopped()) {
            onDone.run();
            return;
          }
          unreadIndexes.removeRange(fromIndex, fromIndex + entries.size());
          remainingBytes -= Bytes.sumLengths(entries);
          // The next read overlaps these writes.
          submitStep();
          writeEntries(fromIndex, entries, onDone);
        });
  }

  private void writeEntries(long fromIndex, List<Bytes> entries, Runnable onDone) {
    Map<Integer, Map<Long, Shard>> shardsByMember = new TreeMap<>();
    long index = fromIndex;
    for (Bytes entry : entries) {
      List<Bytes> stripe = code.encodeEntry(entry);
      for (int member : receivers) {
        if (!holders.getIndexes(member).contains(index)) {
          shardsByMember
              .computeIfAbsent(member, unused -> new TreeMap<>())
              .put(index, new Shard(member, entry.length(), stripe.get(member)));
        }
      }
      index++;
    }
    Set<Integer> awaitedMembers = new HashSet<>(shardsByMember.keySet());
    if (awaitedMembers.isEmpty()) {
      onDone.run();
    }
    shardsByMember.forEach(
        (memberIndex, shards) ->
            sendShards(
                memberIndex,
                shards,
                () -> {
                  awaitedMembers.remove(memberIndex);
                  if (awaitedMembers.isEmpty()) {
                    onDone.run();
                  }
                }));
  }

  private void sendShards(int memberIndex, Map<Long, Shard> shards, Runnable onReply) {
    Member member = target.members().get(memberIndex);
    context.callMember(
        member,
        new RestoreShards(target.id(), member.incarnation(), log.getMarks(), shards),
        RestoreReply.class,
        reply -> {
          if (reply.filter(result -> result.status() == AppendStatus.DURABLE).isPresent()) {
            shards.forEach(
                (index, shard) -> {
                  holders.getIndexes(memberIndex).addIndex(index);
                  repairedBytes.add(shard.data().length());
                });
          } else {
            receivers.remove(memberIndex);
          }
          onReply.run();
        });
  }
}
