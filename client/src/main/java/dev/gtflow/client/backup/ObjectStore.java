package dev.gtflow.client.backup;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * Immutable objects in a few directories, such as files or an S3 bucket. Thread-safe; it blocks.
 */
public interface ObjectStore {
  /** Creates or replaces an object atomically, and returns when it is durable. */
  void putObject(String directory, String name, Bytes content) throws IOException;

  Bytes getObject(String directory, String name) throws IOException;

  /**
   * Like {@link #getObject}, but returns empty if a listing confirms that the object is missing.
   */
  default Optional<Bytes> findObject(String directory, String name) throws IOException {
    try {
      return Optional.of(getObject(directory, name));
    } catch (IOException e) {
      if (listObjects(directory).containsKey(name)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns each object's size by its name. A directory that does not exist is empty. */
  Map<String, Long> listObjects(String directory) throws IOException;

  /** Deletes an object, if it exists. */
  void deleteObject(String directory, String name) throws IOException;
}
