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
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The backups at one location. They share chunks, and each is complete once its manifest exists.
 * Thread-safe; every method blocks.
 *
 * <p>Backups and deletions may overlap, and pause for any time, so there is no lock. Each announces
 * its chunks before it reads the other's announcements, and so at least one of them yields: a
 * deletion in {@link ChunkDeletions}, and a backup in a pending copy of its manifest.
 */
public final class BackupRepository {
  private static final String MANIFEST_DIRECTORY = "backups";
  private static final String CHUNK_DIRECTORY = "chunks";
  private static final String PENDING_DIRECTORY = "pending";
  private static final String CONFIRMATION_DIRECTORY = "confirmed";

  /**
   * A sequence number, which orders backups whatever the clocks did, and the time of the cut.
   * Backups that overlap may have the same number.
   */
  private static final Pattern ID_PATTERN = Pattern.compile("\\d{6,18}-\\d{8}T\\d{6}\\.\\d{3}Z");

  private static final Comparator<String> ID_ORDER =
      Comparator.comparingLong(BackupRepository::parseSequence).thenComparing(id -> id);
  private static final Pattern PENDING_NAME_PATTERN = Pattern.compile(ID_PATTERN + "-[0-9a-f]{16}");
  private static final Pattern CHUNK_NAME_PATTERN = Pattern.compile("[0-9a-f]{64}.*");
  private static final Pattern TEMPORARY_NAME_PATTERN =
      Pattern.compile("(%s|%s)-\\d+\\.tmp".formatted(ID_PATTERN, PENDING_NAME_PATTERN));
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final ObjectStore store;
  private final ChunkDeletions deletions;

  public BackupRepository(ObjectStore store) {
    this.store = store;
    deletions = new ChunkDeletions(store);
  }

  /** Returns the ids of the complete backups, oldest first. */
  public List<String> listBackupIds() throws IOException {
    List<String> ids = new ArrayList<>(listIds(MANIFEST_DIRECTORY));
    ids.removeAll(selectCancelledIds(ids));
    return ids;
  }

  /**
   * Selects the manifests that have the sequence number of another job's confirmed one. Their
   * commands have not withdrawn them yet, or were killed first.
   */
  private List<String> selectCancelledIds(List<String> ids) throws IOException {
    List<String> confirmedIds = new ArrayList<>();
    List<String> cancelledIds = new ArrayList<>();
    for (List<String> competingIds :
        ids.stream().collect(Collectors.groupingBy(BackupRepository::parseSequence)).values()) {
      for (String id : competingIds) {
        Optional<Bytes> confirmation =
            competingIds.size() > 1
                ? store.findObject(CONFIRMATION_DIRECTORY, id)
                : Optional.empty();
        if (confirmation.isPresent()) {
          confirmedIds.add(id);
          String owner =
              findIntactManifest(MANIFEST_DIRECTORY, id)
                  .map(manifest -> formatOwner(manifest.cut()))
                  .orElseGet(confirmation.get()::decodeUtf8);
          cancelledIds.addAll(
              selectForeignNames(owner, parseSequence(id), MANIFEST_DIRECTORY, competingIds));
        }
      }
    }
    // Two locations that were copied into one have confirmed manifests of both jobs.
    cancelledIds.removeAll(confirmedIds);
    return cancelledIds;
  }

  private List<String> listIds(String directory) throws IOException {
    return store.listObjects(directory).keySet().stream()
        .filter(ID_PATTERN.asMatchPredicate())
        .sorted(ID_ORDER)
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
    return decodeManifest(
        MANIFEST_DIRECTORY, backupId, store.getObject(MANIFEST_DIRECTORY, backupId));
  }

  /** Returns a chunk's entries, if they match its checksum. */
  public List<Bytes> readChunk(BackupManifest.Chunk chunk) throws IOException {
    Bytes content =
        store
            .findObject(CHUNK_DIRECTORY, chunk.objectName())
            .orElseThrow(
                () ->
                    new DamagedBackupException(
                        "%s/%s in %s is missing"
                            .formatted(CHUNK_DIRECTORY, chunk.objectName(), store)));
    if (!chunk.objectName().startsWith(computeName(content))) {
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
    for (String id : selectCancelledIds(listIds(MANIFEST_DIRECTORY))) {
      store.deleteObject(MANIFEST_DIRECTORY, id);
    }
    List<String> ids = listBackupIds();
    if (ids.isEmpty()) {
      return;
    }
    int deletedCount = Math.max(0, ids.size() - keptCount);
    removeUsedNames(unusedNames, MANIFEST_DIRECTORY, ids.subList(deletedCount, ids.size()));
    for (String name : listPendingNames()) {
      if (ID_ORDER.compare(name, ids.get(deletedCount)) < 0) {
        store.deleteObject(PENDING_DIRECTORY, name);
      }
    }
    List<String> deletedIds = new ArrayList<>(ids.subList(0, deletedCount));
    // Of two jobs that raced for one sequence number, the later may still withdraw its manifest.
    Optional<BackupManifest> oldestKept = findManifest(MANIFEST_DIRECTORY, ids.get(deletedCount));
    if (oldestKept.isEmpty()) {
      return;
    }
    deletedIds.removeAll(selectForeignNames(oldestKept.get(), MANIFEST_DIRECTORY, deletedIds));
    for (String id : deletedIds) {
      store.deleteObject(MANIFEST_DIRECTORY, id);
    }
    for (String id : listIds(CONFIRMATION_DIRECTORY)) {
      if (parseSequence(id) < parseSequence(ids.get(deletedCount))) {
        store.deleteObject(CONFIRMATION_DIRECTORY, id);
      }
    }
    deleteTemporaryFiles(parseSequence(ids.get(deletedCount)));
    if (unusedNames.isEmpty()) {
      return;
    }
    String deletionName =
        deletions.announceDeletion(unusedNames, parseTime(ids.get(ids.size() - 1)));
    // In this order, because a pending copy is deleted after its manifest is written.
    removeUsedNames(unusedNames, PENDING_DIRECTORY, listPendingNames());
    removeUsedNames(unusedNames, MANIFEST_DIRECTORY, listBackupIds());
    for (String name : unusedNames) {
      store.deleteObject(CHUNK_DIRECTORY, name);
    }
    deletions.endDeletion(deletionName);
  }

  /** Killed writes leave these files. Those from {@code firstKeptSequence} on may be in use. */
  private void deleteTemporaryFiles(long firstKeptSequence) throws IOException {
    for (String directory :
        List.of(MANIFEST_DIRECTORY, PENDING_DIRECTORY, CONFIRMATION_DIRECTORY)) {
      for (String name : store.listObjects(directory).keySet()) {
        if (TEMPORARY_NAME_PATTERN.matcher(name).matches()
            && parseSequence(name) < firstKeptSequence) {
          store.deleteObject(directory, name);
        }
      }
    }
  }

  /** Returns the sequence number for a cut that is taken now. */
  long computeNextSequence() throws IOException {
    return listBackupIds().stream().mapToLong(BackupRepository::parseSequence).max().orElse(0) + 1;
  }

  /** Returns a test for the chunks that exist, and that no unfinished deletion has announced. */
  Predicate<BackupManifest.Chunk> findUsableChunks() throws IOException {
    // In this order, because an announcement is deleted after its chunks.
    Set<String> announcedNames = deletions.listAnnouncedNames();
    Map<String, Long> sizes = listChunkSizes();
    return chunk -> isStored(chunk, sizes) && !announcedNames.contains(chunk.objectName());
  }

  /** A damaged manifest must not prevent the next backup. */
  Optional<BackupManifest> findLatestIntactManifest() throws IOException {
    List<String> ids = listBackupIds();
    Optional<BackupManifest> manifest = Optional.empty();
    for (int index = ids.size() - 1; index >= 0 && manifest.isEmpty(); index--) {
      manifest = findIntactManifest(MANIFEST_DIRECTORY, ids.get(index));
    }
    return manifest;
  }

  /** {@code runId} tells the chunk from an equal one that an unfinished deletion has announced. */
  BackupManifest.Chunk writeChunk(long runId, long firstIndex, List<Bytes> entries)
      throws IOException {
    Bytes content =
        Bytes.concatenate(WireWriter.collectParts(writer -> entries.forEach(writer::writeBytes)));
    String checksum = computeName(content);
    String name = deletions.wasAnnounced(checksum) ? appendRunId(checksum, runId) : checksum;
    store.putObject(CHUNK_DIRECTORY, name, content);
    return new BackupManifest.Chunk(
        firstIndex,
        firstIndex + entries.size(),
        entries.get(entries.size() - 1).computeChecksum(),
        name,
        content.length());
  }

  /**
   * Completes a backup, or returns empty if a concurrent deletion may take one of its chunks, or
   * another job may take the location.
   *
   * @param predecessor the backup that entitles the job to the location
   */
  Optional<BackupManifest> writeManifest(
      long runId,
      long sequence,
      Optional<BackupManifest> predecessor,
      JobCut cut,
      Map<LogId, List<BackupManifest.Chunk>> chunksByLog)
      throws IOException {
    String id =
        String.format(
            Locale.ROOT,
            "%06d-%s",
            sequence,
            TIME_FORMAT.format(Instant.ofEpochMilli(cut.timeMillis())));
    BackupManifest manifest = new BackupManifest(id, cut, chunksByLog);
    Bytes content = manifest.encode();
    String pendingName = appendRunId(id, runId);
    store.putObject(PENDING_DIRECTORY, pendingName, content);
    boolean isComplete =
        manifest.listChunks().stream().allMatch(findUsableChunks())
            && tryExcludeOtherJobs(manifest)
            && (predecessor.isEmpty() || listCompetingIds(predecessor.get(), cut).isEmpty());
    if (isComplete) {
      store.putObject(MANIFEST_DIRECTORY, id, content);
      // A deletion removes the pending copies that are older than all the backups that it keeps,
      // and a backup those of other jobs.
      isComplete = listPendingNames().contains(pendingName);
      if (isComplete) {
        store.putObject(CONFIRMATION_DIRECTORY, id, Bytes.encodeUtf8(formatOwner(cut)));
      } else {
        store.deleteObject(MANIFEST_DIRECTORY, id);
      }
    }
    store.deleteObject(PENDING_DIRECTORY, pendingName);
    return isComplete ? Optional.of(manifest) : Optional.empty();
  }

  /**
   * Lists the manifests that are not older than {@code predecessor}, and belong neither to its job
   * nor to that of {@code cut}. Their commands may have cancelled {@code predecessor}, and may
   * still succeed.
   */
  List<String> listCompetingIds(BackupManifest predecessor, JobCut cut) throws IOException {
    return selectForeignNames(
        formatOwner(cut),
        0,
        MANIFEST_DIRECTORY,
        selectForeignNames(predecessor, MANIFEST_DIRECTORY, listBackupIds()));
  }

  /** Cancels other jobs' pending backups, and returns false if one has a manifest since the cut. */
  private boolean tryExcludeOtherJobs(BackupManifest manifest) throws IOException {
    for (String name :
        selectForeignNames(formatOwner(manifest.cut()), 0, PENDING_DIRECTORY, listPendingNames())) {
      store.deleteObject(PENDING_DIRECTORY, name);
    }
    return selectForeignNames(manifest, MANIFEST_DIRECTORY, listBackupIds()).isEmpty();
  }

  /** Selects the manifests of other jobs whose sequence number is not below that of {@code own}. */
  private List<String> selectForeignNames(BackupManifest own, String directory, List<String> names)
      throws IOException {
    return selectForeignNames(formatOwner(own.cut()), parseSequence(own.id()), directory, names);
  }

  private List<String> selectForeignNames(
      String owner, long minSequence, String directory, List<String> names) throws IOException {
    List<String> selected = new ArrayList<>();
    for (String name : names) {
      if (parseSequence(name) >= minSequence
          && findIntactManifest(directory, name)
              .filter(manifest -> !formatOwner(manifest.cut()).equals(owner))
              .isPresent()) {
        selected.add(name);
      }
    }
    return selected;
  }

  private BackupManifest decodeManifest(String directory, String name, Bytes content)
      throws DamagedBackupException {
    try {
      return BackupManifest.decode(content);
    } catch (MalformedDataException e) {
      throw new DamagedBackupException(
          "%s/%s in %s is damaged: %s".formatted(directory, name, store, e.getMessage()));
    }
  }

  /** Returns empty if another command has deleted the manifest since it was listed. */
  private Optional<BackupManifest> findManifest(String directory, String name) throws IOException {
    Optional<Bytes> content = store.findObject(directory, name);
    return content.isEmpty()
        ? Optional.empty()
        : Optional.of(decodeManifest(directory, name, content.get()));
  }

  private void removeUsedNames(Set<String> chunkNames, String directory, List<String> manifestNames)
      throws IOException {
    for (String name : manifestNames) {
      findManifest(directory, name)
          .map(BackupManifest::listChunks)
          .orElse(List.of())
          .forEach(chunk -> chunkNames.remove(chunk.objectName()));
    }
  }

  private List<String> listPendingNames() throws IOException {
    return store.listObjects(PENDING_DIRECTORY).keySet().stream()
        .filter(PENDING_NAME_PATTERN.asMatchPredicate())
        .toList();
  }

  private Optional<BackupManifest> findIntactManifest(String directory, String name)
      throws IOException {
    try {
      return findManifest(directory, name);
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

  private static String formatOwner(JobCut cut) {
    return cut.clusterId() + "/" + cut.job().id();
  }

  private static long parseSequence(String backupId) {
    return Long.parseLong(backupId.substring(0, backupId.indexOf('-')));
  }

  private static Instant parseTime(String backupId) {
    return TIME_FORMAT.parse(backupId.substring(backupId.indexOf('-') + 1), Instant::from);
  }

  private static String appendRunId(String name, long runId) {
    return name + "-" + HexFormat.of().toHexDigits(runId);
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
