package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMemory;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;

/** A source or inbound channel of a chain. It pauses only for the outputs that it can reach. */
public final class ChainInput {
  private static final int BYTES_PER_READINESS_CHECK = 32 << 10;

  /** Above the node's limit, each input may still add this fraction, so none can block another. */
  private static final int STATE_RESERVE_DIVISOR = 128;

  private final String stageName;
  private final Invocation invocation;
  private final Codec<Object> codec;

  /** Lines skip the codec, whose call site is megamorphic. */
  private final boolean isText;

  private final Emitter<Object> target;
  private final BooleanSupplier hasOutputCapacity;
  private final Decoder decoder = new Decoder();
  private long usedReserveBytes;

  ChainInput(
      String stageName,
      Invocation invocation,
      Codec<Object> codec,
      Emitter<Object> target,
      BooleanSupplier hasOutputCapacity) {
    this.stageName = stageName;
    this.invocation = invocation;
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
        && memory.isExhausted();
  }

  /**
   * Processes length-prefixed records while the input is ready, and returns the bytes consumed.
   *
   * @throws StageFailure if a stage throws or a record cannot be decoded
   */
  public int processRecords(byte[] batch, int offset, int length) {
    KeyedStore store = invocation.store;
    int position = offset;
    int end = offset + length;
    while (position < end && isReady()) {
      long previousBytes = store.getUsedBytes();
      position = processSlice(batch, position, end);
      invocation.flushInputs();
      invocation.throwIfFailed();
      usedReserveBytes =
          store.getNodeMemory().isExhausted()
              ? usedReserveBytes + store.getUsedBytes() - previousBytes
              : 0;
    }
    return position - offset;
  }

  private int processSlice(byte[] batch, int start, int end) {
    int position = start;
    int recordCount = 0;
    try {
      while (position < end && position - start < BYTES_PER_READINESS_CHECK) {
        int recordLength = batch[position++];
        if (recordLength < 0) {
          recordLength = decoder.reset(batch, position - 1, end - position + 1).readLength();
          position = end - decoder.getRemaining();
        }
        target.emit(
            isText
                ? Text.wrap(batch, position, recordLength)
                : codec.readRecord(decoder.reset(batch, position, recordLength)));
        position += recordLength;
        recordCount++;
      }
    } catch (RuntimeException e) {
      throw invocation.recordFailure(
          stageName,
          "0x" + HexFormat.of().formatHex(batch, position, Math.min(end, position + 64)),
          e);
    }
    invocation.processedRecordCount += recordCount;
    return position;
  }
}
