package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;

/**
 * Detects repeats of records that a removed source may have received. A source that was added again
 * below format level 3 inherited its positions, so only later requests are known to be its own.
 */
final class StalePositionGuard implements CheckpointParticipant {
  private final RequestChecksums ownRequests = new RequestChecksums();
  private final boolean isEnabled;

  /** Writes and detects nothing unless {@code isEnabled}. */
  StalePositionGuard(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Records that the source itself receives {@code added}, which begins at {@code start}. */
  void addRequest(String producerId, StreamPosition start, NumberedRecords added) {
    if (isEnabled) {
      ownRequests.addRequest(producerId, start.recordCount(), start, added);
    }
  }

  boolean mayPrecedeRemoval(String producerId, long sequence) {
    return isEnabled && !ownRequests.coversSequence(producerId, sequence);
  }

  void removeProducer(String producerId) {
    if (isEnabled) {
      ownRequests.removeProducer(producerId);
    }
  }

  @Override
  public boolean hasChanges() {
    return ownRequests.hasChanges();
  }

  @Override
  public CheckpointSection writeSection() {
    return ownRequests.writeSection();
  }

  @Override
  public void restoreSection(Bytes data) {
    ownRequests.restoreSection(data);
  }

  @Override
  public void beginSnapshot() {
    if (isEnabled) {
      ownRequests.beginSnapshot();
    }
  }

  @Override
  public boolean isSnapshotComplete() {
    return ownRequests.isSnapshotComplete();
  }
}
