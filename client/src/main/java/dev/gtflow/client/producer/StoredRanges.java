package dev.gtflow.client.producer;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What each hash range had of a producer's stream when its task answered the handshake. */
final class StoredRanges {
  private final RangeTable<ProducerPosition> table = new RangeTable<>(ProducerPosition.START);
  private final Set<InheritedPositions.Counted> counted = new LinkedHashSet<>();
  private ProducerPosition latest = ProducerPosition.START;

  StoredRanges() {}

  StoredRanges(RouteWatcher routes, Map<TaskId, ProducerRequest.Response> responses) {
    responses.forEach(
        (task, response) ->
            addResponse(routes.getRangeMap(task.groupId()).getRange(task.partition()), response));
  }

  void addResponse(HashRange range, ProducerRequest.Response response) {
    response.inherited().addPositions(table, range, response.position());
    counted.addAll(response.inherited().counted());
    latest =
        table.listPieces(range).stream()
            .map(RangeTable.Piece::value)
            .reduce(latest, ProducerPosition::selectLater);
  }

  ProducerPosition getLatestPosition() {
    return latest;
  }

  Set<InheritedPositions.Counted> getCountedPositions() {
    return counted;
  }

  List<ProducerPosition> listPositions(HashRange range) {
    return table.listPieces(range).stream().map(RangeTable.Piece::value).toList();
  }

  /** Returns the number below which all of {@code range} has its records. */
  long getLowestSequence(HashRange range) {
    return listPositions(range).stream().mapToLong(ProducerPosition::sequence).min().orElseThrow();
  }

  /** Returns the records that no range has, and notes the others in {@code span}. */
  RecordBuffer removeStoredRecords(RecordBuffer records, Span span) {
    if (records.getRecordCount() == 0 || records.getSequence(0) >= latest.sequence()) {
      return records;
    }
    List<RangeTable.Piece<ProducerPosition>> pieces = table.listPieces(HashRange.FULL);
    RangeLookup lookup = new RangeLookup(pieces.stream().map(RangeTable.Piece::range).toList());
    long[] sequences = pieces.stream().mapToLong(piece -> piece.value().sequence()).toArray();
    long[] skippedEnds = new long[sequences.length];
    RecordBuffer remaining = new RecordBuffer();
    for (int index = 0; index < records.getRecordCount(); index++) {
      int pieceIndex = lookup.selectIndex(records.getRoutingHash(index));
      if (records.getSequence(index) < sequences[pieceIndex]) {
        skippedEnds[pieceIndex] = records.getSequence(index) + 1;
      } else {
        remaining.copyRecord(records, index);
      }
    }
    for (int index = 0; index < skippedEnds.length; index++) {
      if (skippedEnds[index] > 0) {
        span.recordStored(pieces.get(index).range(), skippedEnds[index]);
      }
    }
    return remaining;
  }
}
