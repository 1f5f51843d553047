package dev.gtflow.api.internal.operator;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.RowState;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Drops each record whose identifier is not above the highest that its key has had. */
public final class DeduplicateOperator<T> implements OneInputOperator<T>, StateEditHandler {
  private enum Field {
    IS_PRESENT,
    ID
  }

  private final RowState<Field> highest;
  private final Emitter<T> emitter;
  private final Emitter<T> droppedRecords;
  private final MetricCounter droppedCount;
  private final ToLongFunction<? super T> idSelector;
  private @Nullable IdentifierGaps gaps;

  public DeduplicateOperator(
      KeyedContext<?> context,
      Emitter<T> emitter,
      Emitter<T> droppedRecords,
      ToLongFunction<? super T> idSelector) {
    this.highest = context.getRowState("highest", Field.class);
    this.emitter = emitter;
    this.droppedRecords = droppedRecords;
    this.droppedCount = context.getRecordCount("dropped");
    this.idSelector = idSelector;
  }

  /** Makes this operator pass new records that arrive after a higher identifier. */
  public void trackGaps(InternalStates states) {
    gaps = new IdentifierGaps(states);
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    long previousId = getHighestId();
    edit.run();
    if (gaps != null && getHighestId() < previousId) {
      gaps.clearGaps();
    }
  }

  private long getHighestId() {
    return highest.get(Field.IS_PRESENT) == 0 ? Long.MIN_VALUE : highest.get(Field.ID);
  }

  @Override
  public void process(T record) {
    long id = idSelector.applyAsLong(record);
    if (id > highest.get(Field.ID) || highest.get(Field.IS_PRESENT) == 0) {
      if (gaps != null) {
        gaps.addGap(getHighestId() + 1, id);
      }
      highest.set(Field.IS_PRESENT, 1);
      highest.set(Field.ID, id);
      emitter.emit(record);
    } else if (gaps != null && gaps.tryFillGap(id)) {
      emitter.emit(record);
    } else {
      droppedCount.add(1);
      droppedRecords.emit(record);
    }
  }
}
