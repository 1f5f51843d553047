package dev.gtflow.api.internal.async;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ListState;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The keyed state of a {@code mapAsync} stage: each key's queue of records without a result. The
 * runtime's {@link Scheduler} makes the calls. The default timer never fires, and only indexes the
 * keys that have a queue. See journal/async-calls.md.
 */
public final class AsyncOperator<I, R, U> implements OneInputOperator<I>, StateEditHandler {
  /** Mirrors the queues. Its methods refer to the selected key. */
  public interface Scheduler {
    UUID createIdempotencyKey();

    void addCall(UUID idempotencyKey, byte[] record, long timeMillis);

    void discardCalls();
  }

  /** A stage outside a task, as in an upgrade's check of keys, must not reach the service. */
  private static final class NoCalls implements Scheduler {
    @Override
    public UUID createIdempotencyKey() {
      return new UUID(0, 0);
    }

    @Override
    public void addCall(UUID idempotencyKey, byte[] record, long timeMillis) {}

    @Override
    public void discardCalls() {}
  }

  private final KeyedContext<?> context;
  private final Emitter<U> output;
  private final Codec<I> inputCodec;
  private final CallSpec<I, R, U> spec;
  private final ListState<Tagged<UUID, I>> queue;
  private Scheduler scheduler = new NoCalls();

  public AsyncOperator(
      KeyedContext<?> context, Emitter<U> output, Codec<I> inputCodec, CallSpec<I, R, U> spec) {
    this.context = context;
    this.output = output;
    this.inputCodec = inputCodec;
    this.spec = spec;
    queue =
        context.getListState(
            "pending-calls", Tagged.createCodec("idempotencyKey", Codecs.UUID, inputCodec));
  }

  public CallSpec<I, R, U> getSpec() {
    return spec;
  }

  public void setScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void process(I record) {
    Tagged<UUID, I> entry = new Tagged<>(scheduler.createIdempotencyKey(), record);
    queue.add(entry);
    updateIndex();
    // Last, since a dead letter would not undo it.
    scheduleCall(entry);
  }

  /** Starts an attempt for a record that {@link Scheduler#addCall} got. */
  public CompletableFuture<? extends R> startCall(UUID idempotencyKey, byte[] record)
      throws Exception {
    return spec.function()
        .startCall(inputCodec.decode(record, 0, record.length), idempotencyKey.toString());
  }

  /** Ends the selected key's oldest call. {@code outcome} throws if that call has failed. */
  public void finishCall(Supplier<R> outcome) {
    I record = requireNonNull(queue.peekFirst()).record();
    ((InternalStates) context).checkStoredRecord(0, record);
    context.runIsolated(
        () -> output.emit(spec.outputFactory().apply(record, outcome.get())),
        () -> spec.formatter().apply(record));
    queue.removeFirst();
    updateIndex();
  }

  /** Replaces the scheduler's calls of the selected key by the stored ones. */
  public void reloadCalls() {
    scheduler.discardCalls();
    queue.forEach(this::scheduleCall);
    updateIndex();
  }

  @Override
  public void onResume() {
    reloadCalls();
  }

  /** Lets an administrator's copy of a key's state include the timer. */
  @Override
  public void onTimer(long timeMillis) {
    updateIndex();
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    edit.run();
    updateIndex();
    context.resumeLater();
  }

  private void scheduleCall(Tagged<UUID, I> entry) {
    scheduler.addCall(
        entry.tag(),
        inputCodec.encode(entry.record()),
        spec.timeSelector().applyAsLong(entry.record()));
  }

  private void updateIndex() {
    if (queue.isEmpty()) {
      context.cancelTimer();
    } else {
      context.setTimer(1);
    }
  }
}
