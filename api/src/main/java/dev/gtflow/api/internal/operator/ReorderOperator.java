package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Emits each key's records once, in the order of a sequence without gaps. */
public final class ReorderOperator<T>
    implements OneInputOperator<T>, StateEditHandler, RestoreHandler {
  private enum Field {
    /**
     * If negative, the complement of the next sequence, which an upgrade that changes firstSequence
     * cannot shift. Otherwise its distance from firstSequence: for new keys, negative sequences and
     * rows of release 0.1.0. The name is part of the stored schema.
     */
    EMITTED_COUNT
  }

  /** Bounds the search for a gap. A record behind a longer run counts as waiting. */
  private static final int MAX_GAP_SEARCH_LENGTH = 4096;

  private final KeyedContext<?> context;
  private final Emitter<T> emitter;
  private final Emitter<T> heldRecords;
  private final Emitter<T> droppedRecords;
  private final MetricCounter droppedCount;
  private final RowState<Field> progress;
  private final MapState<Long, T> earlyRecords;
  private final ToLongFunction<? super T> sequenceSelector;
  private final long firstSequence;
  private final int maxLookahead;

  /** Null unless the stage skips gaps. */
  private final @Nullable MetricCounter skippedCount;

  public ReorderOperator(
      KeyedContext<?> context,
      Emitter<T> emitter,
      Emitter<T> heldRecords,
      Emitter<T> droppedRecords,
      Codec<T> codec,
      ToLongFunction<? super T> sequenceSelector,
      long firstSequence,
      int maxLookahead,
      boolean skipsGaps) {
    skippedCount = skipsGaps ? context.getRecordCount("skipped") : null;
    this.context = context;
    this.emitter = emitter;
    this.heldRecords = heldRecords;
    this.droppedRecords = droppedRecords;
    this.droppedCount = context.getRecordCount("dropped");
    this.progress = context.getRowState("progress", Field.class);
    this.earlyRecords = context.getMapState(StateSpec.HELD_RECORDS_NAME, Codecs.LONG, codec);
    this.sequenceSelector = sequenceSelector;
    this.firstSequence = firstSequence;
    this.maxLookahead = maxLookahead;
  }

  @Override
  public void process(T record) {
    long sequence = sequenceSelector.applyAsLong(record);
    if (sequence < firstSequence && !hasStartedBeforeFirstSequence()) {
      throw new IllegalArgumentException(
          "sequence " + sequence + " is below firstSequence " + firstSequence);
    }
    // A pending resumption leaves the next sequence behind the first missing one.
    while (Math.subtractExact(sequence, getNextSequence()) > maxLookahead) {
      if (!tryEmitStoredRecord()) {
        break;
      }
    }
    if (skippedCount != null && Math.subtractExact(sequence, getNextSequence()) > maxLookahead) {
      skippedCount.add(skipTo(sequence - maxLookahead));
    }
    long lookahead = Math.subtractExact(sequence, getNextSequence());
    if (lookahead > maxLookahead) {
      throw new IllegalStateException(
          "sequence %d is more than maxLookahead %d ahead of missing sequence %d; raise maxLookahead"
              .formatted(sequence, maxLookahead, getNextSequence()));
    }
    if (lookahead == 0 && earlyRecords.isEmpty()) {
      emitNext(record);
      return;
    }
    if (lookahead < 0 || earlyRecords.get(sequence) != null) {
      droppedCount.add(1);
      droppedRecords.emit(record);
    } else {
      earlyRecords.put(sequence, record);
      if (lookahead > MAX_GAP_SEARCH_LENGTH || hasGapBefore(sequence)) {
        heldRecords.emit(record);
      }
    }
    onResume();
  }

  @Override
  public void onResume() {
    while (tryEmitStoredRecord()) {
      if (context.shouldYield()) {
        context.resumeLater();
        return;
      }
    }
  }

  /** A changed firstSequence may have closed the key's gap. */
  @Override
  public boolean needsUpdate(byte[] key) {
    return !earlyRecords.isEmpty() && earlyRecords.get(getNextSequence()) != null;
  }

  @Override
  public void updateRestoredKey() {
    context.resumeLater();
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    edit.run();
    if (needsUpdate(key)) {
      context.resumeLater();
    }
  }

  private boolean tryEmitStoredRecord() {
    T record = earlyRecords.get(getNextSequence());
    if (record != null) {
      removeStoredRecord(getNextSequence(), record);
      emitNext(record);
    }
    return record != null;
  }

  private void removeStoredRecord(long sequence, T record) {
    earlyRecords.remove(sequence);
    ((InternalStates) context).checkStoredRecord(0, record);
  }

  private boolean hasGapBefore(long sequence) {
    for (long earlier = getNextSequence(); earlier < sequence; earlier++) {
      if (earlyRecords.get(earlier) == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an upgrade has raised firstSequence to or past the key's position. */
  private boolean hasStartedBeforeFirstSequence() {
    return progress.get(Field.EMITTED_COUNT) < 0 && getNextSequence() <= firstSequence;
  }

  private long getNextSequence() {
    long stored = progress.get(Field.EMITTED_COUNT);
    return stored < 0 ? ~stored : firstSequence + stored;
  }

  /**
   * Emits the stored records before {@code endSequence}, and returns how many numbers were missing.
   */
  private long skipTo(long endSequence) {
    long nextSequence = getNextSequence();
    long missingCount = endSequence - nextSequence;
    for (long sequence = nextSequence;
        sequence < endSequence && !earlyRecords.isEmpty();
        sequence++) {
      T record = earlyRecords.get(sequence);
      if (record != null) {
        removeStoredRecord(sequence, record);
        emitter.emit(record);
        missingCount--;
      }
    }
    setNextSequence(endSequence);
    return missingCount;
  }

  private void emitNext(T record) {
    setNextSequence(getNextSequence() + 1);
    emitter.emit(record);
  }

  private void setNextSequence(long nextSequence) {
    progress.set(
        Field.EMITTED_COUNT, nextSequence < 0 ? nextSequence - firstSequence : ~nextSequence);
  }
}
