package dev.gtflow.runtime.source;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The checkpointed registrations and positions of the producers of one source or relay partition.
 * Idle ids move to an archive, from which they continue when they return. Only an anonymous id is
 * deleted, since no other instance can use it, and its own is then fenced.
 */
final class ProducerTable implements CheckpointParticipant {
  private static final int SNAPSHOT_ROWS_PER_SECTION = 4096;
  private static final int SNAPSHOT_ARCHIVE_BYTES_PER_SECTION = 1 << 20;
  private static final int MAX_EVICTIONS_PER_SWEEP = 4096;
  private static final long IDLE_MINUTES = Duration.ofDays(7).toMinutes();

  /** An open producer may be offline, and eviction fences it. */
  private static final long OPEN_IDLE_MINUTES = Duration.ofDays(30).toMinutes();

  private static final long FULL_TABLE_OPEN_IDLE_MINUTES =
      12 * ProducerRequest.KEEP_ALIVE_INTERVAL.toMinutes();

  /** The archive's limit, as a multiple of the table's. */
  private static final int ARCHIVE_LIMIT_FACTOR = 50;

  /**
   * One entry.
   *
   * @param position the {@linkplain ProducerPosition#getSentPrefix sent prefix}; below level 4, the
   *     input of a {@link PositionConverter}
   */
  record Row(
      String id,
      Registration registration,
      StreamPosition position,
      @Since(FormatLevel.V2) long contactMinute,
      @Since(FormatLevel.V2) boolean isArchived,
      @Since(FormatLevel.V4) long sequence,
      @Since(FormatLevel.V4) Optional<InheritedPositions> inherited) {}

  /**
   * The changes, and a part of a snapshot.
   *
   * @param positions the grant id and position of each entry of which nothing else has changed
   */
  record Section(
      List<Row> rows,
      @Since(FormatLevel.V2) long uptimeMinutes,
      @Since(FormatLevel.V2) Map<Integer, Bytes> archiveBuckets,
      @Since(FormatLevel.V2) Bytes positions,
      @Since(FormatLevel.V4) long inheritedEpoch) {}

  private final int maxEntryCount;
  private final IntSupplier featureLevel;
  private final PositionConverter converter;
  private final Consumer<ProducerEntry> durabilityListener;
  private final ProducerArchive archive;

  // Entries with and without a grant, each in the order of their last contact.
  private final Map<String, ProducerEntry> openEntries = new LinkedHashMap<>();
  private final Map<String, ProducerEntry> closedEntries = new LinkedHashMap<>();

  private final Long2ObjectHashMap<ProducerEntry> entriesByGrantId = new Long2ObjectHashMap<>();

  private final List<ProducerEntry> changedEntries = new ArrayList<>();
  private final Deque<String> snapshotIds = new ArrayDeque<>();
  private final Deque<Integer> snapshotBucketIndexes = new ArrayDeque<>();

  private Function<String, Set<StreamPosition>> boundaryFinder = producerId -> Set.of();

  /** Counted by the task's timer over all epochs, so that no wall clock can expire an id. */
  private long uptimeMinutes;

  /** The highest epoch that an ancestor of the task has granted. */
  private long inheritedEpoch;

  ProducerTable(
      int maxEntryCount,
      MemoryBudget archiveMemory,
      IntSupplier featureLevel,
      PositionConverter converter,
      Consumer<ProducerEntry> durabilityListener) {
    this.converter = converter;
    this.featureLevel = featureLevel;
    archive = new ProducerArchive(archiveMemory);
    this.maxEntryCount = maxEntryCount;
    this.durabilityListener = durabilityListener;
  }

  @Nullable ProducerEntry findEntry(String producerId) {
    ProducerEntry entry = openEntries.get(producerId);
    return entry == null ? closedEntries.get(producerId) : entry;
  }

  @Nullable ProducerEntry findGrantHolder(long grantId) {
    return entriesByGrantId.get(grantId);
  }

  /** Also finds an archived id, as an entry that is not in the table. */
  @Nullable ProducerEntry findAnyEntry(String producerId) {
    ProducerEntry entry = findEntry(producerId);
    return entry != null
        ? entry
        : archive
            .findRow(producerId)
            .map(
                row ->
                    new ProducerEntry(
                        producerId,
                        Registration.createWithoutGrant(row.kind()),
                        row.position(),
                        row.inherited()))
            .orElse(null);
  }

  /** Has earlier positions of an id archived with it, against which repeats can be verified. */
  void setBoundaryFinder(Function<String, Set<StreamPosition>> finder) {
    boundaryFinder = finder;
  }

  List<StreamPosition> listArchivedBoundaries(String producerId) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> archive.findRow(formatBoundaryId(producerId, index)))
        .takeWhile(Optional::isPresent)
        .map(row -> row.orElseThrow().position().getSentPrefix())
        .toList();
  }

  Stream<ProducerEntry> streamEntries() {
    return Stream.concat(openEntries.values().stream(), closedEntries.values().stream());
  }

  long getUptimeMinutes() {
    return uptimeMinutes;
  }

  long getInheritedEpoch() {
    return inheritedEpoch;
  }

  ProducerArchive getArchive() {
    return archive;
  }

  /** Adds an entry that a {@link ProducerImport} has merged, before the first checkpoint. */
  void importEntry(ProducerEntry entry) {

    inheritedEpoch = Math.max(inheritedEpoch, entry.registration.epoch());
    storeEntry(entry);
  }

  void setUptimeMinutes(long minutes) {
    uptimeMinutes = minutes;
  }

  void close() {
    archive.close();
  }

  long getIdleMinutes(ProducerEntry entry) {
    return uptimeMinutes - entry.contactMinute;
  }

  /** Sets a producer's registration, and creates its entry if necessary. */
  ProducerEntry register(String producerId, Registration registration) {
    ProducerEntry entry = findEntry(producerId);
    if (entry == null) {
      ensureCapacity(producerId);
      entry = findAnyEntry(producerId);
      if (entry == null) {
        entry =
            new ProducerEntry(
                producerId, registration, ProducerPosition.START, InheritedPositions.NONE);
      }
    }
    entriesByGrantId.remove(entry.registration.grantId());
    entry.registration = registration;
    entry.contactMinute = uptimeMinutes;
    storeEntry(entry);
    markChanged(entry);
    return entry;
  }

  /** The contact is checkpointed, or the producer would look idle after a failover. */
  void recordContact(ProducerEntry entry) {
    if (entry.contactMinute != uptimeMinutes) {
      markAdvanced(entry);
      entry.contactMinute = uptimeMinutes;
      storeEntry(entry);
    }
  }

  /** Advances the uptime by a minute, and evicts the entries that have been idle for too long. */
  void advanceUptime() {
    uptimeMinutes++;
    for (int count = 0; count < MAX_EVICTIONS_PER_SWEEP; count++) {
      if (!evictOldestEntry(closedEntries, IDLE_MINUTES)
          && !evictOldestEntry(openEntries, OPEN_IDLE_MINUTES)) {
        return;
      }
    }
  }

  /** Puts the entries in the order of their last contact, which snapshot rows do not follow. */
  void finishRestore() {
    streamEntries()
        .sorted(Comparator.comparingLong(entry -> entry.contactMinute))
        .toList()
        .forEach(this::storeEntry);
  }

  void markChanged(ProducerEntry entry) {
    entry.isRowChanged = true;
    markAdvanced(entry);
  }

  /** Like {@link #markChanged}, for the position of an entry that has a grant. */
  void markAdvanced(ProducerEntry entry) {
    if (!entry.isChanged) {
      entry.isChanged = true;
      changedEntries.add(entry);
    }
  }

  /** Returns whether the entry's registration and all its received records are durable. */
  boolean isDurable(ProducerEntry entry) {
    return entry.pendingWriteCount == 0 && entry.received.equals(entry.durable) && !entry.isChanged;
  }

  @Override
  public boolean hasChanges() {
    return !changedEntries.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    List<ProducerEntry> written = List.copyOf(changedEntries);
    changedEntries.clear();
    List<Row> rows = new ArrayList<>();
    List<ProducerPosition> writtenPositions = new ArrayList<>(written.size());
    WireWriter positions = new WireWriter();
    for (ProducerEntry entry : written) {
      if (entry.isRowChanged || !entry.registration.hasGrant()) {
        rows.add(createRow(entry));
      } else {
        positions.writeVarLong(entry.registration.grantId());
        IngestItems.writePosition(positions, entry.processed);
      }
      entry.isChanged = false;
      entry.isRowChanged = false;
      entry.pendingWriteCount++;
      writtenPositions.add(entry.processed);
    }
    for (int count = 0; count < SNAPSHOT_ROWS_PER_SECTION && !snapshotIds.isEmpty(); count++) {
      ProducerEntry entry = findEntry(snapshotIds.remove());
      if (entry != null) {
        rows.add(createRow(entry));
      }
    }
    Map<Integer, Bytes> buckets = new TreeMap<>();
    for (int byteCount = 0;
        byteCount < SNAPSHOT_ARCHIVE_BYTES_PER_SECTION && !snapshotBucketIndexes.isEmpty(); ) {
      int index = snapshotBucketIndexes.remove();
      buckets.put(index, archive.getBucket(index));
      byteCount += archive.getBucket(index).length();
    }
    return new CheckpointSection(
        SectionFormat.encode(
            Section.class,
            new Section(rows, uptimeMinutes, buckets, positions.toBytes(), inheritedEpoch),
            featureLevel.getAsInt()),
        () -> markDurable(written, writtenPositions));
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = SectionFormat.decode(Section.class, data);
    uptimeMinutes = section.uptimeMinutes();
    inheritedEpoch = section.inheritedEpoch();
    boolean isConverted = SectionFormat.readLevel(data) < FormatLevel.V4;
    section.rows().forEach(row -> restoreRow(row, isConverted));
    for (WireReader positions = new WireReader(section.positions()); positions.hasRemaining(); ) {
      restorePosition(positions, isConverted);
    }
    section
        .archiveBuckets()
        .forEach(
            (index, rows) ->
                archive.setBucket(
                    index,
                    isConverted
                        ? ProducerArchive.convertBucket(rows, converter::convertPosition)
                        : rows));
  }

  void restoreRow(Row row, boolean isConverted) {
    Kind kind = row.registration().kind();
    ProducerArchive.Row stored =
        isConverted
            ? converter.convertPosition(kind, row.position())
            : new ProducerArchive.Row(
                kind,
                new ProducerPosition(row.position()).withSequence(row.sequence()),
                row.inherited().orElse(InheritedPositions.NONE));
    ProducerEntry entry =
        new ProducerEntry(row.id(), row.registration(), stored.position(), stored.inherited());
    entry.contactMinute = row.contactMinute();
    entry.isArchived = row.isArchived();
    storeEntry(entry);
  }

  @Override
  public void beginSnapshot() {
    snapshotIds.clear();
    streamEntries().forEach(entry -> snapshotIds.add(entry.id));
    snapshotBucketIndexes.clear();
    snapshotBucketIndexes.addAll(archive.getBucketIndexes());
  }

  @Override
  public boolean isSnapshotComplete() {
    return snapshotIds.isEmpty() && snapshotBucketIndexes.isEmpty();
  }

  /** An unknown grant's row was trimmed, and follows later in the snapshot. */
  private void restorePosition(WireReader reader, boolean isConverted) {
    ProducerEntry entry = findGrantHolder(reader.readVarLong());
    ProducerArchive.Row converted =
        isConverted
            ? converter.convertPosition(
                Kind.DIRECT, new StreamPosition(reader.readVarLong(), reader.readFixedInt()))
            : null;
    ProducerPosition position =
        converted == null ? IngestItems.readPosition(reader) : converted.position();
    if (entry != null) {
      entry.inherited =
          converted == null ? entry.inherited.removePassed(position) : converted.inherited();
      entry.received = position;
      entry.processed = position;
      entry.durable = position;
      entry.contactMinute = uptimeMinutes;
    }
  }

  private static Row createRow(ProducerEntry entry) {
    return new Row(
        entry.id,
        entry.registration,
        entry.processed.getSentPrefix(),
        entry.contactMinute,
        entry.isArchived,
        entry.processed.sequence(),
        Optional.of(entry.inherited).filter(inherited -> !inherited.isEmpty()));
  }

  private void markDurable(List<ProducerEntry> written, List<ProducerPosition> positions) {
    for (int index = 0; index < written.size(); index++) {
      ProducerEntry entry = written.get(index);
      entry.pendingWriteCount--;
      entry.durable = positions.get(index);
      if (!entry.inherited.subranges().isEmpty()) {
        entry.inherited = entry.inherited.removePassed(entry.durable);
      }
      durabilityListener.accept(entry);
      CompletableFuture<Void> durableFuture = entry.durableFuture;
      if (durableFuture != null && isDurable(entry)) {
        entry.durableFuture = null;
        durableFuture.complete(null);
      }
    }
  }

  private void storeEntry(ProducerEntry entry) {
    ProducerEntry previous = openEntries.remove(entry.id);
    if (previous != null) {
      entriesByGrantId.remove(previous.registration.grantId());
    }
    if (entry.registration.hasGrant()) {
      entriesByGrantId.put(entry.registration.grantId(), entry);
    }
    closedEntries.remove(entry.id);
    Kind kind = entry.registration.kind();
    if (entry.isArchived) {
      archive.putRow(entry.id, new ProducerArchive.Row(kind, entry.processed, entry.inherited));
    } else if (kind != Kind.RELEASED) {
      (entry.registration.hasGrant() ? openEntries : closedEntries).put(entry.id, entry);
    }
  }

  private boolean evictOldestEntry(Map<String, ProducerEntry> entries, long minIdleMinutes) {
    if (entries.isEmpty()
        || !archive.hasMemoryForRow()
        || archive.getRowCount() >= (long) maxEntryCount * ARCHIVE_LIMIT_FACTOR) {
      return false;
    }
    ProducerEntry entry = entries.values().iterator().next();
    if (getIdleMinutes(entry) < minIdleMinutes || !entry.received.equals(entry.durable)) {
      return false;
    }
    entry.isArchived = !entry.isAnonymous();
    entriesByGrantId.remove(entry.registration.grantId());
    entry.registration =
        entry.registration.revokeGrant(
            entry.isArchived ? entry.registration.kind() : Kind.RELEASED);
    entry.address = null;
    storeEntry(entry);
    markChanged(entry);
    if (entry.registration.kind() == Kind.HTTP) {
      archiveBoundaries(entry.id);
    }
    return true;
  }

  private void archiveBoundaries(String producerId) {
    int index = 0;
    for (StreamPosition position : boundaryFinder.apply(producerId)) {
      if (position.recordCount() > 0) {
        ProducerEntry boundary =
            new ProducerEntry(
                formatBoundaryId(producerId, index++),
                Registration.createWithoutGrant(ProducerArchive.BOUNDARY_KIND),
                new ProducerPosition(position),
                InheritedPositions.NONE);
        boundary.isArchived = true;
        storeEntry(boundary);
        markChanged(boundary);
      }
    }
  }

  /** No new producer id may contain the replacement character. */
  private static String formatBoundaryId(String producerId, int index) {
    return producerId + "\uFFFD/" + index;
  }

  private void ensureCapacity(String producerId) {
    if (openEntries.size() + closedEntries.size() >= maxEntryCount
        && !evictOldestEntry(closedEntries, 0)
        && !evictOldestEntry(openEntries, FULL_TABLE_OPEN_IDLE_MINUTES)) {
      throw new RequestException(
          ProducerErrors.TOO_MANY_PRODUCERS,
          ("cannot register producer \"%s\": the source has %s open ids (limit %s) and %s archived ones"
                  + " (limit %s, or less on a small heap); reuse ids, or retire those of killed producers")
              .formatted(
                  producerId,
                  openEntries.size(),
                  maxEntryCount,
                  archive.getRowCount(),
                  (long) maxEntryCount * ARCHIVE_LIMIT_FACTOR));
    }
  }
}
