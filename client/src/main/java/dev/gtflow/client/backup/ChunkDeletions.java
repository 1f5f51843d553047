package dev.gtflow.client.backup;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The chunks that unfinished deletions at one location may still delete. A killed command cannot be
 * told from a paused one, so its announcement stays for a week. Thread-safe; it blocks.
 */
final class ChunkDeletions {
  private static final String DIRECTORY = "deletions";
  private static final Duration MAX_AGE = Duration.ofDays(7);
  private static final Pattern NAME_PATTERN = Pattern.compile("\\d{1,18}_[0-9a-f-]{36}");

  private final ObjectStore store;
  private volatile Set<String> lastListedNames = Set.of();

  ChunkDeletions(ObjectStore store) {
    this.store = store;
  }

  /** Returns the argument for {@link #endDeletion}. */
  String announceDeletion(Set<String> chunkNames, Instant latestCutTime) throws IOException {
    // A prefix also matches the temporary file of a killed announcement.
    for (String name : store.listObjects(DIRECTORY).keySet()) {
      if (NAME_PATTERN.matcher(name).lookingAt()
          && Long.parseLong(name.substring(0, name.indexOf('_')))
              < latestCutTime.minus(MAX_AGE).toEpochMilli()) {
        endDeletion(name);
      }
    }
    String name = latestCutTime.toEpochMilli() + "_" + UUID.randomUUID();
    store.putObject(DIRECTORY, name, Bytes.encodeUtf8(String.join("\n", chunkNames)));
    return name;
  }

  void endDeletion(String name) throws IOException {
    store.deleteObject(DIRECTORY, name);
  }

  Set<String> listAnnouncedNames() throws IOException {
    Set<String> chunkNames = new HashSet<>();
    for (String name : listDeletionNames()) {
      store
          .findObject(DIRECTORY, name)
          .ifPresent(content -> content.decodeUtf8().lines().forEach(chunkNames::add));
    }
    lastListedNames = chunkNames;
    return chunkNames;
  }

  /** Returns whether the last result of {@link #listAnnouncedNames} had {@code chunkName}. */
  boolean wasAnnounced(String chunkName) {
    return lastListedNames.contains(chunkName);
  }

  private List<String> listDeletionNames() throws IOException {
    return store.listObjects(DIRECTORY).keySet().stream()
        .filter(NAME_PATTERN.asMatchPredicate())
        .toList();
  }
}
