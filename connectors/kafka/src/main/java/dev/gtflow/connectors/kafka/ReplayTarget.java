package dev.gtflow.connectors.kafka;

import java.util.Map;

/**
 * The position that a restored job has refused. The replay must find as many records before its
 * offset, since Kafka reports no error for those that it has compacted.
 */
final class ReplayTarget {
  private final String key;
  private boolean isChanged;
  private long offset;

  /** Zero if there is no target. */
  private long recordCount;

  /** How many records the replay has found before {@link #offset}. */
  private long foundCount;

  ReplayTarget(KafkaSession session, String stateKey) {
    key = stateKey + "/replay";
    String[] parts = session.findState(key).orElse("0 0").split(" ", -1);
    offset = Long.parseLong(parts[0]);
    recordCount = Long.parseLong(parts[1]);
  }

  /** Notes that there are {@code readCount} records up to and including {@code readOffset}. */
  void recordOffset(long readOffset, long readCount) {
    if (readOffset < offset) {
      foundCount = readCount;
    }
  }

  /** Starts a replay, which may have passed the target, after {@code readCount} records. */
  void startReplay(long readCount) {
    foundCount = readCount;
  }

  /** Keeps the later target if a job is restored again during a replay. */
  void extendTarget(long newOffset, long newRecordCount) {
    if (newRecordCount > recordCount) {
      setTarget(newOffset, newRecordCount);
    }
  }

  /**
   * Returns how many records are missing even if each unread offset has one. The target ends when
   * that is positive, or when it has been reached.
   */
  long detectMissingRecords(long nextOffset, long endOffset) {
    if (recordCount == 0) {
      return 0;
    }
    long unreadCount = Math.max(0, Math.min(offset, endOffset) - nextOffset);
    long missingCount = recordCount - foundCount - unreadCount;
    if (missingCount > 0 || unreadCount == 0) {
      setTarget(0, 0);
    }
    return Math.max(0, missingCount);
  }

  void collectState(Map<String, String> state) {
    if (isChanged) {
      state.put(key, offset + " " + recordCount);
    }
  }

  private void setTarget(long newOffset, long newRecordCount) {
    offset = newOffset;
    recordCount = newRecordCount;
    isChanged = true;
  }

  boolean isPending() {
    return recordCount > 0;
  }
}
