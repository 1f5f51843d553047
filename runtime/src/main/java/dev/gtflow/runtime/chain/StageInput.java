package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.runtime.run.read.BackgroundReads;
import dev.gtflow.runtime.run.read.PagesMissingError;
import dev.gtflow.runtime.state.KeyPrefetcher;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes records to one input of an operator, with the record's key selected. The first keyed stage
 * on a record's path buffers it, so that the keys' state can be prefetched, and defers it while
 * that state is read from disk.
 *
 * <p>Each operator class and input gets a copy of this class, so it must have no lambdas or nested
 * classes.
 */
final class StageInput implements BufferedEmitter, DeferredRecords.Target {
  private static final int MIN_CAPACITY = 16;

  private final String stageName;
  private final Invocation invocation;
  private final OneInputOperator<Object> operator;

  /** The operator without its wrappers, if it has a prefetch method. */
  private final @Nullable OneInputOperator<Object> prefetchingOperator;

  private final @Nullable KeySenders senders;
  private final @Nullable Function<Object, Object> keySelector;
  private final @Nullable Codec<Object> keyCodec;

  private final boolean hasStringKeys;
  private final StageProfiler profiler;
  private final int stageIndex;

  /** Replaced at each flush: under G1, each store into an old array would take a memory fence. */
  private Object[] records = new Object[MIN_CAPACITY];

  private int recordCount;

  StageInput(
      String stageName,
      Invocation invocation,
      OneInputOperator<Object> operator,
      @Nullable OneInputOperator<Object> prefetchingOperator,
      @Nullable KeySenders senders,
      StageCode code,
      int inputIndex) {
    this.stageName = stageName;
    this.invocation = invocation;
    this.operator = operator;
    profiler = invocation.profiler;
    stageIndex = profiler.getStageIndex(stageName);
    this.prefetchingOperator = prefetchingOperator;
    this.senders = senders;
    keyCodec = code.keyCodec();
    hasStringKeys = Codecs.STRING.equals((Codec<?>) keyCodec);
    keySelector = keyCodec == null ? null : code.keySelectors().get(inputIndex);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Fused stages usually pass on the same key object.
  public void emit(Object record) {
    if (keySelector != null && !invocation.hasActiveKey()) {
      records[recordCount++] = record;
      if (recordCount == records.length) {
        growOrFlush();
      }
      return;
    }
    try {
      if (keySelector != null) {
        Object key = keySelector.apply(record);
        if (key != invocation.getActiveKey()) {
          invocation.requireActiveKey(key, Objects.requireNonNull(keyCodec));
        }
      }
      // The record is no argument of these rare calls, so it need not escape.
      int outerIndex = enterStage(1);
      operator.process(record);
      leaveStage(outerIndex);
    } catch (Exception | Error e) {
      throw invocation.recordFailure(stageName, record, e);
    }
  }

  @Override
  public void emitLines(TextBatch lines, int fromIndex, int toIndex) {
    if (keySelector != null) {
      for (int index = fromIndex; index < toIndex; index++) {
        emit(lines.getRecord(index));
      }
      return;
    }
    int outerIndex = enterStage(toIndex - fromIndex);
    int index = fromIndex;
    try {
      for (; index < toIndex; index++) {
        operator.process(lines.getRecord(index));
      }
    } catch (Exception | Error e) {
      throw invocation.recordFailure(stageName, lines.getRecord(index), e);
    }
    leaveStage(outerIndex);
  }

  @Override
  public void flush() {
    int count = recordCount;
    if (count == 0 || keySelector == null || keyCodec == null) {
      return;
    }
    recordCount = 0;
    int outerIndex = enterStage(count);
    KeyPrefetcher prefetcher = invocation.store.getPrefetcher();
    Object[] keys = extractKeys(count, keySelector, keyCodec, prefetcher);
    prefetcher.prefetchRows(count);
    if (invocation.deferredRecords.beginBatch()) {
      prefetcher.skipMissingKeys();
      processOrDeferRecords(keys, keyCodec, prefetcher);
      invocation.deferredRecords.processLoaded();
    } else {
      prefetcher.loadMissingKeys(count);
      processRecords(keys, keyCodec, prefetcher);
    }
    leaveStage(outerIndex);

    // Records may be views that keep their whole input batch in memory.
    records = new Object[Math.min(KeyPrefetcher.BATCH_SIZE, MIN_CAPACITY + 2 * count)];
  }

  @Override
  public boolean tryProcessDeferred(
      Object record, Object key, int senderPartition, boolean mayWait) {
    Codec<Object> codec = Objects.requireNonNull(keyCodec);
    int presentSender = getSender();
    setSender(senderPartition);
    invocation.reactivateKeys(new Object[] {key}, codec);
    int outerIndex = enterStage(0);
    try {
      if (!trySelectKey(key, codec, !mayWait)
          || (!mayWait && !tryPrefetch(record, invocation.store.getBackgroundReads()))) {
        return false;
      }
      operator.process(record);
      return true;
    } catch (Exception | Error e) {
      throw invocation.recordFailure(stageName, record, e);
    } finally {
      leaveStage(outerIndex);
      invocation.deactivateKeys();
      setSender(presentSender);
    }
  }

  private int enterStage(int count) {
    return profiler.isSampling ? profiler.enterStage(stageIndex, count) : StageProfiler.NOT_SAMPLED;
  }

  private void leaveStage(int outerIndex) {
    if (outerIndex != StageProfiler.NOT_SAMPLED) {
      profiler.leaveStage(outerIndex);
    }
  }

  private void growOrFlush() {
    if (recordCount == KeyPrefetcher.BATCH_SIZE) {
      flush();
    } else {
      records = Arrays.copyOf(records, KeyPrefetcher.BATCH_SIZE);
    }
  }

  private Object[] extractKeys(
      int count, Function<Object, Object> selector, Codec<Object> codec, KeyPrefetcher prefetcher) {
    Object[] keys = new Object[count];
    for (int index = 0; index < count; index++) {
      try {
        Object key = selector.apply(records[index]);
        keys[index] = key;
        if (!hasStringKeys || !prefetcher.trySetKey(index, (String) key)) {
          Text encoded = invocation.encodeKey(key, codec);
          prefetcher.setKey(index, encoded.getArray(), encoded.getOffset(), encoded.getLength());
        }
      } catch (Exception | Error e) {
        throw invocation.recordFailure(stageName, records[index], e);
      }
    }
    return keys;
  }

  private void processRecords(Object[] keys, Codec<Object> codec, KeyPrefetcher prefetcher) {
    invocation.activateKeys(keys, codec);
    prefetcher.reserveRows(keys.length);
    for (int index = 0; index < keys.length; index++) {
      try {
        invocation.activeKeyIndex = index;
        if (!prefetcher.trySelectReservedRow(index)) {
          invocation.selectKey(invocation.encodeKey(keys[index], codec));
        }
        operator.process(records[index]);
      } catch (Exception | Error e) {
        throw invocation.recordFailure(stageName, records[index], e);
      }
    }
    invocation.deactivateKeys();
  }

  private void processOrDeferRecords(Object[] keys, Codec<Object> codec, KeyPrefetcher prefetcher) {
    DeferredRecords deferred = invocation.deferredRecords;
    BackgroundReads reads = invocation.store.getBackgroundReads();
    invocation.activateKeys(keys, codec);
    for (int index = 0; index < keys.length; index++) {
      try {
        invocation.activeKeyIndex = index;
        int keyHash = prefetcher.getKeyHash(index);
        if (!deferred.hasKeyHash(keyHash)
            && (prefetcher.trySelectKey(index)
                || trySelectKey(keys[index], codec, prefetcher.isProbablyMissing(index)))
            && tryPrefetch(records[index], reads)) {
          operator.process(records[index]);
        } else {
          deferred.addRecord(keyHash, this, records[index], keys[index], getSender());
        }
      } catch (Exception | Error e) {
        throw invocation.recordFailure(stageName, records[index], e);
      }
    }
    invocation.deactivateKeys();
  }

  private boolean trySelectKey(Object key, Codec<Object> codec, boolean loadsInBackground) {
    Text encoded = invocation.encodeKey(key, codec);
    boolean isLoaded = !loadsInBackground || invocation.store.tryLoadKey(encoded);
    if (isLoaded) {
      invocation.selectKey(encoded);
    }
    return isLoaded;
  }

  private boolean tryPrefetch(Object record, BackgroundReads reads) {
    if (prefetchingOperator == null) {
      return true;
    }
    reads.beginAttempt();
    try {
      prefetchingOperator.prefetch(record);
    } catch (PagesMissingError | Exception e) {
      // The attempt knows of missing pages. An exception recurs in process, if it matters.
    }
    return reads.endAttempt();
  }

  private int getSender() {
    return senders == null ? KeySenders.UNKNOWN_SENDER : senders.getSender();
  }

  private void setSender(int partition) {
    if (senders != null) {
      senders.setSender(partition);
    }
  }
}
