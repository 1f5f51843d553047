package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;

/**
 * The key of a number that a task's {@link MarkTracker} checkpoints.
 *
 * @param subject for MARK, a stable channel name or a stage name with an optional suffix, and
 *     otherwise a stage name
 * @param groupId with {@code partition}, the task that wrote a MARK or a FINAL_TIME
 * @param row the encoded event of a ROW
 */
public record EventTimeEntry(
    Kind kind, String subject, int groupId, int partition, int sender, byte[] row) {
  public enum Kind {
    /**
     * A value of {@link SenderMarks}, or one of the {@link UpstreamProducers}. Every release
     * deletes such an entry if it does not know the subject.
     */
    MARK,
    /** The time before which a stage may have emitted results. */
    FINAL_TIME,
    /** A version of a row of a stage's broadcast table. Only earlier releases wrote these. */
    ROW
  }

  private static final Codec<EventTimeEntry> CODEC = Codecs.ofRecord(EventTimeEntry.class);

  /** Returns the entries of a task. The first call must precede the opening of {@code store}. */
  public static TaskMap<EventTimeEntry> getMap(KeyedStore store) {
    return store.getTaskMap("#event-time", CODEC);
  }
}
