package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMemory;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;

/** A source or inbound channel of a chain. It pauses only for the outputs that it can reach. */
public final class ChainInput {
  /** Above the node's limit, each input may still add this fraction, so none can block another. */
  private static final int STATE_RESERVE_DIVISOR = 128;

  private final String stageName;
  private final Invocation invocation;
  private final ChainEnvironment environment;
  private final Codec<Object> codec;

  /** Lines skip the codec, and keep their batch for parsers. */
  private final boolean isText;

  private final Emitter<Object> target;
  private final BooleanSupplier hasOutputCapacity;
  private final Decoder decoder = new Decoder();
  private final SliceSizer sliceSizer = new SliceSizer();
  private long usedReserveBytes;
  private int sliceBytes;

  ChainInput(
      String stageName,
      Invocation invocation,
      ChainEnvironment environment,
      Codec<Object> codec,
      Emitter<Object> target,
      BooleanSupplier hasOutputCapacity) {
    this.stageName = stageName;
    this.invocation = invocation;
    this.environment = environment;
    this.codec = codec;
    isText = ((Codec<?>) codec).equals(Codecs.TEXT);
    this.target = target;
    this.hasOutputCapacity = hasOutputCapacity;
  }

  public boolean isReady() {
    return hasOutputCapacity.getAsBoolean() && !isBlockedByState();
  }

  /**
   * Returns whether the state memory limit pauses this input. Other tasks may end that silently.
   */
  public boolean isBlockedByState() {
    StateMemory memory = invocation.store.getNodeMemory();
    return usedReserveBytes > memory.getLimitBytes() / STATE_RESERVE_DIVISOR
        && memory.isShareExhausted();
  }

  /**
   * Processes length-prefixed records for a few milliseconds while the input is ready, and returns
   * the bytes consumed.
   *
   * @throws StageFailure if a stage throws or a record cannot be decoded
   */
  public int processRecords(byte[] batch, int offset, int length) {
    KeyedStore store = invocation.store;
    int position = offset;
    int end = offset + length;
    long nowNanos = environment.nowNanos();
    long deadlineNanos = nowNanos + SliceSizer.TARGET_DURATION_NANOS;
    while (position < end && nowNanos < deadlineNanos && isReady()) {
      int sliceStart = position;
      long sliceStartNanos = nowNanos;
      sliceBytes = sliceSizer.computeSliceBytes(nowNanos);
      invocation.sliceTimeMillis = environment.getCurrentTimeMillis();
      long previousRecordCount = invocation.processedRecordCount;
      long previousBytes = store.getUsedBytes();

      RecordCursor.prefetchBytes(batch, position, Math.min(end - position, sliceBytes));
      position = isText ? processLines(batch, position, end) : processSlice(batch, position, end);
      invocation.flushInputs();
      invocation.throwIfFailed();
      nowNanos = environment.nowNanos();
      sliceSizer.recordSlice(
          position - sliceStart,
          invocation.processedRecordCount - previousRecordCount,
          nowNanos - sliceStartNanos);
      usedReserveBytes =
          store.getNodeMemory().isShareExhausted()
              ? usedReserveBytes + store.getUsedBytes() - previousBytes
              : 0;
    }
    return position - offset;
  }

  private int processSlice(byte[] batch, int start, int end) {
    int position = start;
    int recordCount = 0;
    try {
      RecordCursor cursor = new RecordCursor(new Bytes(batch, start, end - start));
      while (position - start < sliceBytes
          && recordCount < TextBatch.MAX_SIZE
          && cursor.advance()) {
        position = cursor.getOffset();
        Object record = codec.readRecord(decoder.reset(batch, position, cursor.getLength()));
        decoder.requireEnd();
        target.emit(record);
        position += cursor.getLength();
        recordCount++;
      }
    } catch (Exception e) {
      throw recordFailure(batch, position, end, e);
    }
    invocation.processedRecordCount += recordCount;
    return position;
  }

  private int processLines(byte[] batch, int start, int end) {
    try {
      TextBatch lines = new TextBatch(batch, start, end - start, sliceBytes);
      for (int index = 0; index < lines.getSize(); index++) {
        target.emit(lines.getRecord(index));
      }
      invocation.processedRecordCount += lines.getSize();
      return lines.getEnd(lines.getSize() - 1);
    } catch (Exception e) {
      throw recordFailure(batch, start, end, e);
    }
  }

  private StageFailure recordFailure(byte[] batch, int position, int end, Exception cause) {
    String bytes = HexFormat.of().formatHex(batch, position, Math.min(end, position + 64));
    return invocation.recordFailure(stageName, "0x" + bytes, cause);
  }
}
