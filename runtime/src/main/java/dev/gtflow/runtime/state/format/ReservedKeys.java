package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The keys under which a store keeps what belongs to its task, and not to a key of the job. They
 * start with bytes with which no valid UTF-8 text and no varint starts.
 *
 * <p>A <em>replicated</em> key is imported by every successor of the task. The other reserved keys
 * end with their task.
 */
public final class ReservedKeys {
  /** Holds all task-level maps and sets, and is replicated. It is the prefix of the other keys. */
  public static final Text TASK_STATE =
      Text.wrap(HexFormat.of().parseHex("ffffffffffffffffffffff7461736b"), 0, 15);

  // The byte after the prefix.
  private static final byte LOCAL_TAG = 0;
  private static final byte TIMER_INDEX_TAG = 1;
  private static final byte REPLICATED_TAG = 2;

  /** Holds the deadlines of all timers. It exists only in runs. */
  public static final Text TIMER_INDEX = createKey(TIMER_INDEX_TAG, new byte[0]);

  private ReservedKeys() {}

  /** Returns the reserved form of a key whose state no other task imports. */
  public static Text createLocalKey(byte[] key) {
    return createKey(LOCAL_TAG, key);
  }

  public static Text createReplicatedKey(byte[] key) {
    return createKey(REPLICATED_TAG, key);
  }

  /** Reverses {@link #createLocalKey} and {@link #createReplicatedKey}. */
  public static byte[] removePrefix(Text reserved) {
    return reserved.slice(TASK_STATE.getLength() + 1, reserved.getLength()).toByteArray();
  }

  public static boolean isReserved(Text key) {
    int prefixLength = TASK_STATE.getLength();
    return key.getLength() >= prefixLength && key.slice(0, prefixLength).equals(TASK_STATE);
  }

  public static boolean isReplicated(Text key) {
    int prefixLength = TASK_STATE.getLength();
    return isReserved(key)
        && (key.getLength() == prefixLength || key.getByte(prefixLength) == REPLICATED_TAG);
  }

  private static Text createKey(byte tag, byte[] key) {
    int prefixLength = TASK_STATE.getLength();
    byte[] prefixed = Arrays.copyOf(TASK_STATE.getArray(), prefixLength + 1 + key.length);
    prefixed[prefixLength] = tag;
    System.arraycopy(key, 0, prefixed, prefixLength + 1, key.length);
    return Text.wrap(prefixed, 0, prefixed.length);
  }
}
