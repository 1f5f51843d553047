package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The checkpointed registrations and positions of one source partition's producers. */
final class ProducerTable implements CheckpointParticipant {
  private static final int SNAPSHOT_ROWS_PER_SECTION = 4096;

  /** Retired ids are kept for good, up to this multiple of the limit on active ones. */
  private static final int TOTAL_LIMIT_FACTOR = 10;

  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  record Row(String id, Registration registration, StreamPosition position) {}

  record Section(List<Row> rows) {}

  private final int maxActiveCount;
  private final Consumer<ProducerEntry> durabilityListener;
  private final Map<String, ProducerEntry> entries = new LinkedHashMap<>();
  private final List<ProducerEntry> changedEntries = new ArrayList<>();
  private final Deque<String> snapshotIds = new ArrayDeque<>();
  private int retiredCount;

  ProducerTable(int maxActiveCount, Consumer<ProducerEntry> durabilityListener) {
    this.maxActiveCount = maxActiveCount;
    this.durabilityListener = durabilityListener;
  }

  @Nullable ProducerEntry findEntry(String producerId) {
    return entries.get(producerId);
  }

  /** Sets a producer's registration, and creates its entry if necessary. */
  ProducerEntry register(String producerId, Registration registration) {
    ProducerEntry entry = entries.get(producerId);
    if (entry == null) {
      checkCapacity(producerId);
      entry = new ProducerEntry(producerId, registration, StreamPosition.START);
    }
    storeEntry(entry, registration);
    markChanged(entry);
    return entry;
  }

  void markChanged(ProducerEntry entry) {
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
    for (ProducerEntry entry : written) {
      entry.isChanged = false;
      entry.pendingWriteCount++;
      rows.add(createRow(entry));
    }
    for (int count = 0; count < SNAPSHOT_ROWS_PER_SECTION && !snapshotIds.isEmpty(); count++) {
      ProducerEntry entry = entries.get(snapshotIds.remove());
      if (entry != null) {
        rows.add(createRow(entry));
      }
    }
    return new CheckpointSection(
        FORMAT.encode(new Section(rows)), () -> markDurable(written, rows));
  }

  @Override
  public void restoreSection(Bytes section) {
    for (Row row : FORMAT.decode(section).rows()) {
      storeEntry(
          new ProducerEntry(row.id(), row.registration(), row.position()), row.registration());
    }
  }

  @Override
  public void beginSnapshot() {
    snapshotIds.clear();
    snapshotIds.addAll(entries.keySet());
  }

  @Override
  public boolean isSnapshotComplete() {
    return snapshotIds.isEmpty();
  }

  private static Row createRow(ProducerEntry entry) {
    return new Row(entry.id, entry.registration, entry.processed);
  }

  private void markDurable(List<ProducerEntry> written, List<Row> rows) {
    for (int index = 0; index < written.size(); index++) {
      ProducerEntry entry = written.get(index);
      entry.pendingWriteCount--;
      entry.durable = rows.get(index).position();
      durabilityListener.accept(entry);
    }
  }

  private void storeEntry(ProducerEntry entry, Registration registration) {
    ProducerEntry previous =
        registration.kind() == Kind.RELEASED
            ? entries.remove(entry.id)
            : entries.put(entry.id, entry);
    if (previous != null && previous.registration.kind() == Kind.RETIRED) {
      retiredCount--;
    }
    entry.registration = registration;
    if (registration.kind() == Kind.RETIRED) {
      retiredCount++;
    }
  }

  private void checkCapacity(String producerId) {
    int activeCount = entries.size() - retiredCount;
    long maxTotalCount = (long) maxActiveCount * TOTAL_LIMIT_FACTOR;
    if (activeCount >= maxActiveCount || entries.size() >= maxTotalCount) {
      throw new RequestException(
          ProducerErrors.TOO_MANY_PRODUCERS,
          ("cannot register producer \"%s\": the source has %s active ids (limit %s) and %s in all"
                  + " (limit %s); reuse ids or retire unused ones")
              .formatted(producerId, activeCount, maxActiveCount, entries.size(), maxTotalCount));
    }
  }
}
