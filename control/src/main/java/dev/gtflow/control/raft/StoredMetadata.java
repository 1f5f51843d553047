package dev.gtflow.control.raft;

import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.MetadataCodec;
import dev.gtflow.control.metadata.MetadataUpdate;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the metadata in a data directory, without a cluster and without writing. */
public final class StoredMetadata {
  private static final String DIRECTORY = "controller";
  private static final Pattern FILE_NAME =
      Pattern.compile("raft\\.(?:log|copy)(|\\.old-\\d+|\\.discarded)");
  private static final Logger LOG = LoggerFactory.getLogger(StoredMetadata.class);

  /** With {@code isTruncated}, damage separates {@code log} from later writes. */
  private record Store(Voter owner, RaftSnapshot snapshot, RaftLog log, boolean isTruncated) {}

  private StoredMetadata() {}

  /**
   * Returns the metadata at the end of the current Raft store and of each archived one; for a
   * corrupt store, at the end of its readable prefix. The last entries may be uncommitted.
   */
  public static List<Metadata> readVersions(Disk disk) throws IOException {
    return readStores(disk, suffix -> true).stream()
        .map(store -> replayLog(store, Long.MAX_VALUE))
        .toList();
  }

  /** Like {@link #readVersions(Disk)}, without the archived stores. */
  public static Optional<Metadata> readCurrentVersion(Disk disk) throws IOException {
    return readCurrentStore(disk).map(store -> replayLog(store, Long.MAX_VALUE));
  }

  /** Like {@link #readCurrentVersion}, without the entries that may be uncommitted. */
  public static Optional<Metadata> readCommittedVersion(Disk disk) throws IOException {
    return readCurrentStore(disk).map(store -> replayLog(store, findCommittedIndex(store.log())));
  }

  /** Returns the owner of the current Raft store. */
  public static Optional<Member> findVoter(Disk disk) throws IOException {
    return readCurrentStore(disk).map(store -> store.owner().toMember());
  }

  /** Returns whether the voters that are not among {@code disks} are too few to have committed. */
  public static boolean containsEveryCommit(Collection<Disk> disks) throws IOException {
    List<Store> stores = new ArrayList<>();
    for (Disk disk : disks) {
      readCurrentStore(disk).filter(store -> !store.isTruncated()).ifPresent(stores::add);
    }
    Set<Voter> owners = stores.stream().map(Store::owner).collect(Collectors.toSet());
    return stores.stream()
        .map(Store::log)
        .max(Comparator.comparingInt(RaftLog::getLastTerm).thenComparingLong(RaftLog::getLastIndex))
        .filter(log -> !log.getMembership().voters().isEmpty())
        .filter(log -> !log.getMembership().isQuorum(voter -> !owners.contains(voter)))
        .isPresent();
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

  private static Optional<Store> readCurrentStore(Disk disk) throws IOException {
    return readStores(disk, String::isEmpty).stream().findFirst();
  }

  private static List<Store> readStores(Disk disk, Predicate<String> isSuffixSelected)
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
        .flatMap(contents -> recoverStore(contents).stream())
        .toList();
  }

  private static Optional<Store> recoverStore(List<RaftFile.Content> contents) {
    List<RaftFile.Frame> frames = MirroredRaftFile.recoverPrefix(contents);
    if (frames.isEmpty()) {
      return Optional.empty();
    }
    StoreRecord.Base base = frames.get(0).record().base().orElseThrow();
    RaftLog log = new RaftLog(base.snapshot());
    frames.forEach(
        frame -> log.replaceEntries(frame.record().firstIndex(), frame.record().entries()));
    long lastPosition = frames.get(frames.size() - 1).record().position();
    boolean isTruncated =
        contents.stream()
            .flatMap(content -> content.frames().stream())
            .anyMatch(frame -> frame.record().position() > lastPosition);
    return Optional.of(new Store(base.owner(), base.snapshot(), log, isTruncated));
  }

  private static Metadata replayLog(Store store, long lastIndex) {
    NavigableMap<Long, Bytes> batches = new TreeMap<>();
    store.log().getEntriesFrom(0).forEach(entry -> batches.put(entry.index(), entry.batch()));
    batches.values().removeIf(Bytes::isEmpty);
    return MetadataCodec.decodeMetadata(
        new MetadataUpdate(
            Optional.of(store.snapshot().state()).filter(state -> !state.isEmpty()),
            batches.headMap(lastIndex, true)));
  }
}
