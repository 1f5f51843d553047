package dev.gtflow.simulation;

import dev.gtflow.client.backup.ObjectStore;
import dev.gtflow.protocol.wire.Bytes;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A backup location outside the simulated machines. */
final class MemoryStore implements ObjectStore {
  private final Map<String, Map<String, Bytes>> objectsByDirectory = new HashMap<>();

  private Runnable interruption = () -> {};
  private long remainingRequestCount;

  /** Runs {@code action} after {@code requestCount} more requests, before the next one. */
  void scheduleInterruption(int requestCount, Runnable action) {
    remainingRequestCount = requestCount;
    interruption = action;
  }

  @Override
  public void putObject(String directory, String name, Bytes content) {
    getDirectory(directory).put(name, content);
  }

  @Override
  public Bytes getObject(String directory, String name) throws NoSuchFileException {
    return Optional.ofNullable(getDirectory(directory).get(name))
        .orElseThrow(() -> new NoSuchFileException(directory + "/" + name));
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
    if (remainingRequestCount-- == 0) {
      interruption.run();
    }
    return objectsByDirectory.computeIfAbsent(directory, unused -> new HashMap<>());
  }
}
