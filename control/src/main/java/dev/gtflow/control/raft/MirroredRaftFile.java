package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two identical files of the Raft store; used on a disk loop.
 *
 * <p>A record is synced to the primary, then to the mirror, and only then takes effect. A crash
 * therefore tears at most one of the files, and each record that took effect is in both. So the
 * store is complete if the records recovered from both files together reach the end of either one.
 * Invalid bytes at the end of both are corruption, never a torn write.
 */
final class MirroredRaftFile {
  static final String PRIMARY_PATH = "controller/raft.log";
  static final String MIRROR_PATH = "controller/raft.copy";
  private static final Logger LOG = LoggerFactory.getLogger(MirroredRaftFile.class);

  private final List<RaftFile> files;

  MirroredRaftFile(Disk disk) {
    files = List.of(new RaftFile(disk, PRIMARY_PATH), new RaftFile(disk, MIRROR_PATH));
  }

  /**
   * Returns the records from the latest base on, or empty if one is lost. It changes no file.
   *
   * @throws IOException if the lost record may be in a file that is unreadable at present
   */
  Optional<List<StoreRecord>> readRecords() throws IOException {
    List<RaftFile.Content> contents = new ArrayList<>();
    IOException readFailure = null;
    for (RaftFile file : files) {
      try {
        file.readContent().ifPresent(contents::add);
      } catch (IOException e) {
        readFailure = e;
      }
    }
    Optional<List<StoreRecord>> records = mergeContents(contents);
    if (records.isEmpty() && readFailure != null) {
      throw readFailure;
    }
    if (records.isPresent()
        && !isVersion1(contents)
        && (contents.size() == 1 || !contents.get(0).equals(contents.get(1)))) {
      LOG.warn(
          "{} and {} differ because of a crash or damage; no record is lost",
          PRIMARY_PATH,
          MIRROR_PATH);
    }
    return contents.isEmpty() ? Optional.of(List.of()) : records;
  }

  private static Optional<List<StoreRecord>> mergeContents(List<RaftFile.Content> contents) {
    List<RaftFile.Frame> frames = recoverPrefix(contents);
    if (frames.isEmpty()) {
      return Optional.empty();
    }
    RaftFile.Frame last = frames.get(frames.size() - 1);
    boolean hasGap =
        contents.stream()
            .flatMap(content -> content.frames().stream())
            .anyMatch(frame -> frame.record().position() > last.record().position());
    boolean reachesEnd = contents.stream().anyMatch(content -> content.size() == last.endOffset());
    return !hasGap && (reachesEnd || isVersion1(contents))
        ? Optional.of(frames.stream().map(RaftFile.Frame::record).toList())
        : Optional.empty();
  }

  /** Returns the frames from the latest base up to the first that no file holds intact. */
  static List<RaftFile.Frame> recoverPrefix(List<RaftFile.Content> contents) {
    NavigableMap<Long, RaftFile.Frame> framesByPosition = new TreeMap<>();
    for (RaftFile.Content content : contents) {
      content
          .frames()
          .forEach(frame -> framesByPosition.putIfAbsent(frame.record().position(), frame));
    }
    List<RaftFile.Frame> prefix = new ArrayList<>();
    framesByPosition.forEach(
        (position, frame) -> {
          if (frame.record().base().isPresent()) {
            prefix.clear();
            prefix.add(frame);
          } else if (!prefix.isEmpty()
              && position == prefix.get(0).record().position() + prefix.size()) {
            prefix.add(frame);
          }
        });
    return prefix;
  }

  /** Version 1 had no mirror, so its invalid last frame counts as torn. */
  private static boolean isVersion1(List<RaftFile.Content> contents) {
    return contents.size() == 1 && contents.get(0).frames().get(0).version() == 1;
  }

  /** Durably appends {@code record}, or replaces the files with it if it has a base. */
  void writeRecord(StoreRecord record) throws IOException {
    Bytes frame = RaftFile.encodeFrame(record);
    for (RaftFile file : files) {
      if (record.base().isPresent()) {
        file.replaceContent(frame);
      } else {
        file.appendFrame(frame);
      }
    }
  }

  /** Returns whether both files are readable, and hold exactly what this run has written. */
  boolean verifyFiles() {
    try {
      return files.get(0).verifyContent() && files.get(1).verifyContent();
    } catch (IOException e) {
      LOG.warn("cannot read the Raft store: {}", e.toString());
      return false;
    }
  }

  /** Keeps the files of an earlier incarnation under other names. */
  void archiveFiles() throws IOException {
    for (RaftFile file : files) {
      file.archiveFile();
    }
  }
}
