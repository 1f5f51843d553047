package dev.gtflow.client;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.client.producer.CountedOverlap;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Optional;

/**
 * Finds the records after a resume token that partitions stored at format level 3 or lower. Pass it
 * the records that follow that token, in order.
 */
public final class CountedRepeat {
  private final SourceKeyRule rule;
  private final KeyExtractor keyExtractor;
  private final Optional<LineEncoder> lineEncoder;
  private final ResumeToken start;
  private final CountedOverlap overlap;
  private long nextIndex;

  public CountedRepeat(SourceKeyRule rule, ResumeToken start, CountedOverlap overlap) {
    this.rule = rule;
    this.start = start;
    this.overlap = overlap;
    keyExtractor = rule.createKeyExtractor();
    lineEncoder = rule.isParsedByProducers() ? rule.createLineEncoder() : Optional.empty();
    nextIndex = start.recordCount();
  }

  /**
   * Returns false if a record's partition depends on its index, which a lost predecessor changes.
   */
  public boolean hasKey() {
    return rule.kind() != SourceKeyRule.Kind.NONE;
  }

  /** Returns how many stored records have not been found yet. */
  public long getRemainingCount() {
    return overlap.getRemainingCount();
  }

  /** Returns whether records that were passed with their content differ from the stored ones. */
  public boolean hasMismatch() {
    return overlap.hasMismatch();
  }

  /** Returns whether the next record is stored. */
  public boolean tryConsumeRecord(byte[] record) {
    Text line = Text.wrap(record, 0, record.length);
    Text encoded = lineEncoder.map(encoder -> encoder.encodeLine(line)).orElse(line);
    WireWriter prefixed = new WireWriter();
    prefixed.writeBytes(new Bytes(encoded.getArray(), encoded.getOffset(), encoded.getLength()));
    return tryConsume(
        keyExtractor.computeRoutingHash(record, 0, record.length), prefixed.toBytes());
  }

  /** Like {@link #tryConsumeRecord}, for a record of which only the hash of its key is known. */
  public boolean tryConsumeHash(int keyHash) {
    return tryConsume(keyHash, Bytes.EMPTY);
  }

  /** Returns the token with which a producer with its own numbers follows all those records. */
  public ResumeToken getEndToken() {
    return new ResumeToken(
        start.clusterId(),
        start.jobId(),
        start.sourceName(),
        start.producerId(),
        0,
        overlap.getStoredPositions());
  }

  private boolean tryConsume(int keyHash, Bytes record) {
    int unkeyedHash = RecordBuffer.computeUnkeyedHash(nextIndex++, start.producerId().hashCode());
    return overlap.tryConsumeRecord(hasKey() ? keyHash : unkeyedHash, record);
  }
}
