package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the records emitted to one link into chunks, and checkpoints those chunks. */
final class LinkOutput {
  private static final int MIN_CHUNK_CAPACITY = 128;
  private static final int MAX_PREFIX_BYTES = 5;

  private final ReplayBuffer buffer = new ReplayBuffer();
  private @Nullable WireWriter openChunk;
  private int chunkCapacity = MIN_CHUNK_CAPACITY;
  private long checkpointedStart;
  private long checkpointedEnd;
  private long snapshotCursor;
  private long snapshotEnd;

  ReplayBuffer getBuffer() {
    return buffer;
  }

  /** Returns the number of bytes that the record adds to the stream. */
  int writeRecord(byte[] array, int offset, int length, OutputBatch batch) {
    if (openChunk != null
        && openChunk.getSize() + MAX_PREFIX_BYTES + length > ChannelDescriptor.FRAME_BYTES) {
      sealChunk(batch);
      // The margin is what WireWriter reserves for a varint; without it the array would double.
      chunkCapacity = ChannelDescriptor.FRAME_BYTES + 2 * MAX_PREFIX_BYTES;
    }
    WireWriter chunk = openChunk;
    if (chunk == null) {
      chunk = new WireWriter(chunkCapacity);
      openChunk = chunk;
    }
    int previousSize = chunk.getSize();
    chunk.writeVarInt(length);
    chunk.writeRaw(array, offset, length);
    return chunk.getSize() - previousSize;
  }

  void sealChunk(OutputBatch batch) {
    if (openChunk != null) {
      Bytes records = openChunk.toBytes();
      buffer.append(records.compact(), batch);
      chunkCapacity = Math.max(MIN_CHUNK_CAPACITY, records.length() + records.length() / 4);
      openChunk = null;
    }
  }

  void beginSnapshot() {
    checkpointedStart = 0;
    snapshotCursor = 0;
    snapshotEnd = checkpointedEnd;
  }

  boolean isSnapshotComplete() {
    return Math.max(snapshotCursor, checkpointedStart) >= snapshotEnd;
  }

  boolean isCheckpointCurrent() {
    return checkpointedStart == buffer.getStart()
        && checkpointedEnd == buffer.getEnd()
        && isSnapshotComplete();
  }

  /**
   * Writes the acknowledged position, the new chunks, and chunks from before the snapshot pass.
   *
   * @return what remains of {@code snapshotBudget}, in bytes
   */
  long writeCheckpoint(WireWriter writer, long snapshotBudget) {
    List<ReplayBuffer.Chunk> chunks = new ArrayList<>();
    long remainingBudget = snapshotBudget;
    for (ReplayBuffer.Chunk chunk : buffer.getChunksFrom(snapshotCursor)) {
      if (chunk.sequence() >= snapshotEnd || remainingBudget <= 0) {
        break;
      }
      chunks.add(chunk);
      snapshotCursor = chunk.getEnd();
      remainingBudget -= chunk.records().length();
    }
    chunks.addAll(buffer.getChunksFrom(checkpointedEnd));
    markCheckpointed();
    writer.writeVarLong(checkpointedStart);
    writer.writeVarInt(chunks.size());
    for (ReplayBuffer.Chunk chunk : chunks) {
      writer.writeVarLong(chunk.sequence());
      writer.writeBytes(chunk.records());
    }
    return remainingBudget;
  }

  void restoreCheckpoint(WireReader reader, OutputBatch batch) {
    buffer.discardBelow(
        readCheckpoint(
            reader,
            (records, sequence) ->
                buffer.insert(
                    new ReplayBuffer.Chunk(sequence, Bytes.wrap(records.toArray()), batch))));
    markCheckpointed();
  }

  /** Passes each chunk and its sequence number on, and returns the acknowledged position. */
  static long readCheckpoint(WireReader reader, ObjLongConsumer<Bytes> chunkConsumer) {
    long start = reader.readVarLong();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      long sequence = reader.readVarLong();
      chunkConsumer.accept(reader.readBytes(), sequence);
    }
    return start;
  }

  private void markCheckpointed() {
    checkpointedStart = buffer.getStart();
    checkpointedEnd = buffer.getEnd();
  }
}
