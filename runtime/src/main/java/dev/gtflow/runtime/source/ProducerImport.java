package dev.gtflow.runtime.source;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Builds a new task's producer table from the final tables of its parents. A split copies each
 * position, and a merge keeps one for each subrange. See journal/producer-sequences.md.
 */
final class ProducerImport {
  /** What the parents have of one id. A parent without the id has none of its records. */
  private final class MergedRow {
    final RangeTable<ProducerPosition> positions = new RangeTable<>(ProducerPosition.START);
    final Set<InheritedPositions.Counted> counted = new LinkedHashSet<>();
    Kind kind = Kind.DIRECT;

    void addRow(HashRange parentRange, ProducerArchive.Row row) {
      kind = Collections.max(List.of(kind, row.kind()));
      row.inherited().addPositions(positions, parentRange, row.position());
      row.inherited().counted().stream()
          .filter(each -> each.getRange().overlaps(range))
          .forEach(counted::add);
    }

    ProducerArchive.Row toRow() {
      List<RangeTable.Piece<ProducerPosition>> pieces = positions.listPieces(range);
      ProducerPosition lowest =
          pieces.stream()
              .map(RangeTable.Piece::value)
              .min(Comparator.comparingLong(ProducerPosition::sequence))
              .orElseThrow();
      List<InheritedPositions.Subrange> subranges =
          pieces.stream()
              .map(piece -> new InheritedPositions.Subrange(piece.range(), piece.value()))
              .toList();
      return new ProducerArchive.Row(
          kind,
          lowest,
          new InheritedPositions(subranges, List.copyOf(counted)).removePassed(lowest));
    }
  }

  /** An id that at least one parent has not archived. */
  private final class MergedEntry {
    final MergedRow row = new MergedRow();
    Registration registration = Registration.createWithoutGrant(Kind.DIRECT);
    long idleMinutes = Long.MAX_VALUE;
  }

  private record ParentBucket(HashRange range, Bytes rows) {}

  private final ProducerTable table;
  private final HashRange range;
  private final MemoryBudget nodeArchives;
  private final Map<String, MergedEntry> entries = new LinkedHashMap<>();
  private final Map<Integer, List<ParentBucket>> bucketsByIndex = new TreeMap<>();
  private long uptimeMinutes;

  /**
   * Creates an import into the empty {@code table} of the task that owns {@code range}.
   *
   * @param nodeArchives the share that holds the archives of all of the node's tasks
   */
  ProducerImport(ProducerTable table, HashRange range, MemoryBudget nodeArchives) {
    this.nodeArchives = nodeArchives;
    this.table = table;
    this.range = range;
  }

  void addParent(ProducerTable parent, HashRange parentRange) {
    uptimeMinutes = Math.max(uptimeMinutes, parent.getUptimeMinutes());
    parent
        .streamEntries()
        .forEach(
            entry -> {
              MergedEntry merged = entries.computeIfAbsent(entry.id, id -> new MergedEntry());
              merged.row.addRow(
                  parentRange,
                  new ProducerArchive.Row(
                      entry.registration.kind(), entry.durable, entry.inherited));
              merged.idleMinutes = Math.min(merged.idleMinutes, parent.getIdleMinutes(entry));
              if (entry.registration.epoch() > merged.registration.epoch()) {
                merged.registration = entry.registration;
              }
            });
    for (int index : parent.getArchive().getBucketIndexes()) {
      bucketsByIndex
          .computeIfAbsent(index, unused -> new ArrayList<>())
          .add(new ParentBucket(parentRange, parent.getArchive().getBucket(index)));
    }
  }

  /**
   * An open producer stays open, or a full table would delete an anonymous one before it has found
   * the new task. Its grant is numbered below those of any epoch of this task.
   */
  void finishImport() {
    mergeArchives();
    table.setUptimeMinutes(uptimeMinutes);
    long lastGrantId = ProducerRequest.NO_GRANT;
    for (Map.Entry<String, MergedEntry> merged : entries.entrySet()) {
      ProducerArchive.Row row = merged.getValue().row.toRow();
      Registration latest = merged.getValue().registration;
      Registration registration =
          latest.hasGrant() && row.kind() == Kind.DIRECT
              ? new Registration(Kind.DIRECT, latest.epoch(), latest.instanceId(), ++lastGrantId)
              : latest.revokeGrant(row.kind());
      ProducerEntry entry =
          new ProducerEntry(merged.getKey(), registration, row.position(), row.inherited());
      entry.contactMinute = uptimeMinutes - merged.getValue().idleMinutes;
      table.importEntry(entry);
    }
    entries.clear();
    bucketsByIndex.clear();
  }

  /** Decodes one bucket at a time, since an archive may hold millions of ids. */
  private void mergeArchives() {
    Map<Long, MergedRow> activeRows = new HashMap<>();
    if (!bucketsByIndex.isEmpty()) {
      entries.forEach((id, entry) -> activeRows.put(ProducerArchive.hashId(id), entry.row));
    }
    bucketsByIndex.forEach(
        (index, buckets) -> {
          Map<Long, MergedRow> archivedRows = new LinkedHashMap<>();
          for (ParentBucket bucket : buckets) {
            ProducerArchive.forEachRow(
                bucket.rows(),
                (row, idHash) ->
                    (activeRows.containsKey(idHash) ? activeRows : archivedRows)
                        .computeIfAbsent(idHash, unused -> new MergedRow())
                        .addRow(bucket.range(), row));
          }
          WireWriter rows = new WireWriter();
          archivedRows.forEach(
              (idHash, merged) -> ProducerArchive.writeRow(rows, idHash, merged.toRow()));
          table.getArchive().setBucket(index, rows.toBytes());
          checkMemory();
        });
  }

  /**
   * Each child copies its parent's whole archive, and the old tasks keep theirs until the switch.
   */
  private void checkMemory() {
    long limitBytes = 2 * nodeArchives.getLimitBytes();
    if (nodeArchives.getUsedBytes() > limitBytes) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "the new task does not fit: the node's archives of producer ids would exceed %d bytes; use fewer partitions for each node, or a larger heap"
              .formatted(limitBytes));
    }
  }
}
