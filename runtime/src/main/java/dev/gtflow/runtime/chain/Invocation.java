package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the stages of a chain share while one input record, timer or resumption passes through. The
 * first keyed stage on the call stack makes its key the active key, and later stages use the same
 * one. One instance with plain fields serves all invocations, so that a record allocates nothing.
 */
final class Invocation {
  private static final int STEPS_PER_YIELD = 256;
  private static final String SELECTOR_RULE =
      "a key selector must return the key by which its input was partitioned";

  final KeyedStore store;
  final HashRange hashRange;
  final HotKeySampler keySampler = new HotKeySampler();
  final HashSampler hashSampler;
  final StageProfiler profiler;
  final DeferredRecords deferredRecords;

  /** The keys of the batch that a keyed stage on the call stack is processing, if any. */
  private Object @Nullable [] activeKeys;

  /** Selects the active key. Unlike a reference, an index needs no GC write barrier. */
  int activeKeyIndex;

  /** The codec of the active key. Later stages may represent the same key by another type. */
  @Nullable Codec<Object> activeKeyCodec;

  /** The present input of a source whose keys are hashed again; see {@link OrderHashes}. */
  Text sourceRecord = Text.of("");

  long processedRecordCount;

  /** The hash or partition of the present input record's origin, if its channel carries one. */
  int origin;

  /** The time at which the present slice of records or callbacks began. */
  long sliceTimeMillis;

  /**
   * Whether job code of this task has seen the cluster's time, so a deadline may derive from it.
   */
  boolean hasExposedClock;

  private final int partition;

  private final Encoder keyEncoder = new Encoder();
  private final List<BufferedEmitter> bufferedInputs = new ArrayList<>();
  private @Nullable StageFailure failure;
  private int stepCount;
  private String foreignKeyRule = SELECTOR_RULE;

  /** The index of the active key if it is {@link #markKeyObsolete obsolete}, or -1. */
  private int obsoleteKeyIndex = -1;

  private boolean isInputRegrouped;

  Invocation(KeyedStore store, int partition, RangeMap ownMap, StageProfiler profiler) {
    this.profiler = profiler;
    this.store = store;
    this.partition = partition;
    hashRange = ownMap.getRange(partition);
    hashSampler = new HashSampler(hashRange);
    deferredRecords = new DeferredRecords(store);
    store.setStringKeySource(this::findStringKey);
  }

  @SuppressWarnings("ReferenceEquality") // Another codec may encode a string differently.
  private @Nullable String findStringKey() {
    return Codecs.STRING == (Codec<?>) activeKeyCodec && hasActiveKey()
        ? (String) getActiveKey()
        : null;
  }

  /** Makes the first of {@code keys} the active key. */
  void activateKeys(Object[] keys, Codec<Object> keyCodec) {
    keySampler.recordBatch(keys);
    hashSampler.recordBatch(keys, keyCodec, sliceTimeMillis);
    reactivateKeys(keys, keyCodec);
  }

  /** Like {@link #activateKeys}, for keys that the statistics have counted. */
  void reactivateKeys(Object[] keys, Codec<Object> keyCodec) {
    activeKeys = keys;
    activeKeyIndex = 0;
    activeKeyCodec = keyCodec;
  }

  void deactivateKeys() {
    activeKeys = null;
    obsoleteKeyIndex = -1;
  }

  /**
   * States that an upgrade has given the stored records of the active key another key. Later stages
   * accept them, since no version of the job's code could release them along with newer ones.
   */
  void markKeyObsolete() {
    obsoleteKeyIndex = activeKeyIndex;
  }

  /** Passes a record of another task's obsolete key to {@code input}, a stage without a key. */
  void emitRegrouped(Emitter<Object> input, Object record) {
    isInputRegrouped = true;
    input.emit(record);
    isInputRegrouped = false;
  }

  boolean isKeyObsolete() {
    return hasActiveKey() ? obsoleteKeyIndex == activeKeyIndex : isInputRegrouped;
  }

  boolean hasActiveKey() {
    return activeKeys != null;
  }

  Object getActiveKey() {
    return Objects.requireNonNull(activeKeys, "there is no key outside an invocation")[
        activeKeyIndex];
  }

  /** Returns a view of the key's record form that is valid until the next call. */
  Text encodeKey(Object key, Codec<Object> keyCodec) {
    return KeyEncoding.encodeKey(key, keyCodec, keyEncoder);
  }

  void addBufferedInput(BufferedEmitter input) {
    bufferedInputs.add(input);
  }

  /**
   * One pass suffices: a flush runs with an active key, so nothing downstream buffers. Records may
   * remain deferred.
   */
  void flushInputs() {
    for (int index = 0; index < bufferedInputs.size(); index++) {
      bufferedInputs.get(index).flush();
    }
  }

  /** Under an active key nothing is buffered, and a flush would select other keys. */
  void flushInputsUnlessKeyed() {
    if (!hasActiveKey()) {
      flushInputs();
      deferredRecords.processAll();
    }
  }

  boolean isActiveKey(Object key, Codec<Object> keyCodec) {
    // Another class may define equals by a part of its content.
    boolean isEqual =
        (key instanceof String || key instanceof Text || key instanceof Long)
            && key.equals(getActiveKey());
    return isEqual || Arrays.equals(keyCodec.encode(key), store.copyCurrentKey());
  }

  void requireActiveKey(Object key, Codec<Object> keyCodec) {
    if (!isActiveKey(key, keyCodec) && !isKeyObsolete()) {
      throw new IllegalStateException(
          "a stage changed the key from "
              + getActiveKey()
              + " to "
              + key
              + "; a different key needs a Key with another name");
    }
  }

  boolean shouldYield() {
    return ++stepCount % STEPS_PER_YIELD == 0;
  }

  /** Records the first failure, so that user code cannot hide it by catching around an emit. */
  StageFailure recordFailure(String stageName, Object record, Throwable cause) {
    if (failure == null) {
      failure = new StageFailure(stageName, record, cause);
    }
    return failure;
  }

  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Selects the state of the active key. */
  void selectKey(Text encodedKey) {
    if (store.selectKey(encodedKey.getArray(), encodedKey.getOffset(), encodedKey.getLength())) {
      requireValidKey(getActiveKey(), encodedKey);
    }
  }

  /** Throws, without any effect, if a stage could not process a record with {@code key} now. */
  void checkKey(Object key, Codec<Object> keyCodec) {
    if (!hasActiveKey()) {
      requireValidKey(key, encodeKey(key, keyCodec));
    } else {
      requireActiveKey(key, keyCodec);
    }
  }

  private void requireValidKey(@Nullable Object key, Text encodedKey) {
    if (key instanceof String text && Utf8.findUnpairedSurrogate(text, 0) >= 0) {
      throw new IllegalArgumentException(
          "key %s is not valid UTF-8, so readers could not tell it from similar keys; convert the input to UTF-8"
              .formatted(Encodings.formatBytes(encodedKey.toByteArray())));
    }
    int routingHash = KeyEncoding.computeRoutingHash(encodedKey);
    if (!hashRange.containsHash(routingHash)) {
      throw createForeignKeyException(key, partition, foreignKeyRule);
    }
  }

  /** Names another cause of foreign keys in a chain that reads the keyed records of a sink. */
  void addSinkLink(SinkLink link) {
    foreignKeyRule =
        "either %s had another key or no order when the record was written, so trim such records before you deploy this job, or pass them as dead letters; or else %s"
            .formatted(link, foreignKeyRule);
  }

  static IllegalStateException createForeignKeyException(@Nullable Object key, int partition) {
    return createForeignKeyException(key, partition, SELECTOR_RULE);
  }

  private static IllegalStateException createForeignKeyException(
      @Nullable Object key, int partition, String rule) {
    return new IllegalStateException(
        "key %s does not belong to partition %d; %s".formatted(key, partition, rule));
  }
}
