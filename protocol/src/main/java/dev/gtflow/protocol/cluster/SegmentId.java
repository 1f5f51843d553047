package dev.gtflow.protocol.cluster;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A segment's identity; {@code attempt} counts the segments that one epoch has created. */
public record SegmentId(LogId log, long epoch, int attempt) implements Comparable<SegmentId> {
  private static final Comparator<SegmentId> ORDER =
      Comparator.comparing(SegmentId::log)
          .thenComparingLong(SegmentId::epoch)
          .thenComparingInt(SegmentId::attempt);

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SegmentId that
        && epoch == that.epoch
        && attempt == that.attempt
        && log.equals(that.log);
  }

  @Override
  public int hashCode() {
    return (log.hashCode() * 31 + Long.hashCode(epoch)) * 31 + attempt;
  }

  @Override
  public int compareTo(SegmentId other) {
    return ORDER.compare(this, other);
  }
}
