package dev.gtflow.protocol.range;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The last records of some hashes that were deleted together with a {@link SealedRange}. A cursor
 * that has not passed them has lost records.
 *
 * @param range a part of the range that {@code partition} had
 * @param endOffset the number of records that {@code partition} has had, which is positive
 */
public record DeletedRange(HashRange range, int partition, long endOffset) {
  /** Keeps only the highest partition of each hash, so the list does not grow with the changes. */
  static List<DeletedRange> addRange(List<DeletedRange> ranges, DeletedRange added) {
    RangeTable<Optional<DeletedRange>> latest = new RangeTable<>(Optional.empty());
    Stream.concat(ranges.stream(), Stream.of(added))
        .sorted(Comparator.comparingInt(DeletedRange::partition))
        .forEach(deleted -> latest.updateValues(deleted.range, earlier -> Optional.of(deleted)));
    return latest.listPieces(HashRange.FULL).stream()
        .flatMap(
            piece ->
                piece.value().stream()
                    .map(last -> new DeletedRange(piece.range(), last.partition, last.endOffset)))
        .toList();
  }
}
