package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ListState;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Joins each left record with the right records of an interval around its time. A {@link
 * SortingOperator} runs it, so both inputs arrive in time order. A left record waits until its
 * interval is complete, and its results keep its time, so the stage's marks lag by the same wait.
 */
public final class IntervalJoinOperator<T, U, R> implements TwoInputOperator<T, U> {
  /**
   * The interval is from {@code beforeMillis} before a left record to {@code afterMillis} after it,
   * both inclusive.
   *
   * @param emitsUnmatched whether {@code joiner} is also called for a left record without a match
   */
  public record Join<T, U, R>(
      Codec<T> leftCodec,
      Codec<U> rightCodec,
      long beforeMillis,
      long afterMillis,
      boolean emitsUnmatched,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {}

  private final KeyedContext<?> context;
  private final Emitter<R> emitter;
  private final Join<T, U, R> join;
  private final ListState<EncodedEvent> lefts;
  private final ListState<EncodedEvent> rights;
  private final Encoder encoder = new Encoder();

  public IntervalJoinOperator(KeyedContext<?> context, Emitter<R> emitter, Join<T, U, R> join) {
    this.context = context;
    this.emitter = emitter;
    this.join = join;
    lefts = context.getListState("left-events", EncodedEvent.createCodec(join.leftCodec));
    rights = context.getListState("right-events", EncodedEvent.createCodec(join.rightCodec));
    ((EventTimeContext<?>) context).setOutputDelayMillis(join.afterMillis);
  }

  @Override
  public void processFirst(T left) {
    lefts.add(encodeRecord(left, join.leftCodec));
    expireAndSchedule();
  }

  @Override
  public void processSecond(U right) {
    rights.add(encodeRecord(right, join.rightCodec));
    expireAndSchedule();
  }

  @Override
  public void onTimer(long timeMillis) {
    EncodedEvent left = lefts.peekFirst();
    if (left != null && getDueMillis(left) <= timeMillis) {
      lefts.removeFirst();
      T value = left.decodeValue(join.leftCodec);
      // A failing joiner makes only this record a dead letter, and the key continues.
      context.runIsolated(
          () -> emitResults(left, value), () -> Encodings.formatValue(join.leftCodec, value));
    }
    expireAndSchedule();
  }

  private <V> EncodedEvent encodeRecord(V record, Codec<V> codec) {
    return EncodedEvent.encodeEvent(
        new Event<>(context.getCurrentTimeMillis(), record), codec, encoder);
  }

  private void emitResults(EncodedEvent left, T value) {
    boolean[] hasMatch = {false};
    rights.forEach(
        right -> {
          // All are in the interval, unless an upgrade has shortened it.
          if (right.timeMillis() >= left.timeMillis() - join.beforeMillis
              && right.timeMillis() < getDueMillis(left)) {
            hasMatch[0] = true;
            emitter.emit(join.joiner.apply(value, Optional.of(right.decodeValue(join.rightCodec))));
          }
        });
    if (!hasMatch[0] && join.emitsUnmatched) {
      emitter.emit(join.joiner.apply(value, Optional.empty()));
    }
  }

  /** Removes the right records that no waiting or future left record can match. */
  private void expireAndSchedule() {
    long nowMillis = context.getCurrentTimeMillis();
    EncodedEvent left = lefts.peekFirst();
    long firstNeededMillis = (left == null ? nowMillis : left.timeMillis()) - join.beforeMillis;
    EncodedEvent right;
    while ((right = rights.peekFirst()) != null && right.timeMillis() < firstNeededMillis) {
      rights.removeFirst();
    }
    if (left != null) {
      context.setTimer(getDueMillis(left));
    } else if (right != null) {
      context.setTimer(nowMillis + join.beforeMillis + 1);
    }
  }

  private long getDueMillis(EncodedEvent left) {
    return left.timeMillis() + join.afterMillis + 1;
  }
}
