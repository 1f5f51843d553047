package dev.gtflow.runtime.chain;

import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The last mark of each sender of one channel. An upgrade that adds a producer lowers marks, so a
 * mark counts only in the deployment that sent it. Each epoch of a sender therefore begins with a
 * tag of its deployment. A tag is a mark below every event time.
 *
 * <p>Only the senders of the range map count, and they replace their parents in one step. A child's
 * first mark follows all output of its ancestors.
 */
final class SenderMarks {
  private static final String TAG_SUFFIX = "#deployment";
  private static final long MAX_TAG = Long.MIN_VALUE / 2;

  /** Checkpoints a value of one sender, or deletes it if it is null. */
  interface EntryWriter {
    void writeEntry(String subject, int sender, @Nullable Long value);
  }

  private static final class Sender {
    long markMillis = Long.MIN_VALUE;
    long tag;

    Sender(long tag) {
      this.tag = tag;
    }
  }

  private final String channelName;
  private final long ownTag;
  private final Map<Integer, Sender> sendersByPartition = new TreeMap<>();
  private final List<Integer> removedPartitions = new ArrayList<>();
  private List<Sender> routedSenders = List.of();

  SenderMarks(String channelName, long deploymentId) {
    this.channelName = channelName;
    ownTag = computeTag(deploymentId);
  }

  static long computeTag(long deploymentId) {
    return MAX_TAG - Math.floorMod(deploymentId, -MAX_TAG);
  }

  /** Returns the subjects of this channel's entries. */
  List<String> listSubjects() {
    return List.of(channelName, channelName + TAG_SUFFIX);
  }

  void setSenders(RangeLayout layout) {
    Set<Integer> partitions =
        layout.listTaskEntries().stream()
            .map(RangeMap.Entry::partition)
            .collect(Collectors.toSet());
    sendersByPartition.keySet().stream()
        .filter(partition -> !partitions.contains(partition))
        .forEach(removedPartitions::add);
    sendersByPartition.keySet().retainAll(partitions);
    // A checkpoint of format level 2 may have marks without tags.
    partitions.forEach(partition -> sendersByPartition.putIfAbsent(partition, new Sender(ownTag)));
    routedSenders =
        layout.map().entries().stream()
            .map(entry -> sendersByPartition.get(entry.partition()))
            .filter(Objects::nonNull)
            .toList();
  }

  void deleteRemovedEntries(EntryWriter writer) {
    for (int partition : removedPartitions) {
      listSubjects().forEach(subject -> writer.writeEntry(subject, partition, null));
    }
    removedPartitions.clear();
  }

  void receiveMark(MarkCodec.Mark mark, EntryWriter writer) {
    Sender sender = sendersByPartition.get(mark.sender());
    if (sender == null) {
      // It has waited in a backlog, and its sender's successors state their own.
      return;
    }
    if (mark.timeMillis() != Long.MIN_VALUE && mark.timeMillis() <= MAX_TAG) {
      sender.tag = mark.timeMillis();
      sender.markMillis = Long.MIN_VALUE;
      writer.writeEntry(channelName + TAG_SUFFIX, mark.sender(), sender.tag);
    } else {
      sender.markMillis = mark.timeMillis();
    }
    writer.writeEntry(channelName, mark.sender(), sender.markMillis);
  }

  /** Returns whether the channel still has the entry's sender. */
  boolean restoreEntry(EventTimeEntry entry, long value) {
    Sender sender = sendersByPartition.get(entry.sender());
    if (sender == null) {
      return false;
    }
    if (entry.subject().equals(channelName)) {
      sender.markMillis = value;
    } else {
      sender.tag = value;
    }
    return true;
  }

  /** Earlier releases stored marks without tags. Such a mark would still count after an upgrade. */
  void storeTags(EntryWriter writer) {
    sendersByPartition.forEach(
        (partition, sender) -> writer.writeEntry(channelName + TAG_SUFFIX, partition, sender.tag));
  }

  long computeLeastMillis() {
    long millis = Long.MAX_VALUE;
    for (Sender sender : routedSenders) {
      millis = Math.min(millis, sender.tag == ownTag ? sender.markMillis : Long.MIN_VALUE);
    }
    return millis;
  }
}
