package dev.gtflow.client.backup;

import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The backups at one location. They share chunks, and each is complete once its manifest exists.
 * Thread-safe; every method blocks.
 */
public final class BackupRepository {
  private static final String MANIFEST_DIRECTORY = "backups";
  private static final String CHUNK_DIRECTORY = "chunks";

  /** A sequence number, which orders backups whatever the clocks did, and the time of the cut. */
  private static final Pattern ID_PATTERN = Pattern.compile("\\d{6,18}-\\d{8}T\\d{6}\\.\\d{3}Z");

  private static final Pattern CHUNK_NAME_PATTERN = Pattern.compile("[0-9a-f]{64}.*");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final ObjectStore store;

  public BackupRepository(ObjectStore store) {
    this.store = store;
  }

  /** Returns the ids of the complete backups, oldest first. */
  public List<String> listBackupIds() throws IOException {
    return store.listObjects(MANIFEST_DIRECTORY).keySet().stream()
        .filter(ID_PATTERN.asMatchPredicate())
        .sorted(Comparator.comparingLong(BackupRepository::parseSequence).thenComparing(id -> id))
        .toList();
  }

  /** Returns the named or else the latest backup, if none of its chunks is missing or truncated. */
  public BackupManifest openBackup(Optional<String> backupId) throws IOException {
    List<String> ids = listBackupIds();
    if (ids.isEmpty() || !backupId.map(ids::contains).orElse(true)) {
      throw new IOException(
          store + " has no complete backup" + backupId.map(id -> " " + id).orElse(""));
    }
    BackupManifest manifest = readManifest(backupId.orElse(ids.get(ids.size() - 1)));
    requireChunks(manifest);
    return manifest;
  }

  public BackupManifest readManifest(String backupId) throws IOException {
    try {
      return BackupManifest.decode(store.getObject(MANIFEST_DIRECTORY, backupId));
    } catch (MalformedDataException e) {
      throw new DamagedBackupException(
          "%s/%s in %s is damaged: %s"
              .formatted(MANIFEST_DIRECTORY, backupId, store, e.getMessage()));
    }
  }

  /** Returns a chunk's entries, if they match its checksum. */
  public List<Bytes> readChunk(BackupManifest.Chunk chunk) throws IOException {
    Bytes content = store.getObject(CHUNK_DIRECTORY, chunk.objectName());
    if (!computeName(content).equals(chunk.objectName())) {
      throw new DamagedBackupException(
          "%s/%s in %s is damaged: it does not match its checksum"
              .formatted(CHUNK_DIRECTORY, chunk.objectName(), store));
    }
    List<Bytes> entries = new ArrayList<>();
    for (WireReader reader = new WireReader(content); reader.hasRemaining(); ) {
      entries.add(reader.readBytes());
    }
    return entries;
  }

  /**
   * Deletes all but the latest {@code keptCount} backups, and every chunk that those do not use.
   */
  public void deleteOldBackups(int keptCount) throws IOException {
    Set<String> unusedNames = new TreeSet<>(listChunkSizes().keySet());
    unusedNames.removeIf(CHUNK_NAME_PATTERN.asMatchPredicate().negate());
    List<String> ids = listBackupIds();
    int deletedCount = Math.max(0, ids.size() - keptCount);
    for (String id : ids.subList(deletedCount, ids.size())) {
      readManifest(id).listChunks().forEach(chunk -> unusedNames.remove(chunk.objectName()));
    }
    for (String id : ids.subList(0, deletedCount)) {
      store.deleteObject(MANIFEST_DIRECTORY, id);
    }
    for (String name : unusedNames) {
      store.deleteObject(CHUNK_DIRECTORY, name);
    }
  }

  /** Returns the chunks of the latest backup that hold entries of {@code cut}'s logs and exist. */
  Map<LogId, List<BackupManifest.Chunk>> findReusableChunks(JobCut cut) throws IOException {
    BackupManifest latest = findLatestIntactManifest().orElse(null);
    if (latest == null) {
      return Map.of();
    }
    JobCut previous = latest.cut();
    if (previous.lineageId() != cut.lineageId()
        && !previous.job().name().equals(cut.job().name())) {
      throw new IOException(
          "%s holds the backups of job \"%s\"; give each job its own location"
              .formatted(store, previous.job().name()));
    }
    Map<LogId, List<BackupManifest.Chunk>> chunksByLog = new TreeMap<>();
    if (previous.clusterId() == cut.clusterId()) {
      Map<String, Long> sizes = listChunkSizes();
      latest
          .chunksByLog()
          .forEach(
              (log, chunks) ->
                  chunksByLog.put(
                      log, chunks.stream().filter(chunk -> isStored(chunk, sizes)).toList()));
    }
    return chunksByLog;
  }

  BackupManifest.Chunk writeChunk(long firstIndex, List<Bytes> entries) throws IOException {
    Bytes content =
        Bytes.concatenate(WireWriter.collectParts(writer -> entries.forEach(writer::writeBytes)));
    String name = computeName(content);
    store.putObject(CHUNK_DIRECTORY, name, content);
    return new BackupManifest.Chunk(
        firstIndex,
        firstIndex + entries.size(),
        entries.get(entries.size() - 1).computeChecksum(),
        name,
        content.length());
  }

  /** Completes a backup. */
  BackupManifest writeManifest(JobCut cut, Map<LogId, List<BackupManifest.Chunk>> chunksByLog)
      throws IOException {
    long sequence =
        listBackupIds().stream().mapToLong(BackupRepository::parseSequence).max().orElse(0) + 1;
    String id =
        String.format(
            Locale.ROOT,
            "%06d-%s",
            sequence,
            TIME_FORMAT.format(Instant.ofEpochMilli(cut.timeMillis())));
    BackupManifest manifest = new BackupManifest(id, cut, chunksByLog);
    requireChunks(manifest);
    store.putObject(MANIFEST_DIRECTORY, id, manifest.encode());
    return manifest;
  }

  /** A damaged manifest must not prevent the next backup. */
  private Optional<BackupManifest> findLatestIntactManifest() throws IOException {
    List<String> ids = listBackupIds();
    try {
      return ids.isEmpty() ? Optional.empty() : Optional.of(readManifest(ids.get(ids.size() - 1)));
    } catch (DamagedBackupException e) {
      return Optional.empty();
    }
  }

  private void requireChunks(BackupManifest manifest) throws IOException {
    Map<String, Long> sizes = listChunkSizes();
    for (BackupManifest.Chunk chunk : manifest.listChunks()) {
      if (!isStored(chunk, sizes)) {
        throw new DamagedBackupException(
            "backup %s in %s is incomplete: %s/%s is missing, or does not have %d bytes"
                .formatted(
                    manifest.id(), store, CHUNK_DIRECTORY, chunk.objectName(), chunk.sizeBytes()));
      }
    }
  }

  private Map<String, Long> listChunkSizes() throws IOException {
    return store.listObjects(CHUNK_DIRECTORY);
  }

  private static boolean isStored(BackupManifest.Chunk chunk, Map<String, Long> sizes) {
    return sizes.getOrDefault(chunk.objectName(), -1L) == chunk.sizeBytes();
  }

  private static long parseSequence(String backupId) {
    return Long.parseLong(backupId.substring(0, backupId.indexOf('-')));
  }

  private static String computeName(Bytes content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content.asByteBuffer());
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
