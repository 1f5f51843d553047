package dev.gtflow.protocol.range;

/**
 * A finished task whose logs still hold sink records or shared runs. The job's sealed-log task owns
 * them.
 *
 * @param lastEpoch that of the finished task
 */
public record SealedRange(HashRange range, long lastEpoch) {
  /** Returns the epoch under which an owner opens the logs. It fences every earlier writer. */
  public long computeEpoch(long ownerEpoch) {
    return lastEpoch + ownerEpoch;
  }
}
