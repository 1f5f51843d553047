package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import java.util.List;
import java.util.Map;

/**
 * A checkpointed map to numbers that belongs to a task, and not to a key. It stays in memory, so it
 * must be small. Two keys are equal if their encodings are. Each change selects a reserved key of
 * the store, so none may happen while job code runs.
 *
 * <p>A split gives each new task all entries. A merge replays the logs of its predecessors in turn,
 * so it gives the union of their entries only if their keys differ. Keys therefore name the task
 * that has written them.
 */
public final class TaskMap<K> {
  private final TaskColumn column;
  private final Codec<K> keyCodec;

  TaskMap(TaskColumn column, Codec<K> keyCodec) {
    this.column = column;
    this.keyCodec = keyCodec;
  }

  /** Returns a copy of the entries, in the order of their insertion. */
  public List<Map.Entry<K, Long>> listEntries() {
    return column.getEntries().entrySet().stream()
        .map(entry -> Map.entry(decodeKey(entry.getKey()), entry.getValue()))
        .toList();
  }

  public List<K> listKeys() {
    return column.getEntries().keySet().stream().map(this::decodeKey).toList();
  }

  public boolean containsKey(K key) {
    return column.getEntries().containsKey(encodeKey(key));
  }

  public void put(K key, long value) {
    column.setEntry(encodeKey(key), value);
  }

  /** Logs the removal, which a merge then also applies to an earlier predecessor's equal key. */
  public void remove(K key) {
    column.setEntry(encodeKey(key), null);
  }

  /** Drops an entry without logging that, so that a merge keeps other predecessors' copies. */
  public void discard(K key) {
    column.discardEntry(encodeKey(key));
  }

  /** Uses the map as a set: afterward it has exactly {@code keys}, with the value 0. */
  public void replaceKeys(List<K> keys) {
    List<Text> encodedKeys = keys.stream().map(this::encodeKey).toList();
    for (Text previous : List.copyOf(column.getEntries().keySet())) {
      if (!encodedKeys.contains(previous)) {
        column.setEntry(previous, null);
      }
    }
    encodedKeys.forEach(key -> column.setEntry(key, 0L));
  }

  private Text encodeKey(K key) {
    byte[] bytes = keyCodec.encode(key);
    return Text.wrap(bytes, 0, bytes.length);
  }

  private K decodeKey(Text encoded) {
    return keyCodec.decode(encoded.getArray(), encoded.getOffset(), encoded.getLength());
  }
}
