package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Remembers each key's identifiers in the order of their records' times. A record that is newer
 * than all of its key's therefore reads nothing, and neither does the expiry.
 */
public final class HorizonDeduplicator<T, I> implements OneInputOperator<T> {
  /** How records are identified, and where each kind goes. */
  public record Spec<T, I>(
      Codec<I> idCodec,
      Function<? super T, I> idSelector,
      ToLongFunction<? super T> timeSelector,
      long horizonMillis,
      Output<T> unique,
      Output<T> duplicates,
      Output<T> tooOld) {}

  /** The bound is stored, and not the newest time, since an upgrade may lengthen the horizon. */
  private enum Field {
    IS_PRESENT,
    MIN_TIME_MILLIS
  }

  private final Spec<T, I> spec;
  private final RowState<Field> bound;
  private final OrderedMapState<I, Boolean> idsByTime;
  private final Emitter<T> uniqueRecords;
  private final Emitter<T> duplicates;
  private final Emitter<T> tooOldRecords;
  private final MetricCounter duplicateCounter;
  private final MetricCounter tooOldCount;

  public HorizonDeduplicator(KeyedContext<?> context, Spec<T, I> spec) {
    this.spec = spec;
    bound = context.getRowState("horizon", Field.class);
    idsByTime = context.getOrderedMapState("ids", spec.idCodec, Codecs.BOOLEAN);
    uniqueRecords = context.getEmitter(spec.unique);
    duplicates = context.getEmitter(spec.duplicates);
    tooOldRecords = context.getEmitter(spec.tooOld);
    duplicateCounter = context.getCounter("duplicates");
    tooOldCount = context.getRecordCount("too-old");
  }

  @Override
  public void prefetch(T record) {
    idsByTime.get(spec.timeSelector.applyAsLong(record), spec.idSelector.apply(record));
  }

  @Override
  public void process(T record) {
    long timeMillis = spec.timeSelector.applyAsLong(record);
    long minMillis =
        bound.get(Field.IS_PRESENT) == 0 ? Long.MIN_VALUE : bound.get(Field.MIN_TIME_MILLIS);
    if (timeMillis < minMillis) {
      tooOldCount.add(1);
      tooOldRecords.emit(record);
      return;
    }
    I id = spec.idSelector.apply(record);
    if (idsByTime.get(timeMillis, id) != null) {
      duplicateCounter.add(1);
      duplicates.emit(record);
      return;
    }
    idsByTime.put(timeMillis, id, true);
    long newMinMillis =
        Math.max(timeMillis, Long.MIN_VALUE + spec.horizonMillis) - spec.horizonMillis;
    if (newMinMillis > minMillis) {
      bound.set(Field.IS_PRESENT, 1);
      bound.set(Field.MIN_TIME_MILLIS, newMinMillis);
      idsByTime.removeBefore(newMinMillis);
    }
    uniqueRecords.emit(record);
  }
}
