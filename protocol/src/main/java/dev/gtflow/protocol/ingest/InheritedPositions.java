package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.List;

/**
 * What a task has of one producer beyond the position of its whole range. Only clients interpret
 * it: the holder of a grant omits these records from its batches.
 *
 * @param subranges those in which a parent was further, until the task has passed them
 * @param counted positions of format level 3 or lower. They stay for as long as the id, because a
 *     repeat from the first record needs them, and no stream checksum covers their records
 */
public record InheritedPositions(List<Subrange> subranges, List<Counted> counted) {
  public static final InheritedPositions NONE = new InheritedPositions(List.of(), List.of());

  /** The position of a part of a task's range. */
  public record Subrange(HashRange range, ProducerPosition position) {}

  /** The count and checksum of the records that one of {@code partitionCount} partitions stored. */
  public record Counted(int groupId, int partition, int partitionCount, StreamPosition position) {
    public HashRange getRange() {
      return HashRange.createEqual(partition, partitionCount);
    }
  }

  public boolean isEmpty() {
    return subranges.isEmpty() && counted.isEmpty();
  }

  /** Drops the subranges that the whole range has passed at {@code position}. */
  public InheritedPositions removePassed(ProducerPosition position) {
    return subranges.isEmpty()
        ? this
        : new InheritedPositions(
            subranges.stream()
                .filter(each -> each.position.sequence() > position.sequence())
                .toList(),
            counted);
  }

  /** Raises {@code table} to what a task with {@code range} and {@code position} has stored. */
  public void addPositions(
      RangeTable<ProducerPosition> table, HashRange range, ProducerPosition position) {
    table.updateValues(range, known -> ProducerPosition.selectLater(known, position));
    for (Subrange subrange : subranges) {
      table.updateValues(
          subrange.range, known -> ProducerPosition.selectLater(known, subrange.position));
    }
  }
}
