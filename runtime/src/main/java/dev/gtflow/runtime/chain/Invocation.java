package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What the stages of a chain share while one input record, timer or resumption passes through. */
final class Invocation {
  private static final int STEPS_PER_YIELD = 256;

  final KeyedStore store;

  /** The key of the keyed stage that is on the call stack, if any. */
  @Nullable Object activeKey;

  long processedRecordCount;

  private final int partition;
  private final int partitionCount;
  private final Encoder keyEncoder = new Encoder();
  private @Nullable StageFailure failure;
  private int stepCount;

  Invocation(KeyedStore store, int partition, int partitionCount) {
    this.store = store;
    this.partition = partition;
    this.partitionCount = partitionCount;
  }

  /** Makes {@code key} the active key, and selects its state. */
  void selectKey(Object key, Codec<Object> keyCodec) {
    activeKey = key;
    if (key instanceof Text text) {
      selectEncodedKey(text.getArray(), text.getOffset(), text.getLength());
    } else {
      keyEncoder.reset();
      keyCodec.writeRecord(keyEncoder, key);
      selectEncodedKey(keyEncoder.getArray(), 0, keyEncoder.getLength());
    }
  }

  void requireActiveKey(Object key, Codec<Object> keyCodec) {
    if (!key.equals(activeKey) && !Arrays.equals(keyCodec.encode(key), store.copyCurrentKey())) {
      throw new IllegalStateException(
          "a stage changed the key from "
              + activeKey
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

  private void selectEncodedKey(byte[] array, int offset, int length) {
    if (store.selectKey(array, offset, length)
        && Partitioner.computePartition(array, offset, length, partitionCount) != partition) {
      throw new IllegalStateException(
          "key "
              + activeKey
              + " does not belong to partition "
              + partition
              + "; a key selector must return the key by which its input was partitioned");
    }
  }
}
