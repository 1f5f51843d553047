package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.List;

/** A number of a producer's stream that applies to the records of one hash range. */
public record RangeSequence(HashRange range, long sequence) {
  /** Returns the pieces of {@code table} whose value is not {@code absentValue}. */
  public static List<RangeSequence> listPieces(RangeTable<Long> table, long absentValue) {
    return table.listPieces(HashRange.FULL).stream()
        .filter(piece -> piece.value() != absentValue)
        .map(piece -> new RangeSequence(piece.range(), piece.value()))
        .toList();
  }
}
