package dev.gtflow.runtime.chain;

import java.util.Arrays;
import java.util.List;

/**
 * The last mark of each sender of one channel. An upgrade that adds a producer lowers marks, so a
 * mark counts only in the deployment that sent it. Each epoch of a sender therefore begins with a
 * tag of its deployment. A tag is a mark below every event time.
 */
final class SenderMarks {
  private static final String TAG_SUFFIX = "#deployment";
  private static final long MAX_TAG = Long.MIN_VALUE / 2;

  /** Checkpoints a value of one sender. */
  interface EntryWriter {
    void writeEntry(String subject, int sender, long value);
  }

  private final String channelName;
  private final long ownTag;
  private final long[] marks;
  private final long[] tags;

  SenderMarks(String channelName, int senderCount, long deploymentId) {
    this.channelName = channelName;
    ownTag = computeTag(deploymentId);
    marks = new long[senderCount];
    Arrays.fill(marks, Long.MIN_VALUE);
    // A checkpoint of format level 2 may have marks without tags.
    tags = new long[senderCount];
    Arrays.fill(tags, ownTag);
  }

  static long computeTag(long deploymentId) {
    return MAX_TAG - Math.floorMod(deploymentId, -MAX_TAG);
  }

  /** Returns the subjects of this channel's entries. */
  List<String> listSubjects() {
    return List.of(channelName, channelName + TAG_SUFFIX);
  }

  void receiveMark(MarkCodec.Mark mark, EntryWriter writer) {
    int sender = mark.sender();
    if (mark.timeMillis() != Long.MIN_VALUE && mark.timeMillis() <= MAX_TAG) {
      tags[sender] = mark.timeMillis();
      marks[sender] = Long.MIN_VALUE;
      writer.writeEntry(channelName + TAG_SUFFIX, sender, tags[sender]);
    } else {
      marks[sender] = mark.timeMillis();
    }
    writer.writeEntry(channelName, sender, marks[sender]);
  }

  /** Returns whether the channel still has the entry's sender. */
  boolean restoreEntry(EventTimeEntry entry, long value) {
    if (entry.sender() >= marks.length) {
      return false;
    }
    long[] values = entry.subject().equals(channelName) ? marks : tags;
    values[entry.sender()] = value;
    return true;
  }

  /** An earlier release stores marks without tags, which would count after any upgrade. */
  void storeTags(EntryWriter writer) {
    for (int sender = 0; sender < tags.length; sender++) {
      writer.writeEntry(channelName + TAG_SUFFIX, sender, tags[sender]);
    }
  }

  long computeLeastMillis() {
    long millis = Long.MAX_VALUE;
    for (int sender = 0; sender < marks.length; sender++) {
      millis = Math.min(millis, tags[sender] == ownTag ? marks[sender] : Long.MIN_VALUE);
    }
    return millis;
  }
}
