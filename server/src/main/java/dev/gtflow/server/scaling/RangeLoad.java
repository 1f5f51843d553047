package dev.gtflow.server.scaling;

import dev.gtflow.protocol.range.RangeMap;
import java.util.List;

/**
 * One measurement of a range's running task.
 *
 * @param busyPermille the share of the time that its thread works
 * @param hashQuantiles ascending routing hashes at equal steps of its load; empty if unknown
 */
public record RangeLoad(
    RangeMap.Entry entry,
    long epoch,
    int busyPermille,
    long storedBytes,
    List<Long> hashQuantiles) {
  int getPartition() {
    return entry.partition();
  }
}
