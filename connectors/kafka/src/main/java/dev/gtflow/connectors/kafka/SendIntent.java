package dev.gtflow.connectors.kafka;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Kafka records that a connector named before it sent them, until positions had format version 3.
 * The stored ones among them are kept until the position has passed them.
 *
 * @param isStored whether a later instance has found that the job has these records
 * @param text the encoded form
 */
record SendIntent(boolean isStored, List<Entry> entries, String text) {
  /** Keeps the encoded form below Kafka's default limit of 1 MiB. */
  static final int MAX_ENTRY_COUNT = 40_000;

  record Entry(long offset, int leaderEpoch, int routingHash) {
    /** Creates an entry without a hash, which only an unresolved intent needs. */
    static Entry create(ConsumerRecord<String, byte[]> record) {
      return new Entry(record.offset(), record.leaderEpoch().orElse(SourcePosition.NO_EPOCH), 0);
    }

    Entry withoutHash() {
      return new Entry(offset, leaderEpoch, 0);
    }

    OffsetAndMetadata getNextOffset() {
      return SourcePosition.createOffset(offset + 1, leaderEpoch);
    }
  }

  static SendIntent create(boolean isStored, List<Entry> entries) {
    WireWriter writer = new WireWriter();
    writer.writeBoolean(isStored);
    Entry previous = new Entry(0, 0, 0);
    for (Entry entry : entries) {
      writer.writeVarLong(entry.offset - previous.offset);
      writer.writeSignedVarLong(entry.leaderEpoch - previous.leaderEpoch);
      writer.writeFixedInt(entry.routingHash);
      previous = entry;
    }
    return new SendIntent(
        isStored, entries, Base64.getEncoder().encodeToString(writer.toBytes().toArray()));
  }

  static SendIntent decode(String text) {
    WireReader reader = new WireReader(Bytes.wrap(Base64.getDecoder().decode(text)));
    boolean isStored = reader.readBoolean();
    List<Entry> entries = new ArrayList<>();
    Entry entry = new Entry(0, 0, 0);
    while (reader.hasRemaining()) {
      entry =
          new Entry(
              entry.offset + reader.readVarLong(),
              entry.leaderEpoch + (int) reader.readSignedVarLong(),
              reader.readFixedInt());
      entries.add(entry);
    }
    return new SendIntent(isStored, entries, text);
  }

  long getLastOffset() {
    return entries.get(entries.size() - 1).offset;
  }
}
