package dev.gtflow.control.raft;

import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.MetadataCodec;
import dev.gtflow.control.metadata.MetadataUpdate;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the metadata in a data directory, without a cluster and without writing. */
public final class StoredMetadata {
  private static final String DIRECTORY = "controller";
  private static final Pattern FILE_NAME =
      Pattern.compile("raft\\.(?:log|copy)(|\\.old-\\d+|\\.discarded)");
  private static final Logger LOG = LoggerFactory.getLogger(StoredMetadata.class);

  private StoredMetadata() {}

  /**
   * Returns the metadata at the end of the current Raft store and of each archived one; for a
   * corrupt store, at the end of its readable prefix. The last entries may be uncommitted.
   */
  public static List<Metadata> readVersions(Disk disk) throws IOException {
    return readVersions(disk, suffix -> true, RaftLog::getLastIndex);
  }

  /** Like {@link #readVersions(Disk)}, without the archived stores. */
  public static Optional<Metadata> readCurrentVersion(Disk disk) throws IOException {
    return readVersions(disk, String::isEmpty, RaftLog::getLastIndex).stream().findFirst();
  }

  /** Like {@link #readCurrentVersion}, without the entries that may be uncommitted. */
  public static Optional<Metadata> readCommittedVersion(Disk disk) throws IOException {
    return readVersions(disk, String::isEmpty, StoredMetadata::findCommittedIndex).stream()
        .findFirst();
  }

  /** A leader appends a batch other than its term's first only after all earlier ones commit. */
  private static long findCommittedIndex(RaftLog log) {
    List<RaftEntry> entries = List.copyOf(log.getEntriesFrom(0));
    for (int position = entries.size() - 1; position > 0; position--) {
      RaftEntry entry = entries.get(position);
      if (!entry.batch().isEmpty() && entry.term() == entries.get(position - 1).term()) {
        return entry.index() - 1;
      }
    }
    return 0;
  }

  private static List<Metadata> readVersions(
      Disk disk, Predicate<String> isSuffixSelected, ToLongFunction<RaftLog> lastIndexFinder)
      throws IOException {
    Map<String, List<RaftFile.Content>> contentsBySuffix = new TreeMap<>();
    for (String name : disk.list(DIRECTORY)) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches() && isSuffixSelected.test(matcher.group(1))) {
        List<RaftFile.Content> contents =
            contentsBySuffix.computeIfAbsent(matcher.group(1), suffix -> new ArrayList<>());
        try {
          new RaftFile(disk, DIRECTORY + "/" + name).readContent().ifPresent(contents::add);
        } catch (IOException e) {
          LOG.warn("cannot read {}/{}: {}", DIRECTORY, name, e.toString());
        }
      }
    }
    return contentsBySuffix.values().stream()
        .map(MirroredRaftFile::recoverPrefix)
        .filter(frames -> !frames.isEmpty())
        .map(frames -> replayFrames(frames, lastIndexFinder))
        .toList();
  }

  private static Metadata replayFrames(
      List<RaftFile.Frame> frames, ToLongFunction<RaftLog> lastIndexFinder) {
    RaftSnapshot snapshot = frames.get(0).record().base().orElseThrow().snapshot();
    RaftLog log = new RaftLog(snapshot);
    frames.forEach(
        frame -> log.replaceEntries(frame.record().firstIndex(), frame.record().entries()));
    NavigableMap<Long, Bytes> batches = new TreeMap<>();
    log.getEntriesFrom(0).forEach(entry -> batches.put(entry.index(), entry.batch()));
    batches.values().removeIf(Bytes::isEmpty);
    return MetadataCodec.decodeMetadata(
        new MetadataUpdate(
            Optional.of(snapshot.state()).filter(state -> !state.isEmpty()),
            batches.headMap(lastIndexFinder.applyAsLong(log), true)));
  }
}
