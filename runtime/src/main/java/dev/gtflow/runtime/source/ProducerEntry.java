package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one source partition knows about one producer id. */
final class ProducerEntry {
  /** How the id is used. Where the parents of a task differ, the later constant applies. */
  enum Kind {
    DIRECT,
    HTTP,
    RETIRED,
    RELEASED
  }

  /** The part that changes only when a producer opens or ends. */
  record Registration(Kind kind, long epoch, long instanceId, long grantId) {
    static Registration createWithoutGrant(Kind kind) {
      return new Registration(kind, 0, 0, ProducerRequest.NO_GRANT);
    }

    Registration revokeGrant(Kind newKind) {
      return new Registration(newKind, epoch, instanceId, ProducerRequest.NO_GRANT);
    }

    boolean hasGrant() {
      return grantId != ProducerRequest.NO_GRANT;
    }
  }

  final String id;
  final boolean isRelay;
  Registration registration;
  ProducerPosition received;
  ProducerPosition processed;
  ProducerPosition durable;
  InheritedPositions inherited;

  /** The table's uptime at the producer's last contact. */
  long contactMinute;

  /** Whether the entry has left the table for its archive. */
  boolean isArchived;

  /** Whether the next checkpoint must contain this entry. */
  boolean isChanged;

  /** Whether more than its position has changed. */
  boolean isRowChanged;

  /** Checkpoints that contain this entry and are not durable yet. */
  int pendingWriteCount;

  // The last periods in which it was counted as a sender, and as one with a backlog.
  long countedPeriod = Long.MIN_VALUE;
  long bulkPeriod = Long.MIN_VALUE;

  /** Whether its last batch reported more demand than an equal share covers. */
  boolean isBulk;

  /** Whether its last batch reported a lag that status shows. */
  boolean isLagging;

  /** Bytes processed since the last status. */
  long unreportedBytes;

  /** The window in the last status. */
  int windowBytes = Integer.MAX_VALUE;

  /** Where acknowledgments go; null until the instance that holds the grant sends a batch. */
  @Nullable ReplyRoute address;

  /** Completes when the registration and all received records are durable. */
  @Nullable CompletableFuture<Void> durableFuture;

  ProducerEntry(
      String id,
      Registration registration,
      ProducerPosition position,
      InheritedPositions inherited) {
    this.inherited = inherited;
    this.id = id;
    isRelay = id.startsWith(ProducerRequest.RELAY_ID_PREFIX);
    this.registration = registration;
    received = position;
    processed = position;
    durable = position;
  }

  /** Returns whether the client generated the id, which then ends with its instance. */
  boolean isAnonymous() {
    return id.equals(ProducerRequest.formatAnonymousId(registration.instanceId()));
  }
}
