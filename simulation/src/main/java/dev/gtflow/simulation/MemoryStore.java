package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** A backup location outside the simulated machines. */
final class MemoryStore implements ObjectStore {
  private final Map<String, Map<String, Bytes>> objectsByDirectory = new HashMap<>();

  @Override
  public void putObject(String directory, String name, Bytes content) {
    getDirectory(directory).put(name, content);
  }

  @Override
  public Bytes getObject(String directory, String name) {
    return requireNonNull(getDirectory(directory).get(name));
  }

  @Override
  public Map<String, Long> listObjects(String directory) {
    Map<String, Long> sizes = new TreeMap<>();
    getDirectory(directory).forEach((name, content) -> sizes.put(name, (long) content.length()));
    return sizes;
  }

  @Override
  public void deleteObject(String directory, String name) {
    getDirectory(directory).remove(name);
  }

  private Map<String, Bytes> getDirectory(String directory) {
    return objectsByDirectory.computeIfAbsent(directory, unused -> new HashMap<>());
  }
}
