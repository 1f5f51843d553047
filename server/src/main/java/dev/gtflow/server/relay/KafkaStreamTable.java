package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.server.relay.KafkaBatch.StreamKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A relay's Kafka streams for one source. Every start of a client brings new ones, so idle streams
 * expire. A restore resets their ages, because clients could not repeat a batch during an outage.
 */
final class KafkaStreamTable implements CheckpointParticipant {
  /** Kafka's default of {@code producer.id.expiration.ms}. */
  static final long EXPIRY_NANOS = DAYS.toNanos(1);

  /** Applies to a full table. Clients give up a batch after 2 to 5 minutes by default. */
  static final long MIN_EXPIRY_NANOS = MINUTES.toNanos(15);

  /** An empty {@code stream} removes the key. */
  record Row(StreamKey key, Optional<KafkaStream> stream) {}

  record Section(boolean isSnapshot, List<Row> rows) {}

  private record Entry(KafkaStream stream, long contactNanos) {}

  private final int maxStreamCount;
  private final LongSupplier clock;

  /** In the order of their last contacts. */
  private final Map<StreamKey, Entry> entries = new LinkedHashMap<>();

  private final Set<StreamKey> changedKeys = new LinkedHashSet<>();
  private long lastContactNanos;
  private boolean isSnapshotDue;

  KafkaStreamTable(int maxStreamCount, LongSupplier clock) {
    this.maxStreamCount = maxStreamCount;
    this.clock = clock;
  }

  /** Also counts as a contact. */
  Optional<KafkaStream> findStream(StreamKey key) {
    Optional<KafkaStream> stream = Optional.ofNullable(entries.get(key)).map(Entry::stream);
    stream.ifPresent(found -> recordContact(key, found));
    return stream;
  }

  void putStream(StreamKey key, KafkaStream stream) {
    recordContact(key, stream);
    changedKeys.add(key);
  }

  boolean hasActiveStream() {
    return !entries.isEmpty() && clock.getAsLong() - lastContactNanos < MIN_EXPIRY_NANOS;
  }

  /**
   * Removes expired streams, and returns whether another one fits.
   *
   * @param tryRelease frees a stream's other state, or returns false if it is still in use
   */
  boolean removeExpiredStreams(Predicate<StreamKey> tryRelease) {
    Iterator<Map.Entry<StreamKey, Entry>> oldest = entries.entrySet().iterator();
    while (oldest.hasNext()) {
      Map.Entry<StreamKey, Entry> entry = oldest.next();
      long expiryNanos = entries.size() < maxStreamCount ? EXPIRY_NANOS : MIN_EXPIRY_NANOS;
      if (clock.getAsLong() - entry.getValue().contactNanos() < expiryNanos) {
        break;
      }
      if (tryRelease.test(entry.getKey())) {
        changedKeys.add(entry.getKey());
        oldest.remove();
      }
    }
    return entries.size() < maxStreamCount;
  }

  @Override
  public boolean hasChanges() {
    return !changedKeys.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    List<Row> rows = new ArrayList<>();
    for (StreamKey key : isSnapshotDue ? entries.keySet() : changedKeys) {
      rows.add(new Row(key, Optional.ofNullable(entries.get(key)).map(Entry::stream)));
    }
    Section section = new Section(isSnapshotDue, rows);
    changedKeys.clear();
    isSnapshotDue = false;
    return new CheckpointSection(
        SectionFormat.encode(Section.class, section, FormatLevel.V4), () -> {});
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = SectionFormat.decode(Section.class, data);
    if (section.isSnapshot()) {
      entries.clear();
    }
    for (Row row : section.rows()) {
      row.stream()
          .ifPresentOrElse(
              stream -> recordContact(row.key(), stream.compact()),
              () -> entries.remove(row.key()));
    }
  }

  /** A source without Kafka producers has no section. */
  @Override
  public void beginSnapshot() {
    isSnapshotDue = !entries.isEmpty();
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  private void recordContact(StreamKey key, KafkaStream stream) {
    lastContactNanos = clock.getAsLong();
    entries.remove(key);
    entries.put(key, new Entry(stream, lastContactNanos));
  }
}
