package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Channel records that a task has acknowledged without processing them. Before a repartitioning,
 * receivers empty their channels into it, and the new tasks divide it like keyed state.
 */
public final class InputBacklog implements CheckpointParticipant {
  public static final String SECTION_NAME = "backlog";

  private static final int FORMAT_VERSION = 1;

  private final Map<String, LinkOutput> streamsByChannel = new TreeMap<>();

  /** By channel, the removed records that the last durable checkpoint still holds. */
  private final Map<String, Long> uncommittedRemovalCounts = new TreeMap<>();

  /** The part of {@link #uncommittedRemovalCounts} that no section covers yet. */
  private Map<String, Long> unwrittenRemovalCounts = new TreeMap<>();

  /** Appends whole records to the channel with the stable name {@code channelName}. */
  public void appendRecords(String channelName, Bytes records) {
    getStream(channelName).getBuffer().append(records, new OutputBatch());
  }

  public void removeRecords(String channelName, int byteCount, long recordCount) {
    ReplayBuffer buffer = getStream(channelName).getBuffer();
    buffer.discardBelow(buffer.getStart() + byteCount);
    uncommittedRemovalCounts.merge(channelName, recordCount, Long::sum);
    unwrittenRemovalCounts.merge(channelName, recordCount, Long::sum);
  }

  /** Counts the records that wait, or that would wait again after a restore. */
  public long countRecords(Set<String> excludedChannelNames) {
    Map<String, Long> counts = new TreeMap<>(uncommittedRemovalCounts);
    listRecords()
        .forEach(
            (name, batches) ->
                counts.merge(
                    name, batches.stream().mapToLong(RecordCursor::countRecords).sum(), Long::sum));
    counts.keySet().removeAll(excludedChannelNames);
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the batches of each channel that has any, in order. */
  public Map<String, List<Bytes>> listRecords() {
    Map<String, List<Bytes>> records = new TreeMap<>();
    streamsByChannel.forEach(
        (name, stream) -> {
          if (!stream.getBuffer().isContiguous()) {
            throw new IllegalStateException("the backlog of channel \"" + name + "\" has a gap");
          }
          records.put(name, stream.getBuffer().listRecords());
        });
    records.values().removeIf(List::isEmpty);
    return records;
  }

  @Override
  public boolean hasChanges() {
    return !streamsByChannel.isEmpty()
        && !streamsByChannel.values().stream().allMatch(LinkOutput::isCheckpointCurrent);
  }

  @Override
  public CheckpointSection writeSection() {
    Map<String, Long> removalCounts = unwrittenRemovalCounts;
    unwrittenRemovalCounts = new TreeMap<>();
    return new CheckpointSection(
        WireWriter.collectParts(this::writeStreams),
        () ->
            removalCounts.forEach(
                (name, count) -> uncommittedRemovalCounts.merge(name, -count, Long::sum)));
  }

  @Override
  public void restoreSection(Bytes section) {
    readStreams(
        section, (name, reader) -> getStream(name).restoreCheckpoint(reader, new OutputBatch()));
  }

  static void readStreams(Bytes section, BiConsumer<String, WireReader> streamReader) {
    WireReader reader = new WireReader(section);
    FormatVersions.requireVersion("a channel backlog", reader.readByte(), FORMAT_VERSION);
    while (reader.hasRemaining()) {
      streamReader.accept(reader.readString(), reader);
    }
  }

  @Override
  public void beginSnapshot() {
    streamsByChannel.values().forEach(LinkOutput::beginSnapshot);
  }

  @Override
  public boolean isSnapshotComplete() {
    return streamsByChannel.values().stream().allMatch(LinkOutput::isSnapshotComplete);
  }

  private void writeStreams(WireWriter writer) {
    writer.writeByte(FORMAT_VERSION);
    long snapshotBudget = OutboundChannel.SNAPSHOT_BYTES_PER_SECTION;
    for (Map.Entry<String, LinkOutput> stream : streamsByChannel.entrySet()) {
      if (!stream.getValue().isCheckpointCurrent()) {
        writer.writeString(stream.getKey());
        snapshotBudget = stream.getValue().writeCheckpoint(writer, snapshotBudget);
      }
    }
  }

  private LinkOutput getStream(String channelName) {
    return streamsByChannel.computeIfAbsent(channelName, name -> new LinkOutput());
  }
}
