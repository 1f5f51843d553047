package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.guard.JobThread;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;

/** A source or inbound channel of a chain. It pauses only for the outputs that it can reach. */
public final class ChainInput {

  /**
   * A slice is prefetched and parsed together, and the limit of the state applies between slices.
   */
  private static final int MAX_SLICE_BYTES = 96 << 10;

  private final String stageName;
  private final Invocation invocation;
  private final ChainEnvironment environment;
  private final Codec<Object> codec;

  /** Lines skip the codec, and keep their batch for parsers. */
  private final boolean isText;

  private final Emitter<Object> target;
  private final BooleanSupplier hasOutputCapacity;
  private final Decoder decoder = new Decoder();
  private final StepSizer stepSizer = new StepSizer();
  private final StageProfiler.EntryPoint entryPoint;
  private long usedReserveBytes;

  /** Grows from one record, because nothing is known about the output of a record at first. */
  private int sliceBytes = 1;

  private long stepStartNanos;
  private long deadlineNanos;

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
    entryPoint = invocation.profiler.createEntryPoint(stageName);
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
    return invocation.store.getLog().isBacklogged()
        || (Math.min(usedReserveBytes, invocation.store.getLog().getGrowthBytes())
                > memory.getInputReserveBytes()
            && memory.isShareExhausted());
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
    stepStartNanos = environment.nowNanos();
    deadlineNanos = stepStartNanos + StepSizer.TARGET_DURATION_NANOS;
    while (position < end && stepStartNanos < deadlineNanos && isReady()) {
      stepSizer.beginSlice(stepStartNanos);
      invocation.sliceTimeMillis = environment.getCurrentTimeMillis();
      long previousBytes = store.getUsedBytes();

      long previousCount = invocation.processedRecordCount;
      entryPoint.beginWork(invocation.sliceTimeMillis);
      position = isText ? processLines(batch, position, end) : processSlice(batch, position, end);
      entryPoint.endWork(invocation.processedRecordCount - previousCount);
      sliceBytes = Math.min(MAX_SLICE_BYTES, 2 * Math.max(sliceBytes, position - offset));
      usedReserveBytes =
          store.getNodeMemory().isShareExhausted()
              ? usedReserveBytes + store.getUsedBytes() - previousBytes
              : 0;
    }
    return position - offset;
  }

  private int processSlice(byte[] batch, int start, int end) {
    int position = start;
    int startLimit = start + Math.min(end - start, sliceBytes);
    try {
      RecordCursor cursor = new RecordCursor(new Bytes(batch, start, end - start));
      int remainingCount = TextBatch.MAX_SIZE;
      int recordCount;
      do {
        int maxCount = Math.min(remainingCount, stepSizer.getStepRecordCount());
        for (recordCount = 0;
            recordCount < maxCount && position < startLimit && cursor.prefetchAndAdvance();
            recordCount++) {
          position = cursor.getOffset();
          Object record = codec.readRecord(decoder.reset(batch, position, cursor.getLength()));
          decoder.requireEnd();
          target.emit(record);
          position += cursor.getLength();
        }
        remainingCount -= recordCount;
      } while (finishStep(recordCount) && remainingCount > 0 && position < startLimit);
    } catch (Exception e) {
      throw recordFailure(batch, position, end, e);
    }
    return position;
  }

  private int processLines(byte[] batch, int start, int end) {
    try {
      TextBatch lines = new TextBatch(batch, start, end - start, sliceBytes);
      int nextIndex = 0;
      int recordCount;
      do {
        recordCount = Math.min(lines.getSize() - nextIndex, stepSizer.getStepRecordCount());
        emitLines(lines, nextIndex, nextIndex + recordCount);
        nextIndex += recordCount;
      } while (finishStep(recordCount) && nextIndex < lines.getSize());
      return lines.getEnd(nextIndex - 1);
    } catch (Exception e) {
      throw recordFailure(batch, start, end, e);
    }
  }

  private void emitLines(TextBatch lines, int fromIndex, int toIndex) {
    if (target instanceof BufferedEmitter stage) {
      stage.emitLines(lines, fromIndex, toIndex);
      return;
    }
    for (int index = fromIndex; index < toIndex; index++) {
      target.emit(lines.getRecord(index));
    }
  }

  /**
   * Passes the step's records through all stages, and returns whether time and output capacity
   * remain for another.
   */
  private boolean finishStep(int recordCount) {
    invocation.flushInputs();
    invocation.throwIfFailed();
    JobThread.awaitFreeHeap();
    invocation.processedRecordCount += recordCount;
    long nowNanos = environment.nowNanos();
    stepSizer.recordMisses(invocation.store.getLog().getMeter().getMissCount());
    stepSizer.recordStep(recordCount, nowNanos - stepStartNanos);
    stepStartNanos = nowNanos;
    return nowNanos < deadlineNanos && hasOutputCapacity.getAsBoolean();
  }

  private StageFailure recordFailure(byte[] batch, int position, int end, Exception cause) {
    String bytes = HexFormat.of().formatHex(batch, position, Math.min(end, position + 64));
    return invocation.recordFailure(stageName, "0x" + bytes, cause);
  }
}
