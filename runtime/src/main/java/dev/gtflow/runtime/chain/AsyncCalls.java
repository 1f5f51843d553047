package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.async.AsyncOperator;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The pending calls of one {@code mapAsync} stage in one task. It mirrors the stage's keyed state,
 * from which a restore rebuilds it, and emits each key's results in the order of its records. See
 * journal/async-calls.md.
 */
final class AsyncCalls implements AsyncOperator.Scheduler, Bounded {
  /** A record waits for a checkpoint before its call, so the queue must exceed the slots. */
  private static final int PENDING_CALLS_PER_SLOT = 8;

  private static final int MIN_PENDING_LIMIT = 1024;

  /** Applies to the pending records, and separately to the results that wait for earlier ones. */
  private static final long MAX_BYTES = 16 << 20;

  private static final long SLOW_CALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final class PendingCall implements CallAttempts.Call {
    final long sequence = ++lastSequence;
    final long addedNanos = port.nowNanos();
    final long causeMillis = nextCauseMillis;

    /** The section of keyed state that stores the record and its idempotency key. */
    final long sectionNumber = store.getLog().getWrittenSectionCount() + 1;

    final Text key;
    final UUID idempotencyKey;
    final byte[] record;
    final long timeMillis;
    long resultBytes;

    /** Returns the result or throws. Null until the last attempt has ended. */
    @Nullable Supplier<Object> outcome;

    PendingCall(Text key, UUID idempotencyKey, byte[] record, long timeMillis) {
      this.key = key;
      this.idempotencyKey = idempotencyKey;
      this.record = record;
      this.timeMillis = timeMillis;
    }

    @Override
    public CompletableFuture<?> startAttempt() throws Exception {
      return operator.startCall(idempotencyKey, record);
    }

    @Override
    public int getJitterSeed() {
      return idempotencyKey.hashCode();
    }

    @Override
    public void succeed(@Nullable Object result) {
      try {
        Object value = requireNonNull(result, "the future was completed with null");
        resultBytes = operator.getSpec().resultCodec().checkValue(value);
        heldResultBytes += resultBytes;
        setOutcome(() -> value);
      } catch (RuntimeException e) {
        setFailure("has an invalid result", e);
      }
    }

    @Override
    public void fail(int attemptCount, Throwable cause) {
      if (cause instanceof Error error) {
        throw error;
      }
      setFailure("failed at attempt " + attemptCount, cause);
    }

    private void setFailure(String description, Throwable cause) {
      setOutcome(
          () -> {
            throw new CompletionException(
                "the call with idempotency key %s %s: %s"
                    .formatted(idempotencyKey, description, cause),
                cause);
          });
    }

    private void setOutcome(Supplier<Object> supplier) {
      outcome = supplier;
      if (equals(requireNonNull(callsByKey.get(key)).getFirst())) {
        finishedHeads.add(this);
      }
    }
  }

  private final String stageName;
  private final StageRunner runner;
  private final AsyncOperator<Object, Object, Object> operator;
  private final Invocation invocation;
  private final KeyedStore store;
  private final CallPort port;
  private final CallAttempts attempts;
  private final int pendingLimit;

  /** Random for each task and epoch, so that their idempotency keys differ. */
  private final long keyHighBits;

  /** In the order of their sequences. */
  private final Set<PendingCall> pending = new LinkedHashSet<>();

  private final Map<Text, Deque<PendingCall>> callsByKey = new HashMap<>();
  private final Deque<PendingCall> unstarted = new ArrayDeque<>();
  private final Queue<PendingCall> finishedHeads = new ArrayDeque<>();
  private final NavigableMap<Long, Integer> callCountsByTime = new TreeMap<>();
  private long nextKeyLowBits;
  private long lastSequence;

  /** The calls up to this one may have been read from state, so their causes are of any age. */
  private long lastLoadedSequence;

  /** See {@link #raiseCauseMillis}. */
  private long nextCauseMillis;

  private long recordBytes;
  private long heldResultBytes;
  private boolean isLoaded;
  private volatile int pendingCount;

  @SuppressWarnings("unchecked") // The type checker has matched the element types.
  AsyncCalls(String stageName, StageRunner runner, Invocation invocation, CallPort port) {
    this.stageName = stageName;
    this.runner = runner;
    this.invocation = invocation;
    this.port = port;
    store = invocation.store;
    operator = (AsyncOperator<Object, Object, Object>) runner.getOperator();
    attempts = new CallAttempts(operator.getSpec().options(), port);
    pendingLimit =
        Math.max(
            MIN_PENDING_LIMIT, PENDING_CALLS_PER_SLOT * operator.getSpec().options().maxInFlight());
    RandomGenerator random = port.createRandom();
    keyHighBits = random.nextLong();
    nextKeyLowBits = random.nextLong();
  }

  @Override
  public UUID createIdempotencyKey() {
    return new UUID(keyHighBits, nextKeyLowBits++);
  }

  @Override
  public void addCall(UUID idempotencyKey, byte[] record, long timeMillis) {
    PendingCall call = new PendingCall(copyCurrentKey(), idempotencyKey, record, timeMillis);
    pending.add(call);
    callsByKey.computeIfAbsent(call.key, key -> new ArrayDeque<>(1)).add(call);
    unstarted.add(call);
    callCountsByTime.merge(timeMillis, 1, Integer::sum);
    recordBytes += record.length;
    publishQueue();
  }

  @Override
  public void discardCalls() {
    Deque<PendingCall> calls = callsByKey.remove(copyCurrentKey());
    if (calls != null) {
      calls.forEach(attempts::cancelCall);
      calls.forEach(this::removeCall);
      unstarted.retainAll(pending);
      finishedHeads.retainAll(pending);
    }
    lastLoadedSequence = Long.MAX_VALUE;
  }

  /** Any thread may call this. */
  int getPendingCount() {
    return pendingCount;
  }

  boolean isLoaded() {
    return isLoaded;
  }

  @Override
  public boolean hasCapacity() {
    return pending.size() < pendingLimit && recordBytes < MAX_BYTES;
  }

  CallAttempts getAttempts() {
    return attempts;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Returns whether the calls up to {@code sequence}, and any that replace them, have ended. */
  boolean hasFinishedThrough(long sequence) {
    return pending.isEmpty() || getOldestCall().sequence > Math.max(sequence, lastLoadedSequence);
  }

  /** Returns the least event time of a pending record, or {@link Long#MAX_VALUE}. */
  long getEarliestEventMillis() {
    return callCountsByTime.isEmpty() ? Long.MAX_VALUE : callCountsByTime.firstKey();
  }

  /** States that no later record is caused by input or a timer from before {@code timeMillis}. */
  void raiseCauseMillis(long timeMillis) {
    nextCauseMillis = Math.max(nextCauseMillis, timeMillis);
  }

  /** Returns a time before which no pending call has its cause, or {@link Long#MAX_VALUE}. */
  long getEarliestCauseMillis() {
    if (!isLoaded || !hasFinishedThrough(0)) {
      return 0;
    }
    return pending.isEmpty() ? Long.MAX_VALUE : getOldestCall().causeMillis;
  }

  /** Returns for how long the oldest call has been pending, or 0. */
  long getWaitNanos() {
    return pending.isEmpty() ? 0 : port.nowNanos() - getOldestCall().addedNanos;
  }

  /** Returns whether the service limits this stage, which a few quick calls do not. */
  boolean isWaitingForService() {
    return attempts.getInFlightCount() > 0
        && (!attempts.hasFreeSlot() || !hasCapacity() || getWaitNanos() >= SLOW_CALL_NANOS);
  }

  Optional<String> findStallCause() {
    if (attempts.getInFlightCount() == 0
        || (getWaitNanos() < STALL_NANOS && (hasCapacity() || attempts.hasFreeSlot()))) {
      return Optional.empty();
    }
    return Optional.of(
        "stage \""
            + stageName
            + "\" waits for its calls: "
            + attempts.getInFlightCount()
            + " of "
            + pending.size()
            + " are in flight, and the oldest has waited "
            + TimeUnit.NANOSECONDS.toSeconds(getWaitNanos())
            + " s"
            + attempts
                .findFailure()
                .map(cause -> "; an attempt failed with " + StageFailure.abbreviate(cause))
                .orElse(""));
  }

  /** Reads the restored queues, once. No key may be active. */
  void loadCalls() {
    if (!isLoaded) {
      isLoaded = true;
      for (byte[] key : runner.takeTimerKeys()) {
        store.selectKey(key, 0, key.length);
        runner.runCallback(operator::reloadCalls);
      }
    }
    lastLoadedSequence = Math.min(lastLoadedSequence, lastSequence);
  }

  /** Handles one event of an attempt or starts one call, and returns whether it did. */
  boolean tryAdvanceCalls() {
    try {
      return attempts.tryAdvance() || tryStartCall();
    } catch (RuntimeException | Error e) {
      throw invocation.recordFailure(stageName, "(none, in an asynchronous call)", e);
    }
  }

  /** Emits one result or dead letter, and returns whether it did. */
  boolean tryEmitResult() {
    // A resumption reloads a queue that an administrator has replaced.
    if (finishedHeads.isEmpty() || runner.hasResumptions()) {
      return false;
    }
    PendingCall call = finishedHeads.remove();
    store.selectKey(call.key.getArray(), call.key.getOffset(), call.key.getLength());
    runner.runCallback(() -> operator.finishCall(requireNonNull(call.outcome)));
    Deque<PendingCall> calls = requireNonNull(callsByKey.get(call.key));
    removeCall(calls.removeFirst());
    if (calls.isEmpty()) {
      callsByKey.remove(call.key);
    } else if (calls.getFirst().outcome != null) {
      finishedHeads.add(calls.getFirst());
    }
    return true;
  }

  private boolean tryStartCall() {
    PendingCall call = unstarted.peekFirst();
    // Calls start in order, so the results that are held never wait for an unstarted call.
    if (call == null || !attempts.hasFreeSlot() || heldResultBytes >= MAX_BYTES) {
      return false;
    }
    // After a failover, a record that no checkpoint holds gets another idempotency key.
    if (call.sectionNumber > store.getLog().getDurableSectionCount()) {
      if (!hasCapacity() && call.sectionNumber > store.getLog().getWrittenSectionCount()) {
        port.requestCheckpoint();
      }
      return false;
    }
    attempts.startCall(unstarted.removeFirst());
    return true;
  }

  private void removeCall(PendingCall call) {
    pending.remove(call);
    callCountsByTime.computeIfPresent(
        call.timeMillis, (time, count) -> count == 1 ? null : count - 1);
    recordBytes -= call.record.length;
    heldResultBytes -= call.resultBytes;
    publishQueue();
  }

  private void publishQueue() {
    pendingCount = pending.size();
    runner
        .getMeter()
        .setWaitStartNanos(pending.isEmpty() ? WaitTracker.NO_WAIT : getOldestCall().addedNanos);
  }

  private PendingCall getOldestCall() {
    return pending.iterator().next();
  }

  private Text copyCurrentKey() {
    byte[] key = store.copyCurrentKey();
    return Text.wrap(key, 0, key.length);
  }
}
