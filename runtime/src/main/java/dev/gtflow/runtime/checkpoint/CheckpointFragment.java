package dev.gtflow.runtime.checkpoint;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * One log entry: a version byte, a flag byte and a part of a checkpoint's body. The body is a
 * sequence of (name, section) pairs. A checkpoint counts only if its last fragment is in the log.
 */
record CheckpointFragment(int flags, Bytes body) {
  static final int FIRST = 1;
  static final int LAST = 2;

  /** Set on every fragment of the first checkpoint of a snapshot pass. */
  static final int BEGINS_SNAPSHOT = 4;

  /** Set on every fragment of the last checkpoint of a snapshot pass. */
  static final int ENDS_SNAPSHOT = 8;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2;

  /** Copies the concatenation of {@code parts} into one or more log entries. */
  static List<Bytes> encodeEntries(List<Bytes> parts, int snapshotFlags, int maxBodyBytes) {
    long totalBytes = Bytes.sumLengths(parts);
    int entryCount = (int) Math.max(1, (totalBytes + maxBodyBytes - 1) / maxBodyBytes);
    List<Bytes> entries = new ArrayList<>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      int bodyBytes = (int) Math.min(maxBodyBytes, totalBytes - (long) index * maxBodyBytes);
      byte[] entry = new byte[HEADER_BYTES + bodyBytes];
      entry[0] = VERSION;
      entry[1] =
          (byte) (snapshotFlags | (index == 0 ? FIRST : 0) | (index == entryCount - 1 ? LAST : 0));
      entries.add(Bytes.wrap(entry));
    }
    long position = 0;
    for (Bytes part : parts) {
      int copied = 0;
      while (copied < part.length()) {
        byte[] entry = entries.get((int) (position / maxBodyBytes)).array();
        int entryOffset = HEADER_BYTES + (int) (position % maxBodyBytes);
        int length = Math.min(part.length() - copied, entry.length - entryOffset);
        System.arraycopy(part.array(), part.offset() + copied, entry, entryOffset, length);
        copied += length;
        position += length;
      }
    }
    return entries;
  }

  static CheckpointFragment decode(Bytes entry) {
    WireReader reader = new WireReader(entry);
    int version = reader.readByte();
    FormatVersions.requireVersion("a checkpoint", version, VERSION);
    return new CheckpointFragment(reader.readByte(), reader.readRaw(reader.getRemaining()));
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }
}
