package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Replays one old task's {@link InputBacklog}, and holds only one new task's share of it. */
public final class BacklogImport {
  /** Selects records. Every new task sees the same {@code sequence} for a record. */
  public interface RecordFilter {
    boolean isOwnRecord(long sequence, Bytes record);
  }

  /**
   * The selected records of one channel, each after its sequence number, by the end of their chunk.
   */
  private static final class Selection {
    final NavigableMap<Long, Bytes> chunksByEnd = new TreeMap<>();
    long start;
  }

  private final Function<String, Optional<RecordFilter>> filterByChannel;
  private final Map<String, Selection> selectionsByChannel = new TreeMap<>();

  public BacklogImport(Function<String, Optional<RecordFilter>> filterByChannel) {
    this.filterByChannel = filterByChannel;
  }

  public void importSection(Bytes section) {
    InputBacklog.readStreams(
        section,
        (name, reader) -> {
          Optional<RecordFilter> filter = filterByChannel.apply(name);
          Selection selection = selectionsByChannel.computeIfAbsent(name, key -> new Selection());
          selection.start =
              LinkOutput.readCheckpoint(
                  reader,
                  (records, sequence) ->
                      filter.ifPresent(
                          own ->
                              selection.chunksByEnd.put(
                                  sequence + records.length(),
                                  selectRecords(records, sequence, own))));
          selection.chunksByEnd.headMap(selection.start, true).clear();
        });
  }

  /**
   * Appends the selected records that the old task has not processed, and passes each to {@code
   * recordListener} with its channel's name.
   */
  public void finishImport(InputBacklog target, BiConsumer<String, Bytes> recordListener) {
    selectionsByChannel.forEach(
        (name, selection) -> {
          while (!selection.chunksByEnd.isEmpty()) {
            WireReader reader = new WireReader(selection.chunksByEnd.pollFirstEntry().getValue());
            WireWriter records = new WireWriter(reader.getRemaining());
            while (reader.hasRemaining()) {
              long sequence = reader.readVarLong();
              Bytes record = reader.readBytes();
              if (sequence >= selection.start) {
                records.writeBytes(record);
                recordListener.accept(name, record);
              }
            }
            if (records.getSize() > 0) {
              target.appendRecords(name, records.toBytes().compact());
            }
          }
        });
  }

  private static Bytes selectRecords(Bytes records, long firstSequence, RecordFilter filter) {
    WireWriter selected = new WireWriter();
    WireReader reader = new WireReader(records);
    while (reader.hasRemaining()) {
      long sequence = firstSequence + records.length() - reader.getRemaining();
      Bytes record = reader.readBytes();
      if (filter.isOwnRecord(sequence, record)) {
        selected.writeVarLong(sequence);
        selected.writeBytes(record);
      }
    }
    return selected.toBytes().compact();
  }
}
